#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "history/batch.hpp"
#include "order/frontiers.hpp"
#include "replication/consensus.hpp"
#include "shard/round.hpp"

namespace tw::shard {

/// The one rule: nothing leaves a shard before it is committed. All that a leader would say waits here behind
/// the batch that produced it.
class CommitGate {
 public:
  struct Cleared {
    Index index = 0;
    SharedBytes batch;  // Null if there was nothing to log: then it only waits for the batches before it.
    order::News news;
    std::vector<std::function<void()>> actions;
  };

  CommitGate(replication::Consensus& consensus, Index last, const Round& round)
      : consensus_(consensus), sealed_(last), released_(last) {
    set_round(round);
  }

  history::Writer& batch() { return batch_; }
  /// The index that the open batch will get.
  [[nodiscard]] Index open_index() const { return sealed_ + 1; }
  [[nodiscard]] Index sealed() const { return sealed_; }
  /// The last entry that has been let out. Before the first, the last one of earlier leaders.
  [[nodiscard]] Index released() const { return released_; }
  [[nodiscard]] std::size_t uncommitted_bytes() const { return waiting_bytes_ + batch_.size(); }
  [[nodiscard]] bool has_unsealed() const { return !batch_.empty() || !actions_.empty(); }

  /// Runs `action` once everything logged so far is committed. If this leader is deposed first, never.
  void after_commit(std::function<void()> action) { actions_.push_back(std::move(action)); }

  /// Later batches point to this round, which is committed.
  void set_round(const Round& round) {
    round_ = round.index;
    needed_from_ = round.needed_from();
  }

  /// Proposes the open batch, and returns its size.
  std::size_t seal(order::News news, Time now);
  /// The next thing that may leave, if there is one.
  std::optional<Cleared> take_cleared();

 private:
  replication::Consensus& consensus_;
  history::Writer batch_;
  std::vector<std::function<void()>> actions_;
  std::deque<Cleared> waiting_;
  std::size_t waiting_bytes_ = 0;
  Index sealed_;
  Index released_;
  Index round_ = 0;
  Index noted_ = 0;  // A leader's first batch is noteworthy.
  Index needed_from_ = 1;
};

}  // namespace tw::shard
