#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>

#include "base/ids.hpp"
#include "tagwarden/time.hpp"

namespace tw::shard {

/// After a parcel of many messages, a link's next parcels wait until the shard has run those. Taken in
/// together, they would deepen every queue, and be sealed before the steps that could share their payloads.
/// So a shard that was a little late would have more work for each message, and stay late
/// (journal/large-ticks.md).
///
/// Times are on the monotonic clock.
class ParcelPacer {
 public:
  /// Takes the parcel in, and returns how many messages it had.
  using Open = std::function<std::uint64_t()>;

  static constexpr std::uint64_t many_messages = 2'000;
  /// A shard that takes longer is busy with other work, for which the link must not starve.
  static constexpr Duration time_per_message = std::chrono::microseconds{4};

  /// Call for a parcel that did not have to wait.
  void note_taken(ShardId sender, std::uint64_t messages, Duration now) {
    if (messages >= many_messages)
      lines_[sender].busy_until = now + time_per_message * static_cast<Duration::rep>(messages);
  }
  /// The shard has run all that it can.
  void note_rest() {
    std::erase_if(lines_, [](const auto& line) { return line.second.waiting.empty(); });
    for (auto& [sender, line] : lines_) line.busy_until = Duration::min();
  }

  /// Until when a parcel of many messages counts as being run.
  [[nodiscard]] Duration busy_until() const {
    Duration until = Duration::min();
    for (const auto& [sender, line] : lines_) until = std::max(until, line.busy_until);
    return until;
  }
  [[nodiscard]] bool must_wait(ShardId sender, Duration now) const {
    const auto line = lines_.find(sender);
    return line != lines_.end() && (now < line->second.busy_until || !line->second.waiting.empty());
  }
  void add(ShardId sender, std::size_t bytes, Open open) {
    lines_[sender].waiting.push_back({bytes + sizeof(Parcel), std::move(open)});
    bytes_ += bytes + sizeof(Parcel);
  }
  [[nodiscard]] bool empty() const { return bytes_ == 0; }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }

  /// All that wait are due by `forever`.
  [[nodiscard]] bool has_due(Duration by) const {
    return std::ranges::any_of(lines_, [by](const auto& line) { return line.second.is_due(by); });
  }
  /// Opens the first parcel of each link, if it is due.
  void open_due(Duration by, Duration now) {
    for (auto& [sender, line] : lines_) {
      if (!line.is_due(by)) continue;
      const Parcel parcel = std::move(line.waiting.front());
      line.waiting.pop_front();
      bytes_ -= parcel.bytes;
      note_taken(sender, parcel.open(), now);
    }
  }

 private:
  struct Parcel {
    std::size_t bytes = 0;
    Open open;
  };
  struct Line {
    Duration busy_until = Duration::min();
    std::deque<Parcel> waiting;

    [[nodiscard]] bool is_due(Duration by) const { return !waiting.empty() && busy_until <= by; }
  };

  std::map<ShardId, Line> lines_;
  std::size_t bytes_ = 0;
};

}  // namespace tw::shard
