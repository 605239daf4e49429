#pragma once

// What a shard takes on, from links, clients and its own timers alike. It grants bytes, which bound the work
// that is not yet committed, and a tag, which keeps a catch-up from turning into queues.
//
// No grant ends before the oldest event of the shard that makes it, and a sender that this event may be
// waiting for always gets bytes. So the federation's oldest tag is never held, and this cannot deadlock.

#include "shard/lead/leader_parts.hpp"
#include "shard/lead/links.hpp"
#include "shard/lead/overdue_credit.hpp"
#include "shard/retain/trimmer.hpp"

namespace tw::shard {

class Credit {
 public:
  /// For work that is not committed, and as much again for what links or clients may have on its way.
  static constexpr std::size_t budget = std::size_t{64} << 20U;

  Credit(const LeaderParts& parts, order::Engine& engine, Links& links, const Trimmer& trimmer);

  /// Call before any work. Renews the grants if that is due.
  void review(Duration now);
  /// When that may next change a grant, if nothing arrives.
  [[nodiscard]] Duration review_at() const;

  [[nodiscard]] bool has_room() const;
  /// Returns whether overdue work may run now, and tells the engine how far.
  bool allow_overdue();
  /// Overdue work has added that much to the open batch.
  void count_overdue(std::size_t bytes) { overdue_.count(bytes); }
  /// Renews the limits of the shard's own overdue work, ahead of the next review.
  void renew_limits(Duration now) { overdue_.review(now); }
  /// Call after each turn of live work.
  void note_live_work(bool is_unfinished, Duration now);
  /// Clients' messages for a later time wait, while the shard has other work.
  [[nodiscard]] Time through() const { return overdue_.through(); }
  /// A client's message for that time may yet meet a deadline, so it never waits.
  [[nodiscard]] bool is_live(Time tag) const { return has_deadlines_ && tag >= overdue_.overdue_before(); }
  /// Why the shard cannot save those messages just now, if that is so.
  [[nodiscard]] std::optional<std::string> refusal(const protocol::Publish& request) const;
  /// Its log is at the quota, and federates that are due wait for that reason.
  [[nodiscard]] bool pauses() const { return paused_after_.time < parts_.engine.now(); }
  /// It pauses for readers that have long taken nothing, so new snapshots would free no room.
  [[nodiscard]] bool is_abandoned() const {
    return pauses() && mark_ && reviewed_at_ > mark_->moved_at + OverdueCredit::patience;
  }

 private:
  struct Use {
    std::uint64_t total = 0;
    std::uint64_t lately = 0;
  };
  struct Feed {
    std::uint64_t messages = 0;
    Index newest = 0;  // Its last message is in this entry, or soon after.
  };
  /// What the readers of a full log must take before it grows again.
  struct Mark {
    Index released = 0;
    Tag sent_before;  // No message up to that entry is for a later tag.
    Duration due{};
    Index taken = 0;  // The sum of the readers' places, up to that entry.
    Duration moved_at{};
  };

  void note_feeds();
  [[nodiscard]] std::optional<Time> readers_wait_at(Index index) const;
  [[nodiscard]] Index taken_up_to(Index index) const;
  Tag last_tag_at_quota(Duration now);
  void grant_links();

  LeaderParts parts_;
  order::Engine& engine_;
  Links& links_;
  const Trimmer& trimmer_;
  bool has_deadlines_;
  OverdueCredit overdue_;

  Duration reviewed_at_ = Duration::min();
  Index reviewed_index_ = 0;
  std::uint64_t reviewed_activity_ = 0;
  std::size_t reviewed_bytes_ = 0;  // Uncommitted.
  std::vector<Use> uses_;           // By inbound link.

  std::vector<Feed> feeds_;  // By durable subscriber.
  bool full_ = false;
  Time oldest_ = forever;  // Of all events, while the log is full.
  std::optional<Mark> mark_;
  // Set if only federates that wait can be what fills the log: its own, or receivers that stand at this time.
  std::optional<Time> readers_wait_at_;
  Tag paused_after_ = Tag::never();
};

}  // namespace tw::shard
