// Which federates count as billing, and which releases would split it.

#include "apply/billing.hpp"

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

struct Printer : Sink {
  Input<std::int64_t> in{this, "in"};

  void declare(Deliveries& deliver) const {
    deliver.on(in, [](const Delivery<std::int64_t>&) {});
  }
};

struct Scale : Driver<std::int64_t> {
  static void run(Feed<std::int64_t>& /*feed*/) {}
};

constexpr auto stages_file = R"(
ingress.scale = { driver = "Scale", pin = 0 }
federate.meter.type = "Meter"
federate.lidar.type = "Meter"
federate.east = { type = "Relay", complete = true }
federate.west = { type = "Relay", complete = true }
federate.invoice = { type = "Relay", maxwait = "forever" }
federate.total = { type = "Relay", maxwait = "20ms" }
federate.guard = { type = "Relay", maxwait = "20ms" }
federate.filter = { type = "Relay", maxwait = "forever" }
federate.rates.type = "Meter"
federate.survey = { type = "Relay", maxwait = "20ms" }
federate.neighbour = { type = "Relay", maxwait = "20ms" }
federate.printer.type = "Printer"
federate.horn.type = "Printer"
connect = [{ from = "scale", to = "west" },
           { from = "rates", to = "invoice" }, { from = "lidar", to = "survey" }, { from = "survey", to = "invoice" },
           { from = "meter", to = "neighbour" }, { from = "total", to = "printer" }, { from = "guard", to = "horn" },
           { from = "meter", to = "east" }, { from = "meter", to = "west" },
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

  [[nodiscard]] std::string split_by(std::initializer_list<const char*> names) const {
    std::vector<FederateId> altered;
    for (const char* name : names) altered.push_back(atlas_.find(name));
    return apply::find_split(cluster_.plan(), altered).value_or("");
  }

  sim::Cluster cluster_{stages_file, catalog_of<Meter, Relay, Printer, Scale>(), 3, 3, 1};
  change::Atlas atlas_{cluster_.plan()};
};

TEST_F(Stages, EndAtAFederateThatGoesOnWithoutBilling) {
  EXPECT_THAT(names_of(apply::find_billing(cluster_.plan())),
              testing::UnorderedElementsAre("meter", "east", "west", "rates", "invoice", "total", "printer"));
}

TEST_F(Stages, AreNotAlteredTogetherWithWhatHandlesTheirMovesAtOtherTags) {
  EXPECT_THAT(split_by({"east", "guard"}), testing::HasSubstr("guard, which comes after it"));
  EXPECT_THAT(split_by({"rates", "horn"}), testing::HasSubstr("horn, which comes after it"));
  EXPECT_THAT(split_by({"invoice", "survey"}), testing::HasSubstr("survey, which feeds it"));
  EXPECT_THAT(split_by({"scale", "total"}), testing::HasSubstr("gets new code only when its node restarts"));
  EXPECT_EQ(split_by({"scale", "east"}), "");
  EXPECT_EQ(split_by({"meter", "east", "invoice", "printer", "neighbour"}), "");
  EXPECT_EQ(split_by({"survey", "guard", "filter", "horn"}), "");
  EXPECT_EQ(split_by({"printer", "guard"}), "");
}

}  // namespace
}  // namespace tw::terminal
