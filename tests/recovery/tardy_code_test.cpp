// Which code gets a tardy message.

#include <gmock/gmock.h>

#include "recovery/releases.hpp"

namespace tw::recovery::tardy_code {
namespace {

using testing::Each;
using testing::Pair;

/// The version that took each tardy message, by its tag.
struct Takers {
  std::map<Time, std::uint64_t> handlers;
  std::map<Time, std::uint64_t> sinks;
  std::uint64_t throwing_handler = 0;
} takers;

/// Its only step is at 2 s, and gives up on the counter.
template <std::uint64_t Version>
struct Watcher : Federate {
  static constexpr auto type_name = "Watcher";
  using State = Counter::State;
  Timer look{this, "look", {.offset = 2s}};
  Input<std::uint64_t> count{this, "count"};
  Action<std::uint64_t> late{this, "late"};
  Output<std::uint64_t> seen{this, "seen"};

  void declare(Reactions<State>& react) const {
    react.on(look).writes(seen).run([](Writer<std::uint64_t> out) { out.set(Version); });
    react.on_tardy(count).writes(late).run([](Tardy<std::uint64_t> message, Writer<std::uint64_t> /*out*/) {
      if (takers.throwing_handler == Version) throw std::runtime_error("too late");
      takers.handlers.try_emplace(message.intended.time, Version);
    });
    react.on(late).run([](State& state) { ++state.ticks; });
  }
};

template <std::uint64_t Version>
struct Display : Sink {
  static constexpr auto type_name = "Display";
  Input<std::uint64_t> count{this, "count"};
  Input<std::uint64_t> seen{this, "seen"};

  void declare(Deliveries& deliver) const {
    deliver.on(count, [](const Delivery<std::uint64_t>& value) {
      if (value.tardy) takers.sinks[value.tag.time] = Version;
    });
    deliver.on(seen, [](const Delivery<std::uint64_t>&) {});
  }
};

template <std::uint64_t Version>
sim::Module version() {
  return {Version, catalog_of<Counter, Watcher<Version>, Display<Version>>()};
}

/// The counter sends nothing from 300 ms until `let_counter_go`.
class LateCounter : public ReleasingRelay {
 public:
  LateCounter()
      : ReleasingRelay(R"(
federate.counter = { type = "Counter" }
federate.adder = { type = "Watcher", maxwait = "20ms" }
federate.recorder = { type = "Display", maxwait = "100ms" }
connect = [{ from = "counter.count", to = "adder.count" }, { from = "counter.count", to = "recorder.count" },
           { from = "adder.seen", to = "recorder.seen" }]
apart = [{ federates = ["counter", "adder", "recorder"] }]
)",
                       version<1>().catalog, 3) {
    takers = {};
    run_until(305ms);
    set_lag("counter", 1h);
  }

  void let_counter_go() {
    set_lag("counter", {});
    run_for(2s);
  }

  void expect_sound() {
    ASSERT_TRUE(stop_at({now() + 100ms}));
    for (const audit::Violation& violation : verify(true).violations.first) ADD_FAILURE() << violation.text;
  }
};

TEST(TardyCode, NoHandlerOfAWithdrawnTrialRunsThoughItMadeTheLastStep) {
  LateCounter relay;
  const Time from = relay.apply(version<2>(), 5s);
  relay.run_until(2500ms);
  ASSERT_EQ(relay.schedule_of("adder").current.module, 2U);
  relay.give_back(from, 5s);
  relay.run_for(100ms);
  relay.let_counter_go();
  EXPECT_GT(takers.handlers.size(), 100U);
  EXPECT_THAT(takers.handlers, Each(Pair(testing::_, 1)));
  relay.expect_sound();
}

TEST(TardyCode, AHandlerThatFailsIsMended) {
  LateCounter relay;
  takers.throwing_handler = 1;
  relay.run_until(2500ms);
  relay.let_counter_go();
  ASSERT_EQ(relay.status_of("adder").quarantined.size(), 1U);
  relay.mend(version<2>());
  relay.run_for(2s);
  EXPECT_GT(takers.handlers.size(), 100U);
  EXPECT_THAT(takers.handlers, Each(Pair(testing::_, 2)));
  relay.expect_sound();
}

TEST(TardyCode, ASinkKeepsTheSpanOfEachTagThatMayYetComeLate) {
  LateCounter relay;
  relay.run_until(1s);
  const Time from = relay.apply(version<2>(), forever, "recorder");
  relay.run_for(40s);
  relay.let_counter_go();
  ASSERT_GT(takers.sinks.size(), 100U);
  for (const auto& [tag, version] : takers.sinks) EXPECT_EQ(version, tag < from ? 1U : 2U) << tag / 1ms;
  relay.run_for(2s);
  EXPECT_EQ(relay.schedule_of("recorder"), history::Schedule{{2}});
  relay.expect_sound();
}

}  // namespace
}  // namespace tw::recovery::tardy_code
