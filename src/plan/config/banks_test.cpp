#include "config/fixtures/loading.hpp"
#include "config/suggest.hpp"

namespace tw::config {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using Banks = Loading;

TEST_F(Banks, SourceOrderIsTheFilesAndNotTheAlphabets) {
  const Federation federation = load(R"(
    connect = [{ from = "gate", to = "hub.charges" }]
    [federate.zebra]
    type = "Sensor"
    count = 2
    [ingress.gate]
    [federate.hub]
    type = "Hub"
    [federate.ant]
    type = "Sensor")");
  EXPECT_THAT(names_of(federation.federates), ElementsAre("zebra[0]", "zebra[1]", "gate", "hub", "ant"));
  EXPECT_EQ(federation.federates[1].index, 1);
  EXPECT_EQ(federation.federates[3].bank, 2);
  EXPECT_EQ(federation.federates[3].location.line, 7);
  EXPECT_EQ(federation.federates[0].type, federation.federates[4].type);
}

TEST_F(Banks, DottedAndInlineDeclarationsKeepTheirOrderToo) {
  const Federation federation = load(R"(
    federate.c.type = "Sensor"
    federate.b = { type = "Sensor" }
    federate.a.type = "Sensor")");
  EXPECT_THAT(names_of(federation.federates), ElementsAre("c", "b", "a"));
}

TEST_F(Banks, DefaultsAreSafe) {
  const Federation federation = load("federate.a.type = 'Sensor'");
  const auto& sensor = federation.federates[0];
  EXPECT_EQ(federation.name, "f");
  EXPECT_EQ(sensor.maxwait.initial, forever);
  EXPECT_EQ(sensor.maxwait.least, forever);
  EXPECT_EQ(sensor.pin, none);
  EXPECT_EQ(sensor.timers[0].period, 10ms);
  EXPECT_FALSE(sensor.timers[0].skips);
  EXPECT_EQ(sensor.params, catalog_.find("Sensor")->info().default_params);
}

TEST_F(Banks, MembersTakeValuesFromColumnsCyclesAndSteps) {
  write("m.csv", "zone,node,label,gains\n4,node2,007,\"[1, -2]\"\n5,,$x,\n6,4,,[]\n");
  const Federation federation = load(R"(
    params.seed = "18446744073709551615"
    [federate.s]
    type = "Sensor"
    rows = "m.csv"
    pin = { column = "node" }
    timers.tick = { offset = { cycle = ["0ms", "5 ms"] }, period = "40ms", skip = true }
    [federate.s.params]
    zone = { column = "zone" }
    label = { column = "label" }
    gains = { column = "gains" }
    warm_up = { start = "1s", step = "250ms" }
    cell = { column = 7 })");
  EXPECT_EQ(params(federation, 0), R"({"seed": 18446744073709551615, "zone": 4, "label": "007", "lit": false,
      "warm_up": "1s", "gains": [1, -2], "cell": {"column": 7, "row": 2}})"_json);
  EXPECT_EQ(params(federation, 1)["label"], "$x");
  EXPECT_EQ(params(federation, 2)["label"], "plain");
  EXPECT_EQ(params(federation, 2)["warm_up"], "1.5s");
  const auto& members = federation.federates;
  EXPECT_THAT((std::array{members[0].pin, members[1].pin, members[2].pin}), ElementsAre(2, none, 1));
  EXPECT_EQ(members[1].timers[0].offset, 5ms);
  EXPECT_EQ(members[2].timers[0].offset, 0ms);
  EXPECT_EQ(members[2].timers[0].period, 40ms);
  EXPECT_TRUE(members[2].timers[0].skips);
  EXPECT_EQ(federation.files.size(), 2);
}

TEST_F(Banks, OwnParamsWinOverSharedOnes) {
  const Federation federation = load(R"(
    params = { seed = 1, zone = 2 }
    federate.a = { type = "Sensor", params.seed = 3 })");
  EXPECT_EQ(params(federation, 0)["seed"], 3);
  EXPECT_EQ(params(federation, 0)["zone"], 2);
}

