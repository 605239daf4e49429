#pragma once

#include <optional>
#include <vector>

#include "audit/scene.hpp"
#include "history/lowered_maxwait.hpp"

namespace tw::audit {

/// P3: no wait ends before t + min(A, W), and none outlasts t + W + 5 ms without a recorded overrun. One that
/// lasts is on record before it ends.
class HoldCheck {
 public:
  explicit HoldCheck(Scene& scene);

  void restore(const history::Snapshot& snapshot);
  /// `first_message` is when the first message for the step's tag arrived; `forever` if there is none.
  void on(const history::Step& step, bool ticked, Time first_message);
  /// `still_silent`: nothing was heard of the input since it last timed out.
  void on(const history::Timeout& timeout, bool still_silent, bool long_silent);
  void on(const history::Tenure& tenure);
  void on(const history::Overrun& overrun) { overrun_ = overrun; }
  void on(const history::MaxwaitChange& change);
  void on(const history::NewSettings& settings);
  void on(const history::Bearing& bearing);
  void on(const history::Holding& holding);
  void on(const history::Resume& resume);
  /// Part of the history is missing.
  void interrupt();
  void on(const history::Stamp& stamp) { federates_[stamp.federate].last_active = scene_.clock; }
  /// Events that a stop or a quarantine kept back are due from now.
  void let_go() { watched_since_ = std::max(watched_since_, scene_.clock); }
  void end_entry(Time sealed) { sealed_ = sealed; }

  /// Where the history ends, the federate's next event is at `tag`, and came to be at `since`. Returns
  /// whether it is on record as overrunning.
  bool finish(std::uint32_t federate, Time tag, Time since);

 private:
  struct Waits {
    Maxwait range;
    Duration maxwait{};
    Time last_active = Time::min();  // Whatever action is due was scheduled by then.
    Time first_event = Time::min();  // When its last tag first had an event.
    history::LoweredMaxwait lowered{};
    Tag last_tag{};
  };

  [[nodiscard]] Duration maxwait_of(std::uint32_t federate, Duration shift) const;

  [[nodiscard]] bool is_on_record(std::uint32_t federate) const;
  /// The federate has done nothing since `since`, and had an event at `tag` all the while.
  void expect_on_record(std::uint32_t federate, Time tag, Time since);

  Scene& scene_;
  std::optional<Duration> shift_ = Duration{};  // While it is unknown, any within the leeway will do.
  std::vector<Waits> federates_;
  std::optional<history::Overrun> overrun_;  // Since the last step.
  std::vector<std::uint32_t> holding_;       // The federates in the last such record, in order.
  Time watched_since_ = forever;             // Leaders of format 1 wrote none.
  Time sealed_ = Time::min();                // The last entry.
};

}  // namespace tw::audit
