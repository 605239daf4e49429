// A shard that is sent several large ticks at once takes them in one by one.

#include <gmock/gmock.h>

#include "base/overloaded.hpp"
#include "recovery/relay.hpp"
#include "shard/lead/parcel_pacer.hpp"

namespace tw::recovery {
namespace {

using shard::ParcelPacer;

struct Ticker : Federate {
  Timer tick{this, "tick", {.period = 10ms}};
  Output<Time> out{this, "out"};

  void declare(Reactions<>& react) const {
    react.on(tick).writes(out).run([](Tag now, Writer<Time> writer) { writer.set(now.time); });
  }
};

struct TickTape : Sink {
  Input<Time> in{this, "in"};
  Time next{};

  void declare(Deliveries& deliver) {
    deliver.on(in, [this](const Delivery<Time>& time) {
      if (*time != std::exchange(next, next + 10ms)) ++outside.contradictions;
      ++outside.sums[time.tag];
    });
  }
};

struct TickWatch : Federate {
  struct State {};
  Timer tick{this, "tick", {.period = 10ms}};
  Input<Time> in{this, "in"};

  void declare(Reactions<State>& react) const {
    react.on(tick).run([](State& /*state*/) {});
    react.on(in).run([](State& /*state*/) {});
  }
};

struct TickGrinder : Federate {
  struct State {};
  Input<Time> in{this, "in"};

  void declare(Reactions<State>& react) const {
    react.on(in).run([](State& /*state*/) { sim::Host::spend(100us); });
  }
};

/// The tapes' node misses three ticks, and then gets their parcels together. Each takes it 5 ms.
class PausedTapes : public sim::Cluster {
 public:
  explicit PausedTapes(const std::string& maxwait)
      : sim::Cluster(fmt::format(R"(
federate.ticker = {{ type = "Ticker", count = {0}, pin = 0 }}
federate.tape = {{ type = "TickTape", count = {0}, pin = 1 }}
federate.watch = {{ type = "TickWatch", pin = 1, maxwait = "{1}" }}
federate.grinder = {{ type = "TickGrinder", count = 50, pin = 1 }}
connect = [{{ from = "ticker.out", to = "tape.in" }}, {{ from = "ticker[0].out", to = "watch.in" }},
           {{ from = "ticker[0].out", to = "grinder.in" }}]
budget.taped = {{ federates = ["tape", "watch", "grinder"], within = "40ms" }}
)",
                                 ParcelPacer::many_messages, maxwait),
                     catalog_of<Ticker, TickTape, TickWatch, TickGrinder>(), 2, 1) {
    EXPECT_EQ(find("watch").shard, find("tape[0]").shard);
    outside = {};
    start_all();
    run_until(38ms);
    host(1).pause();
    run_for(30ms);
    host(1).resume();
    run_until(90ms);
    EXPECT_TRUE(stop_at({95ms}));
    EXPECT_EQ(outside.sums[Tag{90ms}], ParcelPacer::many_messages);
    EXPECT_EQ(outside.contradictions, 0U);
    for (const audit::Violation& violation : verify(true).violations.first) ADD_FAILURE() << violation.text;
  }
};

TEST(ParcelPace, ALateShardRunsEachLargeTickBeforeItTakesTheNext) {
  PausedTapes cluster{"forever"};
  std::uint64_t queued = 0;
  std::uint64_t most_queued = 0;
  for (const storage::Entry& entry : cluster.history(cluster.find("watch").shard)) {
    history::scan_batch(*entry.payload, Overloaded{[&](const history::Arrive& /*arrive*/) {
                                                     most_queued = std::max(most_queued, ++queued);
                                                   },
                                                   [&](const history::Effect& /*effect*/) { --queued; }});
  }
  EXPECT_EQ(most_queued, ParcelPacer::many_messages);
}

TEST(ParcelPace, NoInputIsTimedOutForAParcelThatWaits) {
  PausedTapes cluster{"4ms"};
  EXPECT_EQ(cluster.records<history::Timeout>(cluster.find("watch").shard).size(), 0U);
}

TEST(ParcelPace, ALinkWaitsOnlyForItsOwnLargeParcelAndOnlySoLong) {
  constexpr Duration longest = 8ms;
  ParcelPacer pacer;
  pacer.note_taken(1, ParcelPacer::many_messages, 0ms);
  pacer.note_taken(2, ParcelPacer::many_messages - 1, 0ms);
  EXPECT_TRUE(pacer.must_wait(1, longest - 1ns));
  EXPECT_FALSE(pacer.must_wait(1, longest));
  EXPECT_FALSE(pacer.must_wait(2, 0ms));

  std::vector<int> opened;
  for (const int parcel : {1, 2, 3})
    pacer.add(1, 0, [&opened, parcel] { return opened.push_back(parcel), ParcelPacer::many_messages; });
  EXPECT_TRUE(pacer.must_wait(1, 1s));
  EXPECT_FALSE(pacer.has_due(longest - 1ns));
  pacer.open_due(longest, longest);
  EXPECT_FALSE(pacer.has_due(longest));
  pacer.note_rest();
  pacer.open_due(longest, longest);
  EXPECT_FALSE(pacer.empty());
  pacer.open_due(forever, longest);
  EXPECT_TRUE(pacer.empty());
  EXPECT_THAT(opened, testing::ElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace tw::recovery
