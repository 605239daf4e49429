// Senders that never come, on real nodes.

#include "cases/processes.hpp"
#include "recovery/lease_entry.hpp"

namespace tw::cases {
namespace {

using testing::HasSubstr;

class ProcessHold : public Processes {
 protected:
  /// Of five nodes, the guard and its probe have no copy on node 0, which leads the lidar.
  void kill_all_at_work(std::string_view lidar_settings) {
    copies_ = 3;
    prepare(fmt::format(R"(
      federate.lidar = {{ type = "Source", {} }}
      federate.anchor = {{ type = "Source", pin = 0, copies = 1 }}
      federate.guard = {{ type = "Monitor", pin = 2, maxwait = "1s" }}
      federate.probe = {{ type = "Probe", pin = 2 }}
      connect = [{{ from = "lidar", to = "guard" }}, {{ from = "guard", to = "probe" }}]
      together = [{{ federates = ["lidar", "anchor"] }}]
    )",
                        lidar_settings),
            5);
    run_all();
    first(30);
    for (test::Program* node : nodes_) node->signal(SIGKILL);
    for (test::Program* node : nodes_) node->exit_code();
    for (NodeId node = 0; node < nodes_.size(); ++node) lose_boot_marks(node);
  }

  std::string output(const test::Arguments& arguments) {
    test::Program& program = start(arguments);
    EXPECT_EQ(program.exit_code(), 0) << program.out() << program.err();
    return program.out();
  }
};

TEST_F(ProcessHold, AGuardDecidesWithoutAPinnedSenderThatDoesNotComeBack) {
  kill_all_at_work("pin = 0");
  const std::size_t before = seen().size();
  run_nodes({1, 2, 3, 4});
  EXPECT_EQ(first(before + 30).back().text, "?");
  run_node(0);
  finish();
}

TEST_F(ProcessHold, AGuardDecidesWithoutAShardThatWaitsUnderTheRestartRule) {
  kill_all_at_work("copies = 3");
  const std::size_t before = seen().size();
  run_nodes({1, 2, 3, 4});
  EXPECT_EQ(first(before + 30).back().text, "?");
  run_node(0);
  finish();
}

TEST_F(ProcessHold, AWaitUnderALeaseIsOnRecordAndTheAdvisedCommandEndsIt) {
  kill_all_at_work("copies = 3");
  recovery::append_leases(folder_ / "tagwarden-data");
  // A first start that was slow has left such records too.
  const auto last_recorded = [&] {
    const std::vector<json> holds = records_of("guard", "holding");
    return holds.empty() ? 0 : holds.back()["clock_ns"].get<std::int64_t>();
  };
  const std::int64_t before_the_kill = last_recorded();
  run_nodes({1, 2, 3, 4});
  await("the record", [&] { return last_recorded() > before_the_kill; });
  const json hold = records_of("guard", "holding").back();
  EXPECT_EQ(hold["cause"], "recovering");
  EXPECT_EQ(hold["sender"], "lidar");
  const json stretch = json::parse(output({"incidents", "tagwarden-data", "--json"}))["overruns"].back();
  EXPECT_EQ(stretch["federate"], "guard");
  EXPECT_EQ(stretch["going_on"], true);
  EXPECT_THAT(output({"incidents", "tagwarden-data"}), HasSubstr("waiting for lidar: recovering"));
  EXPECT_THAT(output({"verify", "tagwarden-data"}),
              HasSubstr("overruns still going on where its history ends: 1"));

  test::Program& status = command({"status"});
  status.exit_code();
  ASSERT_THAT(status.out(),
              testing::ContainsRegex("`tagwarden recover --without node0`, if .* on node[14] and node[14]"));
  const std::size_t before = seen().size();
  command({"recover", "--without=node0"}).exit_code();  // The anchor's only copy is beyond its help.
  first(before + 30);
  run_node(0);
  finish();
}

TEST_F(ProcessHold, EndlessMicrostepsAreQuarantinedAndTheirReaderGoesOn) {
  prepare(R"(
    federate.spinner = { type = "Spinner", pin = 0 }
    federate.guard = { type = "Monitor", pin = 0, maxwait = "20ms" }
    federate.probe = { type = "Probe", pin = 0 }
    connect = [{ from = "spinner", to = "guard" }, { from = "guard", to = "probe" }]
  )",
          1);
  run_node(0);
  EXPECT_THAT(texts(first(5)), testing::ElementsAre("1", "?", "?", "?", "?"));
  await_status("QUARANTINED: spinner at 0s+100000: its microsteps do not end");
  output({"verify", "tagwarden-data"});
}

}  // namespace
}  // namespace tw::cases
