#pragma once

// Which anchor each of a shard's messages was made under. A message has a *source*, the shard itself or one
// of its inbound links, and each source numbers its anchors. A channel's tags rise, so the number is kept
// only where it changes, and a queued message is no larger for it.

#include <span>
#include <vector>

#include "base/prefetch.hpp"
#include "history/notes.hpp"
#include "model/shard_spec.hpp"

namespace tw::skew {

class AnchorBook {
 public:
  explicit AnchorBook(const ShardSpec& shard);

  [[nodiscard]] bool feeds_sink(Channel channel) const { return channels_[channel].feeds_sink; }
  void prefetch(Channel channel) const { prefetch_all(&channels_[channel]); }
  [[nodiscard]] bool link_feeds_sink(std::uint32_t link) const { return sources_[link].feeds_sink; }

  /// It is in force from now on. Returns the number that it gets. Throws Error if there is no such link.
  std::uint64_t add(history::Anchor anchor);
  /// What an earlier release made under it has no known age.
  void add(const history::Lead& lead);
  /// Call for each message on a channel that feeds a sink.
  void mark(Channel channel, Time tag, Time now) {
    const std::uint64_t in_force = sources_[channels_[channel].source].anchors.back().number;
    mark({channel, tag, in_force, tag - std::min(std::max(now, Time{}), tag)});
  }
  void mark(const history::AnchorMark& mark) {
    const history::AnchorMark& last = channels_[mark.channel].last;
    if (mark.anchor != last.anchor || std::chrono::abs(mark.early - last.early) > early_grain) [[unlikely]]
      add(mark);
  }

  struct Found {
    const history::Anchor& anchor;
    std::uint32_t source = 0;  // Below `sources()`.
    Duration early{};
  };
  /// For a message to a sink, by the sender's tag.
  [[nodiscard]] Found find(Channel channel, Time tag) const;
  /// That of the shard's own messages in the entry.
  [[nodiscard]] const history::Anchor& of_entry(Index entry) const;
  /// The last is in force.
  [[nodiscard]] std::span<const history::Anchor> own() const { return sources_.back().anchors; }
  [[nodiscard]] std::size_t sources() const { return sources_.size(); }
  /// `none` for one of the shard's own.
  [[nodiscard]] std::uint32_t link_of(Channel channel) const;

  /// The last mark of each channel that has earlier ones.
  [[nodiscard]] std::vector<history::AnchorMark> latest_changes() const;
  /// Sinks have had all of the channel's messages before that time.
  void forget_before(Channel channel, Time tag);
  /// Drops the anchors that no mark needs, nor a log that starts at that entry.
  void prune(Index first_entry);

  void save(history::Checkpoint& checkpoint) const;
  /// Throws Error if it does not fit the shard.
  void restore(const history::Checkpoint& checkpoint);

 private:
  /// It counts only towards the slew, which is 5 ms in this time.
  static constexpr Duration early_grain = std::chrono::seconds{1};

  struct Source {
    std::vector<history::Anchor> anchors;  // Never empty. Each stands for the numbers up to the next one's.
    bool feeds_sink = false;
  };

  struct Marks {
    history::AnchorMark last;
    std::vector<history::AnchorMark> earlier;
    std::uint32_t source = 0;
    bool feeds_sink = false;
  };

  void clear();
  void add(const history::AnchorMark& mark);
  /// Of its anchor, among its source's.
  [[nodiscard]] std::size_t position_of(const history::AnchorMark& mark) const;
  Source& source_of(std::uint32_t link);
  Marks& marks_of(Channel channel);

  std::vector<Source> sources_;  // The links, and then the shard itself.
  std::vector<Marks> channels_;
  std::vector<Channel> to_sinks_;
};

}  // namespace tw::skew
