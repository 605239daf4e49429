#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "tagwarden/time.hpp"

namespace tw::shard {

/// Where frames wait, unopened, while their shard is swamped. They are not acknowledged meanwhile, so each
/// sender stops at the end of its window. One sender's frames keep their order.
class WaitingFrames {
 public:
  using Sender = std::uint64_t;

  [[nodiscard]] bool empty() const { return heads_.empty(); }
  [[nodiscard]] bool holds(Sender sender) const { return lines_.contains(sender); }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  /// Whether a frame that is first in its line is for a tag up to `limit`.
  [[nodiscard]] bool has_due(Time limit) const { return !empty() && heads_.begin()->first <= limit; }

  void add(Sender sender, Time tag, std::size_t bytes, std::function<void()> open);
  /// Of the frames that are first in their lines, opens the one with the earliest tag.
  void open_next();
  /// Drops that sender's frames.
  void forget(Sender sender);

 private:
  struct Frame {
    Time tag{};
    std::size_t bytes = 0;
    std::function<void()> open;
  };

  std::map<Sender, std::deque<Frame>> lines_;  // None is empty.
  std::set<std::pair<Time, Sender>> heads_;
  std::size_t bytes_ = 0;
};

}  // namespace tw::shard
