#include <random>

#include "config/fixtures/loading.hpp"

namespace tw::config {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::StartsWith;
using ::testing::ThrowsMessage;
using Refusals = Loading;

/// Two lines, on which each case below builds.
constexpr std::string_view base = R"(federate.lidar = { type = "Sensor", count = 3 }
federate.hub.type = "Hub"
)";

struct Case {
  std::string_view line;
  std::string_view cause;
};

constexpr auto cases = std::to_array<Case>({
    {"modul = 'x'", R"(no key "modul"; did you mean "module"?)"},
    {"federate.a = { type = 'Hub', maxwiat = '1s' }", R"(did you mean "maxwait"?)"},
    {"federate.a = { type = 'sensor' }", R"(no type "sensor"; did you mean "Sensor"?)"},
    {"federate.a = { count = 1 }", R"(the key "type" is missing)"},
    {"federate.'a b'.type = 'Hub'", R"(the name "a b" must)"},
    {"federate.a = { type = 'Hub', count = -1 }", "a whole number from 0 to 2000000, not -1"},
    {"federate.a = { type = 'Hub', count = 2000000 }", "2000004 federates; the limit is 2000000"},
    {"federate.a = { type = 'Hub', rows = 'gone.csv' }", "gone.csv: No such file"},
    {"federate.a = { type = 'Hub', maxwait = 40 }", "a duration with its unit"},
    {"federate.a = { type = 'Hub', maxwait = 40ms }", "not valid TOML"},
    {"federate.a = { type = 'Hub', maxwait = '-1ms' }", "zero or more"},
    {"federate.a = { type = 'Hub', maxwait_range = ['0s', '1s'] }", "forever is outside maxwait_range"},
    {"federate.a = { type = 'Hub', maxwait_range = ['2s', '1s'] }", "runs backwards"},
    {"federate.a = { type = 'Hub', deadline = '1s' }", "only a sink"},
    {"name = 'Z\xFCrich'", "not UTF-8; save the file with that encoding"},
    {"federate.a = { type = 'Hub', when_full = 'gap' }", "only a sink has an allowance"},
    {"subscriber.a = { from = 'lidar', when_full = 'drop' }", R"(expected "stop" or "gap")"},
    {"subscriber.a = { from = 'lidar', allowance = '63KiB' }", "at least 64 KiB"},
    {"subscriber.a = { from = 'lidar', allowance = '9GiB', when_full = 'gap' }", "more than half"},
    {"subscriber.a = { from = 'lidar', allowance = '17GiB' }", "more than retention.quota"},
    {"federate.a = { type = 'Hub', pin = 'nod1' }", R"(did you mean "node1"?)"},
    {"federate.a = { type = 'Hub', copies = 4 }", "choose 3 or 5"},
    {"federate.a = { type = 'Hub', copies = 6 }", "from 1 to 5"},
    {"federate.a = { type = 'Hub', cost = { column = 'c' } }", "needs a data table"},
    {"federate.a = { type = 'Hub', cost = { colum = 'c' } }", R"(did you mean "column"?)"},
    {"federate.a = { type = 'Hub', rows = [{ cost = 1 }], cost.column = 'cots' }", R"(did you mean "cost"?)"},
    {"federate.a = { type = 'Hub', widths.routed = 10000000, count = 2 }", "limit of 10000000 slots"},
    {"federate.a = { type = 'Sensor', count = 9, params.sed = 1 }",
     R"(no param "sed"; did you mean "seed"?)"},
    {"federate.a = { type = 'Sensor', count = 9, params.zone.step = 20000 }", "at index 4: expected a whole"},
    {"federate.a = { type = 'Sensor', timers.tock.period = '1s' }", R"(did you mean "tick"?)"},
    {"federate.a = { type = 'Stage', count = 500 }", "nothing is connected to a[0].in (and 499 more"},
    {"params.sead = 1", R"(did you mean "seed"?)"},
    {"ingress.gate = {}", "it feeds no input"},
    {"connect = [{ from = 'lidra', to = 'hub.scans' }]", R"(no federate "lidra"; did you mean "lidar"?)"},
    {"connect = [{ from = 'lidar', to = 'hub.scnas' }]", R"(no input "scnas"; did you mean "scans"?)"},
    {"connect = [{ from = 'lidar', to = 'hub' }]", "name one of the inputs of Hub: scans, charges"},
    {"connect = [{ from = 'lidar', to = 'hub.total' }]", "is an output of Hub, not an input"},
    {"connect = [{ from = 'lidar', to = 'hub.charges' }]",
     "lidar.scan sends Scan, but hub.charges takes Charge"},
    {"connect = [{ from = 'lidar[1..3]', to = 'hub.scans' }]", "there is no lidar[3]"},
    {"connect = [{ from = 'lidar', to = 'hub[0].scans' }]", "not a bank"},
    {"connect = [{ from = 'lidar.scan[1]', to = 'hub.scans' }]", "not a wide output"},
    {"connect = [{ from = 'lidar', to = 'hub.scans', after = '1s', microstep = true }]", "not both"},
    {"connect.from = 'lidar'", "[[connect]], in double brackets"},
    {"budget.b = { federates = 'hub', within = 'forever' }", "a finite duration"},
    {"apart = [{ each = ['lidar', 'lidar[0..1]'] }]", "2 of lidar cannot be paired with 3"},
    {"retention.incident_quota = \"4KiB\"", "at least 1 MiB"},
    {"retention.quota = 5", "a size with its unit"},
});

