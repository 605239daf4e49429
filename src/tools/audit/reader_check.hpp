#pragma once

#include <deque>
#include <map>

#include "audit/scene.hpp"

namespace tw::audit {

/// P2, for readers outside the shard: the log keeps each message for a durable subscriber until that has
/// acknowledged it or a Cut has counted it. Only a reader that allows a gap is cut.
class ReaderCheck {
 public:
  explicit ReaderCheck(Scene& scene);

  /// Entries were trimmed before they could be read. It goes on from the next checkpoint.
  void interrupt();
  void on(const history::Emit& emit);
  void on(const history::Effect& effect);
  void on(const history::SubscriberPosition& position);
  void on(const history::SinksDone& done);
  void on(const history::Cut& cut);
  void on(const history::ShardSettings& settings);
  void on(const history::Checkpoint& checkpoint);

  [[nodiscard]] std::uint64_t messages_cut() const { return messages_cut_; }

 private:
  /// Messages that stand side by side in one entry.
  struct Run {
    history::Cursor from;
    std::uint32_t count = 0;
  };

  struct Owed {
    Index known_from = 1;    // It has seen all the reader's messages from this entry on.
    history::Cursor next{};  // Of a subscriber's stream.
    std::deque<Run> runs{};

    void add(history::Cursor cursor);
    /// Returns how many messages are before that place.
    std::uint64_t take_before(history::Cursor place);
  };

  /// The cursor of the next message, which is in the current entry.
  history::Cursor advance(history::Cursor& stream) const;
  [[nodiscard]] const SubscriberSpec& subscriber(std::uint32_t position) const;

  Scene& scene_;
  bool knows_subscribers_ = true;
  std::vector<SubscriberSpec> subscribed_;
  std::map<std::string, Owed> subscribers_;
  std::vector<std::vector<Owed*>> by_channel_;  // Empty if there are no subscribers.
  std::map<std::uint32_t, Owed> sinks_;         // Those that allow a gap.
  history::Cursor next_effect_;
  std::uint64_t messages_cut_ = 0;
};

}  // namespace tw::audit
