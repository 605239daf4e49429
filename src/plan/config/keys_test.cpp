#include "config/fixtures/loading.hpp"
#include "config/select.hpp"
#include "config/suggest.hpp"

namespace tw::config {
namespace {

using namespace std::chrono_literals;
using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::StartsWith;

const std::string sensors = "federate.s = { type = 'Sensor', rows = 'm.csv', key = 'name' }\n";

class Keys : public Loading {
 protected:
  void SetUp() override { write("m.csv", "name,zone\nAGV-10,north\nAGV-007,south\nAGV-9,north\n"); }

  std::vector<std::string> wires(const std::string& text) {
    const Federation federation = load(text);
    std::vector<std::string> all;
    all.reserve(federation.connections.size());
    for (const Connection& wire : federation.connections)
      all.push_back(federation.federates[wire.from].name + ">" + federation.federates[wire.to].name);
    return all;
  }

  std::vector<std::string> chosen(std::string_view pattern) {
    const Federation federation = load(sensors);
    std::vector<std::string> names;
    for (const FederateId id : select(federation, pattern)) names.push_back(federation.federates[id].name);
    return names;
  }
};

TEST_F(Keys, MembersAreNamedByThemAsTheyAreWritten) {
  write("m.csv", "Name;x\n007;1\n7;1\nKran Süd 2;1\n10.0.0.1;1\n堆高机:3;1\n2.000;1\n");
  EXPECT_THAT(names_of(load(sensors).federates),
              ElementsAre("s[007]", "s[7]", "s[Kran Süd 2]", "s[10.0.0.1]", "s[堆高机:3]", "s[2.000]"));
  EXPECT_THAT(chosen("s[7, Kran Süd 2, 007]"), ElementsAre("s[7]", "s[Kran Süd 2]", "s[007]"));
  EXPECT_THAT(
      wires(sensors + "federate.d.type = 'Drive'\nconnect = [{ from = 's[10.0.0.1].scan', to = 'd' }]"),
      ElementsAre("s[10.0.0.1]>d"));
}

TEST_F(Keys, OneThatCannotBeANameIsRefusedAtItsRow) {
  for (const auto& [key, cause] :
       std::vector<std::pair<std::string, std::string>>{{"", "no key"},
                                                        {"a", "also that of the row at line 2"},
                                                        {"b[1]", "has a ["},
                                                        {"b/c", "has a /"},
                                                        {"b+", "has a +"},
                                                        {"#", "has a #"},
                                                        {"*", "has a *"},
                                                        {"b,c", "has a ,"},
                                                        {"1..2", "two dots"},
                                                        {" b", "starts or ends"},
                                                        {"b\u00A0c", "U+00A0"},
                                                        {"b\u200B", "U+200B"},
                                                        {"b\nc", "U+000A"},
                                                        {std::string(101, 'b'), "at most 100"}}) {
    write("m.csv", fmt::format("name,x\na,1\n\"{}\",1\n", key));
    EXPECT_THAT(problems(sensors), ElementsAre(AllOf(StartsWith("m.csv:3: "), HasSubstr(cause)))) << key;
  }
  EXPECT_THAT(problems("federate.s = { type = 'Sensor', count = 2, key = 'name' }"),
              ElementsAre(HasSubstr("it has none")));
}

TEST_F(Keys, RangesGoByTheClosingNumberAndNeverByTheRow) {
  EXPECT_THAT(chosen("s[AGV-1..AGV-9]"), ElementsAre("s[AGV-007]", "s[AGV-9]"));
  EXPECT_THAT(chosen("s[AGV-8..]"), ElementsAre("s[AGV-9]", "s[AGV-10]"));
  EXPECT_THAT(chosen("s[..AGV-8]"), ElementsAre("s[AGV-007]"));
  EXPECT_THAT(chosen("s[AGV-1..20 by 3]"), ElementsAre("s[AGV-007]", "s[AGV-10]"));
  for (const char* wrong : {"s[0]", "s[0..2]", "s[AGV-7]", "s[AGV-1..RTG-9]", "s[AGV-1.. by 0]"})
    EXPECT_THROW(chosen(wrong), Error) << wrong;
}

TEST_F(Keys, BanksArePairedByKeyWhateverTheirOrder) {
  const std::string file = sensors + R"(federate.d = { type = "Drive", rows = "d.csv", key = "id" }
    connect = [{ from = "s", to = "d" }])";
  write("d.csv", "id\nAGV-9\nAGV-10\nAGV-007\n");
  EXPECT_THAT(wires(file), ElementsAre("s[AGV-10]>d[AGV-10]", "s[AGV-007]>d[AGV-007]", "s[AGV-9]>d[AGV-9]"));
  write("d.csv", "id\nAGV-9\nAGV-11\nAGV-007\n");
  EXPECT_THAT(problems(file), ElementsAre(HasSubstr("there is s[AGV-10] but no d[AGV-10]")));
  write("d.csv", "id\nAGV-9\n");
  EXPECT_THAT(problems(file), ElementsAre(HasSubstr("there is s[AGV-10] but no d[AGV-10]")));
}

TEST_F(Keys, RangesAndBanksOfOneRowArePairedByKeyToo) {
  const auto file = [](std::string_view from, std::string_view to) {
    return sensors + fmt::format(R"(federate.d = {{ type = "Hub", rows = "d.csv", key = "id" }}
                                    connect = [{{ from = "{}", to = "{}.scans" }}])",
                                 from, to);
  };
  write("m.csv", "name\nAGV-1\nAGV-2\nAGV-4\n");
  write("d.csv", "id\nAGV-1\nAGV-3\nAGV-4\n");
  for (const char* to : {"d[AGV-1..AGV-9]", "d[AGV-1..]"})
    EXPECT_THAT(problems(file("s[AGV-1..AGV-9]", to)),
                ElementsAre(HasSubstr("there is s[AGV-2] but no d[AGV-2]")));
  EXPECT_THAT(problems(file("s[AGV-2..AGV-3]", "d[AGV-2 .. AGV-3]")),
              ElementsAre(HasSubstr("but no d[AGV-2]")));
  EXPECT_THAT(problems(file("s[AGV-3..AGV-4]", "d[AGV-3..AGV-4]")),
              ElementsAre(HasSubstr("but no s[AGV-3]")));
  EXPECT_THAT(wires(file("s[AGV-1..AGV-2]", "d[AGV-3..AGV-4]")),
              ElementsAre("s[AGV-1]>d[AGV-3]", "s[AGV-2]>d[AGV-4]"));

