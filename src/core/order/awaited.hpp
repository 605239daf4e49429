#pragma once

#include "order/member.hpp"

namespace tw::order {

/// Of the inputs for which the federate holds `event`, the one that is furthest behind. Null if there is
/// none.
inline const Input* awaited_input(const Member& member, Tag event) {
  const Input* awaited = nullptr;
  member.each_input_open_at(event, [&](const Input& input) {
    if (!input.settled_before(member.needed(input, event)) &&
        (awaited == nullptr || input.known < awaited->known))
      awaited = &input;
  });
  return awaited;
}

}  // namespace tw::order
