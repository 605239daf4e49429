#pragma once

// What a node tells the process that started it, as frames on the descriptor that --status-fd names.

#include <variant>

#include "protocol/directory.hpp"
#include "shard/worker/environment.hpp"

namespace tw::node {

/// Its shards are open and it listens.
struct Ready {};

/// It exits to make the change of an `apply --stop`.
struct StoppedForChange {
  Time at{};
};

/// Counters come a few times a second and at exit. They cover the whole process.
using Bulletin = std::variant<Ready, shard::Counters, protocol::StopOutcome, NodeList, StoppedForChange>;

}  // namespace tw::node
