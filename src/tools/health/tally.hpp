#pragma once

#include <deque>
#include <functional>
#include <span>

#include "health/account.hpp"
#include "health/bouts.hpp"
#include "health/informed.hpp"
#include "model/legend.hpp"
#include "protocol/client_messages.hpp"

namespace tw::health {

/// Compares the work that one copy of a shard owes with what it releases. A `Time` is the shard's own, and a
/// `Duration now` is monotonic.
class Tally {
 public:
  using OnMissed = std::function<void(std::uint32_t federate, std::uint64_t count, Time through)>;

  /// `shard` outlives this.
  Tally(const Legend& legend, const ShardSpec& shard);

  /// The copy begins to serve as leader. What it knew as an earlier leader no longer holds.
  void begin();
  /// Work is judged by these budgets and waits from now on.
  void take(const history::SharedSettings& settings);

  /// The federate has a budget. Returns what that adds, which is nothing if it was already counted as missed.
  Work released(std::uint32_t federate, Time tag, Duration lag) {
    Debtor& debtor = debtors_[debtor_of_[federate]];
    if (!debtor.account.release(tag, lag)) return {};
    const Work work{1, lag <= debtor.account.within() ? 1U : 0U};
    count(debtor, work);
    return work;
  }

  /// The federate's work through that time has been counted as missed.
  void recall_write_off(std::uint32_t federate, Time through) {
    if (debtor_of_[federate] != none) debtors_[debtor_of_[federate]].account.recall_write_off(through);
  }

  /// Takes a leader's list of who is behind, about once a second.
  void review(Time now, std::span<const protocol::Owing> behind, const OnMissed& on_missed);

  void decided(Time now, std::span<const protocol::Decisions> so_far) { informed_.review(now, so_far); }

  /// Fills in the standing of the copy on `node`. Call it about once a second too.
  void describe(protocol::ShardStatus& status, NodeId node, Duration now);

 private:
  using ByClass = std::map<std::pair<std::uint32_t, protocol::Obstacle>, protocol::Overdue>;

  struct Second {
    Time began{};
    Work work;
  };

  /// One budget's.
  struct Book {
    std::uint32_t budget = 0;
    double scheduled_per_second = 0;
    std::deque<Second> past;
    Second open;
    Time missing_since = forever;  // No second since then has been tolerable.
    Bouts bouts;
    std::uint32_t overdue = 0;
    std::uint32_t keeps_missing = none;  // A federate.
    std::vector<std::uint32_t> missing;
  };

  struct Debtor {
    Account account;
    std::uint32_t federate = 0;
    std::uint32_t book = 0;
    Work open;
    Bouts bouts;
  };

  void count(Debtor& debtor, Work work) {
    debtor.open.add(work);
    books_[debtor.book].open.work.add(work);
  }

  void set_limits();
  /// Returns how far it is behind, if that is more than its budget allows.
  std::optional<Duration> charge(const protocol::Owing& owing, Time now, const OnMissed& on_missed);
  [[nodiscard]] bool holds_too_long(const protocol::Owing& owing, Time now) const;
  void note(ByClass& all, const protocol::Owing& owing, Duration behind) const;
  void turn_page(Time now);
  void find_lasting_misses(Time now);
  [[nodiscard]] protocol::BudgetStanding standing_of(const Book& book) const;
  std::vector<ShardId> long_unheard(const std::vector<ShardId>& unheard, Duration now);

  Legend legend_;
  const ShardSpec& shard_;
  Informed informed_{legend_, shard_};
  std::vector<Book> books_;
  std::vector<Debtor> debtors_;
  std::vector<std::uint32_t> debtor_of_;  // By federate; `none` without a budget.
  std::optional<Time> began_;             // The first review under this leader.
  ByClass starving_;
  ByClass overdue_;  // By class.
  std::map<ShardId, Duration> unheard_since_;
  std::optional<Duration> leaderless_since_;
  Duration starvation_shows_in_{};
};

}  // namespace tw::health
