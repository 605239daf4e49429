#include "report/successions.hpp"

#include <fmt/core.h>

#include "base/units.hpp"

namespace tw::report {
namespace {

using Json = nlohmann::ordered_json;

struct Succession {
  Time at{};
  ShardId shard = 0;
  NodeId from = 0;
  NodeId to = 0;
  std::string_view cause;
};

Json list(const Plan& plan, std::vector<Succession> all, Span span) {
  std::ranges::stable_sort(all, {}, &Succession::at);
  Json json = Json::array();
  for (const auto& [at, shard, from, to, cause] : all) {
    if (!span.contains(at)) continue;
    json.push_back({{"at_s", in_seconds(at)},
                    {"shard", shard},
                    {"from", plan.cluster.nodes.at(from).name},
                    {"to", plan.cluster.nodes.at(to).name},
                    {"cause", cause}});
  }
  return json;
}

}  // namespace

Json list_takeovers(const Plan& plan, const std::vector<Tally>& tallies, Span span) {
  std::vector<Succession> all;
  for (const ShardSpec& shard : plan.shards) {
    NodeId leader = shard.copies.front().node;
    for (const Takeover& takeover : tallies[shard.id].takeovers) {
      const NodeId before = std::exchange(leader, takeover.node);
      if (before != leader) all.push_back({takeover.time, shard.id, before, leader, to_text(takeover.cause)});
    }
  }
  return list(plan, std::move(all), span);
}

Json list_moves(const Plan& plan, const std::vector<Tally>& tallies, Span span) {
  std::vector<Succession> all;
  for (const ShardSpec& shard : plan.shards) {
    for (const auto& [at, from, to, cause] : tallies[shard.id].moves)
      all.push_back({at, shard.id, from, to, to_text(cause)});
  }
  return list(plan, std::move(all), span);
}

std::string describe_succession(const Json& item) {
  const auto text = [&](const char* key) { return item.at(key).get<std::string>(); };
  return fmt::format("{:.3f} s, shard {} from {} to {}: {}", item.at("at_s").get<double>(),
                     item.at("shard").get<ShardId>(), text("from"), text("to"), text("cause"));
}

}  // namespace tw::report
