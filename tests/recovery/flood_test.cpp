// Senders that catch up together bring more than their receiver can take in at once.

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

struct Gauge : Federate {
  struct State {};
  Timer tick{this, "tick", {.period = 10ms}};
  WideInput<std::uint64_t> counts{this, "counts"};

  void declare(Reactions<State>& react) const {
    react.on(tick).run([](State&) {});
    react.on(counts).run([](State&, const Event<std::uint64_t>&) {});
    react.on_tardy(counts).run([](const State&) {});
  }
};

TEST(Flood, TardyMessagesAreTakenInOverManyTurns) {
  sim::Cluster cluster{R"(
federate.gauge = { type = "Gauge", pin = 0, maxwait = "20ms" }
federate.counter = { type = "Counter", count = 5, pin = { start = 1, step = 1 }, timers.tick.period = "2ms" }
connect = [{ from = "counter.count", to = "gauge.counts" }]
)",
                       catalog_of<Counter, Gauge>(), 6, 1};
  cluster.set_costs(sim::Costs::measured().with_federates_times(500));
  cluster.start_all();
  for (const Duration lag : {240ms, 0ms}) {
    cluster.run_for(500ms);
    for (int counter = 0; counter < 5; ++counter) cluster.set_lag(fmt::format("counter[{}]", counter), lag);
  }
  ASSERT_TRUE(cluster.stop_at({cluster.now() + 500ms}));
  EXPECT_GT(cluster.happenings.tardy, 500U);
  // One parcel may hold the whole backlog of a sender, which takes 18 ms.
  for (const auto& [worker, usage] : cluster.host(0).usage()) EXPECT_LT(usage.longest_turn, 25ms);
  for (const audit::Violation& violation : cluster.verify(true).violations.first)
    ADD_FAILURE() << violation.text;
}

}  // namespace
}  // namespace tw::recovery
