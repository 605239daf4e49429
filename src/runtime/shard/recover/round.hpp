#pragma once

#include <optional>

#include "history/notes.hpp"
#include "model/shard_spec.hpp"
#include "storage/log.hpp"

namespace tw::shard {

/// A committed round of snapshots. It alone decides where recovery starts and what the log must keep, so
/// every copy decides alike.
struct Round {
  Index index = 0;  // Of the entry that ends it. Zero stands for the state before the first entry.
  history::RoundDone done;
  history::Checkpoint checkpoint;
  Index previous = 0;  // The index of the round before it.

  [[nodiscard]] Index replay_from() const;
  [[nodiscard]] Index needed_from() const;
};

/// The round that an entry points to. Returns nothing while the entries are being fetched, or if
/// this copy is still catching up and does not have them.
class RoundFinder {
 public:
  const Round* as_of(storage::Log& log, Index last);
  const Round* latest(storage::Log& log) { return as_of(log, log.last()); }

 private:
  Round found_;
  Round sought_;  // Its parts are read one by one, since the log may not keep them all in memory at once.
  Index looked_at_ = 0;
  Term looked_at_term_ = 0;
};

/// The stretches of entries whose records something needed at the earlier round and needs no more, in order.
std::vector<history::Range> passed_between(const ShardSpec& spec, const Round& earlier, const Round& later);

/// Keeps, of the entries before the round, only what its stragglers and its stalled receivers still need. A
/// thin batch's header names that round.
storage::Thinner make_thinner(const ShardSpec& spec, const Round& round);

}  // namespace tw::shard
