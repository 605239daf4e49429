// Random changes to random federations. TAGWARDEN_SEEDS runs more, and TAGWARDEN_FIRST_SEED repeats a
// failure.

#include "change/random.hpp"

#include "plan/lookup.hpp"
#include "replication/boot_mark.hpp"

namespace tw::changes {
namespace {

TEST(RandomChange, MovingEverythingEndsInTheSameStatesAsAPlainRestart) {
  for_each_seed([](std::uint64_t seed) {
    const Sample sample = random_federation::generate(seed, {.timeouts = false, .tagged_ingress = false});
    std::array<std::map<std::string, Bytes>, 2> states;
    for (const bool changes : {false, true}) {
      Dice dice{seed};
      auto cluster =
          std::make_unique<sim::Cluster>(place(sample.federation, dice).value(), sample.catalog, seed);
      for (const Time start : {0ms, 300ms, 600ms}) {
        // Told beforehand, so that both runs stop at the same tag.
        const Time stop = start + 1ms * (100 + Dice{seed + start.count()}.below(100));
        if (changes && start > 0s) {
          const Plan plan = place(sample.federation, dice).value();
          const change::Carried carried = carry(*cluster, sample.catalog, plan, sample.catalog);
          ASSERT_FALSE(carried.review.refused()) << to_text(carried.review);
          cluster = start_after_change(plan, sample.catalog, carried, cluster->now() + 1ms, start, Tag{stop});
        } else {
          cluster->run_for(1ms);
          cluster->options.resume_at = start;
          cluster->options.stop_at = Tag{stop};
          cluster->start_all();
        }
        cluster->run_until(std::max(cluster->now(), stop));
        expect_clean_stop(*cluster, stop);
        states.at(changes ? 1 : 0) = final_states(*cluster, sample.catalog);
      }
    }
    EXPECT_EQ(states[0], states[1]) << random_federation::describe(sample.federation);
  });
}

/// As many nodes as every shard can lose.
std::set<NodeId> choose_minority(const Plan& plan, Dice& dice) {
  std::set<NodeId> nodes;
  while (nodes.size() < plan.cluster.copies / 2) nodes.insert(dice.below(plan.cluster.nodes.size()));
  return nodes;
}

/// As `apply --stop` installs it on nodes that have run without a break.
void found(sim::Cluster& cluster, const change::Carried& carried, std::uint32_t change) {
  for (NodeId node = 0; node < cluster.plan().cluster.nodes.size(); ++node) {
    for (auto& [shard, volume] : cluster.host(node).volumes()) {
      storage::SimRunner runner;
      const auto log = storage::open_log(volume.disk, runner, storage::small_log_options());
      change::plant(*log, carried.seeds.at(shard));
      change::found_copy(*log, volume.copy, cluster.plan().shards[shard].copies.size(), change);
      for (; !log->settled() || log->synced() < log->last(); log->poll()) runner.run_all();
      replication::Marker{&cluster.host(node).boot_mark(shard), *log}.begin();
    }
  }
}

bool comes_to_lead(sim::Cluster& cluster) {
  const auto is_led = [&](const ShardSpec& shard) { return cluster.leader_of(shard.id).has_value(); };
  for (const Time end = cluster.now() + 2s; cluster.now() < end; cluster.run_for(10ms)) {
    if (std::ranges::all_of(cluster.plan().shards, is_led)) return true;
  }
  return false;
}

/// The `late` nodes come back at any time, some after a reboot, and then any node may fail.
void start_without(sim::Cluster& cluster, const std::set<NodeId>& late, Dice& dice) {
  const std::size_t nodes = cluster.plan().cluster.nodes.size();
  for (NodeId node = 0; node < nodes; ++node) {
    if (!late.contains(node)) cluster.start(node);
  }
  if (!dice.one_in(4)) {
    ASSERT_TRUE(comes_to_lead(cluster));
  }
  cluster.run_for(1ms * dice.below(dice.pick({50U, 500U, 4000U})));
  for (const NodeId node : late) {
    if (dice.one_in(2)) cluster.host(node).boot();
    cluster.start(node);
  }
  cluster.run_for(1ms * dice.below(300));
  const NodeId victim = dice.below(nodes);
  dice.one_in(2) ? cluster.kill(victim) : cluster.lose_power(victim);
  cluster.run_for(1ms * dice.below(300));
  cluster.start(victim);
}

TEST(RandomChange, OneThatLeavesNodesOutStartsWithoutOthersAndEndsInTheSameStates) {
  for_each_seed([](std::uint64_t seed) {
    const Sample sample = random_federation::generate(seed, {.timeouts = false, .tagged_ingress = false});
    std::array<std::map<std::string, Bytes>, 2> states;
    for (const bool changes : {false, true}) {
      Dice dice{seed};
      const auto place_on_many = [&] {
        Federation federation = sample.federation;
        Cluster nodes = config::local_cluster(3 + dice.below(4));
        nodes.copies = nodes.nodes.size() >= 5 && !dice.one_in(4) ? 5 : 3;
        random_federation::part_at_random(federation, dice.bits());
        return plan::make_plan(federation, nodes).plan.value();
      };
      auto cluster = std::make_unique<sim::Cluster>(place_on_many(), sample.catalog, seed);
      for (const Time start : {0ms, 300ms, 600ms}) {
        const Time stop = start + 1ms * (100 + Dice{seed + start.count()}.below(100));
        const bool is_changed = changes && start > 0s;
        if (is_changed) {
          std::vector<change::SavedShard> copies = read_copies(*cluster, sample.catalog);
          const std::set<NodeId> left_out = choose_minority(cluster->plan(), dice);
          std::erase_if(copies, [&](const change::SavedShard& copy) { return left_out.contains(copy.node); });
          const Plan plan = place_on_many();
          const change::Carried carried =
              carry(cluster->plan(), std::move(copies), plan, sample.catalog, change::From::apply);
          ASSERT_FALSE(carried.review.refused()) << to_text(carried.review);
          const Time now = cluster->now();
          cluster = std::make_unique<sim::Cluster>(plan, sample.catalog, dice.bits());
          cluster->run_until(now);
          found(*cluster, carried, dice.bits());
        }
        cluster->run_for(1ms);
        cluster->options.resume_at = start;
        cluster->options.stop_at = Tag{stop};
        is_changed ? start_without(*cluster, choose_minority(cluster->plan(), dice), dice)
                   : cluster->start_all();
        cluster->run_until(std::max(cluster->now(), stop));
        expect_clean_stop(*cluster, stop);
        states.at(changes ? 1 : 0) = final_states(*cluster, sample.catalog);
      }
    }
    EXPECT_EQ(states[0], states[1]) << random_federation::describe(sample.federation);
  });
}

/// A new name makes one federate a removed one and an added one.
void edit(Federation& federation, Dice& dice) {
  FederateDecl& federate = federation.federates[dice.below(federation.federates.size())];
  if (dice.one_in(3)) federate.name += "x";
  if (!federate.timers.empty() && dice.one_in(2))
    federate.timers[0] = {dice.pick({0ms, 2ms}), dice.pick({0ms, 4ms, 10ms})};
  if (federation.connections.empty()) return;
  Connection& wire = federation.connections[dice.below(federation.connections.size())];
  const Connection other = federation.connections[dice.below(federation.connections.size())];
  if (dice.one_in(2)) wire.delay = dice.pick<Delay>({{.microstep = true}, {1ms}, {7ms}, {30ms}});
  if (dice.one_in(2))
    std::tie(wire.from, wire.output, wire.output_slot) =
        std::tie(other.from, other.output, other.output_slot);
  if (federation.types[wire.to].inputs[wire.input].wide && dice.one_in(2))
    federation.connections.push_back(Connection{wire});
}

std::uint64_t messages_held(sim::Cluster& cluster, const abi::Catalog& code) {
  std::uint64_t held = 0;
  for (const change::SavedShard& shard :
       change::settle(change::Atlas{cluster.plan()}, read_copies(cluster, code)).shards) {
    held += shard.owed.size();
    for (const history::Snapshot& snapshot : shard.federates) {
      for (const history::InputSnapshot& input : snapshot.inputs) held += input.queue.size();
    }
  }
  return held;
}

/// A loop across shards can breed tags faster than it can agree on them. It is slow, and not stuck.
bool is_creeping(sim::Cluster& cluster) {
  const auto shares_loop = [](const ShardSpec& shard) {
    return std::ranges::any_of(shard.loops, [](const LoopSpec& loop) { return !loop.other_shards.empty(); });
  };
  if (std::ranges::none_of(cluster.plan().shards, shares_loop)) return false;
  const std::string before = waits(cluster);
  cluster.run_for(1s);
  return waits(cluster) != before;
}

TEST(RandomChange, EditsKeepThePromisesAndLoseOnlyWhatIsNamed) {
  for_each_seed([](std::uint64_t seed) {
    Sample sample = random_federation::generate(seed, {.tagged_ingress = false});
    Dice dice{seed};
    auto cluster =
        std::make_unique<sim::Cluster>(place(sample.federation, dice).value(), sample.catalog, seed);
    cluster->start_all();
    for (int changes = 0; changes < 4; ++changes) {
      SCOPED_TRACE(
          fmt::format("after {} changes:\n{}", changes, random_federation::describe(sample.federation)));
      cluster->run_for(1ms * (100 + dice.below(100)));
      cluster->isolate(dice.below(cluster->plan().cluster.nodes.size()));
      cluster->run_for(1ms * dice.below(150));
      cluster->heal();
      const Time stop = cluster->now() + 300ms + 1ms * dice.below(20);
      if (!cluster->stop_at({stop}, 3s) && is_creeping(*cluster)) {
        fmt::print("seed {} is left after {} changes, since its loop is slow\n", seed, changes);
        return expect_no_violation(*cluster, false);
      }
      expect_clean_stop(*cluster, stop);

      std::optional<Plan> plan;
      while (!plan) {
        Federation edited = sample.federation;
        for (std::uint32_t left = 1 + dice.below(3); left > 0; --left) edit(edited, dice);
        plan = place(edited, dice);
        if (plan) sample.federation = edited;
      }
      change::Drops drops;
      std::uint64_t lost = 0;
      drops.slots = plan::federate_names(cluster->plan());
      const change::Review asked = carry(*cluster, sample.catalog, *plan, sample.catalog, drops).review;
      ASSERT_EQ(asked.refused(), !asked.losses.empty()) << to_text(asked);
      for (const change::Loss& loss : asked.losses) {
        (loss.what == change::Saved::state ? drops.state : drops.messages).push_back(loss.name);
        lost += loss.messages;
      }
      ASSERT_EQ(asked.kept.queued_messages + asked.kept.sink_messages + lost,
                messages_held(*cluster, sample.catalog));
      const change::Carried carried = carry(*cluster, sample.catalog, *plan, sample.catalog, drops);
      cluster =
          start_after_change(*plan, sample.catalog, carried, cluster->now() + 1ms, cluster->now() + 50ms);
    }
  });
}

}  // namespace
}  // namespace tw::changes
