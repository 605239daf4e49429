#include "module/state_json.hpp"

#include <gtest/gtest.h>

#include "tagwarden/facts.hpp"

namespace tw::module::shown {

enum class Gear : std::uint8_t { park, drive };
struct Idle {};
struct Moving {
  Gear gear = Gear::park;
  Duration since{};
};
struct Route {
  std::string stop;
  std::vector<Route> branches;
};
struct State {
  std::array<std::variant<Idle, Moving, double>, 3> modes;
  std::optional<bool> known;
  std::optional<std::int16_t> unknown;
  Route route;
};

TEST(StateJson, ShowsAllThatAStateMayHold) {
  Facts facts;
  detail::add_facts<State>(facts, {});
  const State state{{Idle{}, Moving{Gear::drive, std::chrono::milliseconds{40}}, 1.5},
                    true,
                    {},
                    {"a", {{"b", {{"c", {}}}}}}};
  EXPECT_EQ(StateJson{facts}(to_bytes(state)), nlohmann::json::parse(R"({
    "modes": [{"Idle": {}}, {"Moving": {"gear": "drive", "since": "40ms"}}, {"2": 1.5}],
    "known": true, "unknown": null,
    "route": {"stop": "a", "branches": [{"stop": "b", "branches": [{"stop": "c", "branches": []}]}]}})"));
}

}  // namespace tw::module::shown
