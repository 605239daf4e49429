#include <fmt/core.h>

#include "base/units.hpp"
#include "report/incidents.hpp"
#include "skew/text.hpp"

namespace tw::report {

using Json = nlohmann::ordered_json;

namespace {

Json in_order(std::multimap<Time, Json> by_time) {
  Json events = Json::array();
  for (auto& [time, event] : by_time) events.push_back(std::move(event));
  return events;
}

}  // namespace

Json to_json(const Plan& plan, const Incident& incident) {
  const Lateness& lateness = incident.lateness;
  Json verdicts = Json::object();
  for (std::size_t place = 0; place < history::verdict_count; ++place) {
    const auto verdict = static_cast<history::Verdict>(place);
    if (lateness.count(verdict) > 0) verdicts[std::string{skew::to_text(verdict)}] = lateness.count(verdict);
  }
  Json other_nodes = Json::array();
  for (const NodeId node : incident.other_nodes) other_nodes.push_back(plan.cluster.nodes.at(node).name);
  return {{"cause", incident.cause},
          {"node", incident.node},
          {"node_name", plan.cluster.nodes.at(incident.node).name},
          {"timeouts", lateness.timeouts},
          {"tardy", lateness.tardy},
          {"from_s", in_seconds(lateness.tags.first)},
          {"until_s", in_seconds(lateness.tags.last)},
          {"direct_timeouts", incident.direct_timeouts},
          {"verdicts", verdicts},
          {"other_nodes", other_nodes},
          {"holders", incident.holders}};
}

Json list_moves(const Plan& plan, const std::vector<Tally>& tallies) {
  std::multimap<Time, Json> by_time;
  for (ShardId shard = 0; shard < tallies.size(); ++shard) {
    for (const auto& [time, move] : tallies[shard].moves) {
      by_time.emplace(time, Json{{"at_s", in_seconds(time)},
                                 {"shard", shard},
                                 {"from", plan.cluster.nodes.at(move.from).name},
                                 {"to", plan.cluster.nodes.at(move.to).name},
                                 {"cause", move.cause_text()}});
    }
  }
  return in_order(std::move(by_time));
}

Json list_takeovers(const Plan& plan, const std::vector<Tally>& tallies, Time since) {
  std::multimap<Time, Json> by_time;
  for (ShardId shard = 0; shard < tallies.size(); ++shard) {
    NodeId leader = plan.shards[shard].copies.front().node;
    for (const Takeover& takeover : tallies[shard].takeovers) {
      const NodeId before = std::exchange(leader, takeover.node);
      if (before == leader || takeover.first || takeover.time < since) continue;
      by_time.emplace(
          takeover.time,
          Json{{"at_s", in_seconds(takeover.time)},
               {"shard", shard},
               {"from", plan.cluster.nodes.at(before).name},
               {"to", plan.cluster.nodes.at(leader).name},
               {"cause", explain(takeover.cause)},
               {"since_last_entry_ms", in_ms(std::max(takeover.time - takeover.last_entry, Duration{}))}});
    }
  }
  return in_order(std::move(by_time));
}

std::string describe_takeover(const Json& takeover) {
  const auto text = [&](const char* key) { return takeover.at(key).get<std::string>(); };
  return fmt::format("{:.3f} s, shard {} from {} to {}: {}", takeover.at("at_s").get<double>(),
                     takeover.at("shard").get<ShardId>(), text("from"), text("to"), text("cause"));
}

std::string describe_move(const Json& move) {
  const auto text = [&](const char* key) { return move.at(key).get<std::string>(); };
  return fmt::format("{:.2f} s, a copy of shard {} from {} to {}: {}", move.at("at_s").get<double>(),
                     move.at("shard").get<ShardId>(), text("from"), text("to"), text("cause"));
}

std::string describe_incident(const Json& incident) {
  auto nodes = incident.at("node_name").get<std::string>();
  for (const Json& name : incident.at("other_nodes")) nodes += " and " + name.get<std::string>();
  constexpr std::size_t holders_named = 5;
  const Json& holders = incident.at("holders");
  std::string seats;
  for (std::size_t at = 0; at < std::min(holders.size(), holders_named); ++at)
    seats += (at == 0 ? ", at the seats of " : ", ") + holders[at].get<std::string>();
  if (holders.size() > holders_named) seats += fmt::format(" and {} more", holders.size() - holders_named);
  return fmt::format("{:.2f} s to {:.2f} s, {}: {} ({} timeouts, {} tardy){}",
                     incident.at("from_s").get<double>(), incident.at("until_s").get<double>(), nodes,
                     incident.at("cause").get<std::string>(), incident.at("timeouts").get<std::uint64_t>(),
                     incident.at("tardy").get<std::uint64_t>(), seats);
}

}  // namespace tw::report
