#pragma once

#include <algorithm>

#include "base/code_id.hpp"

namespace tw {

/// The part of a code's name that its data files do not change.
inline constexpr CodeId program_bits = 0xffff'ffff'0000'0000;

/// Whether an `apply` has replaced a host's module. An edit of its data does not make it a new module, or
/// that would bring back the program from before. But the program that is `in_force` may be given new data.
bool is_replaced(CodeId code, const auto& replaced, const auto& in_force) {
  const auto has_its_program = [code](CodeId other) {
    return (code & program_bits) != 0 && (code & program_bits) == (other & program_bits);
  };
  return std::ranges::count(replaced, code) > 0 ||
         (std::ranges::any_of(replaced, has_its_program) && std::ranges::none_of(in_force, has_its_program));
}

}  // namespace tw
