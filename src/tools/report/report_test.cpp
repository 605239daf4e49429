#include "report/report.hpp"

#include <gmock/gmock.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "audit/fixtures/example_history.hpp"
#include "history/releases.hpp"
#include "report/blindness.hpp"
#include "report/build.hpp"
#include "report/incidents.hpp"
#include "storage/segment.hpp"

namespace tw::report {
namespace {

using history::read_releases;
using history::release_grain;
using history::ReleaseWriter;

using namespace audit::example;
using testing::ElementsAre;
using testing::HasSubstr;

class Report : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(run.releases); }

  void release(Time tag, Duration lag) { ReleaseWriter{run.releases}.record({1, drive, tag, tag + lag}); }

  nlohmann::ordered_json report(std::optional<audit::Findings> findings = std::nullopt) {
    const audit::Graph graph{plan};
    std::vector<Tally> tallies;
    const Paths paths{plan, graph};
    for (const ShardSpec& shard : plan.shards) {
      TallyReader reader{graph, shard, &paths};
      for (const storage::Entry& entry : logs[shard.id].entries()) reader.feed(entry);
      tallies.push_back(reader.take());
    }
    return build(plan, graph, tallies, run, std::move(findings));
  }

  nlohmann::ordered_json avoid() { return report()["budgets"]["avoid"]; }

  Plan plan = audit::example::plan();
  std::array<Log, 2> logs = honest_logs();
  RunRecord run{
      .stopped = 30ms,
      .releases = std::filesystem::temp_directory_path() / ("releases-" + std::to_string(::getpid()))};
};

TEST_F(Report, CountsLateAndMissingDecisionsAsMisses) {
  release(0ms, 2ms);
  release(10ms, 21ms);
  release(30ms, 3ms);
  EXPECT_EQ(
      avoid().dump(),
      R"({"within_ms":20.0,"owed":4,"on_time":2,"informed":2,"missing":1,"timed_by_clients":0,)"
      R"("p50_ms":3.0,"p99_ms":21.0,)"
      R"("p999_ms":21.0,"max_ms":21.0,"longest_gap_ms":20.0,"bystander_owed":0,"bystander_on_time":0})");
  EXPECT_THAT(summary(report()), HasSubstr("4 owed, 50.000% on time, 50.000% informed"));
}

TEST_F(Report, OwesNoTickBetweenAStopAndTheNextStart) {
  run.stopped = 100ms;
  for (Log& log : logs) log.add({Gap{30ms, 90ms}, Seal{}});
  EXPECT_EQ(avoid()["owed"], 4 + 2);
}

TEST_F(Report, AGapAtASeatEndsWithItsTenure) {
  run.stopped = 100ms;
  for (const std::uint32_t member : {fusion, drive}) {
    plan.shards[1].federates[member].seat = SeatSpec{"pool", "seat"};
    logs[1].add({history::Tenure{.federate = member, .sign = Sign::left, .last = {35ms}}, Seal{}});
  }
  release(0ms, 2ms);
  EXPECT_EQ(avoid()["longest_gap_ms"], 25);
}

TEST_F(Report, ListsTheTagsAtWhichASeatWasUninformed) {
  for (const Time tag : {0ms, 10ms, 20ms, 30ms}) release(tag, 1ms);
  EXPECT_EQ(avoid()["informed"], 3);
  EXPECT_FALSE(avoid().contains("uninformed_seats"));
  FederateSpec& seat = plan.shards[1].federates[drive];
  seat.seat = SeatSpec{"pool", "seat"};
  EXPECT_EQ(avoid()["uninformed_seats"].dump(), R"({")" + seat.name + R"(":[[10000000,10000000]]})");
}

TEST_F(Report, IsDirectlyInformedInSpiteOfASenderThatIsDelayedPastTheBudget) {
  plan.shards[1].federates[drive].inputs[0].delay.after = 20ms;
  for (const Time tag : {20ms, 30ms}) release(tag, 1ms);
  EXPECT_EQ(avoid()["informed"], 1) << "the fusion timed out at 10 ms";
  EXPECT_FALSE(avoid().contains("directly_informed"));
  plan.budgets[0].within = 19ms;
  EXPECT_EQ(avoid()["informed"], 1);
  EXPECT_EQ(avoid()["directly_informed"], 2);
  EXPECT_THAT(summary(report()), HasSubstr("past the budget: 50.000% informed"));
}

