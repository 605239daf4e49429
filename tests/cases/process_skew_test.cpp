#include "cases/processes.hpp"

namespace tw::cases {
namespace {

using testing::HasSubstr;

class ProcessSkew : public Processes {};

TEST_F(ProcessSkew, ASlowClockRaisesAnAlarmAndEachLateMessageIsListedInAnIncident) {
  prepare(one_link("params.unit = 1", R"(type = "Monitor", maxwait = "20ms")"), 2);
  run_node(0);
  nodes_[1] = &start({"node", "books.toml", "--cluster=cluster.toml", "--name=node1", "--no-realtime",
                      "--fault=at=0s,node=1,skew=-2s"});
  await_status("CLOCK ALARM: node1 is");
  const json alarm = output_of({"status", "--json"}, 2).at(0)["nodes"][0]["clock"]["alarms"].at(0);
  EXPECT_EQ(alarm["peer"], "node1");
  EXPECT_LE(std::abs(alarm["offset_ns"].get<std::int64_t>() + Duration{2s}.count()), alarm["bound_ns"]);
  await("the alarm in the log",
        [&] { return nodes_[0]->err().find("clock alarm: node1") != std::string::npos; });
  first(30);
  finish();

  const auto incidents = [&](test::Arguments more) {
    more.insert(more.begin(), {"incidents", "tagwarden-data"});
    test::Program& program = start(more);
    EXPECT_EQ(program.exit_code(), 0) << program.err();
    return program.out();
  };
  EXPECT_THAT(incidents({}), HasSubstr("; clock: "));
  EXPECT_THAT(incidents({"--list=1"}), HasSubstr("timeout at receiver.in"));
  std::multiset<json> listed;
  const json all = json::parse(incidents({"--json"}));
  for (const json& incident : all["incidents"]) {
    const std::vector<json> records =
        test::json_lines(incidents({"--json", "--list", incident["number"].dump()}));
    EXPECT_EQ(records.size(), incident["timeouts"].get<std::size_t>() + incident["tardy"].get<std::size_t>());
    listed.insert(records.begin(), records.end());
  }
  std::vector<json> recorded = records_of("receiver", "timeout,tardy");
  for (json& record : recorded) record.erase("time");  // Only `history` gives the time of day.
  EXPECT_EQ(listed, std::multiset<json>(recorded.begin(), recorded.end()));

  test::Program& unknown = start({"incidents", "tagwarden-data", "--list=999"});
  EXPECT_EQ(unknown.exit_code(), 1);
  EXPECT_THAT(unknown.err(), HasSubstr("there is no incident 999"));
}

}  // namespace
}  // namespace tw::cases
