#include "operate/why.hpp"

#include <gmock/gmock.h>

namespace tw::operate {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

constexpr Time now = 100s;

/// Shard N has one federate, fN, and its only copy on node nN.
class Scene : public Informant {
 public:
  explicit Scene(std::uint32_t shards) {
    for (ShardId shard = 0; shard < shards; ++shard) {
      const protocol::ShardStatus status{
          .role = "leader", .current_copies = 1, .quota_bytes = 1024, .serving = true, .now = now};
      survey.nodes.push_back({.entry = {.name = "n" + std::to_string(shard)}});
      survey.shards.push_back({.copies = {{shard, status}}});
      told.push_back(
          {status, {.name = "f" + std::to_string(shard), .maxwait = forever, .event = Tag::never()}});
    }
  }

  void hold(ShardId shard) {
    told[shard].federate.event = Tag{90s};
    told[shard].federate.holds_event = true;
  }

  void wait(ShardId reader, ShardId sender) {
    hold(reader);
    told[reader].federate.awaited.push_back({.source = told[sender].federate.name + ".out",
                                             .shard = sender,
                                             .heard = Tag{90s},
                                             .ever_heard = true});
    ++told[reader].federate.awaited_count;
  }

  Diagnosis ask() { return why(*this, {.name = "f0"}); }

  const client::Survey& look_at(ShardId /*shard*/) override { return survey; }
  std::optional<protocol::Explanation> explain(ShardId shard, NodeId /*leader*/,
                                               const protocol::Explain& /*asked*/) override {
    return told[shard];
  }
  void pause(Duration /*span*/) override { meanwhile(); }