TEST_F(Report, OwesAClientNothingForAStepThatWroteNothing) {
  plan.budgets[0].federates = {1};
  plan.shards[1].federates[fusion].budget = 0;
  logs[1].add({Step{fusion, {15ms}}, Seal{}});
  for (const Time tag : {0ms, 10ms, 20ms})
    ReleaseWriter{run.releases / "clients"}.record({1, fusion, tag, tag + 1ms});
  EXPECT_EQ(avoid()["owed"], 4);
  EXPECT_EQ(avoid()["missing"], 1) << "the client never got what was written at 30 ms";
}

/// The fusion ticks every 10 ms, but writes only when a scan comes, and scans come at odd times.
class JitteredReport : public Report {
 protected:
  JitteredReport() {
    run.stopped = 100ms;
    plan.shards[0].federates[sensor].timers = {};
    for (ShardSpec& shard : plan.shards) {
      shard.types[0].timers = {};
      shard.types[0].actions = {{"read"}};
      shard.types[0].reactions = {{.triggers = {.actions = 1}, .outputs = 1, .actions = 1}};
      shard.types[1].reactions = {{.triggers = {.inputs = 1, .timers = 1}, .outputs = 1}};
    }
    logs = {};
  }

  void remove_timer() {
    plan.shards[1].federates[fusion].timers = {};
    for (ShardSpec& shard : plan.shards) shard.types[1].reactions[0].triggers.timers = 0;
  }

  enum class Fate : std::uint8_t { released, filtered, tardy, unreleased, stuck_at_drive, stuck_at_fusion };

  void scan(Time time, Fate fate) {
    const Tag tag{time};
    logs[0].add({Step{sensor, tag}, Emit{0, tag, byte(0)}, Seal{}});
    if (fate == Fate::stuck_at_fusion) return;
    logs[1].add({Arrive{scans, tag, byte(0)}, Step{fusion, tag}});
    if (fate == Fate::tardy) logs[1].add({Tardy{fusion, 0, tag, tag}});
    if (fate != Fate::filtered && fate != Fate::tardy) logs[1].add({Emit{fused, tag, byte(0)}});
    if (fate == Fate::released || fate == Fate::unreleased) logs[1].add({Step{drive, tag}});
    if (fate == Fate::released) release(time, 1ms);
    logs[1].add({Seal{}});
  }

  void tick_through(Time last) {
    for (Time time{}; time <= last; time += 10ms) logs[1].add({Step{fusion, {time}}, Seal{}});
  }

  std::array<int, 3> owed_on_time_missing() {
    const nlohmann::ordered_json figures = avoid();
    return {figures["owed"], figures["on_time"], figures["missing"]};
  }
};

TEST_F(JitteredReport, OwesWhatWasWrittenAndNotTheTicksThatWroteNothing) {
  tick_through(100ms);
  for (const Time time : {3'100us, 17'450us, 18'000us, 61'999us}) scan(time, Fate::released);
  scan(77ms, Fate::filtered);
  EXPECT_THAT(owed_on_time_missing(), ElementsAre(4, 4, 0));
}

