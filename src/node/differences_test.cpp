#include "node/differences.hpp"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "config/load.hpp"
#include "tagwarden/module.hpp"

namespace tw::node {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

struct Tuning {
  std::int32_t gain = 1;
};

template <class Value>
struct Sensor : tw::Federate {
  static constexpr auto type_name = "Sensor";
  struct State {};
  using Params = Tuning;
  Timer tick{this, "tick", {.period = 10ms}};
  Output<Value> value{this, "value"};

  void declare(Reactions<State, Params>& react) const {
    react.on(tick).writes(value).run([](Writer<Value> out) { out.set({}); });
  }
};

template <class Value>
struct Gauge : Sink {
  static constexpr auto type_name = "Gauge";
  Input<Value> value{this, "value"};

  void declare(Deliveries& deliver) {
    deliver.on(value, [](const Delivery<Value>&) {});
  }
};

const std::string original = R"(
[federate.sensor]
type = "Sensor"
count = 3
params.gain = 2

[federate.gauge]
type = "Gauge"
count = 3
maxwait = "20ms"

[[connect]]
from = "sensor[0, 1, 2]"
to = "gauge"
after = "1ms"
apart = true

[subscriber.archive]
from = "sensor[0]"
)";

class Fit : public testing::Test {
 protected:
  std::vector<std::string> after_edit(const std::string& before, const std::string& after) {
    const std::string edited = boost::replace_all_copy(original, before, after);
    return differences(config::prepare_text(edited, catalog_, cluster_).federation, plan_);
  }

  abi::Catalog catalog_ = catalog_of<Sensor<std::int32_t>, Gauge<std::int32_t>>();
  Cluster cluster_ = config::local_cluster(3);
  Plan plan_ = config::prepare_text(original, catalog_, cluster_).plan;
};

TEST_F(Fit, CommentsAndAddressesMayChange) {
  EXPECT_THAT(after_edit("[[connect]]", "# Moved down a line.\n[[connect]]"), IsEmpty());
  cluster_.nodes[1].host = "moved";
  EXPECT_THAT(differences(cluster_, plan_.cluster), IsEmpty());
}

TEST_F(Fit, AnEditIsNamed) {
  EXPECT_THAT(after_edit("[[connect]]", "[federate.spare]\ntype = \"Sensor\"\n[[connect]]"),
              ElementsAre("spare is new"));
  EXPECT_THAT(after_edit("gain = 2", "gain = { cycle = [2, 3] }"),
              ElementsAre("sensor[1] has a change in its params"));
  EXPECT_EQ(after_edit("20ms", "30ms").at(0), "gauge[0] has a change in its maxwait");
  EXPECT_EQ(after_edit("1ms", "2ms").size(), 3);
  EXPECT_THAT(after_edit("0, 1, 2", "0, 2, 1"),
              testing::UnorderedElementsAre("gauge[1] has a change in the connections to it",
                                            "gauge[2] has a change in the connections to it"));
  EXPECT_THAT(after_edit("archive", "vault"), testing::Contains("the subscriber archive is gone"));
}

TEST_F(Fit, AChangedModuleIsNamed) {
  catalog_ = catalog_of<Sensor<double>, Gauge<double>>();
  EXPECT_THAT(after_edit("count", "count"), ElementsAre("the type Sensor has a change in its outputs",
                                                        "the type Gauge has a change in its inputs"));
}

TEST_F(Fit, AChangedClusterIsNamed) {
  EXPECT_THAT(differences(config::local_cluster(4), plan_.cluster), ElementsAre("it has 4 nodes, and had 3"));
  cluster_.nodes[1].name = "quay";
  EXPECT_THAT(differences(cluster_, plan_.cluster), ElementsAre("node 1 is quay, and was node1"));
}

}  // namespace
}  // namespace tw::node