TEST_F(Refusals, EachMistakeMakesOneMessageWithItsLineAndCause) {
  for (const auto& [line, cause] : cases) {
    EXPECT_THAT(problems(fmt::format("{}{}", base, line)),
                ElementsAre(AllOf(StartsWith("f.toml:3: "), HasSubstr(std::string{cause}))))
        << line;
  }
}

TEST_F(Refusals, AllAreListedAtOnceAndNoneFollowsFromAnother) {
  EXPECT_THAT(problems(R"(federate.lidar = { type = "Sensr", count = 3000 }
    federate.stage = { type = "Stage", count = 3000, cots = "1ms" }
    federate.drive = { type = "Drive", count = 3000 }
    connect = [{ from = "lidar", to = "stage" },
               { from = "stage", to = "drive.inn" }]
    budget.avoid = { federates = "lidar", within = "40" })"),
              ElementsAre(StartsWith("f.toml:1: federate.lidar.type"), StartsWith("f.toml:2: federate.stage"),
                          StartsWith("f.toml:5: connect.to"), StartsWith("f.toml:6: budget.avoid.within")));
}

TEST_F(Refusals, TwoConnectionsIntoANarrowInputNameBothSenders) {
  EXPECT_THAT(
      problems(std::string{base} + R"(federate.stage = { type = "Stage", count = 3 }
    connect = [{ from = "lidar", to = "stage" },
               { from = "hub.routed", to = "stage" }])"),
      ElementsAre("f.toml:5: connect: stage[0].in is not a wide input, but gets a connection from hub "
                  "and one from lidar[0] (line 4)"));
}

TEST_F(Refusals, AnIngressFeedsOneType) {
  EXPECT_THAT(problems(std::string{base} + R"(ingress.gate = {}
    connect = [{ from = "gate", to = "hub.scans" }, { from = "gate", to = "hub.charges" }])"),
              ElementsAre(HasSubstr("already feeds an input that takes Scan")));
}

TEST_F(Refusals, TooManyConnectionsAreNotMade) {
  EXPECT_THAT(problems(R"(federate.h = { type = "Hub", count = 10000 }
    connect = [{ from = "h.total", to = "h.charges", all_pairs = true }])"),
              ElementsAre(HasSubstr("100000000 connections; the limit is 10000000")));
}

