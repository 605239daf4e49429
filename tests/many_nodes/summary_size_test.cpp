#include <random>

#include "gather/stow.hpp"
#include "recovery/relay.hpp"
#include "report/blindness.hpp"
#include "report/owed.hpp"

namespace tw::recovery {
namespace {

struct Mixer : Federate {
  struct State {
    std::uint64_t sum = 0;
  };
  Timer tick{this, "tick", {.period = 7ms}};
  Input<std::uint64_t> count{this, "count"};
  Output<std::uint64_t> sum{this, "sum"};

  void declare(Reactions<State>& react) const {
    react.on(count).run([](State& state, Event<std::uint64_t> value) { state.sum += *value; });
    react.on(tick).writes(sum).run([](State& state, Writer<std::uint64_t> out) { out.set(state.sum); });
  }
};

/// A chain over two shards, whose messages have random tags. A few are tardy, or written blind.
class IrregularTags : public testing::Test {
 protected:
  IrregularTags() {
    std::mt19937 random{1};
    for (FederateId id = 0; id < graph_.size(); ++id) {
      for (const audit::Source& source : graph_.sources(id)) {
        for (Time time{}; time < 20s; time += 10ms + Duration{random() % 1'000'000}) {
          tally_of(source.sender).footprints.messages[source.channel].add(time);
          if (random() % 1'000 == 0 || time == Time{})
            tally_of(id).footprints.tardy[{id, 0}].add(time + source.delay.after);
          if (random() % 100 == 0 && !graph_.sources(source.sender).empty())
            tally_of(source.sender).timed_out[source.sender].add({time.count(), time.count() + 1});
        }
      }
    }
  }

  report::Tally& tally_of(FederateId id) { return tallies_[graph_.shard(id).id]; }

  [[nodiscard]] FederateId id_of(std::string_view name) const {
    FederateId id = 0;
    while (graph_.federate(id).name != name) ++id;
    return id;
  }

  std::size_t stored_bytes_of_input(std::string_view reader) {
    const audit::Source& source = graph_.sources(id_of(reader)).front();
    Bytes bytes;
    gather::stow(bytes, tally_of(source.sender).footprints.messages.at(source.channel));
    return bytes.size();
  }

  Plan plan_ = sim::plan_text(R"(
federate.counter = { type = "Counter", pin = 1 }
federate.first = { type = "Mixer", pin = 0, timers.tick.period = "11ms" }
federate.second = { type = "Mixer", pin = 0 }
federate.third = { type = "Mixer", pin = 1, timers.tick.period = "11ms" }
federate.fourth = { type = "Mixer", pin = 1 }
federate.last = { type = "Adder", pin = 1 }
connect = [{ from = "counter.count", to = "first.count", after = "25ms" }, { from = "first.sum", to = "second.count" },
           { from = "second.sum", to = "third.count" }, { from = "third.sum", to = "fourth.count" },
           { from = "fourth.sum", to = "last.count" }]
budget.soon = { federates = "last", within = "100ms" })",
                              catalog_of<Counter, Mixer, Adder>(), 2, 1);
  audit::Graph graph_{plan_};
  report::Paths paths_{plan_, graph_};
  std::vector<report::Tally> tallies_{plan_.shards.size()};
};

TEST_F(IrregularTags, ASummaryGivesTheSameBlindTagsAsTheWholeHistory) {
  const std::vector<report::SharedSpans> whole = report::find_blindness(graph_, tallies_);
  for (const ShardSpec& shard : plan_.shards) {
    std::vector<report::Tally> alone(tallies_.size());
    alone[shard.id] = tallies_[shard.id];
    report::forget_needless_tags(plan_, graph_, paths_, alone);
    tallies_[shard.id] = alone[shard.id];
  }
  Bytes bytes;
  gather::stow(bytes, tallies_);
  ByteView rest = bytes;
  std::vector<report::Tally> loaded;
  gather::unstow(rest, loaded, format_version);
  const std::vector<report::SharedSpans> summed_up = report::find_blindness(graph_, loaded);
  for (FederateId id = 0; id < graph_.size(); ++id) {
    EXPECT_EQ(whole[id]->empty(), graph_.sources(id).empty());
    EXPECT_TRUE(*summed_up[id] == *whole[id]) << graph_.federate(id).name;
  }
}

TEST_F(IrregularTags, ASummaryKeepsFewOfThoseThatStayWithinAShard) {
  const std::size_t whole = stored_bytes_of_input("second");
  EXPECT_LT(whole, 5U * 2'000);
  report::forget_needless_tags(plan_, graph_, paths_, tallies_);
  EXPECT_LT(stored_bytes_of_input("second"), whole / 3);
}

TEST_F(IrregularTags, ASummaryKeepsOnlyTheStepsThatShowWhatWasOwed) {
  const FederateId member = id_of("last");
  for (const FederateId id : {id_of("fourth"), member}) {
    for (Time tick{}; tick < 700ms; tick += 7ms) {
      if (tick != 350ms) tally_of(id).footprints.steps[id].add(tick);
      tally_of(id).footprints.steps[id].add(tick + 1ms);
    }
  }
  const auto owed = [&] { return report::Owed{graph_, tallies_, {0ms, 699ms}}.by(member); };
  const std::vector<Time> whole = owed();
  ASSERT_EQ(std::ranges::count(whole, 350ms), 1);
  report::forget_needless_tags(plan_, graph_, paths_, tallies_);
  EXPECT_EQ(owed(), whole);
  EXPECT_EQ(tally_of(member).footprints.steps.at(id_of("fourth")).runs.size(), 2U);
}

}  // namespace
}  // namespace tw::recovery
