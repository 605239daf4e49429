#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.hpp"
#include "history/batch.hpp"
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
  Duration since_boot() override { return clock_.since_boot(); }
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
  /// For a run of frames, which need not each know the time exactly.
  void keep_watch_wound() {
    if (clock_.monotonic() - wound_at_ >= history::clock_grain) wound_watch();
  }
  /// Call at each poll. `leads` says whether this worker leads any shard.
  std::vector<skew::Alarm> review(bool leads);
  /// A shard that has got as far as `logged` is about to be led here.
  void keep_up_with(Time logged);

  /// What to put on a frame to that peer, if anything is due.
  std::optional<skew::Beacon> beacon_for(WorkerAddress to);
  /// Call once the watch is wound.
  void hear(WorkerAddress from, const skew::Beacon& beacon);
  [[nodiscard]] const skew::BootClocks& boots() const { return boots_; }
  /// The node's time less the boot clock.
  [[nodiscard]] Duration boot_setting() const { return setting_ + correction_ - suspended_; }
  /// If the node's time is ahead of its host's clock, it may have left an outage out.
  [[nodiscard]] Duration ahead_of_wall() const { return correction_ + node_.ahead(); }
  /// How far the node's time is certainly behind most peers', if that is past the declared skew.
  [[nodiscard]] Duration behind_peers() const {
    const Duration own = setting_ + correction_;
    return std::max(own, node_.setting_ahead()) - own;
  }

 private:
  static constexpr Duration noticeable = std::chrono::milliseconds{1};

  Time take_stock(Time wall);
  void steer(Duration now, bool leads = false);
  void read_boot_clock();

  Clock& clock_;
  skew::NodeClock& node_;
  Time read_;         // From the wall clock.
  Duration setting_;  // The wall clock less the steady one.
  Duration wound_at_ = Duration::min() / 2;
  Duration correction_{};
  Time mark_;
  Duration steady_at_mark_;
  Duration busy_at_mark_;
  Duration may_sleep_{};
  Duration lost_{};
  Duration slept_{};
  bool leads_ = false;
  skew::ClockWatch watch_;
  Duration suspended_{};  // The boot clock less the steady one.
  skew::BootClocks boots_;
  Duration share_at_ = Duration::min();
};

}  // namespace tw::shard
