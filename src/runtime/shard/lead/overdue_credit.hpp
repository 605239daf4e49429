#pragma once

// The part of the credit that is for overdue work, the shard's own and its senders'. Such work may have
// little uncommitted, may not run far ahead of readers whose queues are deep, and yields to its receivers'
// live work. Each limit holds only the federates that write to the reader in question.

#include <deque>

#include "shard/lead/leader_parts.hpp"
#include "shard/lead/links.hpp"

namespace tw::shard {

class OverdueCredit {
 public:
  /// How far past a reader's event a grant reaches. It moves in halves of this.
  static constexpr Duration reach = 2 * link::ack_delay;
  /// An event that waits longer is stuck. Holding others back cannot bring its sender, so they queue on disk.
  static constexpr Duration patience = 2 * longest_catch_up;

  static Time reach_from(Time event) {
    return event == forever ? forever : event - event % (reach / 2) + reach;
  }

  /// `budget` is the bytes that overdue work may have uncommitted, and queued.
  OverdueCredit(const LeaderParts& parts, order::Engine& engine, Links& links, std::size_t budget,
                bool has_deadlines);

  [[nodiscard]] Time overdue_before() const { return parts_.engine.now() - order::Overdue::after; }

  /// Returns whether overdue work may run now, and tells the engine how far.
  bool allow();
  /// Overdue work has added that much to the open batch.
  void count(std::size_t bytes);
  /// Call after each turn of live work. Returns true if `pause` may have changed.
  bool note_live_work(bool is_unfinished, Duration now);

  /// Measures the queues, and gives the shard's federates their limits.
  void review(Duration now);
  /// The last review found overdue work, here or coming in.
  [[nodiscard]] bool is_needed() const { return front_ != forever || hears_overdue_; }

  /// How far clients may run ahead of the overdue federates.
  [[nodiscard]] Time through() const { return through_; }
  /// The same for an inbound link, by the federates that it feeds.
  [[nodiscard]] Time through(std::uint32_t link) const {
    return is_crowded() ? reach_from(senders_[link].reader) : forever;
  }
  /// Where that link's overdue work is to stand, so that live work here gets the thread; or `forever`.
  [[nodiscard]] Time pause(std::uint32_t link) const { return is_pressed_ ? senders_[link].oldest : forever; }

 private:
  struct Federate {
    Time event = forever;
    Duration since{};          // When it could first have run that.
    Time reader = forever;     // The oldest event of an overdue federate that has its messages queued.
    Time granted = forever;    // By other shards.
    Time least = Time::min();  // It may go this far, whatever the grants.
    Time limit = forever;
  };
  struct Sender {
    Time reader = forever;
    Time oldest = forever;  // Of the overdue messages that it has lately brought.
  };
  struct Written {
    Index index = 0;
    std::size_t bytes = 0;
  };

  [[nodiscard]] bool is_crowded() const { return through_ != forever; }
  void measure_queues(Duration now);
  /// Returns their size.
  std::size_t note_queues(const order::Member& member, Time event);
  void note_arrivals();
  /// Returns whether there are any.
  bool note_grants(Duration now);
  Time next_limit(std::uint32_t federate, Duration passed);

  LeaderParts parts_;
  order::Engine& engine_;
  Links& links_;
  std::size_t budget_;
  bool has_deadlines_;

  std::deque<Written> uncommitted_;
  std::size_t uncommitted_bytes_ = 0;

  Duration reviewed_at_{};
  std::vector<Federate> federates_;
  std::vector<Sender> senders_;         // By inbound link.
  std::vector<std::uint32_t> link_of_;  // By channel from another shard.
  Time front_ = forever;                // The oldest overdue event that is not stuck.
  Time through_ = forever;
  Time least_ = Time::min();  // The horizon may go this far, though commits are behind.
  bool had_limits_ = false;
  bool hears_overdue_ = false;
  Duration unfinished_since_ = forever;  // Of live work.
  bool is_pressed_ = false;
};

}  // namespace tw::shard
