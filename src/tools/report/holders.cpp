#include "report/holders.hpp"

#include <fmt/core.h>

#include "base/units.hpp"

namespace tw::report {

std::vector<std::string> holders_in(const Lateness& lateness, const std::vector<Tally>& tallies) {
  std::set<std::string> holders;
  for (const auto& [member, tags] : lateness.seats) {
    for (const Tally& tally : tallies) {
      const auto known = tally.involved.find(member);
      if (known == tally.involved.end()) continue;
      // The last that began before then, and all that began meanwhile. Each was late at some time.
      auto tenure = known->second.upper_bound(tags.first);
      if (tenure != known->second.begin()) --tenure;
      for (; tenure != known->second.end() && tenure->first <= tags.last; ++tenure)
        holders.insert(tenure->second);
    }
  }
  return {holders.begin(), holders.end()};
}

nlohmann::ordered_json list_forced_off(const Plan& plan, const std::vector<Tally>& tallies) {
  std::multimap<Time, nlohmann::ordered_json> by_time;
  for (ShardId shard = 0; shard < tallies.size(); ++shard) {
    for (const auto& [time, tenure] : tallies[shard].forced_off) {
      const FederateSpec& port = plan.shards[shard].federates.at(tenure.federate);
      by_time.emplace(time, nlohmann::ordered_json{{"at_s", in_seconds(time)},
                                                   {"port", port.name},
                                                   {"holder", tenure.holder},
                                                   {"by", tenure.forced_by},
                                                   {"tag_s", in_seconds(tenure.last.time)}});
    }
  }
  auto all = nlohmann::ordered_json::array();
  for (auto& [time, forced] : by_time) all.push_back(std::move(forced));
  return all;
}

std::string describe_forced_off(const nlohmann::ordered_json& forced) {
  const auto text = [&](const char* key) { return forced.at(key).get<std::string>(); };
  return fmt::format("{:.2f} s, {}{}{} by {}, from the tag {:.2f} s on", forced.at("at_s").get<double>(),
                     text("holder"), text("holder").empty() ? "" : " at ", text("port"), text("by"),
                     forced.at("tag_s").get<double>());
}

}  // namespace tw::report
