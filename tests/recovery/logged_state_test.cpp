// Federates that log their states with their steps. These are C++ types that say they are Python.

#include <gmock/gmock.h>

#include <random>

#include "base/overloaded.hpp"
#include "recovery/old_lease.hpp"
#include "recovery/releases.hpp"

namespace tw::recovery::logged_state {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// What the tills have done, and the ways in which a test makes them fail.
struct Tills {
  std::vector<std::uint64_t> booked;  // At each call, whoever made it.
  std::uint64_t throws_at = 0;
  std::uint64_t unsavable_from = 0;
  std::uint64_t spoils_memory_at = 0;
  bool forgets_at_second_call = false;
  std::size_t ballast = 0;  // What a state holds from its first step.
  std::function<void()> on_save = [] {};
} tills;

/// It counts each number `Version` times, but only by an action 25 ms later.
template <std::uint64_t Version>
struct Till : Federate {
  static constexpr auto type_name = "Adder";
  struct State {
    std::uint64_t last = 0;
    std::uint64_t sum = 0;
    std::string ballast;
  };
  Input<std::uint64_t> count{this, "count"};
  Action<std::uint64_t> due{this, "due"};
  Output<std::uint64_t> sum{this, "sum"};

  void declare(Reactions<State>& react) const {
    react.on(count).writes(due).run(
        [](State& state, Event<std::uint64_t> value, Scheduler<std::uint64_t> later) {
          const bool is_repeat = std::ranges::count(tills.booked, *value) > 0;
          tills.booked.push_back(state.last = *value);
          state.ballast.resize(tills.ballast, 'x');
          if (*value == tills.spoils_memory_at) order::memory_suspect = true;
          if (Version == 1 && *value == tills.throws_at) {
            state.sum = 0;
            throw std::runtime_error("it failed to start: the crane");
          }
          later.after(25ms, is_repeat && tills.forgets_at_second_call ? 0 : Version * *value);
        });
    react.on(due).writes(sum).run([](State& state, Event<std::uint64_t> value, Writer<std::uint64_t> out) {
      out.set(state.sum += *value);
    });
  }
};

class AsPython final : public abi::Type {
 public:
  explicit AsPython(std::shared_ptr<const abi::Type> type) : type_(std::move(type)) { info_.python = true; }
  [[nodiscard]] const abi::TypeInfo& info() const override { return info_; }
  [[nodiscard]] std::unique_ptr<abi::Instance> create(const abi::Identity& identity) const override {
    return std::make_unique<Instance>(type_->create(identity));
  }

 private:
  struct Instance final : abi::Instance {
    explicit Instance(std::unique_ptr<abi::Instance> made) : inner(std::move(made)) {}
    void react(const abi::Turn& turn, abi::Effects& effects) override { inner->react(turn, effects); }
    void save(Bytes& out) const override {
      inner->save(out);
      if (out.size() == sizeof(Counter::State)) return;
      tills.on_save();
      const auto last = from_bytes<std::uint64_t>(ByteView{out}.first(sizeof(std::uint64_t)));
      if (tills.unsavable_from > 0 && last >= tills.unsavable_from) throw std::runtime_error("a stray value");
    }
    void load(ByteView state, std::uint32_t version) override { inner->load(state, version); }

    std::unique_ptr<abi::Instance> inner;
  };

  std::shared_ptr<const abi::Type> type_;
  abi::TypeInfo info_ = type_->info();
};

struct TillThatCannotStart : Till<2> {
  [[nodiscard]] static State initial() { throw std::runtime_error("no tariff"); }
};

template <class Type>
sim::Module module_of(CodeId id) {
  abi::Catalog catalog = catalog_of<Counter, Type, Recorder>();
  for (auto& type : std::span{catalog.types}.first(2)) type = std::make_shared<AsPython>(type);
  return {id, catalog};
}

template <std::uint64_t Version>
sim::Module version() {
  return module_of<Till<Version>>(Version);
}

class Shop : public ReleasingRelay {
 public:
  explicit Shop(std::uint32_t copies = 3, const std::string& head = "")
      : ReleasingRelay(relay_file(head), version<1>().catalog, copies) {
    tills = {};
  }
  ~Shop() override {
    order::memory_suspect = false;
    tills = {};
  }

  void restart_all() {
    kill_all();
    order::memory_suspect = false;
    start_all();
    run_for(3s);
  }

  /// The numbers from 52 to about 100 come all at once, so their steps share a batch.
  void run_burst() {
    run_until(505ms);
    out_of_reach = shard();
    run_until(1s);
    out_of_reach.reset();
    run_for(2s);
  }

  void mend_with(const sim::Module& module) {
    restart_all();
    mend(module);
    run_for(2s);
  }

