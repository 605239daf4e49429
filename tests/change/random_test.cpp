// Random changes to random federations. TAGWARDEN_SEEDS runs more, and TAGWARDEN_FIRST_SEED repeats a
// failure.

#include "change/random.hpp"

#include "plan/lookup.hpp"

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
