#include "health/wording.hpp"

#include <fmt/core.h>

#include "base/text.hpp"
#include "operate/causes.hpp"
#include "operate/text.hpp"

namespace tw::health {
namespace {

using protocol::Obstacle;

std::string ask_why(const std::string& federate) { return fmt::format("`tagwarden why '{}'`", federate); }

/// What holds it, and what to do.
std::pair<std::string, std::string> explain(const protocol::Overdue& overdue) {
  const std::string why = ask_why(overdue.federate);
  switch (overdue.obstacle) {
    case Obstacle::input:
      return {"waiting for " + overdue.source,
              fmt::format("{} follows the wait to its cause. If so long a wait is in order, say so with a "
                          "budget.",
                          why)};
    case Obstacle::lease:
      return {fmt::format("waiting for {}, which a lease from before the outage forbids it to time out",
                          overdue.source),
              fmt::format("Bring that sender back. {} names its node.", why)};
    case Obstacle::microsteps:
      return {"running microstep after microstep of one time",
              "Mend the action or the loop that never lets time go on, and deploy the fix."};
    case Obstacle::rehearsal:
      return {"held back by --fault", "That is a rehearsed fault. Wait for its end."};
    case Obstacle::failing_sink:
      return {"failing on the same message again and again",
              "The log of its node has the error. Repair what the sink writes to; its messages are kept. " +
                  operate::advise_mending(overdue.federate)};
    case Obstacle::no_command:
      return {
          "with no command in its command_period, so its device has only its fail-safe",
          "Its senders go on and write nothing. Look at their code, and at the clients or drivers that feed "
          "them; a driver's errors are in the log of its node."};
    case Obstacle::quota:
      return {"held at its shard's quota", fmt::format("{} says what keeps it there.", why)};
    default:
      return {
          "although it waits for no input",
          "After an outage, wait for it to catch up. If it does not, look for a slow reaction or a starved "
          "host, or give the node more threads or less work."};
  }
}

}  // namespace

Trouble describe(const protocol::Overdue& overdue) {
  auto [cause, advice] = explain(overdue);
  const std::string others =
      overdue.count > 1 ? fmt::format(" (and {} more of {})", overdue.count - 1, overdue.federate_class) : "";
  return {Kind::overdue,
          fmt::format("OVERDUE: {} is {} behind, {}{}", overdue.federate, operate::rough(overdue.behind),
                      cause, others),
          std::move(advice), overdue.federate};
}

Trouble describe(const protocol::BudgetStanding& budget) {
  return {Kind::budget_missed,
          fmt::format("BUDGET MISSED: {} of {} had {} of {} on time in the last 10s", budget.name,
                      tw::to_text(budget.within), budget.on_time, budget.owed),
          fmt::format("Start with {}, and `tagwarden incidents`.", ask_why(budget.keeps_missing)),
          budget.keeps_missing};
}

Trouble describe(const protocol::InformedStanding& blind) {
  return {Kind::uninformed,
          fmt::format("UNINFORMED: only {} of {} decisions of {} had all their inputs in the last 10s",
                      blind.informed, blind.decisions, blind.federate_class),
          fmt::format("`tagwarden fleet` lists silent vehicles, and {} follows one timeout to its cause.",
                      ask_why(blind.worst)),
          blind.worst};
}

}  // namespace tw::health