  /// Expects each number to be counted once. Gives each version that did, with the first that it counted.
  std::vector<std::pair<std::uint64_t, std::uint64_t>> versions() {
    EXPECT_GT(outside.sums.rbegin()->first.time, now() - 100ms);
    EXPECT_TRUE(stop_at({(now() / 10ms + 20) * 10ms}));
    std::vector<std::pair<std::uint64_t, std::uint64_t>> all;
    std::uint64_t count = 0;
    std::uint64_t before = 0;
    for (const auto& [tag, sum] : outside.sums) {
      const std::uint64_t added = sum - std::exchange(before, sum);
      EXPECT_EQ(added % ++count, 0U);
      if (all.empty() || all.back().first != added / count) all.emplace_back(added / count, count);
    }
    EXPECT_EQ(outside.contradictions, 0U);
    for (const sim::Happenings::Entry& halt : happenings.halts) ADD_FAILURE() << halt.text;
    for (const audit::Violation& violation : verify(true).violations.first) ADD_FAILURE() << violation.text;
    return all;
  }

  /// Kills the nodes, and leaves their logs as format 3 would have.
  void drop_saved_states() {
    for (NodeId node = 0; node < 3; ++node) kill(node);
    const auto amend = [](Bytes& payload) {
      ByteView records = payload;
      const history::BatchHeader header = history::take_header(records);
      history::Writer kept;
      history::scan_records(
          records,
          Overloaded{
              [](const history::Saved&) {}, [&](const history::ClockReading& it) { kept.clock(it.now); },
              [&](const history::Step& it) { kept.step(it.federate, it.tag, it.second_phase, it.consumed); },
              [&](const history::Emit& it) { kept.emit(it.channel, it.tag, it.payload); },
              [&](const history::Arrive& it) { kept.arrive(it.channel, it.tag, it.payload); },
              [](const history::Effect&) { FAIL(); }, [&](const auto& note) { kept.note(note); }});
      payload = kept.seal(header);
    };
    ClosedLogs closed{*this, plan().shards[shard()]};
    for (const auto& log : closed.logs)
      rewrite_from(*log, log->first(), amend, [&] { closed.runner.run_all(); });
  }
};

auto from(std::uint64_t version, testing::Matcher<std::uint64_t> number = testing::_) {
  return testing::Pair(version, std::move(number));
}

TEST(LoggedState, NoRecoveryCallsAReactionAtACommittedTag) {
  for (const std::uint32_t copies : {1U, 3U}) {
    Shop shop{copies};
    std::minstd_rand dice{copies};
    for (int round = 0; round < 6; ++round) {
      shop.run_for(500ms + Duration{dice() % 200'000'000});
      const std::uint64_t committed = outside.sums.size();
      tills.booked.clear();
      shop.restart_all();
      EXPECT_THAT(tills.booked, testing::Each(testing::Gt(committed)));
      shop.apply(round % 2 == 0 ? version<2>() : version<1>());
    }
    shop.run_for(1s);
    EXPECT_THAT(shop.versions(), ElementsAre(from(1), from(2), from(1), from(2), from(1), from(2), from(1)));
  }
}

TEST(LoggedState, AHandlerThatThrowsLeavesTheEarlierStepsOfItsBatchStanding) {
  Shop shop;
  tills.throws_at = 70;
  shop.run_burst();
  EXPECT_EQ(std::ranges::count(tills.booked, 69), 2) << "it was in another batch";
  const history::Quarantine quarantine = shop.status_of("adder").quarantined.at(0);
  EXPECT_EQ(quarantine.occasion, history::Occasion::other) << quarantine.reason;
  shop.mend_with(version<2>());
  EXPECT_THAT(shop.versions(), ElementsAre(from(1), from(2, 70)));
}

TEST(LoggedState, IfThoseStepsComeOutDifferentlyTheSecondTimeNoneOfThemCounts) {
  Shop shop;
  tills.throws_at = 70;
  tills.forgets_at_second_call = true;
  shop.run_burst();
  EXPECT_THAT(shop.status_of("adder").quarantined.at(0).reason, HasSubstr("the crane"));
  tills.forgets_at_second_call = false;
  shop.mend_with(version<2>());
  EXPECT_THAT(shop.versions(), ElementsAre(from(1), from(2, testing::Lt(70))));
}

TEST(LoggedState, NothingLeavesFromABatchWhoseStateCannotBeSaved) {
  Shop shop;
  tills.unsavable_from = 70;
  shop.run_burst();
  ASSERT_GT(tills.booked.back(), 70U) << "the batch had no later step";
  EXPECT_LT(outside.sums.size(), 70U);
  const history::Quarantine quarantine = shop.status_of("adder").quarantined.at(0);
  EXPECT_EQ(quarantine.reason, "its state could not be saved: a stray value");
  EXPECT_EQ(quarantine.occasion, history::Occasion::save);
  tills.unsavable_from = 0;
  shop.mend_with(version<2>());
  EXPECT_THAT(shop.versions(), ElementsAre(from(1), from(2, testing::Le(70))));
}

TEST(LoggedState, NoStateIsSavedFromSuspectMemory) {
  for (const std::uint32_t copies : {1U, 3U}) {
    Shop shop{copies};
    tills.spoils_memory_at = 70;
    tills.on_save = [] { EXPECT_FALSE(order::memory_suspect); };
    shop.run_burst();
    tills.spoils_memory_at = 0;
    tills.booked.clear();
    shop.restart_all();
    EXPECT_LT(tills.booked.at(0), 70U);
    EXPECT_THAT(shop.versions(), ElementsAre(from(1)));
  }
}

TEST(LoggedState, ThinningKeepsTheStatesOfAFederateInQuarantine) {
  Shop shop{3, "retention.replay_window = \"0s\"\n"};
  shop.options.snapshot_interval = 1s;
  shop.restart_all();
  tills.throws_at = tills.booked.back() + 50;
  shop.run_for(30s);
  std::size_t deltas = 0;
  for (const storage::Entry& entry : shop.history(shop.shard())) {
    if (entry.thin)
      history::scan_batch(*entry.payload,
                          [&](const history::Saved& saved) { deltas += saved.whole ? 0 : 1; });
  }
  EXPECT_GT(deltas, 0U);
  shop.mend_with(version<2>());
  shop.run_for(5s);
  EXPECT_THAT(shop.versions(), ElementsAre(from(1), from(2, tills.throws_at)));
}

TEST(LoggedState, AMendThatCannotStartStopsOnlyItsFederate) {
  Shop shop;
  tills.throws_at = 70;
  shop.run_until(1s);
  shop.mend_with(module_of<TillThatCannotStart>(3));
  EXPECT_EQ(shop.status_of("adder").quarantined.at(0).occasion, history::Occasion::start);
  shop.mend_with(version<2>());
  EXPECT_THAT(shop.versions(), ElementsAre(from(1), from(2, 70)));
}

TEST(LoggedState, StepsOfAnEarlierFormatNeedTheirCodeOnce) {
  Shop shop;
  shop.run_until(305ms);
  shop.apply(version<2>());
  shop.run_until(1555ms);
  shop.drop_saved_states();
  shop.delete_module(2);
  shop.restart_all();
  EXPECT_FALSE(shop.leader_of(shop.shard()));
  for (NodeId node = 0; node < 3; ++node)
    EXPECT_THAT(shop.copy_status(node).detail, HasSubstr("--stand-in-for 0000000000000002"));
  shop.ship(version<2>());
  shop.run_for(3s);
  shop.kill_all();
  shop.delete_module(2);
  shop.mend_with(version<3>());
  EXPECT_THAT(shop.versions(), ElementsAre(from(1), from(2), from(3)));
}

TEST(LoggedState, SavingTakesAQuarterOfTheTimeAtMostAndLogsOnlyWhatChanged) {
  Shop shop{1};
  tills.ballast = 100'000;
  shop.run_until(500ms);
  Duration saving{};
  tills.on_save = [&] {
    shop.host(shop.home_of("adder")).spend(8ms);
    saving += 8ms;
  };
  shop.run_for(4s);
  tills.on_save = [] {};
  EXPECT_THAT(saving, testing::AllOf(testing::Gt(500ms), testing::Le(1s + 8ms)));
  const std::vector<history::Saved> all = shop.records<history::Saved>(shop.shard());
  EXPECT_GT(all.size(), 50U);
  for (const history::Saved& saved : all) EXPECT_TRUE(saved.whole || saved.state.middle.size() <= 16);
  EXPECT_THAT(shop.versions(), ElementsAre(from(1)));
}

/// It lowers its maxwait as it asks, and takes that back once it has the answer.
struct Haggler : Federate {
  using State = Counter::State;
  Timer tick{this, "tick", {.period = 500ms}};
  Output<std::uint64_t> offer{this, "offer"};
  ReplyInput<std::uint64_t> answer{this, "answer"};