TEST_F(Banks, WaitsDeadlinesAndRetention) {
  const Federation federation = load(R"(
    retention = { replay_window = "forever", quota = "2 MiB" }
    federate.a = { type = "Hub", maxwait = "auto", cost = "50us", copies = 1, complete = true }
    federate.b = { type = "Hub", maxwait = "10ms", maxwait_range = [0, "50ms"] }
    federate.c = { type = "Drive", maxwait = "3ms", deadline = "40ms", optional = ["in"] })");
  const auto& all = federation.federates;
  EXPECT_TRUE(all[0].auto_maxwait && all[0].complete);
  EXPECT_EQ(all[0].cost, 50us);
  EXPECT_EQ(all[0].copies, 1);
  const auto range = [](const Maxwait& wait) { return std::array{wait.least, wait.initial, wait.most}; };
  EXPECT_THAT(range(all[1].maxwait), ElementsAre(0ms, 10ms, 50ms));
  EXPECT_THAT(range(all[2].maxwait), ElementsAre(3ms, 3ms, 3ms));
  EXPECT_EQ(all[2].deadline, 40ms);
  EXPECT_EQ(federation.retention.replay_window, forever);
  EXPECT_EQ(federation.retention.quota_bytes, 2U << 20U);
}

TEST_F(Banks, AnIngressTakesTheTypeOfTheInputItFeeds) {
  const Federation federation = load(R"(
    ingress.gate = { count = 2, tags = { cycle = ["client", "node"] }, progress_every = "5ms" }
    federate.hub.type = "Hub"
    connect = [{ from = "gate.out", to = "hub.charges" }])");
  const abi::TypeInfo& type = federation.types[federation.federates[0].type];
  EXPECT_EQ(type.kind, abi::Kind::ingress);
  ASSERT_THAT(names_of(type.outputs), ElementsAre("out"));
  EXPECT_EQ(type.outputs[0].schema, catalog_.find("Hub")->info().inputs[1].schema);
  EXPECT_TRUE(federation.federates[0].ingress.client_tags);
  EXPECT_FALSE(federation.federates[1].ingress.client_tags);
  EXPECT_EQ(federation.federates[1].ingress.progress_every, 5ms);
}

TEST_F(Banks, ACellSaysYesOrNoAsSheetsDo) {
  write("m.csv", "id,lit\na,1\nb,0\nc,Yes\nd,NO\n");
  const std::string text =
      "federate.s = { type = 'Sensor', rows = 'm.csv', params.lit.column = 'lit', complete.column = 'lit' }";
  const Federation federation = load(text);
  for (FederateId id = 0; id < 4; ++id) {
    EXPECT_EQ(params(federation, id)["lit"], id % 2 == 0);
    EXPECT_EQ(federation.federates[id].complete, id % 2 == 0);
  }
  write("m.csv", "id,lit\na,2\n");
  EXPECT_THAT(problems(text), testing::Contains(testing::HasSubstr("true or false")));
}

TEST_F(Banks, FilesAreReadAsPeopleSaveThem) {
  write("m.csv",
        "\xEF\xBB\xBFzone , label,lit\r\n\r\n 4.0 ,\"say \"\"hi\"\", "
        "C:\\x\",TRUE\r\n,,\r\n5,\"two\nlines\",false");
  const auto file = write("f.toml", "\xEF\xBB\xBFmodule = '" FIXTURE_MODULE
                                    "'\r\n\r\n[federate.s]\r\n"
                                    "type = 'Sensor'\r\nrows = 'm.csv'\r\nparams.zone.column = 'zone'\r\n"
                                    "params.label.column = 'label'\r\nparams.lit.column = 'lit'\r\n");
  const Federation federation = prepare(file, local_cluster(1)).federation;
  ASSERT_EQ(federation.federates.size(), 2);
  EXPECT_EQ(params(federation, 0)["zone"], 4);
  EXPECT_EQ(params(federation, 0)["label"], R"(say "hi", C:\x)");
  EXPECT_EQ(params(federation, 0)["lit"], true);
  EXPECT_EQ(params(federation, 1)["label"], "two\nlines");

  for (const char* table : {"Zone;LABEL;lit\r\n4;a, b;\r\n", "sep=;\nzone;label;lit\n4;a, b;\n",
                            "\nlit\tzone\tlabel\n\t4\ta, b\n"}) {
    write("m.csv", table);
    const Federation from_sheet = prepare(file, local_cluster(1)).federation;
    EXPECT_EQ(params(from_sheet, 0)["zone"], 4) << table;
    EXPECT_EQ(params(from_sheet, 0)["label"], "a, b") << table;
  }
}

}  // namespace
}  // namespace tw::config
