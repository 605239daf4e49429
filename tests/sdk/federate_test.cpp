#include <gmock/gmock.h>

#include "tagwarden/testing.hpp"

namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;
using tw::testing::Rig;

struct Scan {
  std::int32_t gap_mm;
};
struct Brake {
  bool engage;
};

struct Guard : tw::Federate {
  struct State {
    std::int32_t gap_mm = 0;
    tw::Time seen_at{};
    std::uint32_t late_scans = 0;
    tw::Duration lateness{};
  };

  tw::Input<Scan> lidar{this, "lidar"};
  tw::Output<Brake> brake{this, "brake"};
  tw::Action<tw::Duration> late{this, "late"};
  tw::Timer check{this, "check", {.period = 10ms}};

  void declare(tw::Reactions<State>& react) const {
    react.on(lidar).run([](State& state, tw::Event<Scan> scan) {
      state = {.gap_mm = scan->gap_mm, .seen_at = scan.tag.time};
    });
    react.on(check).writes(brake).run([](State& state, tw::Tag now, tw::Writer<Brake> out) {
      const bool blind = now.time - state.seen_at > 30ms;
      out.set({.engage = blind || state.gap_mm < 2'000});
    });
    react.on_tardy(lidar).writes(late).run(
        [](const State&, tw::Tardy<Scan> scan, tw::Writer<tw::Duration> out) {
          out.set(scan.delivered.time - scan.intended.time);
        });
    react.on(late).run([](State& state, tw::Event<tw::Duration> lateness) {
      ++state.late_scans;
      state.lateness += *lateness;
    });
  }
};

TEST(Federate, TimerSeesTheInputOfItsOwnTagAndKeepsTicking) {
  Rig<Guard> guard;
  guard.send(guard->lidar, {5'000});
  guard.step(0ms);
  guard.step(40ms);
  std::vector<bool> engaged;
  for (const auto& brake : guard.written(guard->brake)) engaged.push_back(brake->engage);
  EXPECT_THAT(engaged, ElementsAre(false, false, false, false, true));
}

TEST(Federate, TardyHandlerChangesStateOnlyThroughItsAction) {
  Rig<Guard> guard;
  guard.step(20ms);
  guard.send_tardy(guard->lidar, {1}, {5ms});
  guard.send_tardy(guard->lidar, {1}, {10ms});
  EXPECT_EQ(guard.state().late_scans, 0);
  guard.step(tw::Tag{20ms, 1});
  EXPECT_EQ(guard.state().late_scans, 2);
  EXPECT_EQ(guard.state().lateness, 25ms);
}

TEST(Federate, TellsTheRuntimeWhatEachReactionMayDo) {
  const tw::abi::Catalog catalog = tw::catalog_of<Guard>();
  const auto& reactions = catalog.find("Guard")->info().reactions;
  ASSERT_EQ(reactions.size(), 4);
  EXPECT_EQ(reactions[0].triggers.inputs, 1);
  EXPECT_EQ(reactions[0].outputs, 0);
  EXPECT_EQ(reactions[1].triggers.timers, 1);
  EXPECT_EQ(reactions[1].outputs, 1);
  EXPECT_EQ(reactions[2].triggers.inputs, 0);
  EXPECT_EQ(reactions[2].tardy_inputs, 1);
  EXPECT_EQ(reactions[2].actions, 1);
  EXPECT_EQ(reactions[3].triggers.actions, 1);
}

template <class T>
std::string verdict(tw::Reading<T> reading) {
  return reading.present() ? std::to_string(reading.value()) : reading.timed_out() ? "?" : "-";
}

struct Diary : tw::Federate {
  using State = std::vector<std::string>;
  tw::Input<int> one{this, "one"};
  tw::WideInput<int> many{this, "many"};
  tw::Timer once{this, "once", {.offset = 1s}};

  void declare(tw::Reactions<State>& react) const {
    react.on(once).run([](State& seen) { seen.emplace_back("timer"); });
    react.on_any(one, many).run([](State& seen, tw::Reading<int> single, const tw::WideReading<int>& wide) {
      std::string picture = verdict(single);
      for (std::uint32_t slot = 0; slot < wide.size(); ++slot) picture += verdict(wide[slot]);
      seen.push_back(picture + verdict(wide[0]));
    });
    react.on(one).run([](State& seen) { seen.emplace_back("one"); });
    react.on(many).run(
        [](tw::Event<int> got, State& seen) { seen.push_back("many" + std::to_string(got.slot)); });
  }
};

TEST(Federate, InputsRunInSourceOrderAndThenThePictureInDeclarationOrder) {
  Rig<Diary> diary{{.widths = {{"many", 4}}}};
  diary.send(diary->many, 7, 0);
  diary.send(diary->one, 1);
  diary.time_out(diary->many, 2);
  diary.send(diary->many, 9, 3);
  diary.step(1s);
  EXPECT_THAT(diary.state(), ElementsAre("many0", "one", "many3", "timer", "17-?97"));
}

TEST(Federate, ATimeoutAloneTriggersNothing) {
  Rig<Diary> diary;
  diary.time_out(diary->one);
  diary.step(0s);
  EXPECT_THAT(diary.state(), ElementsAre());
}

struct Router : tw::Federate {
  tw::WideInput<std::uint32_t> to{this, "to"};
  tw::WideInput<int> shout{this, "shout"};
  tw::WideOutput<std::uint32_t> routed{this, "routed"};
  tw::Output<int> all{this, "all"};

  void declare(tw::Reactions<>& react) const {
    react.on(to).writes(routed).run(
        [](tw::Event<std::uint32_t> slot, tw::WideWriter<std::uint32_t> out) { out.set(*slot, slot.slot); });
    react.on(shout).writes(all).run([](tw::Writer<int> out) { out.set(1); });
  }
};

void route(Rig<Router>& router, tw::Time at, std::uint32_t first, std::uint32_t second) {
  router.send(router->to, first, 0);
  router.send(router->to, second, 1);
  router.step(at);
}

TEST(Federate, EachSlotIsWrittenAtMostOnceAtATag) {
  Rig<Router> router{{.widths = {{"to", 2}, {"shout", 2}, {"routed", 3}}}};
  route(router, 0s, 2, 0);
  route(router, 1s, 0, 2);
  EXPECT_EQ(router.output(router->routed, 2), 1);
  EXPECT_EQ(router.output(router->routed, 1), std::nullopt);
  EXPECT_THAT([&] { route(router, 2s, 1, 1); },
              ThrowsMessage<tw::ReactionError>("Router.routed[1] was written twice at one tag"));
  EXPECT_THAT([&] { route(router, 3s, 1, 3); }, ThrowsMessage<tw::ReactionError>(HasSubstr("last slot")));
  router.send(router->shout, 0, 0);
  router.send(router->shout, 0, 1);
  EXPECT_THAT([&] { router.step(4s); },
              ThrowsMessage<tw::ReactionError>("Router.all was written twice at one tag"));
}

struct Hub : tw::Federate {
  tw::Timer ask{this, "ask", {.period = 1s}};
  tw::Output<int> request{this, "request"};
  tw::WideReplyInput<int> answers{this, "answers"};
  tw::Output<std::string> result{this, "result"};

  void declare(tw::Reactions<int>& react) const {
    react.after_replies(ask, answers)
        .writes(result)
        .run([](int& sum, tw::WideReading<int> got, tw::Writer<std::string> out) {
          out.set(std::to_string(std::exchange(sum, 0)) + " from " + std::to_string(got.present()) + ", " +
                  std::to_string(got.timed_out()) + " late");
        });
    react.on(answers).run([](int& sum, tw::Event<int> answer) { sum += *answer; });
    react.on(ask).writes(request).run([](tw::Writer<int> out) { out.set(1); });
  }
};

TEST(Federate, TheSecondPhaseRunsWithOrWithoutReplies) {
  Rig<Hub> hub{{.widths = {{"answers", 3}}}};
  hub.send(hub->answers, 4, 0);
  hub.time_out(hub->answers, 1);
  hub.send(hub->answers, 5, 2);
  hub.step(0s);
  EXPECT_EQ(hub.output(hub->result), "9 from 2, 1 late");
  hub.step(1s);
  EXPECT_EQ(hub.output(hub->result), "0 from 0, 0 late");
}

struct Countdown : tw::Federate {
  struct Params {
    std::uint32_t from = 2;
    tw::Duration pause = 5ms;
  };
  struct State {
    std::uint32_t left = 0;
  };
  static constexpr std::uint32_t state_version = 2;

  tw::Timer start{this, "start", {}};
  tw::Action<> again{this, "again"};
  tw::Output<std::uint32_t> count{this, "count"};

  static State initial(const Params& params, const tw::Self& self) { return {params.from + self.index}; }
  static State migrate(std::uint32_t, tw::ByteView saved) { return {tw::from_bytes<std::uint8_t>(saved)}; }

  void declare(tw::Reactions<State, Params>& react) const {
    react.on_any(start, again)
        .writes(count, again)
        .run([](State& state, const Params& params, tw::Context self, tw::Writer<std::uint32_t> out,
                tw::Scheduler<> next) {
          out.set(state.left);
          self.set_maxwait(state.left * 1ms);
          if (state.left-- > 0) return next.after(params.pause);
          self.end_stream();
          self.request_stop();
        });
  }
};

TEST(Federate, StartsFromParamsAndIndexAndControlsItself) {
  Rig<Countdown> countdown{{.params = {.from = 1}, .index = 1}};
  countdown.step(7ms);
  EXPECT_EQ(countdown.maxwait(), 1ms);
  EXPECT_FALSE(countdown.ended());
  countdown.step(1s);
  std::vector<std::pair<tw::Time, std::uint32_t>> counts;
  for (const auto& count : countdown.written(countdown->count)) counts.emplace_back(count.tag.time, *count);
  EXPECT_EQ(counts, (decltype(counts){{0ms, 2}, {5ms, 1}, {10ms, 0}}));
  EXPECT_TRUE(countdown.ended());
  EXPECT_TRUE(countdown.stop_requested());
}

TEST(Federate, MigratesOlderStateAndRefusesAnyOtherVersion) {
  Rig<Countdown> countdown;
  countdown.load(std::uint8_t{9}, 1);
  EXPECT_EQ(countdown.state().left, 9);
  EXPECT_THAT([&] { countdown.load(9, 3); }, ThrowsMessage<tw::DecodeError>(HasSubstr("has version 3")));
  EXPECT_THAT([&] { Rig<Guard>{}.load(9, 0); }, ThrowsMessage<tw::DecodeError>(HasSubstr("no migrate()")));
}

struct Printer : tw::Sink {
  struct Params {
    std::string prefix;
  };
  tw::WideInput<int> in{this, "in"};
  std::string paper;

  void open(const Params& params) { paper = params.prefix; }
  void declare(tw::Deliveries& deliver) {
    deliver.on(in, [this](const tw::Delivery<int>& got) {
      paper += got.id() + "=" + std::to_string(*got) + (got.stale ? " stale" : "");
    });
  }
};

TEST(Sink, GetsEachMessageWithAStableId) {
  tw::testing::SinkRig<Printer> printer{{.params = {"> "}, .index = 7}};
  printer.deliver(printer->in, 42, {.slot = 2, .tag = {30ns, 1}, .stale = true});
  EXPECT_EQ(printer->paper, "> Printer[7].in[2]@30+1=42 stale");
  EXPECT_EQ(tw::catalog_of<Printer>().find("Printer")->info().kind, tw::abi::Kind::sink);
}

}  // namespace
