#pragma once

#include "model/plan.hpp"
#include "plan/topology.hpp"

namespace tw::plan {

/// Clamps to far past any real wait, and far from overflow.
constexpr Duration bounded(Duration duration) {
  constexpr Duration far = std::chrono::hours{24 * 365 * 10};
  return std::clamp(duration, -far, far);
}

/// The phases with successors first, and what each waits for. Budgets take many passes over this, and it lets
/// each read memory in order.
class Precedence {
 public:
  struct Input {
    ConnectionId wire = 0;
    PhaseId sender = 0;
    bool crosses_shards = false;
    Duration
        transit{};  // From the sender's start to the arrival: its cost or delivery, and a hop if it crosses.
    Duration delay{};
    Duration explicit_wait{};  // The receiver's maxwait or absent_after, if the file gives one.
  };

  /// Of the plan it reads only the cluster and the placements. Both must outlive it.
  Precedence(const Topology& graph, const Plan& placed, std::span<const std::uint32_t> ranks);

  const Topology& topology;
  const Plan& plan;

  /// Outside cycles, a phase's turn comes after those of all its successors.
  [[nodiscard]] std::uint32_t turn_of(PhaseId phase) const { return turn_of_[phase]; }
  [[nodiscard]] PhaseId phase_at(std::uint32_t turn) const { return phase_at_[turn]; }
  /// In source order.
  [[nodiscard]] std::span<const Input> inputs_at(std::uint32_t turn) const {
    return std::span{inputs_}.subspan(starts_[turn], starts_[turn + 1] - starts_[turn]);
  }
  [[nodiscard]] Input input(ConnectionId id) const;
  /// The time that maxwaits allow the budget; see `stretch_budgets`.
  [[nodiscard]] Duration within(std::uint32_t budget) const { return withins_[budget]; }

 private:
  std::vector<PhaseId> phase_at_;
  std::vector<std::uint32_t> turn_of_;
  std::vector<std::size_t> starts_{0};
  std::vector<Input> inputs_;
  std::vector<Duration> withins_;
};

}  // namespace tw::plan
