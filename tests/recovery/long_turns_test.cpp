// Leaders whose work keeps their thread from its heartbeats.

#include <gmock/gmock.h>

#include <tagwarden/module.hpp>

#include "sim/cluster.hpp"

namespace tw::recovery {
namespace {

using namespace std::chrono_literals;

struct BulkMeter : Federate {
  struct State {};
  Timer tick{this, "tick", {.period = 1s}};
  Output<bool> out{this, "out"};

  void declare(Reactions<State>& react) const {
    react.on(tick).writes(out).run([](Writer<bool> reading) { reading.set(true); });
  }
};

struct SlowBook : Federate {
  struct State {};
  Input<bool> in{this, "in"};

  void declare(Reactions<State>& react) const {
    react.on(in).run([](State& /*state*/) { sim::Host::spend(300ms); });
  }
};

struct PromptGuard : Federate {
  struct State {};
  Timer tick{this, "tick", {.period = 100ms}};

  void declare(Reactions<State>& react) const {
    react.on(tick).run([](State& /*state*/) {});
  }
};

struct Map : PromptGuard {
  struct State {
    std::string cells;
  };
  struct Params {
    std::uint32_t bytes = 0;
  };

  static State initial(const Params& params) { return {std::string(params.bytes, 'm')}; }
  void declare(Reactions<State, Params>& react) const {
    react.on(tick).run([](State& /*state*/) {});
  }
};

/// Makes a type's saves and loads take time.
struct Unwieldy : abi::Type {
  struct Instance : abi::Instance {
    Instance(const Unwieldy& type, std::unique_ptr<abi::Instance> inner)
        : type(type), inner(std::move(inner)) {}
    void react(const abi::Turn& turn, abi::Effects& effects) override { inner->react(turn, effects); }
    void save(Bytes& out) const override {
      ++type.saves;
      sim::Host::spend(type.save_takes);
      inner->save(out);
    }
    void load(ByteView state, std::uint32_t version) override {
      sim::Host::spend(100ms);
      inner->load(state, version);
    }

    const Unwieldy& type;
    std::unique_ptr<abi::Instance> inner;
  };

  [[nodiscard]] const abi::TypeInfo& info() const override { return inner->info(); }
  [[nodiscard]] std::unique_ptr<abi::Instance> create(const abi::Identity& identity) const override {
    return std::make_unique<Instance>(*this, inner->create(identity));
  }

  std::shared_ptr<const abi::Type> inner = catalog_of<Map>().types.front();
  Duration save_takes = 300ms;
  mutable int saves = 0;
};

std::size_t takeovers(const sim::Cluster& cluster, ShardId shard) {
  return static_cast<std::size_t>(
      std::ranges::count(cluster.happenings.takeovers, shard, &sim::Happenings::Entry::shard));
}

/// By whether a node is dead, so that one thread leads two books.
using SlowBacklog = testing::TestWithParam<bool>;

TEST_P(SlowBacklog, IsWorkedOffByTheSameLeaders) {
  sim::Cluster cluster{R"(
federate.meter = { type = "BulkMeter" }
federate.a = { type = "SlowBook", complete = true }
federate.b = { type = "SlowBook", complete = true }
federate.c = { type = "SlowBook", complete = true }
federate.d = { type = "SlowBook", complete = true }
connect = [{ from = "meter", to = "a" }, { from = "meter", to = "b" },
           { from = "meter", to = "c" }, { from = "meter", to = "d" }]
apart = [{ federates = ["a", "b", "c", "d"] }]
)",
                       catalog_of<BulkMeter, SlowBook>(), 4, 3};
  cluster.options.snapshot_interval = 1h;
  cluster.start_all();
  cluster.set_lag("meter", 20s);
  cluster.run_until(1s);
  if (GetParam()) cluster.kill(3);
  cluster.run_until(19s);
  const std::size_t before = cluster.happenings.takeovers.size();
  cluster.set_lag("meter", 0s);
  cluster.run_until(60s);
  EXPECT_EQ(cluster.happenings.takeovers.size(), before);
  for (const char* book : {"a", "b", "c", "d"})
    EXPECT_GT(cluster.records<history::Step>(cluster.find(book).shard).back().tag.time, 30s);
}

INSTANTIATE_TEST_SUITE_P(ANodeDown, SlowBacklog, testing::Bool());

/// A shard with deadlines whose saves outlast several election timeouts, beside others with small states.
class SlowSave : public testing::Test {
 protected:
  void start(std::uint32_t state_bytes = 0) {
    abi::Catalog catalog = catalog_of<PromptGuard>();
    catalog.types.push_back(map);
    cluster.emplace(fmt::format(R"(
federate.map = {{ type = "Map", params.bytes = {}, maxwait = "20ms" }}
federate.a = {{ type = "PromptGuard", maxwait = "20ms" }}
federate.b = {{ type = "PromptGuard", maxwait = "20ms" }}
apart = [{{ federates = ["map", "a", "b"] }}]
)",
                                state_bytes),
                    catalog, 3, 3);
    shard = cluster->find("map").shard;
    ASSERT_TRUE(cluster->plan().shards[shard].realtime);
    home = cluster->plan().shards[shard].copies.front().node;
    for (NodeId node = 0; node < 3; ++node) cluster->host(node).log_options = {};
    cluster->start_all();
    cluster->run_until(15s);
    ASSERT_EQ(cluster->leader_of(shard), home);
  }

