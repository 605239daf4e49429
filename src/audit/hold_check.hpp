#pragma once

#include <optional>
#include <vector>

#include "audit/scene.hpp"
#include "history/haste.hpp"

namespace tw::audit {

/// P3: no wait ends before t + min(A, W), and none outlasts t + W + 5 ms without a recorded overrun.
class HoldCheck {
 public:
  explicit HoldCheck(Scene& scene);

  void restore(const history::Snapshot& snapshot);
  /// `first_message` is when the first message for the step's tag arrived; `forever` if there is none.
  void on(const history::Step& step, bool ticked, Time first_message);
  void on(const history::Timeout& timeout);
  void on(const history::Overrun& overrun) { overrun_ = overrun; }
  void on(const history::MaxwaitChange& change);
  void on(const history::Bearing& bearing);
  void on(const history::Resume& /*resume*/) { shift_ = Duration{}; }
  /// Part of the history is missing.
  void interrupt() { shift_.reset(); }
  void on(const history::Stamp& stamp) { federates_[stamp.federate].last_active = scene_.clock; }

 private:
  struct Waits {
    Duration maxwait{};
    Time last_active = Time::min();  // Whatever action is due was scheduled by then.
    Time first_event = Time::min();  // When its last tag first had an event.
    history::Haste haste{};
    Tag last_tag{};
  };

  [[nodiscard]] Duration maxwait_of(std::uint32_t federate, Duration shift) const;

  Scene& scene_;
  std::optional<Duration> shift_ = Duration{};  // While it is unknown, any within the leeway will do.
  std::vector<Waits> federates_;
  std::optional<history::Overrun> overrun_;  // Since the last step.
};

}  // namespace tw::audit
