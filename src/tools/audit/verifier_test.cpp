#include "audit/verifier.hpp"

#include <gmock/gmock.h>

#include "audit/describe.hpp"
#include "audit/fixtures/example_history.hpp"

namespace tw::audit {
namespace {

using namespace example;
using testing::ContainsRegex;
using testing::HasSubstr;

class Verify : public testing::Test {
 protected:
  Findings findings() {
    Verifier verifier{plan};
    for (const ShardId shard : shard_order) {
      for (const storage::Entry& entry : logs[shard].entries()) {
        if (entry.index >= first_entry[shard] && entry.index != hole[shard]) verifier.feed(shard, entry);
      }
    }
    return verifier.finish(stopped);
  }

  void expect_clean() {
    const Findings found = findings();
    EXPECT_EQ(found.violations.count, 0U) << to_text(found);
  }

  void expect_caught(const std::string& promise, const std::string& words) {
    EXPECT_THAT(to_text(findings()), ContainsRegex(promise + ":[^\n]*" + words));
  }

  void drop_last_entry() { receiver.records.erase(receiver.place<Seal>(3) + 1, receiver.records.end()); }

  Plan plan = example::plan();
  std::array<Log, 2> logs = honest_logs();
  Log& sender = logs[0];
  Log& receiver = logs[1];
  std::vector<ShardId> shard_order{0, 1};
  std::array<Index, 2> first_entry{1, 1};
  std::array<Index, 2> hole{0, 0};
  bool stopped = true;
};

TEST_F(Verify, PassesAnHonestHistoryInEitherOrder) {
  for (const std::vector<ShardId>& order : {std::vector<ShardId>{0, 1}, {1, 0}}) {
    shard_order = order;
    EXPECT_EQ(to_text(findings()), "0 violations in 8 messages (the whole history); 0 still pending\n");
  }
}

TEST_F(Verify, AccountsForEachMessageOfADurableSubscriberAsAcknowledgedOrCut) {
  using history::Cut;
  plan.shards[0].subscribers = {{"books", 0, {.gaps = true}}};
  const history::ReaderId books{history::ReaderId::Kind::subscriber, 0};
  sender.insert_after<Seal>(
      2, {history::SubscriberPosition{0, {2}}, Cut{.reader = books, .from = {2}, .through = 2, .lost = {1}},
          Checkpoint{.subscribers = {{3}}}});
  expect_clean();
  EXPECT_THAT(to_text(findings()), HasSubstr("readers that allow a gap: 1"));
  sender.at<Checkpoint>().subscribers = {{4}};
  expect_caught("P2", "1 messages for books that were neither acknowledged nor cut");
  sender.at<Cut>().through = 3;
  expect_caught("P2", "a cut for books counts 1 messages, and drops 2");
  sender.at<Cut>().lost.messages = 2;
  expect_clean();
  plan.shards[0].subscribers[0].allowance.gaps = false;
  expect_caught("P2", "cut for books, which allows no gap");
}

TEST_F(Verify, SaysThatArrivalsFromUncommittedEntriesAreUncheckedUnlessAStopCompleted) {
  receiver.at<LinkPosition>(2).uncommitted = 1;
  EXPECT_EQ(findings().shards[1].messages_unchecked, 0U);
  stopped = false;
  EXPECT_EQ(findings().shards[1].messages_unchecked, 1U);
}

/// The scan for 10 ms is overtaken, and has not come when the history ends.
class VerifyOvertaken : public Verify {
 protected:
  VerifyOvertaken() {
    receiver.erase<Arrive>(1, 2);
    receiver.insert_after<ClockReading>(2, {history::Overtaken{0, {{1, 2}}}});
    stopped = false;
  }
};

TEST_F(VerifyOvertaken, ChecksAllThatHasCome) {
  for (const std::vector<ShardId>& order : {std::vector<ShardId>{0, 1}, {1, 0}}) {
    shard_order = order;
    EXPECT_EQ(to_text(findings()), "0 violations in 7 messages (the whole history); 1 still pending\n");
  }
}

TEST_F(VerifyOvertaken, CatchesAMessageThatWasChangedOnTheWay) {
  receiver.at<Arrive>(2).payload = byte(9);
  expect_caught("P2", "are not the 2 that it emitted");
}

TEST_F(VerifyOvertaken, CatchesAMessageThatIsMissingOutsideTheRanges) {
  receiver.at<history::Overtaken>().ranges = {{2, 3}};
  expect_caught("P2", "are not the 2 that it emitted");
}

TEST_F(VerifyOvertaken, DoesNotBlameTrimmingIfAStopIsSaidToHaveCompleted) {
  stopped = true;
  EXPECT_THAT(
      to_text(findings()),
      HasSubstr("shard 1: its history ends while overtaken messages are still to come, so 2 arrivals"));
}

/// The fusion tries another module for the tags from 10 ms and before 30 ms.
class VerifySchedule : public Verify {
 protected:
  VerifySchedule() {
    receiver.insert_after<Resume>(0, {Rebind{fusion, at_once, forever, first}, Switch{fusion, first},
                                      Rebind{fusion, 10ms, 30ms, tried}});
    receiver.insert_after<Timeout>(0, {Switch{fusion, tried}});
    receiver.insert_after<Effect>(2, {Switch{fusion, first}});
    receiver.at<Snapshot>().schedule = {tried, {{at_once, tried}, {30ms, first}}};
  }

