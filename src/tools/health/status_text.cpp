#include "health/status_text.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/printable.hpp"
#include "base/text.hpp"
#include "client/stop_tally.hpp"
#include "health/modules.hpp"
#include "health/moves.hpp"
#include "health/table.hpp"
#include "history/tenure_text.hpp"
#include "operate/text.hpp"

namespace tw::health {
namespace {

using namespace std::chrono_literals;
using operate::count_of;
using operate::rough;
using operate::rough_size;

/// Shorter waits are ordinary work.
constexpr Duration notable_wait = 250ms;

std::string backlog_text(const protocol::ShardStatus& status) {
  if (status.backlogs.empty()) return "0";
  const protocol::Backlog& longest = status.backlogs.front();
  return fmt::format("{} for {}{}", longest.entries,
                     longest.receiver != none ? fmt::format("shard {}", longest.receiver)
                                              : longest.subscriber + longest.sink,
                     longest.dropped > 0 ? fmt::format(", {} dropped", longest.dropped) : "");
}

/// Troubles in a row that call for the same thing share its line.
std::string troubles_text(const Verdict& verdict, std::size_t most) {
  const std::vector<Trouble>& troubles = verdict.troubles;
  std::string text = troubles.empty() ? "" : "\nTROUBLE\n";
  const std::size_t shown = std::min(most, troubles.size());
  for (std::size_t i = 0; i < shown; ++i) {
    text += troubles[i].text + '\n';
    if (i + 1 == shown || troubles[i + 1].advice != troubles[i].advice)
      text += fmt::format("  To do: {}\n", troubles[i].advice);
  }
  if (shown < troubles.size())
    text += fmt::format("and {} more; --all lists them\n", troubles.size() - shown);
  return text;
}

/// Nothing until the first `apply`.
std::string settings_text(const client::Survey& survey) {
  const auto [version, behind] = survey.settings();
  if (version == 0) return {};
  if (behind.empty()) return fmt::format("version {} of the settings is in force\n", version);
  return fmt::format("version {} of the settings is decided, and has yet to reach {}\n", version,
                     count_of(behind.size(), "shard"));
}

std::string level_text(const client::Survey& survey) {
  const std::optional<std::uint32_t> level = survey.level();
  if (!level) return {};
  return fmt::format("level {} is in force{}\n", *level,
                     survey.may_rise() ? ", and an upgrade has yet to be finished" : "");
}

/// Rounded down, so that 100% means no miss.
std::string share_text(std::uint64_t part, std::uint64_t all) {
  if (all == 0) return "-";
  const std::uint64_t hundredths = part * 10'000 / all;
  return fmt::format("{}%", static_cast<double>(hundredths) / 100);
}

/// The classes that have timed inputs out, and then the rest as one.
std::string informed_text(const Verdict& verdict, std::size_t most) {
  Table table{{"CLASS", "DECISIONS IN 10s", "INFORMED"}};
  std::uint64_t rest = 0;
  const char* name_of_rest = "all";
  for (const protocol::InformedStanding& each : verdict.informed) {
    if (each.informed == each.decisions) {
      rest += each.decisions;
      continue;
    }
    name_of_rest = "all others";
    table.add(
        {each.federate_class, std::to_string(each.decisions), share_text(each.informed, each.decisions)},
        Duration{each.decisions - each.informed});
  }
  if (rest > 0) table.add({name_of_rest, std::to_string(rest), "100%"});
  return table.text(most);
}

std::string budgets_text(const Verdict& verdict, std::size_t most) {
  Table table{{"BUDGET", "WITHIN", "OWED IN 10s", "ON TIME", "OVERDUE NOW"}};
  for (const protocol::BudgetStanding& budget : verdict.budgets) {
    table.add({budget.name, tw::to_text(budget.within), std::to_string(budget.owed),
               share_text(budget.on_time, budget.owed), std::to_string(budget.overdue)},
              Duration{budget.owed - budget.on_time + budget.overdue});
  }
  return table.text(most);
}

/// This is no trouble while the budgets hold. Only shards with deadlines are planned by their hops.
std::string slow_hops_text(const client::Survey& survey) {
  std::vector<std::tuple<Duration, Duration, ShardId>> slow;
  for (ShardId id = 0; id < survey.shards.size(); ++id) {
    const client::CopyState* leader = survey.shards[id].leader();
    if (survey.shards[id].realtime && leader != nullptr && leader->status->commit_p99 > leader->status->hop)
      slow.emplace_back(leader->status->commit_p99, leader->status->hop, id);
  }
  if (slow.empty()) return {};
  const auto [took, hop, id] = std::ranges::max(slow);
  return fmt::format(
      "\nHOPS ARE LONGER THAN THE PLAN'S {} in {}: commits of shard {} take {} at p99\n"
      "  To do: Use quicker disks, or raise `hop` with `tagwarden change`. Until then one timeout may cause "
      "the next.\n",
      tw::to_text(hop), count_of(slow.size(), "shard"), id, rough(took));
}

std::string modules_text(const client::Survey& survey, const FederateName& federate_name, std::size_t most) {
  Table modules{{"MODULE", "FEDERATES", "LACKING ON"}};
  for (const auto& [module, use] : modules_in_use(survey)) {
    std::vector<std::string_view> nodes;
    nodes.reserve(use.lacking_on.size());
    for (const NodeId node : use.lacking_on) nodes.emplace_back(survey.nodes[node].entry.name);
    modules.add({code_name(module), std::to_string(use.federates),
                 nodes.empty() ? "-" : fmt::to_string(fmt::join(nodes, ","))},
                Duration{use.federates} + (nodes.empty() ? 0h : 1h));
  }
  Table mended{{"MENDED, until a later release alters them"}};
  for (const std::string& name : mended_federates(survey, federate_name)) mended.add({name});
  Table devices{{"DEVICES THAT ARE BEHIND, until `tagwarden restart`"}};
  for (const auto& [node, type, runs, confirmed] : devices_behind(survey, confirmed_modules(survey))) {
    devices.add({fmt::format("{} on {} runs {}, and {} is confirmed", type, survey.nodes[node].entry.name,
                             code_name(runs), code_name(confirmed))});
  }
  return modules.text(most) + mended.text(most) + devices.text(most);
}

class Report {
 public:
  Report(const client::Survey& survey, const Verdict& verdict)
      : survey_(survey), verdict_(verdict), led_(survey.nodes.size()) {}

