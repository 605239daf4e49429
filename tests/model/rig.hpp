#pragma once

#include "model/plan.hpp"
#include "model/trace.hpp"

namespace tw::sequential {

/// What the shards have to put up with, besides links of uneven speed and work done in any order.
struct Weather {
  bool stalls = false;    // Links that hold everything up for longer than any finite maxwait.
  bool skew = false;      // Clocks up to 4 ms apart.
  bool pauses = false;    // Shards that do nothing for a while.
  bool cramped = false;   // Hardly any room for the actions of tardy messages.
  bool restarts = false;  // Shards that start again from their logs.
};

/// Runs each shard's engine through the tag `last` on a fake clock and network, with clients at the ingress
/// ports, and then long enough for all to settle. Shards wake only when they ask to or something arrives.
/// Throws Error where Host does, and if work never ends within one instant.
Trace run_engines(const Federation& federation, const abi::Catalog& catalog, const Plan& plan,
                  const Weather& weather, Tag last, std::uint64_t seed);

}  // namespace tw::sequential
