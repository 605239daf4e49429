#pragma once

#include <algorithm>
#include <deque>

#include "replication/backlog.hpp"
#include "tagwarden/time.hpp"

namespace tw::replication {

/// The entries that a peer has been sent and is not known to have synced, and whether it may be sent more.
class Window {
 public:
  /// What a thread sends, or a disk writes, in a moment.
  static constexpr std::size_t step_bytes = max_unsynced_bytes / 8;

  /// `log_bytes` counts all that has ever been appended to the sender's log.
  void add(Index index, std::size_t cost, std::uint64_t log_bytes, Duration now) {
    bytes_ += cost;
    sent_.push_back(
        {index, cost, bytes_, log_bytes, now, sent_.empty() ? Duration{} : now - sent_.front().at});
  }

  /// The answer must be to the latest sending of that entry.
  void on_received(Index index, Duration now) {
    const auto entry = std::ranges::lower_bound(sent_, index, {}, &Sent::index);
    if (entry != sent_.end() && entry->index == index) round_trip_ = std::min(round_trip_, now - entry->at);
  }

  void on_synced(Index synced, std::size_t credit, Duration now) {
    credit_ = credit;
    for (; !sent_.empty() && sent_.front().index <= synced; sent_.pop_front()) {
      const Sent& done = sent_.front();
      bytes_ -= done.cost;
      // The rate at which they got through, times the round trip.
      const Duration took = std::max(now - done.at, done.sent_over);
      path_bytes_ =
          took >= round_trip_ && took > Duration{} ? done.in_flight * round_trip_.count() / took.count() : 0;
    }
  }

  void drop_after(Index index) {
    for (; !sent_.empty() && sent_.back().index > index; sent_.pop_back()) bytes_ -= sent_.back().cost;
  }

  [[nodiscard]] bool has_credit() const { return credit_ > 0; }
  [[nodiscard]] bool is_open() const { return bytes_ < credit_; }
  /// A copy that is catching up shares its disk with other shards' commits. So it gets only a step more than
  /// the path holds and a current copy would have been sent meanwhile.
  [[nodiscard]] bool is_open_to_old_entries(std::uint64_t log_bytes) const {
    return sent_.empty() || bytes_ < step_bytes + path_bytes_ + (log_bytes - sent_.front().log_bytes);
  }

 private:
  struct Sent {
    Index index = 0;
    std::size_t cost = 0;
    std::size_t in_flight = 0;  // With itself.
    std::uint64_t log_bytes = 0;
    Duration at{};
    Duration sent_over{};  // The time in which all that was then in flight had been sent.
  };

  std::deque<Sent> sent_;
  std::size_t bytes_ = 0;
  std::size_t credit_ = max_unsynced_bytes;  // Until the peer says otherwise.
  Duration round_trip_ = forever;            // The least so far.
  std::size_t path_bytes_ = 0;
};

}  // namespace tw::replication
