#include "doctor/diagnosis.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "config/load.hpp"
#include "tagwarden/module.hpp"

namespace tw::doctor {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

struct Beacon : Federate {
  struct State {};
  Timer tick{this, "tick", {.period = 10ms}};
  Input<int> echo{this, "echo"};
  Output<int> out{this, "out"};
  void declare(Reactions<State>& react) const {
    react.on(tick).writes(out).run([](Writer<int> writer) { writer.set(1); });
  }
};

class Diagnosis : public testing::Test {
 protected:
  Finding about(std::string_view subject) {
    const config::Prepared prepared = config::prepare_text(
        "[federate.beacon]\ntype = 'Beacon'\n[budget.blink]\nfederates = 'beacon'\nwithin = '20ms'\n"
        "[[connect]]\nfrom = 'beacon.out'\nto = 'beacon.echo'\nafter = '1s'\n",
        catalog_of<Beacon>(), cluster_);
    std::vector<Finding> all = judge_federation(readings_, cluster_, prepared.federation, prepared.plan);
    std::ranges::move(judge_host(readings_, cluster_), std::back_inserter(all));
    return all.at(std::ranges::find(all, subject, &Finding::subject) - all.begin());
  }

  Cluster cluster_ = config::local_cluster(3);
  Readings readings_{.clock_error = 100us,
                     .realtime = true,
                     .wake = {50us, 100us, 200us, 1ms},
                     .sync = {500us, 1ms, 2ms, 3ms},
                     .disk_bytes_per_second = 5e8,
                     .free_bytes = 1ULL << 40U,
                     .socket_buffer_bytes = 4U << 20U};
};

TEST_F(Diagnosis, AGoodHostPassesEverything) {
  for (const char* subject : {"clock", "priority", "timers", "disk", "sockets", "room", "writes", "budgets"})
    EXPECT_EQ(about(subject).grade, Grade::ok) << subject;
  EXPECT_THAT(about("budgets").measured, HasSubstr("'blink' has 11ms of slack"));
}

TEST_F(Diagnosis, ASlowDiskGetsAHopAndASlowerOneBreaksTheBudget) {
  readings_.sync = {5ms, 8ms, 9ms, 10ms};
  EXPECT_THAT(about("disk").measured, HasSubstr("p99 must be within 3.90 ms"));
  EXPECT_THAT(about("disk").advice, HasSubstr("hop = \"9ms\""));
  EXPECT_THAT(about("budgets").measured, HasSubstr("'blink' has 6ms of slack"));

  readings_.sync = {10ms, 18ms, 19ms, 20ms};
  EXPECT_EQ(about("budgets").grade, Grade::failed);
  EXPECT_THAT(about("budgets").measured, HasSubstr("blink"));
}

TEST_F(Diagnosis, ABadClockFailsOnlyBetweenHosts) {
  readings_.clock_error.reset();
  EXPECT_EQ(about("clock").grade, Grade::warning);
  cluster_.nodes[1].host = "yard";
  EXPECT_EQ(about("clock").grade, Grade::failed);
  readings_.clock_error = 3ms;
  EXPECT_THAT(about("clock").advice, HasSubstr("max_skew"));
}

TEST_F(Diagnosis, LateTimersWarnIfRareAndFailIfNot) {
  readings_.wake.worst = 9ms;
  EXPECT_EQ(about("timers").grade, Grade::warning);
  readings_.wake.p999 = 6ms;
  EXPECT_EQ(about("timers").grade, Grade::failed);
}

TEST_F(Diagnosis, NamesWhatToChange) {
  readings_ = {.disk_bytes_per_second = 10, .free_bytes = 1U << 30U, .disk_is_memory = true};
  EXPECT_THAT(about("priority").advice, HasSubstr("rtprio"));
  EXPECT_THAT(about("disk").advice, HasSubstr("in memory"));
  EXPECT_THAT(about("sockets").advice, HasSubstr("net.core.rmem_max"));
  EXPECT_THAT(about("room").advice, HasSubstr("retention.quota"));
  EXPECT_THAT(about("writes").advice, HasSubstr("faster disk"));
}

TEST(Measuring, MakesNoFolderAndRefusesAFile) {
  const std::filesystem::path missing = testing::TempDir() + "doctor-never-makes-this";
  const Readings readings = measure(missing / "data", 20ms);
  EXPECT_GT(readings.sync.p50, 0ms);
  EXPECT_GT(readings.wake.p50, 0ms);
  EXPECT_GT(readings.socket_buffer_bytes, 0);
  EXPECT_FALSE(std::filesystem::exists(missing));
  EXPECT_THROW(measure("/proc/self/exe", 20ms), Error);
}

}  // namespace
}  // namespace tw::doctor
