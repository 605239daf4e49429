#pragma once

#include "tagwarden/client.hpp"

namespace tw::mqtt {

/// The latest that the nodes' time can be. An early tag's age would add the outages which that time left out.
inline Time latest_node_time(const Client& client) {
  constexpr Time unreached = Time::max() / 2;
  return unreached + client.age(Tag{unreached});
}

}  // namespace tw::mqtt
