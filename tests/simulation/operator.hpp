#pragma once

// What an operator does, through the client protocol. Each call lets time pass.

#include <functional>

#include "simulation/world.hpp"

namespace tw::simulation {

std::optional<protocol::ShardStatus> status_of(World& world, ShardId shard, NodeId node);

/// Releases every quarantined federate that it can reach. Returns whether each shard has a serving leader,
/// all its copies, and nothing stopped or in quarantine.
bool tend(World& world);

struct Stop {
  std::optional<Tag> tag;
  bool complete = false;
  bool recorded = false;
};

struct Coordination {
  bool has_rival = false;  // A second coordinator joins in.
  bool suspends = false;   // Otherwise it dies once `meanwhile` has had enough.
};

/// Runs the shipped stop logic, with `meanwhile` between its polls, for as long as that returns true.
Stop stop(World& world, const std::function<bool()>& meanwhile, Coordination how = {});

/// Begins a stop that some shards hear of, and dies.
void abandon_stop(World& world);

/// As a coordinator does until the nodes have exited. Otherwise a node that has just started ends the stop.
void hold_stop(World& world);

/// Every copy's state, for a failure's message.
std::string survey(World& world);

}  // namespace tw::simulation
