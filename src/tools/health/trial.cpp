#include "health/trial.hpp"

#include <fmt/core.h>

#include "base/units.hpp"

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

Trial::Trial(const client::Survey& before, FederateName federate_name, std::set<std::string> ports)
    : before_(before),
      names_(std::move(federate_name)),
      ports_(std::move(ports)),
      excused_(judge_before_restart(with_lateness_as_trouble(before), names_)) {}

std::map<Trial::Subject, Work> Trial::recent_work(const client::Survey& survey) {
  std::map<Subject, Work> all;
  for (ShardId shard = 0; shard < survey.shards.size(); ++shard) {
    const client::CopyState* leader = survey.shards[shard].leader();
    if (leader == nullptr) continue;
    for (const protocol::BudgetStanding& budget : leader->status->standing.budgets)
      all[{shard, Kind::budget_missed, budget.name}] = {budget.owed, budget.on_time};
    for (const protocol::InformedStanding& each : leader->status->standing.informed)
      all[{shard, Kind::uninformed, each.federate_class}] = {each.decisions, each.informed};
  }
  return all;
}

void Trial::count_lateness_from(const client::Survey& survey, Duration age) {
  std::map<Subject, Work> now = recent_work(survey);
  for (const auto& [subject, work] : recent_work(before_)) {
    const double share = std::get<Kind>(subject) == Kind::uninformed ? least_informed_share : tolerable_share;
    if (work.owed > 0 && !work.is_under(share)) counted_[subject] = now[subject];
  }
  counted_from_ = age;
}

std::optional<std::string> Trial::lateness_in(const client::Survey& survey, Duration age) const {
  constexpr Duration second = std::chrono::seconds{1};
  constexpr double suspect_share = 0.25;
  const Duration counted_for = age - counted_from_;
  if (counted_for < second) return std::nullopt;
  const auto missed = [](Work work) { return static_cast<double>(work.owed - work.on_time); };
  // The readers of a shard that changes its leader time it out for a moment, whatever its code.
  const bool had_takeover = std::ranges::any_of(survey.shards, [&](const client::ShardState& shard) {
    return shard.leader() != nullptr &&
           shard.leader()->status->now - shard.leader()->status->leads_since < counted_for + second;
  });
  for (const auto& [subject, work] : recent_work(survey)) {
    const auto& [shard, kind, name] = subject;
    const auto then = counted_.find(subject);
    if (then == counted_.end() || (kind == Kind::uninformed && had_takeover)) continue;
    // The figures are over a sliding span, so only their rate tells how much work has come due since.
    const protocol::ShardStatus& status = *survey.shards[shard].leader()->status;
    const Duration span = std::clamp(status.now - std::max(status.leads_since, Time{}), second, recent_span);
    const double owed =
        static_cast<double>(work.owed) * in_seconds(std::min(counted_for, span)) / in_seconds(span);
    if (missed(work) - missed(then->second) <= suspect_share * owed) continue;
    return kind == Kind::uninformed
               ? fmt::format("UNINFORMED: over a quarter of the decisions of {} in shard {} lacked inputs",
                             name, shard)
               : fmt::format("BUDGET MISSED: over a quarter of the work of {} in shard {} was late", name,
                             shard);
  }
  return std::nullopt;
}

// New code cannot have begun a wait that is older than it, or have made a client fall silent.
void Trial::excuse_waits(Trouble trouble, Duration age) {
  std::erase_if(trouble.overdue, [&](const auto& each) {
    const protocol::Overdue& wait = each.second;
    return wait.obstacle != protocol::Obstacle::input ||
           (wait.behind <= age && !ports_.contains(wait.source.substr(0, wait.source.rfind('.'))));
  });
  std::erase_if(trouble.shards, [&](ShardId shard) { return !trouble.overdue.contains(shard); });
  if (!trouble.shards.empty()) excused_.troubles.push_back(std::move(trouble));
}

std::optional<std::string> Trial::harm_in(const client::Survey& survey, Duration age) {
  Verdict now = judge(survey, names_);
  std::erase_if(now.troubles, std::not_fn(may_come_from_code));
  std::ranges::copy_if(now.troubles, std::back_inserter(excused_.troubles),
                       std::bind_front(is_older_than, age));
  for (const Trouble& trouble : now.troubles) excuse_waits(trouble, age);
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
