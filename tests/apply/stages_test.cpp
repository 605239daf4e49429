// Which federates count as stages of billing.

#include "apply/stages.hpp"

#include "apply/simulated.hpp"

namespace tw::terminal {
namespace {

struct Relay : Federate {
  struct State {};
  WideInput<std::int64_t> in{this, "in"};
  Output<std::int64_t> out{this, "out"};

  void declare(Reactions<State>& react) const {
    react.on_any(in).writes(out).run([](WideReading<std::int64_t>, Writer<std::int64_t> to) { to.set(0); });
  }
};

constexpr auto stages_file = R"(
federate.meter.type = "Meter"
federate.lidar.type = "Meter"
federate.east = { type = "Relay", complete = true }
federate.west = { type = "Relay", complete = true }
federate.invoice = { type = "Relay", maxwait = "forever" }
federate.total = { type = "Relay", maxwait = "20ms" }
federate.guard = { type = "Relay", maxwait = "20ms" }
federate.filter = { type = "Relay", maxwait = "forever" }
connect = [{ from = "meter", to = "east" }, { from = "meter", to = "west" },
           { from = "east", to = "invoice" }, { from = "invoice", to = "total" }, { from = "west", to = "total" },
           { from = "total", to = "guard" }, { from = "lidar", to = "guard" }, { from = "guard", to = "filter" }]
)";

class Stages : public testing::Test {
 protected:
  [[nodiscard]] std::set<std::string> names_of(const std::vector<bool>& marked) const {
    std::set<std::string> names;
    for (FederateId id = 0; id < atlas_.size(); ++id) {
      if (marked[id]) names.insert(atlas_.federate(id).name);
    }
    return names;
  }

  [[nodiscard]] std::set<std::string> followers_of(std::initializer_list<const char*> names) const {
    std::vector<bool> named(atlas_.size());
    for (const char* name : names) named[atlas_.find(name)] = true;
    return names_of(apply::with_later_stages(cluster_.plan(), named));
  }

  sim::Cluster cluster_{stages_file, catalog_of<Meter, Relay>(), 3, 3, 1};
  change::Atlas atlas_{cluster_.plan()};
};

TEST_F(Stages, EndAtAFederateThatGoesOnWithoutBilling) {
  EXPECT_THAT(names_of(apply::find_takers_of_common_tags(cluster_.plan())),
              testing::UnorderedElementsAre("meter", "east", "west", "invoice", "total"));
}

TEST_F(Stages, GiveUpTheirBacklogOnlyIfAllTheirLedgersDo) {
  EXPECT_THAT(followers_of({"east"}), testing::UnorderedElementsAre("east", "invoice"));
  EXPECT_THAT(followers_of({"east", "west"}),
              testing::UnorderedElementsAre("east", "west", "invoice", "total"));
}

}  // namespace
}  // namespace tw::terminal
