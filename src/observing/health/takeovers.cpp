#include "health/takeovers.hpp"

#include <algorithm>

namespace tw::health {

std::vector<Takeover> recent_takeovers(const client::Survey& survey) {
  std::vector<Takeover> all;
  for (ShardId shard = 0; shard < survey.shards.size(); ++shard) {
    for (const client::CopyState& copy : survey.shards[shard].copies) {
      if (!copy.status) continue;
      for (const protocol::TookOver& what : copy.status->takeovers) all.push_back({shard, copy.node, what});
    }
  }
  std::ranges::stable_sort(all, std::greater{}, [](const Takeover& each) { return each.what.at; });
  return all;
}

nlohmann::ordered_json takeovers_json(const client::Survey& survey, std::size_t most) {
  nlohmann::ordered_json json = nlohmann::ordered_json::array();
  for (const auto& [shard, by, what] : recent_takeovers(survey)) {
    if (json.size() == most) break;
    json.push_back({{"at_ns", what.at.count()},
                    {"shard", shard},
                    {"from", survey.nodes.at(what.from).entry.name},
                    {"to", survey.nodes[by].entry.name},
                    {"cause", to_text(what.cause)}});
  }
  return json;
}

}  // namespace tw::health