TEST_F(JitteredReport, OwesTheTicksThatWereNeverRun) {
  tick_through(70ms);
  scan(3'100us, Fate::released);
  EXPECT_THAT(owed_on_time_missing(), ElementsAre(4, 1, 3));
}

TEST_F(JitteredReport, OwesWhatIsLostOrStuckAnywhereOnAPathWithNoTimer) {
  remove_timer();
  scan(3'100us, Fate::released);
  scan(9ms, Fate::filtered);
  int missing = 0;
  for (const Fate fate : {Fate::tardy, Fate::unreleased, Fate::stuck_at_drive, Fate::stuck_at_fusion}) {
    scan(++missing * 13'700us, fate);
    EXPECT_THAT(owed_on_time_missing(), ElementsAre(1 + missing, 1, missing));
  }
}

TEST_F(JitteredReport, OwesAWatchedSinkACommandInEveryPeriod) {
  plan.shards[1].federates[drive].command_period = 20ms;
  tick_through(100ms);
  for (const Time time : {3ms, 24ms, 85ms}) scan(time, Fate::released);
  EXPECT_THAT(owed_on_time_missing(), ElementsAre(4, 3, 1));
}

TEST_F(JitteredReport, IsNotInformedWhileTheNewestMessageIsMissing) {
  for (const Time time : {3ms, 17ms, 52ms})
    logs[0].add({Step{sensor, {time}}, Emit{0, {time}, byte(0)}, Seal{}});
  for (Time time{}; time <= 100ms; time += 10ms) {
    logs[1].add({Step{fusion, {time}}, Emit{fused, {time}, byte(0)}, Step{drive, {time}}, Seal{}});
    release(time, 1ms);
  }
  logs[1].add({Timeout{fusion, 0, {20ms}, {17ms}, {20ms, 1}}, Seal{}});
  EXPECT_EQ(avoid()["informed"], 11 - 1);
  logs[1].add({Tardy{fusion, 0, {17ms}, {40ms}}, Seal{}});
  EXPECT_EQ(avoid()["informed"], 11 - 4) << "the ticks from 20 ms to 50 ms went by the scan of 3 ms";
}

TEST_F(JitteredReport, IsNotInformedWhileItGoesByAMessageThatWasWrittenBlind) {
  const audit::Graph graph{plan};
  std::vector<Tally> tallies(2);
  for (const Time time : {3ms, 17ms, 52ms, 60ms, 95ms}) tallies[0].footprints.messages[0].add(time);
  for (const Time time : {17ms, 60ms, 95ms})
    tallies[0].timed_out[0] += Spans::interval_type{time.count(), time.count() + 1};
  const SharedSpans blind = find_blindness(graph, tallies)[2];
  std::vector<Time> ticks;
  for (Time time{}; time < 100ms; time += 10ms) {
    if (boost::icl::contains(*blind, time.count())) ticks.push_back(time);
  }
  EXPECT_THAT(ticks, ElementsAre(20ms, 30ms, 40ms, 50ms, 60ms)) << "one on a tick counts for that tick alone";
  EXPECT_EQ(Time{boost::icl::upper(*blind)}, 95ms + longest_hold);
}

TEST_F(Report, IsTheSameIfThePastWasSummedUpOnTheWay) {
  const audit::Graph graph{plan};
  run.stopped = 3'000s;
  run.faults = {{0, 700s, 701s}};
  std::vector<Tally> tallies(plan.shards.size());
  ReleaseWriter writer{run.releases};
  for (Time tag{}; tag < run.stopped; tag += 10ms) {
    // The silence spans two sums.
    if (tag < 990s || tag > 1'020s) writer.record({1, drive, tag, tag + tag % 23ms});
    Slice& slice = tallies[1].slices[slice_of(tag)];
    if (tag % 7s > 0s) tallies[1].footprints.steps[plan.shards[1].federates[fusion].id].add(tag);
    if (tag % 13s > 0s) tallies[1].footprints.messages[fused].add(tag);
    ++slice.messages;
    ++slice.holds.past_maxwait[to_code(tag % 7ms)];
    if (tag % 77s > 0s) continue;
    slice.late_feeds[{0, true}].add({1, 0, {tag, tag}});
    tallies[1].timed_out[plan.shards[1].federates[drive].id] +=
        Spans::interval_type{tag.count(), (tag + 15ms).count()};
  }
  const auto files = [&] { return std::distance(std::filesystem::directory_iterator{run.releases}, {}); };
  const nlohmann::ordered_json whole = build(plan, graph, tallies, run, {});
  const auto files_before = files();

  Past past{plan, graph};
  for (const Time until : {1'000s, 2'000s, 2'900s}) {
    past.close_budgets(tallies, run, until);
    std::vector<Tally> trouble;
    for (Tally& tally : tallies) {
      trouble.push_back(Past::take_trouble(tally, run, until));
      past.condense(tally, run, until);
    }
    past.close_incidents(trouble);
  }
  EXPECT_EQ(build(plan, graph, tallies, run, {}, past), whole);
  EXPECT_EQ(whole["timeouts"], 38);
  EXPECT_EQ(tallies[1].slices.size(), 1'021U);  // The warm-up, the sum, and the last 100 s.
  EXPECT_LT(tallies[1].footprints.messages[fused].runs.size(), 10U);
  EXPECT_LT(files(), files_before / 10);
}

TEST_F(Report, CountsRecoveryFromASecondAfterFederatesWereLate) {
  run.stopped = 1'100ms;
  run.late = {{0, 0ms, forever}};
  EXPECT_FALSE(avoid().contains("recovered_owed"));
  run.late = {{0, 0ms, 50ms}};
  release(1'060ms, 1ms);
  EXPECT_EQ(avoid()["recovered_owed"], 6);
  EXPECT_EQ(avoid()["recovered_on_time"], 1);
}

TEST_F(Report, TakesTheFirstReleaseOfATag) {
  for (const Duration lag : {300ms, 4ms, 500ms}) release(0ms, lag);
  EXPECT_EQ(avoid()["on_time"], 1);
  EXPECT_EQ(avoid()["max_ms"], 4.0);
}

TEST_F(Report, CountsOnlyTheClientsSamplesOfAFederateThatItTimes) {
  for (const Time tag : {0ms, 10ms, 20ms, 30ms}) release(tag, 1ms);
  ReleaseWriter{run.releases / "clients"}.record({1, drive, 10ms, 13ms});
  EXPECT_EQ(avoid()["timed_by_clients"], 4);
  EXPECT_EQ(avoid()["missing"], 3);
  EXPECT_EQ(avoid()["max_ms"], 3.0);
}

TEST_F(Report, NeverRoundsALateDecisionIntoTime) {
  release(0ms, 20ms);
  release(10ms, 20ms + 1ns);
  EXPECT_EQ(avoid()["on_time"], 1);
}

TEST_F(Report, LeavesOutTheFirstTwoSecondsOfALongRun) {
  run.stopped = 5s;
  EXPECT_EQ(avoid()["owed"], 301);
  EXPECT_EQ(report()["timeouts"], 0);
  EXPECT_EQ(report()["warm_up"]["timeouts"], 1);
}

TEST_F(Report, OwesNothingAfterAnEndOfStream) {
  logs[1].insert_after<Emit>(1, {EndOfStream{fusion}});
  logs[1].records.erase(logs[1].place<Seal>(1) + 1, logs[1].records.end());
  EXPECT_EQ(avoid()["owed"], 2);
}

TEST_F(Report, CountsEachDeliveryAsAMessage) {
  run.stopped = 100ms;
  EXPECT_DOUBLE_EQ(report()["messages_per_second"], 80);
}

TEST_F(Report, CountsTheBytesOfEachShardsLogOnce) {
  run.stopped = 100ms;
  std::uint64_t bytes = 0;
  for (const Log& log : logs) {
    for (const storage::Entry& entry : log.entries()) bytes += storage::record_bytes(entry.payload->size());
  }
  EXPECT_DOUBLE_EQ(report()["log_bytes_per_second"], static_cast<double>(bytes) * 10);
}

TEST_F(Report, TakesAMachineForABystanderOnlyIfNoneOfItRanOnTheNode) {
  release(20ms, 1ms);
  run.faults = {{0, 15ms, 16ms}};
  EXPECT_EQ(avoid()["bystander_owed"], 0);
  logs[0].at<Resume>().node = 1;
  EXPECT_EQ(avoid()["bystander_owed"], 2);
  EXPECT_EQ(avoid()["bystander_on_time"], 1);
}

TEST_F(Report, CountsRecoveryFromASecondAfterTheLastFault) {
  run.stopped = 5s;
  run.faults = {{0, 3s, 3980ms}, {1, 2500ms, 2600ms}};
  release(4970ms, 1ms);
  release(4980ms, 1ms);
  release(4990ms, 21ms);
  EXPECT_EQ(avoid()["recovered_owed"], 3);
  EXPECT_EQ(avoid()["recovered_on_time"], 1);
  EXPECT_EQ(avoid()["recovered_informed"], 2);
}

TEST_F(Report, CountsApartTheDecisionsWithNoLateFederateOnTheirPath) {
  // The drive now follows the sensor 20 ms later, and the fusion not at all.
  plan.shards[1].federates[drive].inputs[0] = {.channel = scans, .delay = {20ms}};
  logs[1] = {};
  for (const Time tag : {20ms, 40ms}) release(tag, 1ms);
  run.stopped = 60ms;
  run.late = {{plan.shards[1].federates[fusion].id, 20ms, 50ms}};
  EXPECT_EQ(avoid()["unaffected_owed"], 3);
  EXPECT_EQ(avoid()["unaffected_informed"], 2);
  EXPECT_THAT(summary(report()), HasSubstr("of the 3 with none on their path: 66.666% informed"));
  run.late = {{plan.shards[0].federates[sensor].id, 20ms, forever}};
  EXPECT_EQ(avoid()["unaffected_owed"], 2);
  EXPECT_EQ(avoid()["unaffected_informed"], 1);
  run.late.clear();
  EXPECT_FALSE(avoid().contains("unaffected_owed"));
}

TEST_F(Report, DoesNotBlameABulkThreadsHiccupsForALateFeedWithDeadlines) {
  for (ShardSpec& shard : plan.shards) shard.realtime = true;
  plan.shards.push_back({.id = 2, .copies = {{1, 1}}});
  std::vector<Tally> tallies(plan.shards.size());
  for (Time time = 1s; time < 2s; time += slice_width) {
    tallies[1].slices[time].late_feeds[{0, true}] = {.timeouts = 1, .tags = {time, time}};
    tallies[2].stalls.emplace_back(1, Span{time, time + 8ms});
  }
  const auto cause = [&] { return find_incidents(plan, tallies, {}).at(0).cause; };
  EXPECT_EQ(cause(), "silent sender");
  tallies[1].stalls = {tallies[2].stalls.front()};
  EXPECT_EQ(cause(), "silent sender");
  tallies[1].stalls = tallies[2].stalls;
  EXPECT_EQ(cause(), "stalled");
}

TEST_F(Report, DoesNotBlameAChainOfStallsForASenderThatIsSilentBetweenThem) {
  for (ShardSpec& shard : plan.shards) shard.realtime = false;
  std::vector<Tally> tallies(plan.shards.size());
  for (Time time = 1s; time < 9s; time += slice_width)
    tallies[1].slices[time].late_feeds[{0, true}] = {.timeouts = 5, .tags = {time, time + 80ms}};
  for (Time time = 1s; time < 10s; time += 400ms) tallies[1].stalls.emplace_back(1, Span{time, time + 8ms});
  const auto cause = [&] { return find_incidents(plan, tallies, {}).at(0).cause; };
  EXPECT_EQ(cause(), "silent sender");
  tallies[1].stalls.emplace_back(1, Span{3s, 3200ms});
  EXPECT_EQ(cause(), "silent sender");
  tallies[1].stalls.emplace_back(1, Span{1s, 9s});
  EXPECT_EQ(cause(), "stalled");
}

TEST_F(Report, BlamesTheSenderUnlessTheReceiverStalled) {
  EXPECT_THAT(report()["incidents"].dump(),
              HasSubstr(R"([{"cause":"late sender","node":0,"node_name":"n0","timeouts":1,"tardy":1,)"));
  logs[1].insert_after<Timeout>(0, {Stall{12ms, 25ms}, Overrun{fusion, {10ms}, 6ms, OverrunCause::frozen}});
  EXPECT_THAT(report()["incidents"].dump(), HasSubstr(R"([{"cause":"stalled","node":1,)"));
  EXPECT_EQ(report()["holds"]["overruns"].dump(), R"({"frozen":{"count":1,"max_ms":6.0}})");
}

TEST_F(Report, MeasuresHoldsFromTheShiftedMaxwaitAndLeavesOutEventsThatCameLate) {
  plan.shards[1].federates[fusion].maxwait.leeway = 5ms;
  HoldMeter meter{plan.shards[1]};
  meter.set_maxwait(fusion, 20ms);
  meter.set_shift(2ms);
  Holds holds;
  for (const Time clock : {21ms, 23ms, 26ms, 90ms}) {
    meter.set_clock(clock);
    meter.count(Step{fusion, {0ms}}, holds);
  }
  meter.count(Overrun{fusion, {0ms}, 68ms, OverrunCause::capped}, holds);
  meter.count(Step{fusion, {0ms}}, holds);
  EXPECT_EQ(to_json(holds).dump(),
            R"({"timed_steps":5,"past_maxwait":3,"late_events":1,"p50_ms":4.0,"p99_ms":68.0,"p999_ms":68.0,)"
            R"("max_ms":68.0,"histogram":[{"up_to_ms":1,"steps":1},{"up_to_ms":5,"steps":1},)"
            R"({"up_to_ms":100,"steps":1}],"overruns":{"capped":{"count":1,"max_ms":68.0}}})");
}

TEST_F(Report, BlamesTheOldLeaderForAFailover) {
  logs[0].insert_after<Seal>(1, {Resume{1, 2}});
  EXPECT_THAT(report()["incidents"].dump(), HasSubstr(R"([{"cause":"unreachable","node":0,)"));
}

TEST(Absences, AreToldFromWhereLogsEnd) {
  Plan plan{.shards = {{}, {.copies = {{2, 0}, {1, 0}, {3, 0}}}}};
  // Shard 0 goes on without node 2. Shard 1 stands still, though node 1 is at work.
  std::vector<LogEnd> ends{{0, 0, 9s}, {0, 1, 9s}, {0, 2, 5s}, {1, 1, 6s}, {1, 2, 5s}, {1, 3, 6s}};
  EXPECT_EQ(find_absences(plan, ends), (Absences{{2, {5s, 5s}}, {3, {6s, 6s}}}));
  plan.shards[1].pinned = true;  // Node 2 alone has stopped it.
  EXPECT_EQ(find_absences(plan, ends), (Absences{{2, {5s, 5s}}}));
  plan.shards[1].pinned = false;
  ends[3].node = 4;  // Either of two may be the one.
  EXPECT_EQ(find_absences(plan, ends), (Absences{{2, {5s, 5s}}}));
  ends[2].sealed = 9s;  // Shard 1 may just be idle.
  EXPECT_EQ(find_absences(plan, ends), Absences{});
}

TEST_F(Report, FailsAVerificationThatMissedPartOfTheRun) {
  audit::Findings findings{
      .shards = {{.first = 1, .last = 4}, {.first = 3, .last = 5, .checked_after = 27ms}}};
  EXPECT_EQ(report(findings)["verify"]["violations"], 1);
  run.started = 28ms;
  EXPECT_EQ(report(findings)["verify"]["violations"], 0);
}

TEST_F(Report, FollowsATimeoutRoundALoopOnce) {
  plan.shards[1].federates[fusion].inputs.push_back({.channel = fused, .delay = {200ms}});
  std::vector<Spans> timed_out(3);
  timed_out[0] += Spans::interval_type{0, 1};
  const Spans blind = *spread_timeouts(audit::Graph{plan}, timed_out)[2];
  EXPECT_EQ(boost::icl::length(blind), 2U);
  EXPECT_TRUE(boost::icl::contains(blind, Time{200ms}.count()));
}

TEST_F(Report, KeepsEverySampleOfAKilledProcess) {
  constexpr std::uint32_t samples = 600'000;  // Several blocks.
  const auto sample = [](std::uint32_t n) {
    return history::ReleaseSample{n / 5000 % 3, n * 7 % 3000, n / 100 * 10ms, n / 30 * release_grain};
  };
  const pid_t child = ::fork();
  if (child == 0) {
    ReleaseWriter writer{run.releases};
    for (std::uint32_t n = 0; n < samples; ++n) writer.record(sample(n));
    ::raise(SIGKILL);
  }
  ::waitpid(child, nullptr, 0);
  std::uint32_t same = 0;
  read_releases(run.releases,
                [&](const history::ReleaseSample& got) { same += got == sample(same) ? 1 : 0; });
  EXPECT_EQ(same, samples);
}

}  // namespace
}  // namespace tw::report
