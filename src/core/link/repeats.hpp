#pragma once

#include <boost/dynamic_bitset.hpp>
#include <span>

#include "base/tags.hpp"

namespace tw::link {

/// Finds the messages that a sender makes again after it has lost entries. They come under new indexes, but a
/// channel's tags ascend, so those number them.
class Repeats {
 public:
  /// `next_tags` has, for each channel of the link, the tag after its last message. It is the shard's table.
  explicit Repeats(std::span<Tag> next_tags) : next_tags_(next_tags), behind_(next_tags.size()) {}

  void expect() { behind_.set(); }
  /// Some channel has yet to get past what it had sent.
  [[nodiscard]] bool expected() const { return behind_.any(); }

  /// Returns false for a repeat. One that was overtaken and is `repaid` is none, whatever its tag.
  bool admit(std::uint32_t channel, Tag tag, bool repaid) {
    if (behind_[channel] && !repaid && tag < next_tags_[channel]) [[unlikely]]
      return false;
    next_tags_[channel] = later(next_tags_[channel], tag.next());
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
