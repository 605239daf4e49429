#pragma once

// What a shard does when it is out of room: it runs no tag past its fence, and takes in only what the tags
// before the fence need.
//
// The fence is a little past the oldest tag that the shard, or a full receiver, has yet to run. So it is
// never before the federation's oldest tag, which needs nothing later, and no circular wait can form. It
// stands still only for a reader that is away or slow. Federates that have little of a backlog do not count.

#include <optional>

#include "shard/lead/links.hpp"
#include "shard/retain/cutter.hpp"

namespace tw::shard {

class Fence {
 public:
  /// It stays `lead` ahead of the oldest tag.
  Fence(const LeaderParts& parts, order::Engine& engine, Tables& tables, Links& links, const Room& room,
        Duration lead)
      : parts_(parts),
        engine_(engine),
        held_(tables.held),
        links_(links),
        room_(room),
        lead_(lead),
        debts_(parts, tables.debts, links.exports()),
        cutter_(parts, tables, debts_, room) {}

  void count_logged(std::size_t bytes) { logged_ += bytes; }

  /// Counts or cuts a little of what readers are owed. It may log. Returns whether there was any work.
  bool tend() {
    const bool has_counted = debts_.count();
    return cutter_.cut() || has_counted;
  }

  /// When `review` is next wanted. Ask after each slice of work.
  [[nodiscard]] Duration due_at(Duration now) const;
  /// Moves the fence, and tells senders. Returns whether there may be new work.
  bool review(Duration now);

  [[nodiscard]] bool is_full() const { return is_full_; }
  /// It takes in only what `admits` allows.
  [[nodiscard]] bool limits_ingress() const { return is_at_limit() || for_receivers_ != forever; }
  [[nodiscard]] bool admits(std::uint32_t port) const;
  [[nodiscard]] std::string describe_limit() const;

 private:
  [[nodiscard]] bool is_at_limit() const { return room_.at_quota() || is_spent_; }
  /// Brings the debts up to date, as far as is worth the time.
  void review_debts(bool is_full);
  /// Whether a reader has left so much that the shard must wait for it.
  [[nodiscard]] bool has_laggard(Duration now) const;
  [[nodiscard]] bool outruns_room(Time reached) const;
  /// Even deadlines must give way.
  [[nodiscard]] bool is_out_of_disk() const;
  /// The oldest tag in the receivers that are full, or only in those for which it must wait though it has
  /// room.
  enum class Receivers : std::uint8_t { all, binding };
  [[nodiscard]] Time oldest_in(Receivers which, Duration now) const;
  [[nodiscard]] std::optional<link::Full> tell(const InboundLinkSpec& link, bool pauses) const;

  LeaderParts parts_;
  order::Engine& engine_;
  history::Held& held_;
  Links& links_;
  const Room& room_;
  Duration lead_;
  Debts debts_;
  Cutter cutter_;
  Index first_entry_ = parts_.gate.open_index();  // Of this leader.
  bool inherits_hold_ = false;                    // At the last review.
  bool is_full_ = false;
  bool is_spent_ = false;  // A reader that allows no gap has used up an allowance of its own.
  Time position_ = forever;
  Time for_receivers_ = forever;  // Where receivers alone put it.
  Time awaited_ = forever;        // The oldest tag, unless a reader keeps the shard from getting to it.
  Duration reviewed_at_ = Duration::min();
  std::uint64_t reviewed_activity_ = 0;
  Duration pace_ends_at_ = Duration::min();
  Time paced_from_ = Time::min();
  std::uint64_t logged_ = 0;   // Toward the pace.
  bool past_pace_ = false;     // At the last review.
  bool keeps_step_ = false;    // It makes up overdue ticks no faster than they are read.
  bool has_piled_up_ = false;  // Its store has been large since it was last on time.
};

}  // namespace tw::shard
