#pragma once

// What a node tells the process that started it, as frames on the descriptor that --status-fd names.

#include <variant>

#include "protocol/directory.hpp"
#include "shard/environment.hpp"

namespace tw::node {

/// Its shards are open and it listens.
struct Ready {};

/// Counters come a few times a second and at exit. They cover the whole process.
using Bulletin = std::variant<Ready, shard::Counters, protocol::StopOutcome>;

inline void add(shard::Counters& total, const shard::Counters& more) {
  total.data_bytes += more.data_bytes;
  total.progress_bytes += more.progress_bytes;
  total.copy_bytes += more.copy_bytes;
  total.logged_bytes += more.logged_bytes;
  total.batches += more.batches;
}

}  // namespace tw::node