  Binding first{1};
  Binding tried{2};
};

TEST_F(VerifySchedule, PassesAnHonestTrialFromTheStartOrFromASnapshot) {
  expect_clean();
  first_entry[1] = 4;
  expect_clean();
}

TEST_F(VerifySchedule, CatchesASwitchToAnotherModule) {
  receiver.at<Switch>(1).binding.module = 3;
  expect_caught("P5", "fusion processed 10ms with the module 0*3, where its log gives 0*2");
}

TEST_F(VerifySchedule, CatchesASwitchToOtherParams) {
  receiver.at<Switch>(1).binding.params = Bytes{7};
  expect_caught("P5", "fusion processed 10ms with other params");
}

TEST_F(VerifySchedule, CatchesASwitchThatComesTooEarly) {
  receiver.at<Rebind>(1).from = 11ms;
  expect_caught("P5", "fusion processed 10ms with the module 0*2");
}

TEST_F(VerifySchedule, CatchesATrialThatOutlastsItsSpanAlsoAfterATrim) {
  receiver.erase<Switch>(2);
  expect_caught("P5", "fusion processed 30ms with the module 0*2");
  first_entry[1] = 4;
  expect_caught("P5", "fusion processed 30ms with the module 0*2");
}

TEST_F(VerifySchedule, CatchesASnapshotThatForgetsATrialsEnd) {
  receiver.at<Snapshot>().schedule.spans.clear();
  expect_caught("P5", "the snapshot of fusion has a last span with the module 0*2, where its log gives 0*1");
}

TEST_F(Verify, CatchesATagProcessedTwice) {
  receiver.insert_after<Effect>(1, {Step{fusion, {10ms}}});
  expect_caught("P1", "fusion processed 10ms after that tag");
}

TEST_F(Verify, CatchesAStepThatLeavesOutAMessage) {
  receiver.at<Step>().consumed = 0;
  expect_caught("P1", "consumed 0 messages at 0s, where 1 were on time");
}

TEST_F(Verify, CatchesAStepBeforeTheClock) {
  sender.at<ClockReading>(2).now = 9ms;
  expect_caught("P1", "sensor processed 10ms when its clock read 9ms");
}

TEST_F(Verify, CatchesAMissingTickUnlessAGapCoversIt) {
  plan.shards[0].federates[sensor].timers[0].period = 5ms;
  expect_caught("P1", "sensor left out the tick of tick at 5ms");
  sender.insert_after<Resume>(0, {Gap{0ms, 10ms}, Gap{10ms, 20ms}, Gap{20ms, 30ms}});
  expect_clean();
}

TEST_F(Verify, AllowsASkipOnlyToATimerThatMaySkip) {
  TimerSpec& timer = plan.shards[0].federates[sensor].timers[0];
  timer.offset = -20ms;
  sender.insert_after<Resume>(0, {Skip{sensor, 0, -1ms}});
  expect_caught("P1", "skipped ticks");
  timer.skips = true;
  expect_clean();
}

TEST_F(Verify, CatchesAStepWithNoEvent) {
  sender.insert_after<Emit>(0, {Step{sensor, {0ms, 1}}});
  expect_caught("P1", "where it had no event");
}

TEST_F(Verify, CatchesAnAdvanceWithoutATimeout) {
  receiver.erase<Timeout>();
  receiver.erase<Tardy>();
  expect_caught("P1", "fusion.scan got a message for 10ms after passing that tag");
}

TEST_F(Verify, CatchesAStampedActionThatNeverRan) {
  receiver.insert_after<Tardy>(0, {Stamp{fusion, 0, {26ms}}});
  expect_caught("P1", "left out its action at 26ms");
}

TEST_F(Verify, CatchesTwoTardyMessagesWhoseActionsShareATag) {
  const Tardy verdict = receiver.at<Tardy>();
  receiver.insert_after<Tardy>(0, {Stamp{fusion, 0, {26ms}}, verdict, Stamp{fusion, 0, {26ms}}});
  expect_caught("P1", "a tag that already had one");
}

TEST_F(Verify, CatchesAStepPastTheStop) {
  sender.at<StopAt>().tag = {20ms};
  expect_caught("P1", "past the stop at 20ms");
}

TEST_F(Verify, CatchesShardsThatEndAtDifferentStops) {
  receiver.add({StopAt{{35ms}}, Seal{}});
  expect_caught("P1", "its history ends at the stop 35ms, and another shard's at 30ms");
  stopped = false;
  expect_clean();
}

TEST_F(Verify, CatchesInputsOutOfSourceOrder) {
  plan.shards[1].federates[drive].inputs.push_back({.channel = scans});
  expect_caught("P1", "drive's inputs are not in source order");
}

TEST_F(Verify, CatchesAMessageLostOnALink) {
  receiver.erase<Arrive>(1, 2);
  expect_caught("P2", "the 1 messages that arrived from entries 2 to 3 of shard 0 are not the 2");
}

TEST_F(Verify, CatchesAMessageChangedOnALink) {
  receiver.at<Arrive>().payload = byte(9);
  expect_caught("P2", "entries 1 to 1 of shard 0");
}

TEST_F(Verify, CatchesALastMessageThatNeverArrived) {
  stopped = false;
  receiver.erase<Arrive>(3, 2);
  receiver.at<Step>(6).consumed = 0;
  expect_caught("P2", "fusion.scan at 30ms never arrived");
}

TEST_F(Verify, CatchesAMessageThatIsNeverProcessed) {
  receiver.erase<Step>(1, 2);
  expect_caught("P2", "drive.track at 0s was neither processed nor tardy");
}

TEST_F(Verify, CatchesAMessageTardyTwice) {
  receiver.insert_after<Tardy>(0, {receiver.at<Tardy>()});
  expect_caught("P2", "tardy 2 times");
}

TEST_F(Verify, CatchesAWrongDeliveredTag) {
  receiver.at<Tardy>().delivered = {5ms};
  expect_caught("P2", "given earlier, at 5ms");
}

TEST_F(Verify, CatchesAnEffectChangedMissingOrDoubled) {
  receiver.at<Effect>().payload = byte(9);
  receiver.insert_after<Effect>(2, {receiver.at<Effect>(2)});
  receiver.erase<Effect>(1);
  expect_caught("P2", "not given its message for 0s");
  expect_caught("P2", "not given its message for 10ms");
  expect_caught("P2", "for 20ms that it was not owed");
}

TEST_F(Verify, CatchesASnapshotThatLosesAMessage) {
  receiver.at<Snapshot>().inputs.clear();
  expect_caught("P2", "a snapshot of fusion holds 0 messages");
}

TEST_F(Verify, CountsWhatIsPendingButNotAfterACompletedStop) {
  drop_last_entry();
  expect_caught("P2", "fusion.scan at 30ms never arrived");
  expect_caught("P1", "fusion had not finished the stop tag 30ms");
  stopped = false;
  expect_clean();
  EXPECT_EQ(findings().pending, 1U);
}

TEST_F(Verify, LetsAQuarantinedFederateKeepItsMessagesAtAStop) {
  drop_last_entry();
  receiver.add({Quarantine{fusion, {30ms}, "threw"}, Seal{}});
  expect_clean();
}

TEST_F(Verify, LetsATardyVerdictWaitForTheEndOfAQuarantine) {
  const Tardy verdict = receiver.at<Tardy>();
  *receiver.place<Tardy>() = Quarantine{fusion, {10ms}, "its tardy handler threw"};
  receiver.insert_after<LinkPosition>(1, {Release{fusion}});
  expect_caught("P4", "fusion.scan had timed out 10ms, but its message was not recorded as tardy");
  receiver.insert_after<Release>(0, {verdict});
  expect_clean();
}

TEST_F(Verify, CatchesAnEarlyTimeout) {
  receiver.at<ClockReading>(1).now = 24ms;
  expect_caught("P3", "timed out 10ms when its clock read 24ms, but it waits 15ms");
  plan.shards[1].federates[fusion].inputs[0].absent_after = 14ms;
  expect_clean();
}

TEST_F(Verify, AllowsALoggedShiftOnlyAsFarAsTheLeewayGoes) {
  receiver.at<ClockReading>(1).now = 22ms;
  plan.shards[1].federates[fusion].maxwait.leeway = 5ms;
  expect_caught("P3", "but it waits 15ms");
  receiver.insert_after<Resume>(0, {Bearing{.shift = -3ms}});
  expect_clean();
  plan.shards[1].federates[fusion].maxwait.leeway = 2ms;
  expect_caught("P3", "but it waits 13ms");
  receiver.at<Bearing>().shift = 1ms;
  expect_caught("P3", "but it waits 16ms");
}

TEST_F(Verify, CatchesATimeoutOnAnInputThatHadItsMessage) {
  receiver.insert_after<Snapshot>(1, {ClockReading{35ms}, Timeout{fusion, 0, {20ms}, {20ms}, {20ms, 1}}});
  expect_caught("P3", "timed out 20ms, though a message for that tag");
}

TEST_F(Verify, CatchesALongHoldUnlessItsOverrunIsRecorded) {
  receiver.at<ClockReading>(4).now = 50ms;
  expect_clean();
  receiver.at<ClockReading>(4).now = 51ms;
  expect_caught("P3", "fusion held 30ms for 6ms past its maxwait");
  receiver.insert_after<LinkPosition>(2, {Overrun{fusion, {30ms}, 6ms, OverrunCause::frozen}});
  expect_clean();
}

TEST_F(Verify, CatchesAHoldThatLastsUnlessItIsOnRecordMeanwhile) {
  const Overrun overrun{fusion, {30ms}, 955ms, OverrunCause::recovering};
  receiver.at<ClockReading>(4).now = 1s;
  receiver.insert_after<LinkPosition>(2, {Seal{}, overrun});
  expect_clean();  // No leader of format 1 logged such holds.
  receiver.insert_after<Resume>(0, {Holding{}});
  expect_caught("P3", "with no overrun on record meanwhile");
  receiver.insert_after<LinkPosition>(2, {Holding{{{overrun}}}});
  expect_clean();
}

TEST_F(Verify, CountsAHoldFromALateArrival) {
  plan.shards[1].federates[drive].maxwait = {0ms, 0ms, 0ms};
  expect_clean();
  receiver.insert_after<Emit>(3, {ClockReading{37ms}});
  expect_caught("P3", "drive held 30ms");
}

TEST_F(Verify, UsesTheMaxwaitInForce) {
  receiver.insert_after<Emit>(0, {MaxwaitChange{fusion, 50ms}});
  expect_caught("P3", "outside 15ms to 15ms");
  expect_caught("P3", "but it waits 50ms");
}

TEST_F(Verify, CatchesATimeoutAboveACompleteFederate) {
  plan.shards[1].federates[drive].complete = true;
  expect_caught("P3", "a complete federate depends on it");
}

TEST_F(Verify, CatchesATardyVerdictWithoutATimeout) {
  receiver.erase<Timeout>();
  expect_caught("P4", "had not timed that tag out");
}

TEST_F(Verify, CatchesAResentMessageJudgedTardy) {
  receiver.insert_after<Effect>(1, {Arrive{scans, {0ms}, byte(0)}, Tardy{fusion, 0, {0ms}, {10ms}}});
  expect_caught("P4", "for 0s tardy, but had seen that tag before");
}

TEST_F(Verify, CatchesALateMessageWithNoVerdict) {
  receiver.erase<Tardy>();
  expect_caught("P4", "was not recorded as tardy");
}

TEST_F(Verify, CatchesAVerdictOnAProcessedMessage) {
  receiver.insert_after<Effect>(0, {Tardy{fusion, 0, {0ms}, {0ms}}});
  expect_caught("P4", "no such message came");
}

TEST_F(Verify, CatchesATagSentAgainAfterARestart) {
  sender.insert_after<Seal>(1, {Resume{0, 2}, Step{sensor, {10ms}}, Emit{0, {10ms}, byte(9)}});
  expect_caught("P5", "sensor.scan carries 10ms after that tag");
}

TEST_F(Verify, CatchesAMessageOutsideItsWritersStep) {
  sender.at<Emit>().tag = {1ms};
  expect_caught("P5", "no step of its writer emitted");
}

TEST_F(Verify, CatchesAMessageAfterTheEndOfItsStream) {
  sender.insert_after<Emit>(2, {EndOfStream{sensor}});
  expect_caught("P5", "after its end of stream");
}

TEST_F(Verify, CatchesAMessageReleasedBeforeItWasCommitted) {
  stopped = false;
  sender.records.erase(sender.place<Seal>(2) + 1, sender.records.end());
  expect_caught("P5", "accepted entry 4 of shard 0, whose history ends at 3");
}

TEST_F(Verify, ReportsRecordsThatDoNotFitThePlan) {
  receiver.at<Step>().federate = 77;
  receiver.at<Arrive>(1).channel = 99;
  expect_caught("P2", "the id 77");
  expect_caught("P2", "the id 99");
}

TEST_F(Verify, StartsATrimmedHistoryAtItsSnapshots) {
  first_entry = {4, 3};
  const Findings found = findings();
  EXPECT_EQ(found.violations.count, 0U) << to_text(found);
  EXPECT_EQ(found.messages_checked(), 3U);
  EXPECT_THAT(to_text(found), HasSubstr("shard 1: trimmed; entries 3 to 5 were read, and all after 27ms"));
  receiver.at<Step>(4).consumed = 0;
  expect_caught("P1", "consumed 0 messages at 20ms");
}

TEST_F(Verify, OwnsUpToAHoleAndToAMissingShard) {
  hole[1] = 2;
  expect_clean();
  EXPECT_EQ(findings().shards[1].holes, 1U);
  hole[1] = 0;
  shard_order = {1};
  expect_clean();
  EXPECT_THAT(to_text(findings()), HasSubstr("shard 0: not checked"));
  EXPECT_FALSE(findings().shards[1].whole());
}

}  // namespace
}  // namespace tw::audit
