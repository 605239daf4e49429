#pragma once

#include <string>

#include "model/federation.hpp"

namespace tw::random_federation {

struct Shape {
  std::uint32_t most_federates = 8;
  bool timeouts = true;  // Finite and changing maxwaits, and absent_after. Without them no run has a choice.
  bool stamped_ingress = true;
  bool tagged_ingress = true;
  bool sinks = true;
};

/// Federates f0, f1... with a hashing type each. Timers and delays are whole milliseconds, up to 20.
struct Sample {
  Federation federation;
  abi::Catalog catalog;
};

/// A federation that the planner accepts, with wide ports, delays, microsteps, actions, reply inputs, cycles,
/// tardy handlers and ends of stream.
Sample generate(std::uint64_t seed, const Shape& shape = {});

/// Pins each federate to a random node, which also cuts loops and request rounds across shards.
void pin_at_random(Federation& federation, std::uint32_t nodes, std::uint64_t seed);

/// Cuts it as well, by `apart` pairs, so that its shards can still fail over.
void part_at_random(Federation& federation, std::uint64_t seed);

/// For failure messages: each federate with its reactions, and each connection.
std::string describe(const Federation& federation);

}  // namespace tw::random_federation