  void run_into_save() {
    for (const int before = map->saves; map->saves == before;) cluster->run_for(1ms);
    cluster->run_for(100ms);
  }

  /// A copy stores a higher term as it stands or votes, before its slow load.
  Term followers_term(ShardId of) { return cluster->host((home + 1) % 3).log(of)->ballot().term; }

  /// Against 45 ms of silence and the load, which begins after 20 ms and counts as another 20.
  void expect_usual_failover(const std::function<void()>& fault) {
    start();
    run_into_save();
    const Term before = followers_term(shard);
    fault();
    cluster->run_for(160ms);
    EXPECT_GT(followers_term(shard), before);
  }

  std::shared_ptr<Unwieldy> map = std::make_shared<Unwieldy>();
  std::optional<sim::Cluster> cluster;
  ShardId shard = 0;
  NodeId home = 0;
};

TEST_F(SlowSave, SetsOffNoElectionOnceItIsKnown) {
  start();
  const Term before = followers_term(shard);
  const int saves = map->saves;
  cluster->run_until(100s);
  EXPECT_EQ(followers_term(shard), before);
  EXPECT_GT(map->saves, saves + 5);
}

TEST_F(SlowSave, OfALargeStateIsKnownToTheNextLeaderToo) {
  start(5'000'000);
  map->save_takes = 120ms;
  cluster->kill(home);
  cluster->run_for(900ms);
  const std::size_t before = takeovers(*cluster, shard);
  const int saves = map->saves;
  cluster->run_for(25s);
  EXPECT_EQ(takeovers(*cluster, shard), before);
  EXPECT_GT(map->saves, saves + 1);
}

TEST_F(SlowSave, DoesNotShieldALeaderThatIsPaused) {
  expect_usual_failover([&] { cluster->host(home).pause(); });
}

TEST_F(SlowSave, DoesNotShieldALeaderThatIsCutOff) {
  expect_usual_failover([&] { cluster->isolate(home); });
}

TEST_F(SlowSave, DoesNotShieldALeaderThatLosesPower) {
  expect_usual_failover([&] { cluster->lose_power(home); });
}

TEST_F(SlowSave, DoesNotShieldALeaderThatHangsElsewhere) {
  start();
  run_into_save();
  cluster->run_for(400ms);
  const Term before = followers_term(shard);
  cluster->host(home).post_to_all([](shard::Worker& /*worker*/) { sim::Host::spend(1h); });
  cluster->run_for(160ms);
  EXPECT_GT(followers_term(shard), before);
}

TEST_F(SlowSave, ThatHangsIsGivenUp) {
  start();
  const Term before = followers_term(shard);
  map->save_takes = 1h;
  run_into_save();
  map->save_takes = 300ms;
  cluster->run_for(4 * 300ms + 100ms);
  EXPECT_GT(followers_term(shard), before);
}

TEST_F(SlowSave, DoesNotKeepAQuickShardOnItsThread) {
  start();
  for (NodeId node = 0; node < 3; ++node) {
    if (node != home)
      cluster->host(node).post_to_all([](shard::Worker& worker) { worker.set_drained(true); });
  }
  const ShardId neighbour = cluster->find("a").shard;
  cluster->run_for(3s);
  ASSERT_EQ(cluster->leader_of(neighbour), home);
  const Term before = followers_term(neighbour);
  run_into_save();
  cluster->run_for(100ms);
  EXPECT_GT(followers_term(neighbour), before);
}

}  // namespace
}  // namespace tw::recovery
