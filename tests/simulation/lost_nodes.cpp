#include "simulation/lost_nodes.hpp"

#include "simulation/moving_run.hpp"

namespace tw::simulation {
namespace {

using namespace std::chrono_literals;

class LostNodes final : public MovingRun {
 public:
  using MovingRun::MovingRun;

 private:
  bool cause_moves() override { return lose_nodes() && bring_them_back(); }

  bool lose_nodes() {
    world_.cluster.run_for(300ms);
    if (!await("not every shard began", [&] { return are_all_whole(); })) return false;
    const std::uint32_t spares = world_.nodes() - world_.cluster.plan().cluster.copies;
    for (std::uint32_t left = 1 + world_.dice.below(std::min(3U, spares)); left > 0; --left) {
      const bool are_two = left > 1 && outlasts_two() && world_.dice.one_in(2);
      if (are_two) --left;
      if (!(are_two ? lose_two() : lose(any_live_node()))) return false;
      if (world_.dice.one_in(3) && !upset_the_rest()) return false;
    }
    return true;
  }

  [[nodiscard]] bool outlasts_two() const {
    return std::ranges::none_of(world_.shards(),
                                [](const ShardSpec& shard) { return shard.copies.size() == 3; });
  }

  bool lose_two() {
    for (int left = 2; left > 0; --left) {
      silence(any_live_node());
      world_.cluster.run_for(world_.dice.pick({0ms, 600ms}));
    }
    world_.count("faults: two nodes lost at once");
    for (std::uint32_t left = world_.dice.below(3); left > 0; --left) {
      world_.cluster.run_for(world_.cluster.timeline.between(0ms, 1000ms));
      pause(any_live_node());
    }
    world_.cluster.run_for(600ms);
    return await("not every shard had all its copies again", [&] { return are_all_whole(); });
  }

  bool bring_them_back() {
    world_.say("the lost nodes return");
    world_.troubled = false;
    for (const NodeId node : std::exchange(lost_, {}))
      host(node).running() ? host(node).resume() : world_.cluster.start(node);
    // Some runs stop while copies are away, or on their way.
    if (world_.dice.one_in(2)) return world_.cluster.run_for(world_.cluster.timeline.between(0s, 4s)), true;
    return await_all_at_home();
  }
};

}  // namespace

Outcome run_with_lost_nodes(std::uint64_t seed, Detail detail) { return LostNodes{seed, detail}.run(); }

}  // namespace tw::simulation
