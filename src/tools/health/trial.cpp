#include "health/trial.hpp"

#include "health/bouts.hpp"

namespace tw::health {
namespace {

/// The others come from disks, clocks and nodes that catch up.
bool may_come_from_code(const Trouble& trouble) {
  using enum Kind;
  constexpr std::array others{clock, log_ahead, port_ahead, damaged_log, copy_behind, window_cut, code};
  return std::ranges::count(others, trouble.kind) == 0;
}

/// A busy host brings these too, but then they pass by themselves.
bool is_stall(const Trouble& trouble) {
  using enum Kind;
  constexpr std::array stalls{unreachable, silent_worker, no_leader, commits, cut_off, overdue};
  const auto is_mere_delay = [](const auto& each) {
    using enum protocol::Obstacle;
    return std::ranges::count(std::array{input, lease, busy, commit}, each.second.obstacle) > 0;
  };
  return std::ranges::count(stalls, trouble.kind) > 0 && std::ranges::all_of(trouble.overdue, is_mere_delay);
}

/// Lateness is counted by the second, and is a trouble only once it has lasted.
bool is_older_than(Duration age, const Trouble& trouble) {
  return (trouble.kind == Kind::budget_missed || trouble.kind == Kind::uninformed) &&
         age < lasting - std::chrono::seconds{1};
}

/// Lateness that comes and goes would otherwise excuse nothing.
client::Survey with_lateness_as_trouble(client::Survey survey) {
  for (client::ShardState& shard : survey.shards) {
    for (client::CopyState& copy : shard.copies) {
      if (!copy.status) continue;
      for (protocol::BudgetStanding& budget : copy.status->standing.budgets) {
        if (Work{budget.owed, budget.on_time}.is_under(tolerable_share)) budget.keeps_missing = budget.name;
      }
      for (protocol::InformedStanding& each : copy.status->standing.informed)
        each.keeps_blind |= Work{each.decisions, each.informed}.is_under(least_informed_share);
    }
  }
  return survey;
}

}  // namespace

Trial::Trial(const client::Survey& before, FederateName federate_name)
    : before_(before),
      names_(std::move(federate_name)),
      excused_(judge_before_restart(with_lateness_as_trouble(before), names_)) {}

std::optional<std::string> Trial::harm_in(const client::Survey& survey, Duration age) {
  for (const client::ShardState& shard : survey.shards) {
    if (shard.leader() != nullptr && shard.leader()->has_unfit_code())
      return shard.leader()->status->code.refusal;
  }
  Verdict now = judge(survey, names_);
  std::erase_if(now.troubles, std::not_fn(may_come_from_code));
  std::ranges::copy_if(now.troubles, std::back_inserter(excused_.troubles),
                       std::bind_front(is_older_than, age));
  operate::Objections harm = harm_since(excused_, now, survey.shards);
  add_failing_sinks(before_, excused_, survey, names_, harm);
  if (!harm.lasting.empty()) return harm.lasting.front();
  for (const std::string& text : harm.passing) {
    const auto trouble = std::ranges::find(now.troubles, text, &Trouble::text);
    if (trouble == now.troubles.end() || !is_stall(*trouble)) return text;
  }
  for (NodeId node = 0; node < before_.nodes.size(); ++node) {
    const client::NodeState& then = before_.nodes[node];
    const client::NodeState& today = survey.nodes.at(node);
    if (!then.failure && !then.entry.retired && !today.failure && today.process != then.process)
      return then.entry.name + " has restarted";
  }
  if (harm.passing.empty()) {
    stall_seen_at_.reset();
    return std::nullopt;
  }
  stalled_ += age - std::exchange(stall_seen_at_, age).value_or(age);
  return stalled_ >= grace ? std::optional{harm.passing.front()} : std::nullopt;
}

}  // namespace tw::health
