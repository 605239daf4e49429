// The two phases of a federate with reply inputs share one maxwait.

#include <gmock/gmock.h>

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

struct Poll : Federate {
  struct Params {
    Duration hurries_at = forever;
  };
  struct State {};
  Timer tick{this, "tick", {.period = 500ms}};
  Output<Duration> request{this, "request"};
  WideReplyInput<Duration> answers{this, "answers"};

  struct Result {
    std::size_t answers = 0;
    Duration maxwait{};
  };
  static inline std::map<Time, Result> results;

  void declare(Reactions<State, Params>& react) const {
    react.on(tick).writes(request).run([](const Params& params, Tag now, Context self, Writer<Duration> out) {
      out.set(now.time);
      if (now.time == params.hurries_at) self.set_maxwait(0ms);
    });
    react.after_replies(tick, answers).run([](Tag now, Context self, WideReading<Duration> got) {
      Result& result = results[now.time] = {0, self.maxwait()};
      for (std::uint32_t slot = 0; slot < got.size(); ++slot) result.answers += got[slot].present() ? 1 : 0;
    });
  }
};

struct Voter : Federate {
  struct State {};
  Input<Duration> request{this, "request"};
  Output<Duration> answer{this, "answer"};

  void declare(Reactions<State>& react) const {
    react.on(request).writes(answer).run(
        [](Event<Duration> asked, Writer<Duration> out) { out.set(*asked); });
  }
};

class Election : public sim::Cluster {
 public:
  explicit Election(std::string_view poll)
      : sim::Cluster(fmt::format(R"(
federate.poll = {{ type = "Poll", maxwait = "400ms", pin = 0 {} }}
federate.voter = {{ type = "Voter", count = 3, pin = {{ start = 1, step = 1 }} }}
connect = [{{ from = "poll.request", to = "voter.request" }}, {{ from = "voter.answer", to = "poll.answers" }}]
)",
                                 poll),
                     catalog_of<Poll, Voter>(), 4, 1) {
    Poll::results.clear();
    options.snapshot_interval = 20ms;
    start_all();
  }

  void expect_sound() {
    for (const audit::Violation& violation : verify(false).violations.first) ADD_FAILURE() << violation.text;
  }
};

TEST(Replies, OneDeadReplierLeavesTheOthersTheirTime) {
  Election election{""};
  election.run_until(1200ms);
  election.kill(3);
  election.run_until(5200ms);
  election.start(3);
  election.run_until(8s);
  for (Time tag = 1500ms; tag <= 4500ms; tag += 500ms) EXPECT_EQ(Poll::results.at(tag).answers, 2U);
  EXPECT_EQ(Poll::results.at(7500ms).answers, 3U);
  election.expect_sound();
}

TEST(Replies, AMaxwaitThatIsSetWhileAskingIsForLaterTagsEvenAfterARestart) {
  for (const bool restarts : {false, true}) {
    Election election{R"(, maxwait_range = ["0ms", "400ms"], params.hurries_at = "1s")"};
    election.run_until(900ms);
    election.host(3).pause();
    election.run_until(1150ms);
    if (restarts) election.kill(0), election.start(0);
    election.host(3).resume();
    election.run_until(2s);
    EXPECT_EQ(Poll::results.at(1s).answers, 3U);
    EXPECT_EQ(Poll::results.at(1s).maxwait, 400ms);
    EXPECT_EQ(Poll::results.at(1500ms).maxwait, 0ms);
    election.expect_sound();
  }
}

struct Beacon : Federate {
  struct State {};
  Timer tick{this, "tick", {.offset = 7ms, .period = 100ms}};
  Output<Duration> out{this, "out"};

  void declare(Reactions<State>& react) const {
    react.on(tick).writes(out).run([](Tag now, Writer<Duration> beam) { beam.set(now.time); });
  }
};

/// Never ticks at a tag of the beacon's.
struct Lookout : Federate {
  struct State {};
  Timer tick{this, "tick", {.period = 20ms}};
  ReplyInput<Duration> beam{this, "beam"};

  static inline std::set<Time> in_order;

  void declare(Reactions<State>& react) const {
    react.on(tick).run([] {});
    react.after_replies(beam).run([](Tag now, Reading<Duration> seen) {
      if (seen.present()) in_order.insert(now.time);
    });
  }
};

class Coast : public sim::Cluster {
 public:
  Coast()
      : sim::Cluster(R"(
federate.lookout = { type = "Lookout", maxwait = "400ms", pin = 0 }
federate.beacon = { type = "Beacon", pin = 1 }
retention.replay_window = "1s"
connect = [{ from = "beacon", to = "lookout.beam" }]
)",
                     catalog_of<Beacon, Lookout>(), 2, 1) {
    Lookout::in_order.clear();
    options.snapshot_interval = 20ms;
    host(0).log_options.min_segment_bytes = host(0).log_options.max_segment_bytes = 16'384;
  }

  void expect_sound() {
    for (const audit::Violation& violation : verify(false).violations.first) ADD_FAILURE() << violation.text;
  }
};

TEST(Replies, ASenderWithItsOwnTimerIsInOrderAgainAfterATimeout) {
  Coast coast;
  coast.start_all();
  coast.run_until(500ms);
  coast.set_lag("beacon", 200ms);
  coast.run_until(1s);
  coast.host(1).pause();
  coast.run_until(2s);
  coast.host(1).resume();
  coast.run_until(5s);
  for (Time tag = 3007ms; tag < 4500ms; tag += 100ms) EXPECT_TRUE(Lookout::in_order.contains(tag));
  coast.expect_sound();
}

TEST(Replies, VerifyAllowsForADeadReplierWhereverTheLogBegins) {
  Coast coast;
  coast.start_all();
  coast.run_until(1s);
  coast.set_lag("beacon", 1h);
  for (Time end = 20s; end < 30s; end += 130ms) {
    coast.run_until(end);
    ASSERT_GT(coast.history(coast.find("lookout").shard).front().index, 1U);
    coast.expect_sound();
  }
}

}  // namespace
}  // namespace tw::recovery