  std::string text(const FederateName& federate_name, std::size_t most) {
    for (ShardId shard = 0; shard < survey_.shards.size(); ++shard) add_shard(shard);
    const auto risks = client::restart_risks(survey_);
    const auto clocks = client::clocks(survey_);
    for (NodeId node = 0; node < survey_.nodes.size(); ++node) {
      if (!survey_.nodes[node].is_gone) add_node(node, risks[node], clocks[node]);
    }
    const auto up =
        std::ranges::count_if(survey_.nodes, [](const auto& node) { return !node.failure && !node.is_gone; });
    return fmt::format(
               "{}: {}\n{} of {} up, {} of {} led, {}\n", survey_.name,
               verdict_.healthy() ? "healthy" : "NOT HEALTHY", up,
               count_of(std::ranges::count(survey_.nodes, false, &client::NodeState::is_gone), "node"),
               leaders_, count_of(survey_.shards.size(), "shard"), count_of(federates_, "federate")) +
           level_text(survey_) + settings_text(survey_) + troubles_text(verdict_, most) +
           budgets_text(verdict_, most) + informed_text(verdict_, most / 2) + slow_hops_text(survey_) +
           nodes_.text(most) + shards_.text(most) + modules_text(survey_, federate_name, most / 2) +
           takeovers_.text(most / 2) + moves_.text(most) + pools_.text(most) + waits_.text(most / 2) +
           signed_off_text(most / 2);
  }

 private:
  [[nodiscard]] const std::string& name_of(NodeId node) const { return survey_.nodes[node].entry.name; }

  void add_node(NodeId id, const std::optional<std::string>& risk,
                const std::optional<protocol::ClockStatus>& clock) {
    const client::NodeState& node = survey_.nodes[id];
    std::string offset = "-";
    Duration weight{};
    if (clock && clock->bearing.offset.bound != forever) {
      offset = fmt::format("{} +/- {}", rough(clock->host_ahead()), rough(clock->bearing.offset.bound));
      weight = std::chrono::abs(clock->host_ahead());
    }
    weight += (risk ? 1h : 0h) + (node.drained ? 2h : 0h) + (node.failure ? 4h : 0h);
    std::string up = node.drained ? "drained" : "up";
    if (node.entry.retired) up = "retiring";
    nodes_.add({name_of(id), node.address(), node.failure ? "DOWN" : up,
                node.failure ? "-" : rough(node.uptime), node.failure ? "-" : node.build.version,
                std::to_string(led_[id]), offset, risk ? "no: " + *risk : "yes"},
               weight);
  }

