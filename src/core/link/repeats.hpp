#pragma once

#include <boost/dynamic_bitset.hpp>
#include <span>

#include "tagwarden/time.hpp"

namespace tw::link {

/// Finds the messages that come twice though the link's position is short of them: they had come ahead of
/// it, or the sender has lost their entries and made them again. A channel's tags ascend, so those number
/// them.
class Repeats {
 public:
  /// `next_tags` has, for each channel of the link, the tag after its last message. It is the shard's table.
  explicit Repeats(std::span<Tag> next_tags) : next_tags_(next_tags), behind_(next_tags.size()) {}

  /// The sender has lost entries.
  void expect() { behind_.set(); }
  /// Some channel has yet to get past what it had sent.
  [[nodiscard]] bool expected() const { return behind_.any(); }

  /// Returns false for a repeat.
  bool admit(std::uint32_t channel, Tag tag) {
    if (tag < next_tags_[channel]) [[unlikely]]
      return false;
    next_tags_[channel] = tag.next();
    return true;
  }

  void hear_frontier(std::uint32_t channel, Tag frontier) {
    if (frontier >= next_tags_[channel]) behind_.reset(channel);
  }

 private:
  std::span<Tag> next_tags_;
  boost::dynamic_bitset<> behind_;
};

}  // namespace tw::link
