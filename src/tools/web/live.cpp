#include "web/live.hpp"

#include "base/units.hpp"
#include "health/bouts.hpp"
#include "health/moves.hpp"
#include "model/member_name.hpp"
#include "report/lags.hpp"
#include "report/spans.hpp"

namespace tw::web {
namespace {

using Json = nlohmann::ordered_json;
using metrics::total;

constexpr std::size_t budgets_shown = 12;

/// Three decimals are all that the page shows, and they keep the answer short.
double rounded(double number) { return std::round(number * 1000) / 1000; }

/// Of all the work that is owed. Null if there is none, or if the share reaches into what is not released.
Json lag_json(const metrics::BudgetCounts& counts, double share) {
  const auto released = static_cast<double>(total(counts.lags));
  const double rank = share * std::max(released, static_cast<double>(counts.owed));
  if (released == 0 || rank > released) return {};
  return rounded(in_ms(metrics::quantile(counts, rank / released).value_or(Duration{})));
}

std::uint64_t misses(const metrics::BudgetCounts& counts) {
  return counts.owed - std::min(counts.owed, counts.on_time);
}

double per_second(std::uint64_t count, const Trend::Round& round) {
  if (round.until <= round.from) return 0;
  return rounded(static_cast<double>(count) / in_seconds(round.until - round.from));
}

struct NodeSummary {
  std::size_t copies = 0;
  std::size_t leads = 0;
  std::size_t federates = 0;
  Duration lag{};
  Index backlog = 0;
  double quota_used = 0;
  const health::Trouble* trouble = nullptr;

