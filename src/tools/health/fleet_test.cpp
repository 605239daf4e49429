#include "health/fleet.hpp"

#include <gtest/gtest.h>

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

TEST(FleetReport, ANameCannotSteerTheTerminalOrForgeARow) {
  const std::string text = fleet_text(report_on({{{.vehicle = "Å\x1b[2J\nB\u009b", .pool = "near"}}}));
  EXPECT_NE(text.find(R"(Å\x1b[2J\x0aB\u009b  )"), std::string::npos) << text;
}

}  // namespace
}  // namespace tw::health