TEST_F(Refusals, AnEndlessKeyDoesNotReachTheParser) {
  std::string key = "a";
  for (int i = 0; i < 300'000; ++i) key += ".a";
  EXPECT_THAT(problems("\n[" + key + "]"), ElementsAre("f.toml:2: a key or a value has more than 1000 dots"));
}

TEST_F(Refusals, AMistakeInATableNamesTheTablesLine) {
  const auto with = [&](std::string_view csv) {
    write("m.csv", csv);
    return problems(R"(
      federate.s = { type = "Sensor", rows = "m.csv" }
      federate.h = { type = "Hub", rows = "./m.csv" }
      connect = [{ from = "s", to = "h[zone].scans" }])");
  };
  const auto only = [](const char* start, const char* cause) {
    return ElementsAre(AllOf(StartsWith(start), HasSubstr(cause)));
  };
  EXPECT_THAT(with("zone\n0\n\n7\n8\n"), only("m.csv:4: ", "there is no h[7]"));
  EXPECT_THAT(with("zone\r\n0\r\n1.5\r\n"), only("m.csv:3: ", "a whole number"));
  EXPECT_THAT(with("zone,x\n0,1\n0\n"), only("m.csv:3: ", "1 cells"));
  EXPECT_THAT(with("name,zone,m\na,0,2.5\nb,0,4\nTotal,,6.50\n"), only("m.csv:4: ", "the total of those"));
  EXPECT_THAT(with("zone|x\n0|1\n"), only("m.csv:1: ", "separated by commas"));
  EXPECT_THAT(with("zone;x\n1.000;1\n"), only("m.csv:2: ", "thousands or a fraction"));
  EXPECT_THAT(with("zone;x\n0,5;1\n"), only("m.csv:2: ", "0,5"));
  EXPECT_THAT(with("Zone,ZONE\n0,0\n"), only("f.toml:4: ", "no column"));
  EXPECT_THAT(with("zone,zone\n"), only("m.csv:1: ", "two columns"));
  EXPECT_THAT(with("zone\n\"0\n1\n"), only("m.csv:2: ", "never closed"));
  EXPECT_THAT(with("zone,x\n0,caf\xE9\n"), only("m.csv:2: ", "not UTF-8"));
  EXPECT_THAT(with({"\xFF\xFEz\0o\0", 6}), only("f.toml:2: ", "not UTF-8"));
  EXPECT_THAT(with("\n"), only("f.toml:2: ", "is empty"));
}

TEST_F(Refusals, CharactersThatOnlyLookRight) {
  EXPECT_THAT(problems("name =\u00A0'yard'"), ElementsAre(HasSubstr("no-break space")));
  EXPECT_THAT(problems("name = \u201Cyard\u201D"), ElementsAre(HasSubstr("curly quotes")));
}

TEST_F(Refusals, AFileOrModuleThatIsNotThere) {
  const auto of = [](const std::filesystem::path& file) {
    return lines(load_federation(file, local_cluster(1)).problems);
  };
  EXPECT_THAT(of(folder_ / "gone.toml"), ElementsAre(HasSubstr("No such file")));
  EXPECT_THAT(of(folder_), ElementsAre(HasSubstr("Is a directory")));
  EXPECT_THAT(of(write("a.toml", "module = 'gone.so'")),
              ElementsAre(StartsWith("a.toml:1: module: there is no")));
  EXPECT_THAT(of(write("b.toml", "module = 'b.toml'")), ElementsAre(StartsWith("b.toml:1: module: ")));
  EXPECT_THAT(of(write("c.toml", "module = 'config_fixture.so'")), ElementsAre(HasSubstr("no federates")));
}

TEST_F(Refusals, ThePlannersProblemsComeWithTheirLines) {
  const auto cycle = [&] {
    prepare_text(R"(federate.stage.type = "Stage"
      connect = [{ from = "stage", to = "stage" }])",
                 catalog_, local_cluster(1));
  };
  EXPECT_THAT(cycle,
              ThrowsMessage<Error>(AllOf(HasSubstr("federation.toml:2: error: "), HasSubstr("cycle"))));
}

TEST_F(Refusals, ADamagedFileIsAcceptedOrExplained) {
  const std::string whole = std::string{base} + R"(ingress.gate = { count = 2, pin = { start = 1, step = 1 } }
    federate.y = { type = "Stage", rows = [{ k = 0 }, { k = 1 }, { k = 2 }, {}], optional = ["in"] }
    connect = [{ from = "y[0..3].out", to = "y.in", chain = 2, apart = true },
               { from = "gate[0, 1]", to = "hub.charges", after = { cycle = ["1ms", "2ms"] } },
               { from = "hub.routed[k]", to = "y[0.. by 2]" }, { from = "lidar[k]", to = "hub.scans", rows = [] }]
    together = [{ each = ["y", "lidar[k]"] }]
    subscriber.s.from = "hub.routed[2]")";
  ASSERT_THAT(problems(whole), ElementsAre());
  constexpr std::string_view letters = "0123.,[]{}\"k y-";
  std::mt19937 random{1};
  for (int round = 0; round < 5'000; ++round) {
    std::string text = whole;
    text.replace(random() % text.size(), random() % 3, random() % 2, letters[random() % letters.size()]);
    const LoadedFederation loaded = attempt(text);
    ASSERT_NE(loaded.federation.has_value(), !loaded.problems.empty()) << text;
  }
}

}  // namespace
}  // namespace tw::config