  void add_shard(ShardId id) {
    const client::ShardState& shard = survey_.shards[id];
    federates_ += shard.federates;
    std::vector<std::string> holders;
    holders.reserve(shard.copies.size());
    for (const client::CopyState& copy : shard.copies)
      holders.push_back(name_of(copy.node) + (client::trouble_of(survey_, id, copy) ? "!" : ""));
    Cells cells{std::to_string(id),
                fmt::format("{}{}", shard.realtime ? "realtime" : "bulk", shard.pinned ? ",pinned" : ""),
                std::to_string(shard.federates), fmt::format("{}", fmt::join(holders, ","))};
    for (const Move& move : moves_of(survey_, id)) moves_.add({move.text}, move.is_vacancy ? 1h : 0h);
    const client::CopyState* leader = shard.leader();
    if (leader == nullptr) {
      cells.insert(cells.end(), {"NONE", "-", "-", "-", "-", "-", "-"});
      return shards_.add(cells, forever);
    }
    ++leaders_;
    ++led_[leader->node];
    const protocol::ShardStatus& status = *leader->status;
    cells.insert(cells.end(),
                 {name_of(leader->node), rough(status.lag), std::to_string(status.timeouts),
                  std::to_string(status.tardy), rough_size(status.stored_bytes),
                  status.heir < survey_.nodes.size() ? name_of(status.heir) : "-", backlog_text(status)});
    shards_.add(cells, status.lag + (troubled_.contains(id) ? 24h : 0h));
    if (status.cause > TakeoverCause::no_leader) {
      takeovers_.add({fmt::format("shard {} went to {} {} ago: {}", id, name_of(leader->node),
                                  rough(status.now - status.leads_since), explain(status.cause))},
                     status.leads_since);
    }
    add_holds(id, status);
    for (const protocol::PoolStanding& pool : status.pools) {
      pools_.add({pool.name, std::to_string(id), std::to_string(pool.seats), std::to_string(pool.held.size()),
                  std::to_string(pool.free)},
                 -Duration{pool.free});
    }
    ports_signed_off_ += status.ports_signed_off;
    signed_off_.insert(signed_off_.end(), status.signed_off.begin(), status.signed_off.end());
  }

  [[nodiscard]] std::string signed_off_text(std::size_t most) const {
    Table table{{fmt::format("SIGNED OFF: {}", count_of(ports_signed_off_, "port"))}};
    for (const auto& [name, tenure] : signed_off_)
      table.add({name + ' ' + history::describe(tenure)},
                tenure.sign == Sign::forced ? forever : tenure.last.time);
    return table.text(most);
  }

  void add_holds(ShardId id, const protocol::ShardStatus& status) {
    if (status.stop) waits_.add({fmt::format("shard {} stops at {}", id, tw::to_text(*status.stop))});
    if (const Time from = status.settings.held_from; from <= status.now) {
      waits_.add(
          {fmt::format("shard {} holds federates at {}, until it hears whether new settings start there", id,
                       tw::to_text(from))},
          status.now - from);
    }
    for (const protocol::Wait& wait : status.waits) {
      const Duration waited = status.now - wait.tag.time;
      if (waited >= notable_wait)
        waits_.add({fmt::format("{}, for {}", client::describe(wait), rough(waited))}, waited);
    }
  }

  const client::Survey& survey_;
  const Verdict& verdict_;
  std::set<ShardId> troubled_ = verdict_.troubled_shards();
  std::vector<std::size_t> led_;  // By node.
  std::size_t leaders_ = 0;
  std::size_t federates_ = 0;
  std::size_t ports_signed_off_ = 0;
  std::vector<protocol::NamedTenure> signed_off_;
  Table nodes_{{"NODE", "ADDRESS", "STATE", "UP FOR", "VERSION", "LEADS", "CLOCK", "SAFE TO RESTART"}};
  Table shards_{{"SHARD", "KIND", "FEDERATES", "COPIES", "LEADER", "LAG", "TIMEOUTS", "TARDY", "LOG", "HEIR",
                 "BACKLOG"}};
  Table takeovers_{{"LATEST TAKEOVERS"}};
  Table moves_{{"MOVES"}};
  Table pools_{{"POOL", "SHARD", "SEATS", "HELD", "FREE"}};
  Table waits_{{"WAITS, which `tagwarden why FEDERATE` follows to their cause"}};
};

}  // namespace

std::string status_text(const client::Survey& survey, const Verdict& verdict,
                        const FederateName& federate_name, std::size_t most) {
  return printable_lines(Report{survey, verdict}.text(federate_name, most));
}

}  // namespace tw::health
