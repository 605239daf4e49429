#include "change/misfits.hpp"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/error.hpp"
#include "change/fields.hpp"
#include "config/load.hpp"
#include "tagwarden/module.hpp"

namespace tw::change {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct Tuning {
  std::int32_t gain = 1;
  std::int32_t number = 0;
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

class Fitting : public testing::Test {
 protected:
  std::vector<std::string> misfits_of(const std::string& text) {
    return fit_of(plan_,
                  config::parse_federation(text, catalog_, cluster_, "f.toml", &plan_).federation.value())
        .misfits;
  }
  std::vector<std::string> after_edit(const std::string& before, const std::string& after) {
    return misfits_of(boost::replace_all_copy(original, before, after));
  }
  void store(const std::string& text) { plan_ = config::prepare_text(text, catalog_, cluster_).plan; }

  abi::Catalog catalog_ = catalog_of<Sensor<std::int32_t>, Gauge<std::int32_t>>();
  Cluster cluster_ = config::local_cluster(3);
  Plan plan_ = config::prepare_text(original, catalog_, cluster_).plan;
};

TEST_F(Fitting, CommentsAddressesAndTimeLimitsMayChange) {
  EXPECT_THAT(after_edit("[[connect]]", "time_limit = '9s'\n# Moved down a line.\n[[connect]]"), IsEmpty());
  cluster_.nodes[1].host = "moved";
  EXPECT_THAT(misfits(plan_.cluster, cluster_), IsEmpty());
}

TEST_F(Fitting, WhatAnotherPlannerChoseStands) {
  const std::string file = boost::replace_all_copy(original, "20ms", "auto") +
                           "[budget.b]\nfederates = 'gauge'\nwithin = '50ms'\n";
  store(file + "[[together]]\nfederates = 'sensor'\n");
  for (ShardSpec& shard : plan_.shards) {
    shard.lease += 1s;
    shard.commit_spacing += 1ms;
    for (FederateSpec& federate : shard.federates) {
      if (federate.maxwait.initial != forever) federate.maxwait.initial -= 1ms;
    }
  }
  EXPECT_THAT(misfits_of(file), IsEmpty());
}

TEST_F(Fitting, AnEarlierFormatsDefaultWindowStands) {
  EXPECT_THAT(misfits_of("retention.replay_window = '60s'\n" + original),
              ElementsAre(HasSubstr("retention")));
  for (ShardSpec& shard : plan_.shards) shard.retention = {};
  EXPECT_THAT(misfits_of(original), IsEmpty());
}

TEST_F(Fitting, AnEditIsNamed) {
  EXPECT_THAT(after_edit("[[connect]]", "[federate.spare]\ntype = \"Sensor\"\n[[connect]]"),
              ElementsAre(HasSubstr("federate added: spare")));
  EXPECT_THAT(after_edit("gain = 2", "gain = { cycle = [2, 3] }"),
              ElementsAre("sensor[1] has a change in its params"));
  EXPECT_EQ(after_edit("20ms", "30ms").at(0), "gauge[0] has a change in its maxwait");
  EXPECT_EQ(after_edit("1ms", "2ms").size(), 3);
  EXPECT_THAT(after_edit("0, 1, 2", "0, 2, 1"),
              testing::UnorderedElementsAre("connection added: sensor[2].value -> gauge[1].value",
                                            "connection added: sensor[1].value -> gauge[2].value",
                                            "connection removed: sensor[1].value -> gauge[1].value",
                                            "connection removed: sensor[2].value -> gauge[2].value"));
  EXPECT_THAT(after_edit("archive", "vault"), testing::Contains(HasSubstr("subscriber removed: archive")));
}

TEST_F(Fitting, NoEditThatReachesThePlanIsIgnored) {
  EXPECT_EQ(after_edit("params.gain", "complete = true\nparams.gain").at(0),
            "sensor[0] has a change in its complete");
  EXPECT_EQ(after_edit("params.gain", "copies = 1\nparams.gain").at(0),
            "sensor[0] has a change in its copies");
  EXPECT_EQ(after_edit("params.gain", "pin = 0\nparams.gain").at(0), "sensor[0] has a change in its pin");
  EXPECT_THAT(after_edit("apart", "together"), testing::Contains(HasSubstr("federate moved")));

  const std::string port =
      "federate.gauge = { type = 'Gauge', maxwait = '20ms' }\nconnect = [{ from = 'gate', to = 'gauge' }]\n"
      "budget.b = { federates = 'gauge', within = '50ms' }\n[ingress.gate]\n";
  store(port);
  EXPECT_THAT(misfits_of(port + "progress_every = '5ms'"), ElementsAre("gate has a change in its ingress"));
  EXPECT_THAT(misfits_of(boost::replace_all_copy(port, "20ms", "auto")),
              ElementsAre("gauge has a change in its maxwait"));
}

TEST_F(Fitting, WhatCheckRefusesIsRefused) {
  EXPECT_THAT([&] { after_edit("maxwait", "complete = true\nmaxwait"); },
              testing::ThrowsMessage<Error>(HasSubstr("gauge[0] is complete, but it can time out")));
  const std::string budgeted = original + "[budget.b]\nfederates = 'gauge'\nwithin = '50ms'\n";
  store(budgeted);
  EXPECT_THAT([&] { misfits_of(boost::replace_all_copy(budgeted, "maxwait", "cost = '60ms'\nmaxwait")); },
              testing::ThrowsMessage<Error>(HasSubstr("cannot be met")));
}

TEST(Fields, OneThatNobodyListedIsCompared) {
  struct Grown {
    int named = 0;
    int chosen = 0;
    std::string added;
  };
  const auto fields = Fields<Grown>{}.call(&Grown::named, "named").leave_out(&Grown::chosen);
  EXPECT_THAT(fields.differing({}, {.chosen = 1}), IsEmpty());
  EXPECT_THAT(fields.differing({}, {1, 1, "x"}), ElementsAre("named", "setting number 3"));
}

TEST_F(Fitting, AChangedModuleIsNamed) {
  catalog_ = catalog_of<Sensor<double>, Gauge<double>>();
  const auto both =
      testing::UnorderedElementsAre("type changed: Sensor (outputs)", "type changed: Gauge (inputs)");
  EXPECT_THAT(misfits_of(original), both);
  EXPECT_THAT(misfits(plan_.shards, catalog_), both);
}

TEST_F(Fitting, AClusterFileMayListOtherNodesButNotOtherSettings) {
  EXPECT_TRUE(misfits(plan_.cluster, config::local_cluster(4)).empty());
  std::swap(cluster_.nodes[0], cluster_.nodes[1]);
  EXPECT_TRUE(misfits(plan_.cluster, cluster_).empty());
  cluster_.nodes[0].rack = "north";
  EXPECT_THAT(misfits(plan_.cluster, cluster_), ElementsAre(HasSubstr("rack")));
}

/// Each word of `rows` is a letter for its name, if it has one, and a digit for its gain.
std::string fleet(const std::string& rows, const std::string& more = "") {
  std::string list;
  std::istringstream words{rows};
  for (std::string word; words >> word;)
    list += fmt::format("{{ name = '{}', gain = {} }},", word.substr(0, word.size() - 1), word.back());
  return fmt::format("federate.s = {{ type = 'Sensor', rows = [{}], params.gain.column = 'gain' {} }}", list,
                     more);
}

class Rows : public Fitting {
 protected:
  bool is_refused(const std::string& file) {
    return testing::Value(misfits_of(file),
                          ElementsAre(HasSubstr("table of s was edited before it had a key")));
  }
};

TEST_F(Rows, WithoutAKeyMayOnlyBeAddedOrRemovedAtTheEnd) {
  store(fleet("a1 b2 c3"));
  for (const char* rows :
       {"a1 c3", "c3 b2 a1", "x1 a1 b2 c3", "b1 a2 c3", "a2 b3 c4", "a1 b2 c4", "a1 x2 c3"})
    EXPECT_TRUE(is_refused(fleet(rows))) << rows;
  for (const char* rows : {"a1 b2 c3", "a1 b2 c3 d1", "a1 b2"}) EXPECT_FALSE(is_refused(fleet(rows))) << rows;
  EXPECT_FALSE(is_refused(fleet("a1 b2 c3", ", params.number.step = 7")));
}

TEST_F(Rows, GetTheirFirstKeysFromAnOldColumnOrANewOneWithNoOtherEdit) {
  for (const char* before : {"a1 b2 c3", "1 2 3"}) {
    store(fleet(before));
    EXPECT_FALSE(is_refused(fleet("a1 b2 c3", ", key = 'name'"))) << before;
    EXPECT_TRUE(is_refused(fleet("c3 b2 a1", ", key = 'name'"))) << before;
    EXPECT_TRUE(is_refused(fleet("a1 b2 c4", ", key = 'name'"))) << before;
  }
}

TEST_F(Rows, WithAKeyMayBeEditedAndSorted) {
  store(fleet("a1 b2 c3", ", key = 'name'"));
  EXPECT_FALSE(is_refused(fleet("c4 x1 a2", ", key = 'name'")));
}

TEST_F(Rows, OfAPlanWithoutMarksAreKnownByTheirSettings) {
  store(fleet("1 2 3 3"));
  for (ShardSpec& shard : plan_.shards) {
    for (FederateSpec& federate : shard.federates) federate.row = {};
  }
  for (const char* rows : {"1 3 3", "3 3 2 1", "4 1 2 3 3", "5 6 7 8", "1 2 4", "1 2 3 8"})
    EXPECT_TRUE(is_refused(fleet(rows))) << rows;
  for (const char* rows : {"1 2 3 3", "1 2 3 3 1", "1 2 3"}) EXPECT_FALSE(is_refused(fleet(rows))) << rows;
}

}  // namespace
}  // namespace tw::change