  static inline std::map<Time, Duration> maxwaits;

  void declare(Reactions<State>& react) const {
    react.on(tick).writes(offer).run([](State& state, Tag now, Context self, Writer<std::uint64_t> out) {
      maxwaits[now.time] = self.maxwait();
      self.set_maxwait(1ms);
      out.set(++state.ticks);
    });
    react.after_replies(tick, answer).run([](Context self) { self.set_maxwait(400ms); });
  }
};

TEST(LoggedState, AMaxwaitThatTheSecondPhaseTookBackStaysSoAfterARestart) {
  abi::Catalog catalog = catalog_of<Haggler, Adder>();
  catalog.types[0] = std::make_shared<AsPython>(catalog.types[0]);
  sim::Cluster cluster{R"(
federate.haggler = { type = "Haggler", maxwait = "400ms", maxwait_range = ["1ms", "400ms"], pin = 0 }
federate.adder = { type = "Adder", pin = 1 }
connect = [{ from = "haggler.offer", to = "adder.count" }, { from = "adder.sum", to = "haggler.answer" }]
)",
                       catalog, 2, 1};
  outside = {};
  Haggler::maxwaits.clear();
  cluster.options.snapshot_interval = 1h;
  cluster.start_all();
  cluster.run_until(700ms);
  cluster.kill(0);
  cluster.start(0);
  cluster.run_until(1700ms);
  EXPECT_EQ(Haggler::maxwaits.size(), 4U);
  for (const auto& [tag, maxwait] : Haggler::maxwaits) EXPECT_EQ(maxwait / 1ms, 400) << tag / 1ms;
}

}  // namespace
}  // namespace tw::recovery::logged_state
