#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.hpp"
#include "shard/clock/message_ages.hpp"
#include "skew/clock_watch.hpp"

namespace tw::shard {

/// The node's time, as one worker reads it. It notices when that moves on while the thread neither runs nor
/// means to sleep: the host was paused or starved, or the time leapt.
class HostClock final : public Clock {
 public:
  HostClock(Clock& clock, skew::NodeClock& node, WorkerAddress self);

  Time local() override {
    const Time wall = clock_.local();
    if (std::chrono::abs(wall - read_) > noticeable || may_sleep_ > Duration{}) [[unlikely]]
      return take_stock(wall);
    read_ = wall;
    return wall + correction_;
  }
  Duration monotonic() override { return clock_.monotonic(); }
  Duration busy() override { return clock_.busy(); }

  /// The thread is about to sleep for up to that long. Returns the time.
  Time will_sleep(Duration duration);

  /// All the time that has been lost so far.
  [[nodiscard]] Duration lost() const { return lost_; }
  /// The part of that for which users' code was asleep.
  [[nodiscard]] Duration slept() const { return slept_; }
  [[nodiscard]] Time started() const { return node_.started(); }
  /// For the steady clock. Its `local` is the bare wall clock.
  Clock& source() { return clock_; }
  skew::NodeClock& node() { return node_; }

  [[nodiscard]] const skew::ClockWatch& watch() const { return watch_; }
  /// The same, once it has been told the time.
  skew::ClockWatch& wound_watch();
  /// Call at each poll. `leads` says whether this worker leads any shard.
  std::vector<skew::Alarm> review(bool leads);
  /// A shard that has got as far as `logged` is about to be led here.
  void keep_up_with(const ShardSpec& shard, Time logged);
  /// How far the shard's log had got at its last takeover here, if that was ahead of the node's time.
  [[nodiscard]] std::optional<Time> log_ahead(ShardId shard) const;
  /// The lead of a sole copy's log, if the node's last process had a time that was ahead of this one's. It
  /// shrinks as that time is regained.
  [[nodiscard]] std::optional<history::Lead> lost_since_last_process(const ShardSpec& shard) const;
  /// The node's time is ahead of its clock, so it may have left an outage out.
  [[nodiscard]] bool is_corrected(const ShardSpec& shard) const { return correction_ > shard.max_skew; }
  /// How far the node's time is certainly ahead of most peers'.
  [[nodiscard]] Duration lead() const {
    const Duration own = setting_ + correction_;
    return own - std::min(own, node_.peers_level());
  }
  [[nodiscard]] const MessageAges& ages() const { return ages_; }
  /// A parcel for the shard has just been read.
  void hear(const ShardSpec& shard, ShardId from, const history::Passage& passage, ByteView messages);

  struct Lag {
    Duration known{};
    bool may_be_more = false;
  };
  /// How long after its tag the input's message is, at the local time `now`. `lead` is what the log
  /// says of it.
  [[nodiscard]] Lag lag_of(const ShardSpec& shard, const InputSpec& input, Time tagged, Time now,
                           Duration lead) const;

 private:
  static constexpr Duration noticeable = std::chrono::milliseconds{1};

  Time take_stock(Time wall);
  void steer(Duration now, bool leads = false);

  Clock& clock_;
  skew::NodeClock& node_;
  Time read_;         // From the wall clock.
  Duration setting_;  // The wall clock less the steady one.
  Duration correction_{};
  Time mark_;
  Duration busy_at_mark_;
  Duration may_sleep_{};
  Duration lost_{};
  Duration slept_{};
  bool leads_ = false;
  skew::ClockWatch watch_;
  MessageAges ages_;
  std::map<ShardId, Time> logs_ahead_;
  std::map<ShardId, Time> inherited_;    // How far each log had got at its first takeover.
  Duration regained_ = Duration::min();  // The highest setting since the first, ours or most peers'.
};

}  // namespace tw::shard
