#include "health/fleet.hpp"

#include <gtest/gtest.h>

#include "health/why_vehicle.hpp"

namespace tw::health {
namespace {

TEST(FleetReport, OfAParkingAndAnExpiryTheLaterCounts) {
  using namespace std::chrono_literals;
  using enum protocol::Attendance;
  for (const auto& [earlier, later] : {std::pair{parked, expired}, {expired, parked}}) {
    const FleetReport report =
        report_on({{{.vehicle = "AGV-1", .pool = "near[1]", .state = earlier, .away_for = 1h},
                    {.vehicle = "AGV-1", .pool = "near[0]", .state = later, .away_for = 1min}}});
    ASSERT_EQ(report.vehicles.size(), 1);
    EXPECT_EQ(report.vehicles[0].state, later);
    EXPECT_EQ(report.vehicles[0].away_for, 1min);
  }
}

TEST(FleetReport, AVehicleThatLacksCommandsAtAnySeatComesFirst) {
  using namespace std::chrono_literals;
  using Counts = protocol::CommandCounts;
  const FleetReport report =
      report_on({{{.vehicle = "AGV-1", .pool = "near[0]", .commands = Counts{99, 1}},
                  {.vehicle = "AGV-2", .pool = "near[0]", .commands = Counts{100}},
                  {.vehicle = "AGV-2", .pool = "near[1]", .commands = Counts{0, 90, 10, 60ms, true}}}});
  ASSERT_EQ(report.vehicles.at(0).name, "AGV-2");
  const std::string text = fleet_text(report);
  EXPECT_NE(text.find("STARVED: 1 vehicle"), std::string::npos) << text;
  EXPECT_NE(text.find("stopped, 100 of 200 missed, worst 60ms"), std::string::npos) << text;
  EXPECT_EQ(fleet_json(report)["vehicles"][1]["commands"]["starved"], false);
}

TEST(FleetReport, WhyBlamesTheLongestStageAtASeatThatHasMissedCommands) {
  using namespace std::chrono_literals;
  using Counts = protocol::CommandCounts;
  using protocol::Stages;
  Vehicle vehicle{.name = "AGV-1",
                  .posts = {{.pool = "far", .commands = Counts{100}, .slowest = Stages{0ms, 90ms}}}};
  EXPECT_FALSE(cause_of_lateness(vehicle));
  vehicle.posts.push_back({.pool = "near", .name = "pose[3]", .commands = Counts{98, 2, 0, 61ms}});
  EXPECT_EQ(why_json(vehicle)["cause"]["kind"], "no_command");
  vehicle.posts.back().slowest = Stages{4ms, 5ms, 49ms, 3ms};
  EXPECT_EQ(why_json(vehicle)["cause"]["kind"], "commit");
  EXPECT_EQ(why_json(vehicle)["seats"][1]["downlink_ns"], 3'000'000);
  const std::string text = why_text(vehicle);
  EXPECT_TRUE(text.starts_with("AGV-1 is late")) << text;
  EXPECT_NE(
      text.find("near:pose[3] 2 of 100 missed, worst 61ms: uplink 4ms, wait 5ms, commit 49ms, downlink 3ms"),
      std::string::npos)
      << text;
  vehicle.state = protocol::Attendance::silent;
  EXPECT_EQ(why_json(vehicle)["cause"]["kind"], "silent_client");
}

TEST(FleetReport, ANameCannotSteerTheTerminalOrForgeARow) {
  const std::string text = fleet_text(report_on({{{.vehicle = "Å\x1b[2J\nB\u009b", .pool = "near"}}}));
  EXPECT_NE(text.find(R"(Å\x1b[2J\x0aB\u009b  )"), std::string::npos) << text;
}

}  // namespace
}  // namespace tw::health
