#include "mqtt/filters.hpp"

#include <gmock/gmock.h>
#include <mosquitto.h>

namespace tw::mqtt {
namespace {

/// Of one to three levels.
std::vector<std::string> all_paths(const std::vector<std::string>& levels) {
  std::vector<std::string> paths = levels;
  for (std::size_t each = 0; std::ranges::count(paths[each], '/') < 2; ++each) {
    if (paths[each].ends_with('#')) continue;
    for (const std::string& level : levels) paths.push_back(paths[each] + '/' + level);
  }
  return paths;
}

std::set<std::string> matched_by(const std::string& filter) {
  std::set<std::string> matched;
  for (const std::string& path : all_paths({"a", "b", "c"})) {
    for (const std::string& topic : {path, path + "/c"}) {
      bool matches = false;
      mosquitto_topic_matches_sub(filter.c_str(), topic.c_str(), &matches);
      if (matches) matched.insert(topic);
    }
  }
  return matched;
}

TEST(Filters, AgreeWithTheTopicsThatMosquittoMatches) {
  std::map<std::string, std::set<std::string>> filters;
  for (const std::string& filter : all_paths({"a", "b", "+", "#"})) filters[filter] = matched_by(filter);
  for (const auto& one : filters) {
    const auto is_shared = [&](const std::string& topic) { return one.second.contains(topic); };
    for (const auto& [other, topics] : filters) {
      SCOPED_TRACE(one.first + " and " + other);
      EXPECT_EQ(overlap({one.first}, {other}), std::ranges::any_of(topics, is_shared));
      // These two mean the same, and one must stay.
      const bool is_longer_spelling = one.first == "+/#" && other == "#";
      EXPECT_EQ(covers(one.first, other), std::ranges::all_of(topics, is_shared) && !is_longer_spelling);
    }
  }
}

TEST(Filters, ABrokersOwnTopicsAreNotCovered) {
  EXPECT_THAT(without_covered({"#", "$SYS/load", "a/+", "a//b"}), testing::ElementsAre("#", "$SYS/load"));
}

}  // namespace
}  // namespace tw::mqtt
