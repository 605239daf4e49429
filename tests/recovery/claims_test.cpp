// Nodes whose code has enumerators that the plan lacks.

#include "recovery/relay.hpp"
#include "shard/names/claimant.hpp"

namespace tw::recovery {
namespace {

struct RelayEnd {
  std::string type;
  std::string port;  // Both ends of a connection have the same.
};
const std::array<RelayEnd, 4> relay_ends{
    {{"Counter", "count"}, {"Adder", "count"}, {"Adder", "sum"}, {"Recorder", "sum"}}};

/// Code in which each end gives `number` the name that `name_at` says, if that is not empty.
shard::Claims code_that_names(int number, const std::function<std::string(const RelayEnd&)>& name_at) {
  shard::Claims code;
  for (const RelayEnd& end : relay_ends) {
    if (code.empty() || code.back().type != end.type) code.push_back({end.type});
    if (std::string name = name_at(end); !name.empty())
      code.back().facts.push_back({end.port, fmt::format(" value {}", number), std::move(name)});
  }
  return code;
}

shard::Claims code_that_names(int number, const std::string& name) {
  return code_that_names(number, [&](const RelayEnd&) { return name; });
}

/// They outlive the cluster's workers.
struct Claimants {
  static constexpr NodeId node_count = 5;
  std::array<std::optional<shard::Claimant>, node_count> claimants;
};

class NamingRelay : public Claimants, public sim::Cluster {
 public:
  explicit NamingRelay(std::uint64_t seed = 1, std::uint32_t copies = 3)
      : sim::Cluster(relay_file(), catalog_of<Counter, Adder, Recorder>(), node_count, copies, seed) {
    outside = {};
    options.snapshot_interval = 100ms;
  }

  /// Ends the node's process, if it has one.
  void start_with(NodeId node, const shard::Claims& code, bool new_disk = false) {
    if (host(node).running()) kill(node);
    if (new_disk) host(node).wipe();
    shard::Claims cached = claimants[node] && !new_disk ? *claimants[node]->committed() : shard::Claims{};
    options.claimant = &claimants[node].emplace(std::move(cached));
    codes_[node] = code;
    if (options.claimant->claim(NameTable{plan()}, code).empty()) start(node);
  }

  void start_all_with(const shard::Claims& code) {
    for (NodeId node = 0; node < node_count; ++node) start_with(node, code);
  }

  [[nodiscard]] bool is_refused(NodeId node) const { return !claimants[node]->objections().empty(); }

  /// Runs, and expects that all the code that has ever led gives each number on a connection one name.
  void watch(Duration duration) {
    run_for(duration);
    for (const sim::Happenings::Entry& takeover : std::exchange(happenings.takeovers, {})) {
      ++takeovers[takeover.node];
      for (const abi::TypeInfo& type : plan().shards[takeover.shard].types) {
        for (const Fact& fact : facts_of(codes_[takeover.node], type.name))
          EXPECT_EQ(used.try_emplace(fact.port + fact.subject, fact.sense).first->second, fact.sense);
      }
    }
  }

  void expect_leaders() {
    for (const ShardSpec& shard : plan().shards) EXPECT_TRUE(leader_of(shard.id)) << "shard " << shard.id;
  }

  /// Expects that they never conflict, and include all that code has led with. Returns how many there are.
  std::size_t check_committed_names() {
    std::map<std::string, std::string> committed;
    for (const auto& claimant : claimants) {
      for (const TypeFacts& claim : *claimant->committed()) {
        for (const Fact& fact : claim.facts)
          EXPECT_EQ(committed.try_emplace(fact.port + fact.subject, fact.sense).first->second, fact.sense);
      }
    }
    EXPECT_GE(used.size(), 2U);
    EXPECT_TRUE(std::ranges::includes(committed, used));
    return committed.size();
  }

  std::map<std::string, std::string> used;
  std::array<int, node_count> takeovers{};

