#pragma once

#include <vector>

#include "audit/scene.hpp"

namespace tw::audit {

/// A port that is signed off sends nothing, and signs on only above all the silence that it may have
/// promised.
class TenureCheck {
 public:
  explicit TenureCheck(Scene& scene) : scene_(scene), ports_(scene.wiring.federates()) {}

  void restore(const history::Checkpoint& checkpoint) { ceiling_ = checkpoint.ceiling; }
  void restore(const history::Snapshot& snapshot);

  void on(const history::Ceiling& ceiling) { ceiling_ = ceiling.time; }
  void on(const history::Tenure& tenure);
  void on(const history::Emit& emit, std::uint32_t writer);

 private:
  struct Port {
    history::Tenure tenure;
    Tag floor = earliest_tag;  // It is past its messages.
  };

  Scene& scene_;
  std::vector<Port> ports_;  // By federate.
  Time ceiling_{};
};

}  // namespace tw::audit
