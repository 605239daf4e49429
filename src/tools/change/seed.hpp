#pragma once

// The first entries of a shard after a change. They look like a log that has been trimmed and thinned: some
// thin entries with what subscribers and sinks are owed, then one round of snapshots. So a node, `verify` and
// `replay` need to know nothing about changes.

#include "change/saved_shard.hpp"
#include "storage/log.hpp"

namespace tw::change {

/// What a new shard starts with, in its own numbers.
struct Inheritance {
  history::Checkpoint tables;  // Without places in any log.
  std::vector<history::Snapshot> federates;
  std::vector<std::vector<history::QueuedMessage>> unacknowledged;  // For each durable subscriber.
  std::vector<Owed> owed;
};

struct SeedEntry {
  bool thin = false;
  Bytes batch;
};
using Seed = std::vector<SeedEntry>;

/// The log starts after the entries that its `carried_pieces` pass for, and counts those as noteworthy.
/// Throws Error if a federate has more than an entry can hold.
Seed make_seed(const ShardSpec& spec, Inheritance inheritance, Tag stop, Index carried_pieces);

/// There are none in a seed of format 1 or 2.
Index carried_pieces_before(const Seed& seed);
Index index_after(const Seed& seed);

/// Fills an empty log. Each copy gets the same, and then starts as one that has taken part before.
void plant(storage::Log& log, Seed seed);

/// Makes a planted log that of a copy which has joined with all its peers, as each of theirs will say too. So
/// a boot mark can speak for it, and a majority can start. `change` is random, and the same on every node.
void found_copy(storage::Log& log, std::uint32_t self, std::uint32_t copies, std::uint32_t change);

}  // namespace tw::change