  std::function<void()> meanwhile = [] {};
  client::Survey survey;
  std::vector<protocol::Explanation> told;
};

TEST(Why, BlamesTheNetworkForAShortWaitOnlyIfEveryLookDoes) {
  Scene scene{2};
  scene.wait(0, 1);
  scene.told[0].federate.event = Tag{now - 500ms};
  scene.told[0].federate.awaited[0].link_up = true;
  protocol::FederateStatus& port = scene.told[1].federate;
  port.feed = protocol::Feed::client_port;
  port.paid = true;
  EXPECT_EQ(scene.ask().cause.value().kind, "in_transit");
  scene.meanwhile = [&] {
    port.paid = false;
    port.floor = Tag{now - 500ms};
  };
  EXPECT_THAT(scene.ask().cause.value().text, HasSubstr("has declared progress only to"));
}

TEST(Why, AdvisesAMendForAFederateThatIsStuck) {
  Scene scene{1};
  scene.told[0].federate.lacking = 7;
  EXPECT_THAT(to_text(scene.ask()), AllOf(HasSubstr("waits for the module 0000000000000007"),
                                          HasSubstr("tagwarden mend FILE 'f0'")));
  scene.told[0].federate.quarantine.emplace();
  EXPECT_THAT(to_text(scene.ask()),
              AllOf(HasSubstr("tagwarden release 'f0'"), HasSubstr("tagwarden mend FILE 'f0'")));
}

TEST(Why, NamesTheReaderBehindAQuota) {
  Scene scene{2};
  scene.wait(0, 1);
  scene.hold(1);
  scene.told[1].shard.hold = protocol::Hold::quota;
  scene.told[1].shard.stored_bytes = 1024;
  scene.told[1].shard.backlogs = {{.subscriber = "books", .entries = 9}};
  EXPECT_THAT(to_text(scene.ask()),
              HasSubstr("quota of 1.0 KiB, because the durable subscriber books is far behind"));
}

TEST(Why, NamesTheWaiterBehindAQuotaAndThenItsSilentClient) {
  Scene scene{2};
  scene.wait(0, 1);
  scene.hold(1);
  auto& [shard, federate] = scene.told[1];
  shard.hold = protocol::Hold::quota;
  shard.stored_bytes = 1024;
  shard.lag = 20s;
  shard.waits = {{"report", Tag{80s}, "approval"}};
  shard.backlogs = {{.subscriber = "books", .entries = 9}};
  EXPECT_THAT(to_text(scene.ask()),
              AllOf(HasSubstr("because report waits for approval"), Not(HasSubstr("books"))));

  federate = {.name = "approval"};
  federate.feed = protocol::Feed::client_port;
  federate.floor = Tag{79s};
  EXPECT_EQ(to_json(scene.ask())["cause"]["kind"], "silent_client");
  shard.backlogs[0].entries = 9000;
  EXPECT_EQ(to_json(scene.ask())["cause"]["kind"], "quota");
}

TEST(Why, AShardWithRoomIsNotSaidToBeAtItsQuota) {
  Scene scene{1};
  scene.hold(0);
  scene.told[0].shard.hold = protocol::Hold::quota;
  EXPECT_THAT(to_text(scene.ask()), HasSubstr("held back, because a shard that it sends to is out of room"));
}

TEST(Why, ASinkThatFailsOrGetsNoCommandIsNotRunning) {
  Scene scene{1};
  scene.told[0].federate.command_due = now - 10ms;
  EXPECT_EQ(scene.ask().state, "running");
  scene.told[0].federate.command_due = 90s;
  EXPECT_EQ(to_json(scene.ask())["cause"]["kind"], "no_command");
  scene.told[0].federate.failing_since = 90s;
  EXPECT_EQ(to_json(scene.ask())["cause"]["kind"], "failing_sink");
}

TEST(Why, BlamesAShardThatCannotCommitWhetherItsFederateOrAReaderIsAskedAbout) {
  Scene scene{2};
  scene.told[0].shard.unreleased_for = 5s;
  EXPECT_EQ(to_json(scene.ask())["cause"]["kind"], "commits");
  std::swap(scene.told[0].shard, scene.told[1].shard);
  scene.wait(0, 1);
  scene.told[1].federate.paid = true;
  EXPECT_EQ(to_json(scene.ask())["cause"]["kind"], "commits");
}

TEST(Why, DoesNotPassTheFederateThatKeepsMissingItsBudget) {
  Scene scene{1};
  scene.survey.shards[0].copies[0].status->standing.budgets = {
      {.name = "brake", .within = 20ms, .keeps_missing = "another", .missing = {0}}};
  EXPECT_THAT(to_text(scene.ask()), AllOf(HasSubstr("f0 is late"), HasSubstr("budget brake")));
}

TEST(Why, AStopExplainsOnlyWhatLiesBeyondIt) {
  Scene scene{2};
  scene.wait(0, 1);
  scene.told[1].shard.stop = Tag{80s};
  EXPECT_THAT(to_text(scene.ask()), HasSubstr("Cause: shard 1 has stopped at 80s"));

  scene.told[0].shard.stop = scene.told[1].shard.stop = Tag{95s};
  scene.told[1].federate.feed = protocol::Feed::client_port;
  EXPECT_THAT(to_text(scene.ask()), HasSubstr("Cause: the client of f1 has never been heard from"));
}

TEST(Why, AdvisesAForceOffOnlyForAClientThatHasFallenSilent) {
  Scene scene{2};
  scene.wait(0, 1);
  scene.told[1].federate.feed = protocol::Feed::client_port;
  scene.told[1].federate.floor = Tag{now - 2s};
  EXPECT_EQ(to_json(scene.ask())["cause"]["kind"], "quiet_client");
  EXPECT_THAT(to_text(scene.ask()), Not(HasSubstr("force-off")));
  scene.told[1].federate.floor = Tag{now - 2001ms};
  EXPECT_EQ(to_json(scene.ask())["cause"]["kind"], "silent_client");
  EXPECT_THAT(to_text(scene.ask()), HasSubstr("force-off"));
}

TEST(Why, NamesTheShardThatDecidesStopsWhileATimerWaitsForIt) {
  Scene scene{2};
  scene.told[0].shard.awaited_decider = 1;
  EXPECT_EQ(scene.ask().state, "running");
  scene.hold(0);
  EXPECT_THAT(to_text(scene.ask()), HasSubstr("shard 1, which decides stops"));
  scene.told[0].shard.stop = Tag{80s};
  EXPECT_THAT(to_text(scene.ask()), HasSubstr("shard 1, which decides stops"));
}

TEST(Why, NothingRunsWhileTheLogIsAheadOfTheClock) {
  Scene scene{1};
  scene.told[0].shard.log_ahead = 30h;
  EXPECT_EQ(scene.ask().state, "blocked");
  EXPECT_EQ(to_json(scene.ask())["cause"]["kind"], "log_ahead");
}

TEST(Why, SaysThatALeaseKeepsAFederateFromTimingOut) {
  Scene scene{2};
  scene.wait(0, 1);
  scene.told[0].federate.maxwait = 20ms;
  scene.survey.shards[1].copies[0].status.reset();
  EXPECT_THAT(to_text(scene.ask()), Not(HasSubstr("lease")));
  scene.told[0].shard.bound = 91s;
  EXPECT_THAT(to_text(scene.ask()),
              AllOf(HasSubstr("a lease from before a power cut"), HasSubstr("Start n1 again")));
}

TEST(Why, LeavesALoopByAnotherInput) {
  Scene scene{3};
  scene.wait(0, 1);
  scene.wait(1, 0);
  EXPECT_EQ(to_json(scene.ask())["cause"]["kind"], "unknown");
  scene.wait(1, 2);
  scene.told[2].federate.quarantine = {.reason = "it threw"};
  const Diagnosis diagnosis = scene.ask();
  EXPECT_EQ(to_json(diagnosis)["cause"]["kind"], "quarantine");
  ASSERT_EQ(diagnosis.chain.size(), 3);
  EXPECT_EQ(diagnosis.chain[1].waits_for, "f2.out");
}

TEST(Why, TimeoutsFromASenderThatIsOnTimeGetTheirVerdict) {
  Scene scene{2};
  scene.told[1].federate.paid = true;
  scene.told[0].federate.timed_out = {{.source = "f1.out",
                                       .shard = 1,
                                       .timeouts = 7,
                                       .tardy = 7,
                                       .timed_out_at = now - 1s,
                                       .tardy_at = now - 1s,
                                       .late_by = 61ms,
                                       .verdict = history::Verdict::network}};
  EXPECT_THAT(to_text(scene.ask()),
              AllOf(HasSubstr("f0 is timing out"), HasSubstr("the network from n1 to n0")));
  scene.told[0].federate.timed_out[0].timed_out_at = now - 11s;
  EXPECT_EQ(scene.ask().state, "running");
}

}  // namespace
}  // namespace tw::operate
