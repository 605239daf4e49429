#pragma once

#include <optional>

#include "plan/precedence.hpp"

namespace tw::plan {

/// What a connection is given on top of its transit.
struct Margin {
  Duration hop{};
  Duration local{};                  // Inside a shard, whose one thread runs senders and receivers in turn.
  std::optional<Duration> within{};  // In place of the budget's own time. `forever` leaves the budget out.
};

/// For each phase, how long after a tag it may start and still let everything after it keep its budget.
class Slack {
 public:
  enum class Limits : std::uint8_t {
    budgets,
    budgets_and_waits,  // Also arrive before a successor's explicit maxwait or absent_after runs out.
    all_waits,          // Even one that is under no budget.
  };

  struct Bound {
    Duration latest = forever;
    std::uint32_t budget = none;
    PhaseId next = none;       // The successor that it comes from; `none` if the budget names this federate.
    ConnectionId wire = none;  // The way there; `none` from a first phase to its second.
    bool waited = false;       // It comes from the explicit wait on `wire`.
  };

  /// `precedence` must outlive it. `margins`, if given, has one for each budget.
  Slack(const Precedence& precedence, Limits limits, std::vector<Margin> margins = {});

  /// `forever` if nothing limits it. Negative if even starting at the tag is too late.
  [[nodiscard]] Duration latest(PhaseId phase) const { return bounds_[phase].latest; }
  /// The budget that the phase's path ends in, even if an explicit wait on the way is tighter.
  [[nodiscard]] std::uint32_t budget(PhaseId phase) const { return bounds_[phase].budget; }
  [[nodiscard]] const Bound& bound(PhaseId phase) const { return bounds_[phase]; }
  [[nodiscard]] Duration margin(const Precedence::Input& input, PhaseId receiver) const;
  [[nodiscard]] const Precedence& precedence() const { return precedence_; }

  /// The phase whose latest start limits the federate's maxwait: the first that waits for an input.
  [[nodiscard]] PhaseId waiting_phase(FederateId id) const;

 private:
  [[nodiscard]] Bound through(const Precedence::Input& input, PhaseId receiver) const;
  [[nodiscard]] bool leads_back(PhaseId from, PhaseId to) const;
  void propagate();

  const Precedence& precedence_;
  const Topology& topology_;
  Limits limits_;
  std::vector<Margin> margins_;
  std::vector<Bound> bounds_;
};

}  // namespace tw::plan