  void add(const client::Survey& survey, ShardId id, const client::CopyState& copy) {
    const client::ShardState& shard = survey.shards[id];
    ++copies;
    if (!copy.status) return;
    const protocol::ShardStatus& status = *copy.status;
    quota_used =
        std::max(quota_used, static_cast<double>(status.stored_bytes) /
                                 static_cast<double>(std::max<std::uint64_t>(status.quota_bytes, 1)));
    if (shard.leader() != &copy) return;
    ++leads;
    federates += shard.federates;
    lag = std::max(lag, status.lag);
    for (const protocol::Backlog& reader : status.backlogs) backlog = std::max(backlog, reader.entries);
  }
};

}  // namespace

Json budgets_json(const Trend& trend, const health::Verdict& verdict) {
  const Trend::Round recent = trend.recent(recent_span);
  std::vector<metrics::BudgetCounts> shown = recent.counts.budgets;
  for (const metrics::BudgetCounts& counts : trend.totals().budgets) metrics::row(shown, counts.id);
  for (const protocol::BudgetStanding& standing : verdict.budgets) metrics::row(shown, standing.id);
  std::ranges::stable_sort(shown, std::greater{}, misses);
  shown.resize(std::min(shown.size(), budgets_shown));
  std::ranges::sort(shown, {}, &metrics::BudgetCounts::id);

  Json all = Json::array();
  for (const metrics::BudgetCounts& counts : shown) {
    Json rounds = Json::array();
    for (const Trend::Round& round : trend.rounds()) {
      const auto found = std::ranges::find(round.counts.budgets, counts.id, &metrics::BudgetCounts::id);
      const metrics::BudgetCounts then =
          found == round.counts.budgets.end() ? metrics::BudgetCounts{} : *found;
      const std::uint64_t put_off = round.put_off.contains(counts.id) ? round.put_off.at(counts.id) : 0;
      rounds.push_back({rounded(in_seconds(round.until)), lag_json(then, 0.5), lag_json(then, 0.999),
                        misses(then) + put_off});
    }
    const auto standing = std::ranges::find(verdict.budgets, counts.id, &protocol::BudgetStanding::id);
    const bool known = standing != verdict.budgets.end();
    const bool slips =
        !verdict.healthy() && health::Work{counts.owed, counts.on_time}.is_under(health::tolerable_share);
    all.push_back({{"id", counts.id},
                   {"owed", counts.owed},
                   {"overdue", known ? standing->overdue : 0},
                   {"missed", slips || (known && !standing->keeps_missing.empty())},
                   {"released", total(counts.lags)},
                   {"on_time", counts.on_time},
                   {"per_second", per_second(total(counts.lags), recent)},
                   {"p50_ms", lag_json(counts, 0.5)},
                   {"p999_ms", lag_json(counts, 0.999)},
                   {"rounds", std::move(rounds)}});
  }
  return all;
}

Json classes_json(const Trend& trend) {
  Json all = Json::array();
  for (const metrics::ClassCounts& counts : trend.recent(recent_span).counts.classes) {
    all.push_back({{"id", counts.id},
                   {"timeouts", counts.timeouts},
                   {"tardy", total(counts.tardy)},
                   {"overruns", total(counts.overruns)}});
  }
  return all;
}

Json suspects_json(const health::Verdict& verdict) {
  std::map<std::string, std::string> by_class;
  for (const health::Trouble& trouble : verdict.troubles) {
    for (const auto& [shard, overdue] : trouble.overdue)
      by_class.emplace(overdue.federate_class, trouble.federate);
  }
  for (const protocol::InformedStanding& each : verdict.informed) {
    if (!each.worst.empty()) by_class.emplace(each.federate_class, each.worst);
  }
  for (const health::Trouble& trouble : verdict.troubles) {
    if (!trouble.federate.empty()) by_class.emplace(bank_of(trouble.federate), trouble.federate);
  }
  return by_class;
}

Json informed_json(const health::Verdict& verdict) {
  Json all = Json::array();
  for (const protocol::InformedStanding& each : verdict.informed)
    all.push_back(
        {{"name", each.federate_class}, {"decisions", each.decisions}, {"informed", each.informed}});
  return all;
}

bool has_pools(const Plan& plan) {
  return std::ranges::any_of(plan.shards, [](const ShardSpec& shard) {
    return std::ranges::any_of(shard.federates, &FederateSpec::is_in_pool);
  });
}

bool has_fleet(const client::Survey& survey) {
  return std::ranges::any_of(survey.shards, [](const client::ShardState& shard) {
    return shard.leader() != nullptr && total(shard.leader()->status->fleet.posts) > 0;
  });
}

Json nodes_json(const client::Survey& survey, const Trend& trend, const health::Verdict& verdict) {
  std::vector<NodeSummary> summaries(survey.nodes.size());
  for (ShardId shard = 0; shard < survey.shards.size(); ++shard) {
    for (const client::CopyState& copy : survey.shards[shard].copies)
      summaries[copy.node].add(survey, shard, copy);
  }
  for (const health::Trouble& trouble : verdict.troubles) {
    for (const NodeId node : trouble.nodes) {
      if (summaries[node].trouble == nullptr) summaries[node].trouble = &trouble;
    }
  }
  const auto clocks = client::clocks(survey);
  const auto risks = client::restart_risks(survey);

  Json all = Json::array();
  for (NodeId id = 0; id < survey.nodes.size(); ++id) {
    const client::NodeState& node = survey.nodes[id];
    if (node.failure || node.is_gone) {
      all.push_back({{"state", node.is_gone ? "gone" : "down"}, {"note", node.failure.value_or("")}});
      continue;
    }
    const NodeSummary& summary = summaries[id];
    const protocol::ClockStatus clock = clocks[id].value_or(protocol::ClockStatus{});
    const history::Offset offset = clock.bearing.offset;
    const char* state = node.drained ? "drained" : "up";
    if (node.entry.retired) state = "retiring";
    all.push_back({{"state", summary.trouble == nullptr ? state : "troubled"},
                   {"note", summary.trouble == nullptr ? "" : summary.trouble->text},
                   {"restart_risk", risks[id].value_or("")},
                   {"leads", summary.leads},
                   {"copies", summary.copies},
                   {"federates", summary.federates},
                   {"lag_ms", rounded(in_ms(summary.lag))},
                   {"backlog", summary.backlog},
                   {"quota_used", rounded(summary.quota_used)},
                   {"skew_ms", offset.bound == forever ? Json() : Json(rounded(in_ms(clock.host_ahead())))},
                   {"sent_per_second", std::lround(trend.sent_bytes_per_second(id))}});
  }
  return all;
}

Json moves_json(const client::Survey& survey) {
  Json all = Json::array();
  for (ShardId shard = 0; shard < survey.shards.size(); ++shard) {
    for (const health::Move& move : health::moves_of(survey, shard)) all.push_back(move.text);
  }
  return all;
}

}  // namespace tw::web
