#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "shard/clock/clock_log.hpp"
#include "shard/lead/leader_parts.hpp"
#include "shard/serve/lateness.hpp"
#include "shard/worker/spare_time.hpp"

namespace tw::shard {

/// Gives committed messages to the shard's sinks, and tells the observer of other committed events.
/// A sink that throws is tried again from the same message, in a second pass over the log that all such sinks
/// share, so that it holds up no other. A slow sink is left to that pass too, which runs in spare time. One
/// that crashes or hangs is quarantined, and its messages wait in the log until it is released.
/// Each message goes to an instance of the binding of its tag, and a sink has one instance at a time.
class SinkFeed {
 public:
  SinkFeed(const LeaderParts& parts, order::State& state, Tables& tables, const ClockLog& clock_log);
  ~SinkFeed();
  SinkFeed(const SinkFeed&) = delete;
  SinkFeed& operator=(const SinkFeed&) = delete;

  /// Returns when to call it again.
  Duration poll(Duration now);
  /// Gives a portion to the sinks that are behind. Returns whether `poll` is due again.
  bool catch_up(Duration now);
  /// Logs how far each sink has got, and the totals up to there, unless the log says so. The next leader goes
  /// on from the last such record.
  void record_places();
  /// The same in full, since the open batch was dropped, and may have had such a record.
  void record_again();
  /// Closes the sinks whose bindings can get no more messages.
  void close_outdated();
  /// Call before each batch is sealed.
  void ride_along();
  /// The tag time of the message that the sink has failed on, until it succeeds.
  [[nodiscard]] std::optional<Time> stuck_at(std::uint32_t sink) const;
  [[nodiscard]] const Lateness& lateness() const { return lateness_; }

 private:
  struct Retry {
    history::Cursor cursor;  // Counting the messages of all sinks.
    Duration at{};
    std::optional<Time> failed_tag;
    bool in_pass = false;
    bool explained = false;  // This leader has said why it fails.
  };

  /// A sink's time in one call of `poll` or `catch_up`.
  struct Share {
    std::uint64_t call = 0;
    Duration spent{};
  };

  void report(const history::Overrun& overrun, bool goes_on);
  void feed_all(const storage::Entry& entry, Duration now);
  /// `due` is in the order of the cursors. Returns whether it has read an entry.
  bool pass_over_log(std::span<Retry* const> due, Duration now);
  /// Returns how many sinks have left the pass.
  std::size_t feed_again(const storage::Entry& entry, Duration now);
  void prefetch_after(std::size_t effect) const;
  void begin_call() { ++calls_, last_served_ = none; }
  /// Returns how the sink is to go on, unless it has taken the message.
  std::optional<Retry> offer(const history::Effect& effect, history::Cursor cursor, Duration now);
  /// A sink that is not open is opened with `type`.
  bool deliver(const history::Effect& effect, const abi::Type* type, const MessageGap& gap);
  /// Moves the sinks that are behind past what was cut for them.
  void follow_cuts();
  void update_places();
  [[nodiscard]] bool has_news() const { return unrecorded_ || parts_.tables.totals.has_changes(); }

  LeaderParts parts_;
  order::State& state_;
  Tables& tables_;
  Lateness lateness_{state_};
  HostClock& clock_;
  const ClockLog& clock_log_;
  std::vector<std::unique_ptr<abi::Instance>> sinks_;
  std::vector<Share> shares_;
  std::vector<history::Effect> effects_;  // Of the entry in `feed_all`.
  std::uint64_t calls_ = 0;
  std::uint32_t last_served_ = none;  // In this call.
  Time served_at_{};
  std::vector<history::Binding> opened_with_;
  std::vector<bool> reports_steps_;
  std::vector<bool> has_second_phase_;
  std::map<std::uint32_t, Tag> overrunning_;  // By federate.
  std::set<std::uint32_t> askers_;            // Of a stop. One may ask at each step until it comes.
  Index next_;
  bool unrecorded_ = false;
  Duration record_by_ = forever;
  /// By entry. An action at the gate would hurry its batch.
  std::deque<std::pair<Index, std::vector<history::Total>>> uncommitted_totals_;
  std::map<std::uint32_t, Retry> retries_;
  LesserShare nearest_share_;  // Or one sink that is far behind would hold up all that fail after it.
};

}  // namespace tw::shard
