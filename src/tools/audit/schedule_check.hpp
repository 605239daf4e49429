#pragma once

#include <map>
#include <vector>

#include "audit/scene.hpp"

namespace tw::audit {

/// Each step is made with the module and params that the Rebind notes before it give for its tag. This keeps
/// spans in a way of its own, so that a fault in history::Schedule is not repeated here.
class ScheduleCheck {
 public:
  explicit ScheduleCheck(Scene& scene);

  void restore(const history::Snapshot& snapshot);
  /// It may have dropped any span but the last. If it was wrong to, a later step shows that.
  void compare(const history::Snapshot& snapshot);

  void on(const history::Rebind& rebind);
  void on(const history::Switch& note);
  void on(const history::Step& step) {
    if (step.tag.time >= right_until_[step.federate]) judge(step);
  }

 private:
  /// By their first tags. There is always one from `at_once`.
  using Spans = std::map<Time, history::Binding>;

  struct Bindings {
    history::Binding current;
    Spans spans{{history::at_once, {}}};
  };

  static const history::Binding& binding_in(const Spans& spans, Time tag) {
    return std::prev(spans.upper_bound(tag))->second;
  }

  void judge(const history::Step& step);

  Scene& scene_;
  std::vector<Bindings> federates_;
  std::vector<Time>
      right_until_;  // Until then, each federate's next steps belong to the binding that it has.
};

}  // namespace tw::audit