  write("m.csv", "name\nAGV-7\n");
  for (const char* ids : {"id\nAGV-8\n", "id\nAGV-1\nAGV-2\n"}) {
    write("d.csv", ids);
    EXPECT_THAT(problems(file("s", "d")), ElementsAre(HasSubstr("there is s[AGV-7] but no d[AGV-7]")));
  }
  EXPECT_THAT(wires(file("s[AGV-7]", "d")), ElementsAre("s[AGV-7]>d[AGV-1]", "s[AGV-7]>d[AGV-2]"));
}

TEST_F(Keys, NothingIsPairedByTheOrderOfTheirRows) {
  const std::string drives = sensors + "federate.d = { type = 'Drive', count = 3 }\n";
  EXPECT_THAT(problems(drives + "connect = [{ from = 's', to = 'd' }]"),
              ElementsAre(HasSubstr("s has keys and d has none")));
  EXPECT_THAT(
      problems(drives + "connect = [{ from = 's', to = 'd[n]', rows = [{ n = 0 }, { n = 1 }, { n = 2 }] }]"),
      ElementsAre(HasSubstr("write s[COLUMN]")));
  EXPECT_THAT(wires(drives + "connect = [{ from = 's[AGV-1..]', to = 'd' }]"),
              ElementsAre("s[AGV-007]>d[0]", "s[AGV-9]>d[1]", "s[AGV-10]>d[2]"));
}

TEST_F(Keys, AColumnNamesMembersByKey) {
  const std::string hubs = sensors + "federate.h = { type = 'Hub', rows = 'z.csv', key = 'name' }\n";
  const std::string file = hubs + "connect = [{ from = 's', to = 'h[zone].scans' }]";
  write("z.csv", "name\nsouth\nnorth\n");
  EXPECT_THAT(wires(file), ElementsAre("s[AGV-10]>h[north]", "s[AGV-007]>h[south]", "s[AGV-9]>h[north]"));
  EXPECT_THAT(problems(hubs + "connect = [{ from = 's', to = 'h[nord].scans' }]"),
              ElementsAre(HasSubstr("there is no h[nord]")));
  EXPECT_THAT(problems(hubs + "subscriber.x.from = 'h[west].total'"),
              ElementsAre(HasSubstr("there is no h[west]")));
  write("z.csv", "name\nnorth\n");
  EXPECT_THAT(problems(file), ElementsAre(AllOf(StartsWith("m.csv:3: "), HasSubstr("there is no h[south]"))));
  write("z.csv", "name\nnorth\nzone\n");
  EXPECT_THAT(problems(file), ElementsAre(HasSubstr("both a member's key and a column")));
}

TEST_F(Keys, AnIndexAndWhatCountsByItStayWithTheMember) {
  const std::string file =
      R"(federate.s = { type = "Sensor", rows = "m.csv", key = "name", params.zone.step = 10, timers.tick.offset.cycle = ["0ms", "1ms", "2ms"] })";
  const auto next = [&](const Plan* stored) {
    return prepare(parse_federation(file, catalog_, local_cluster(1), folder_ / "f.toml", stored),
                   local_cluster(1));
  };
  const Prepared first = next(nullptr);
  write("m.csv", "name\nAGV-007\nAGV-10\n");
  const Prepared second = next(&first.plan);
  write("m.csv", "name\nAGV-1\nAGV-007\n");
  const Federation third = next(&second.plan).federation;
  ASSERT_THAT(names_of(third.federates), ElementsAre("s[AGV-1]", "s[AGV-007]"));
  EXPECT_EQ(third.federates[0].index, 3);
  EXPECT_EQ(params(third, 0)["zone"], 30);
  EXPECT_EQ(third.federates[1].index, 1);
  EXPECT_EQ(params(third, 1)["zone"], 10);
  EXPECT_EQ(third.federates[1].timers[0].offset, 1ms);
}

}  // namespace
}  // namespace tw::config
