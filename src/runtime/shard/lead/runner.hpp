#pragma once

#include "shard/clock/clock_log.hpp"
#include "shard/lead/admission.hpp"
#include "shard/lead/cycle.hpp"
#include "shard/lead/tick_pacer.hpp"
#include "shard/stop/stop_keeper.hpp"

namespace tw::shard {

/// A shard that comes to another's thread may work for this long without a rest, and then only in spare time.
inline constexpr Duration guest_allowance = std::chrono::milliseconds{50};

/// Runs a leader's federates, a slice at a time. It tells the engine the time, and how much of that it could
/// not run for.
class Runner {
 public:
  enum class State : std::uint8_t {
    idle,      // Nothing can run until an alarm, a timeout or an arrival.
    runnable,  // Some federate may be able to run now.
    overdue,   // The same, but it is far behind or gives way, so it runs in spare time only.
    blocked,   // The leader could not log at its last turn. The first turn in which it can accounts for that.
  };

  Runner(const LeaderParts& parts, order::Engine& engine, Cycle& cycle, ClockLog& clock_log,
         Admission& admission, StopKeeper& stops);

  /// Call before the engine is given anything.
  Time read_clock();
  /// Something has happened that may let federates run.
  void wake() { has_work_ = true; }

  /// A turn that began at `start` calls one of these two, as the leader may log or not.
  void run_live(Time heard, Time start);
  void block(Time start);
  /// For spare time, if the leader may log. Returns whether it ran. `may_surge`: a surge is held, and its
  /// receivers can take more.
  bool run_overdue(Time heard, bool may_surge);

  [[nodiscard]] State state() const;
  /// Also while it is blocked.
  [[nodiscard]] bool is_far_behind() const { return ticks_.is_far_behind(); }
  /// How long its next live turn can wait, if nothing arrives and the leader may log.
  [[nodiscard]] Duration time_to_next_turn();

 private:
  /// It ends at this time, or when the open batch has this size.
  struct Slice {
    Time end{};
    std::size_t full = 0;
  };

  /// It is a guest that the thread has no room for. Equal shares would make the thread's own shard late too.
  [[nodiscard]] bool gives_way() const;
  [[nodiscard]] Duration slice_length() const;
  [[nodiscard]] Slice slice_from(Time start) const;
  [[nodiscard]] bool is_over(Slice slice, Time now) const;
  void begin_cycle_if_due();
  void end_cycle(bool is_behind);
  /// Lets in, for a moment, what had to wait and is now needed. Returns the time.
  Time admit(Time start);
  void run_slice(Time heard, Time start);

  const LeaderParts& parts_;
  order::Engine& engine_;
  Cycle& cycle_;
  HostClock& clock_;
  ClockLog& clock_log_;
  Admission& admission_;
  StopKeeper& stops_;
  TickPacer ticks_;
  Duration lost_;  // These two are the clock's totals, as far as the engine has been told.
  Duration slept_;
  std::optional<Time> blocked_since_;
  std::uint64_t timeouts_ = 0;
  Time timed_out_at_ = Time::min();
  bool has_work_ = true;
  Time restless_since_ = forever;  // Each slice since then has left work.
};

}  // namespace tw::shard
