#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "history/batch.hpp"
#include "order/frontiers.hpp"
#include "replication/consensus.hpp"
#include "shard/recover/round.hpp"

namespace tw::shard {

/// The one rule: nothing leaves a shard before it is committed. All that a leader would say waits here behind
/// the batch that produced it.
class CommitGate {
 public:
  struct Cleared {
    Index index = 0;
    SharedBytes batch;  // Null if there was nothing to log: then it only waits for the batches before it.
    order::News news;
  };

  CommitGate(replication::Consensus& consensus, Index last, const Round& round)
      : consensus_(consensus), sealed_(last), let_out_(last), released_(last) {
    set_round(round);
  }

  history::Writer& batch() { return batch_; }
  [[nodiscard]] const history::Writer& batch() const { return batch_; }
  /// The index that the open batch will get.
  [[nodiscard]] Index open_index() const { return sealed_ + 1; }
  [[nodiscard]] Index sealed() const { return sealed_; }
  /// At first, as far as this copy has heard from earlier leaders.
  [[nodiscard]] Index committed() const { return consensus_.committed(); }
  /// The last entry that may go to other shards, sinks and clients. At first, earlier leaders' last.
  [[nodiscard]] Index released() const { return released_; }
  [[nodiscard]] Index uncommitted_entries() const { return sealed_ - released_; }
  [[nodiscard]] std::size_t uncommitted_bytes() const { return uncommitted_bytes_ + batch_.size(); }
  /// Its leader must log nothing more until some of that is committed.
  [[nodiscard]] bool is_full() const { return uncommitted_bytes() >= most_uncommitted_bytes; }
  [[nodiscard]] bool has_unsealed() const { return !batch_.empty() || !actions_.empty(); }
  [[nodiscard]] bool has_actions() const { return actions_.size() > unawaited_actions_; }
  /// When the oldest batch that may not leave yet was sealed; `forever` if there is none.
  [[nodiscard]] Time waiting_since() const;

  /// Runs `action` once everything logged so far is committed. If this leader is deposed first, never.
  void after_commit(std::function<void()> action) {
    actions_.push_back(std::move(action));
    ++turnovers_;
  }
  /// The same for one that nobody waits for, which `has_actions` leaves out.
  void after_unawaited_commit(std::function<void()> action) {
    after_commit(std::move(action));
    ++unawaited_actions_;
  }
  /// It grows by one with each action, and each batch that is sealed or dropped. While it stands, the last
  /// action can be given more to do, and nothing leaves out of turn.
  [[nodiscard]] std::uint64_t turnovers() const { return turnovers_; }

  /// Later batches point to this round, which is committed.
  void set_round(const Round& round) {
    round_ = round.index;
    needed_from_ = round.needed_from();
  }

  [[nodiscard]] Index round() const { return round_; }
  [[nodiscard]] Index needed_from() const { return needed_from_; }

  /// Proposes the open batch, and returns its size.
  std::size_t seal(order::News news, Time now);
  /// Forgets the open batch and the actions that wait for it, and returns its quarantines.
  std::vector<history::Quarantine> drop_open_batch();
  /// The next thing that may leave, if there is one.
  std::optional<Cleared> take_cleared();
  /// Runs the actions whose entries are let out. Returns whether there were any.
  bool run_committed();

 private:
  static constexpr std::size_t most_uncommitted_bytes = std::size_t{64} << 20U;

  struct Uncommitted {
    Index index = 0;
    std::size_t bytes = 0;
    std::vector<std::function<void()>> actions;
  };

  replication::Consensus& consensus_;
  history::Writer batch_;
  std::vector<std::function<void()>> actions_;
  std::size_t unawaited_actions_ = 0;
  std::uint64_t turnovers_ = 0;
  std::deque<Cleared> waiting_;
  std::deque<Uncommitted> uncommitted_;
  std::size_t uncommitted_bytes_ = 0;
  Index sealed_;
  Index let_out_;
  Index released_;
  Index round_ = 0;
  Index noted_ = 0;  // A leader's first batch is noteworthy.
  Index needed_from_ = 1;
};

}  // namespace tw::shard