 private:
  std::array<shard::Claims, node_count> codes_;
};

TEST(Claims, LetAColdStartBringNewNames) {
  NamingRelay relay;
  relay.start_all_with(code_that_names(2, "go"));
  relay.watch(2s);
  relay.expect_leaders();
  EXPECT_EQ(relay.records<history::Claim>(relay.decider()).size(), 1U);
}

TEST(Claims, AreAwaitedWhileTheTableIsOutOfReachButOnlyOnce) {
  NamingRelay relay{1, 1};
  relay.start_all_with({});
  relay.watch(1s);
  const ShardId other = (relay.decider() + 1) % relay.plan().shards.size();
  const NodeId node = relay.plan().shards[other].copies[0].node;
  for (const bool is_known : {false, true}) {
    relay.isolate(node);
    relay.start_with(node, code_that_names(2, "go"));
    relay.watch(10s);
    EXPECT_EQ(relay.leader_of(other).has_value(), is_known);
    relay.heal();
    relay.watch(1s);
    relay.expect_leaders();
  }
}

TEST(Claims, OutliveEveryDiskThatFirstHadThem) {
  NamingRelay relay;
  relay.start_all_with(code_that_names(2, "go"));
  relay.watch(2s);
  for (NodeId node = 0; node < Claimants::node_count; ++node) {
    relay.start_with(node, {}, true);
    relay.watch(2s);
  }
  for (NodeId node = 0; node < Claimants::node_count; ++node) {
    relay.kill(node);
    relay.claimants[node].reset();  // Only the log has them now.
  }
  relay.takeovers = {};
  relay.start_all_with(code_that_names(2, "stop"));
  relay.watch(2s);
  EXPECT_EQ(relay.takeovers, decltype(relay.takeovers){});
}

TEST(Claims, GiveNoNumberTwoNamesThroughRandomVersionsCutsAndLostDisks) {
  std::size_t refusals = 0;
  std::size_t names = 0;
  std::size_t led_with = 0;
  for (std::uint64_t seed = 1; seed <= 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    NamingRelay relay{seed};
    const auto below = [&](std::uint64_t limit) { return static_cast<NodeId>(relay.timeline.below(limit)); };
    relay.start_all_with({});
    relay.watch(1s);
    for (int number = 0; number < 4; ++number) {
      const auto any_name = [&](const RelayEnd&) {
        return below(2) == 0 ? fmt::format("{}{}", below(2) == 0 ? "go" : "stop", number) : "";
      };
      const NodeId unlucky = below(Claimants::node_count);
      for (int turn = 0; turn < 12; ++turn) {
        if (below(3) == 0) relay.heal();
        if (below(3) == 0) relay.isolate(below(Claimants::node_count));
        const NodeId node = below(Claimants::node_count);
        if (relay.host(node).running() && below(2) == 0) relay.lose_power(node);
        relay.start_with(node, code_that_names(number, any_name), node == unlucky && below(2) == 0);
        if (!relay.host(node).running()) relay.start_with(node, {});
        relay.watch(below(2) * below(400) * 1ms);
      }
      relay.heal();
      relay.watch(2s);
      for (NodeId node = 0; node < Claimants::node_count; ++node) {
        EXPECT_TRUE(relay.claimants[node]->is_settled());
        refusals += relay.is_refused(node) ? 1 : 0;
        if (relay.is_refused(node)) relay.start_with(node, {});
      }
      relay.watch(2s);
    }
    relay.start_all_with(code_that_names(9, "fresh"));
    relay.watch(3s);
    relay.expect_leaders();
    names += relay.check_committed_names() - 2;  // Less the fresh name of each connection.
    led_with += relay.used.size() - 2;
  }
  EXPECT_GT(refusals, 20U);
  EXPECT_GT(names, 80U);
  EXPECT_GT(led_with, 50U);
}

}  // namespace
}  // namespace tw::recovery
