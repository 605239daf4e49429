#pragma once

#include "simulation/client.hpp"
#include "simulation/history_checks.hpp"
#include "simulation/operator.hpp"
#include "simulation/releaser.hpp"
#include "simulation/stop_patience.hpp"
#include "simulation/upgrader.hpp"
#include "simulation/wiretap.hpp"

namespace tw::simulation {

using namespace std::chrono_literals;

/// One seed's run in which copies move from node to node.
class MovingRun {
 public:
  MovingRun(std::uint64_t seed, Detail detail)
      : detail_(detail), world_(seed, detail.story), upgrader_(world_, seed) {
    if (seed % 3 == 0) world_.cluster.use_packets();
    if (detail.story) fmt::print("{}", describe(world_.scenario));
    world_.cluster.options.snapshot_interval = world_.scenario.snapshot_interval;
    world_.cluster.options.vacate_after = 600ms;
    world_.cluster.options.repair_after = 1200ms;
    world_.cluster.fabric.weather = world_.scenario.fair_weather;
    for (NodeId node = 0; node < world_.nodes(); ++node) {
      host(node).takes_copies = true;
      host(node).log_options = world_.scenario.log_options;
    }
    applies_left_ = seed % 4 == 1 ? 2 : 0;
    world_.cluster.start_all();
  }

  virtual ~MovingRun() = default;
  MovingRun(const MovingRun&) = delete;
  MovingRun& operator=(const MovingRun&) = delete;

  Outcome run() {
    const bool stopped = cause_moves() && finish();
    for (const sim::Happenings::Entry& halt : world_.cluster.happenings.halts)
      world_.outcome.fail("halt", "shard {} halted on node {}: {}", halt.shard, halt.node, halt.text);
    const std::vector<History> histories = chronicle_.histories();
    if (detail_.history) print_histories(world_, histories);
    check_histories(world_, histories, stopped);
    wiretap_.check(histories);
    upgrader_.check(histories);
    for (const auto& client : clients_) client->check(histories[client->shard()]);
    world_.count("simulated milliseconds", world_.now() / 1ms);
    return std::move(world_.outcome);
  }

 protected:
  /// Returns false once the run has failed.
  virtual bool cause_moves() = 0;

  sim::Host& host(NodeId node) { return world_.cluster.host(node); }

  bool await(const char* goal, const std::function<bool()>& reached) {
    for (const Time limit = world_.now() + patience; !reached(); world_.cluster.run_for(50ms)) {
      if (world_.now() <= limit) continue;
      world_.outcome.fail("liveness", "{} within {}:{}", goal, to_text(patience), survey(world_));
      return false;
    }
    return true;
  }

  /// A shard that needs a lost node waits for it, and so cannot be repaired.
  [[nodiscard]] bool needs_a_lost_node(const ShardSpec& shard) const {
    return shard.copies.size() < 3 || (shard.pinned && lost_.contains(shard.copies[0].node));
  }

  std::optional<protocol::ShardStatus> if_whole(const ShardSpec& shard) {
    const std::optional<NodeId> leader = world_.cluster.leader_of(shard.id);
    auto status = leader && !lost_.contains(*leader) ? status_of(world_, shard.id, *leader) : std::nullopt;
    if (!status || status->current_copies < shard.copies.size()) return std::nullopt;
    // The leader may not have noticed a restart yet.
    for (std::size_t copy = 0; copy < shard.copies.size(); ++copy) {
      const NodeId node = status->holders[copy];
      const auto its = status_of(world_, shard.id, node);
      if (!its || its->role == "recovering") return std::nullopt;
    }
    return status;
  }

  bool are_all_whole() {
    return std::ranges::all_of(
        world_.shards(), [&](const ShardSpec& shard) { return needs_a_lost_node(shard) || if_whole(shard); });
  }

  NodeId any_live_node() {
    NodeId node = world_.dice.below(world_.nodes());
    while (lost_.contains(node)) node = (node + 1) % world_.nodes();
    return node;
  }

  /// So that copies move to nodes which must fetch their modules.
  void maybe_apply() {
    if (applies_left_ == 0 || world_.dice.one_in(2)) return;
    --applies_left_;
    apply_at_random(world_, {.may_have_bugs = false, .dies = world_.dice.one_in(3)});
  }

  void restart(NodeId node) {
    maybe_apply();
    world_.say("node {} restarts", node);
    world_.dice.one_in(2) ? world_.cluster.kill(node) : world_.cluster.lose_power(node);
    world_.cluster.run_for(world_.dice.pick({0ms, 30ms, 200ms}));
    world_.cluster.start(node);
    world_.count("faults: restarts");
  }

  void pause(NodeId node) {
    world_.say("node {} pauses", node);
    host(node).pause();
    world_.cluster.run_for(world_.dice.pick({30ms, 200ms}));
    host(node).resume();
  }

  /// Until then, a second restart waits for the lost node, unless there are five copies.
  bool has_lost_its_places(NodeId node) {
    return std::ranges::all_of(world_.shards(), [&](const ShardSpec& shard) {
      if (needs_a_lost_node(shard) || shard.copies.size() == 5 || if_whole(shard)) return true;
      const std::optional<NodeId> leader = world_.cluster.leader_of(shard.id);
      const auto status = leader && leader != node ? status_of(world_, shard.id, *leader) : std::nullopt;
      return status && status->vacant == node;
    });
  }

  void silence(NodeId node) {
    world_.say("node {} is lost", node);
    world_.count("faults: lost nodes");
    lost_.insert(node);
    // One that is only frozen thaws at the end, with all that it believed.
    world_.dice.one_in(3) ? host(node).pause() : world_.cluster.lose_power(node);
  }

  bool lose(NodeId node) {
    maybe_apply();
    silence(node);
    world_.cluster.run_for(600ms);
    if (!await("not every place was vacated", [&] { return has_lost_its_places(node); })) return false;
    for (std::uint32_t left = world_.dice.below(4); left > 0; --left) {
      world_.cluster.run_for(world_.cluster.timeline.between(0ms, 1000ms));
      world_.dice.one_in(3) ? pause(any_live_node()) : restart(any_live_node());
    }
    return await("not every shard had all its copies again", [&] { return are_all_whole(); });
  }

  /// The survivors must find each other with nothing in memory, and one of them with nothing on its disk.
  bool upset_the_rest() {
    const NodeId wiped = any_live_node();
    const bool can_be_refilled = std::ranges::none_of(world_.shards(), [&](const ShardSpec& shard) {
      return needs_a_lost_node(shard) && host(wiped).volumes().contains(shard.id);
    });
    const bool everywhere = !can_be_refilled || world_.dice.one_in(2);
    world_.say("the power fails on {}, and node {} {} its disk", everywhere ? "every node" : "one node",
               wiped, can_be_refilled ? "loses" : "keeps");
    for (NodeId node = 0; node < world_.nodes(); ++node) {
      if (!lost_.contains(node) && (everywhere || node == wiped)) world_.cluster.lose_power(node);
    }
    if (can_be_refilled) host(wiped).replace_folder();
    world_.count(can_be_refilled ? "faults: wipes after a move" : "faults: power cuts after a move");
    for (NodeId node = 0; node < world_.nodes(); ++node) {
      if (!lost_.contains(node) && !host(node).running()) world_.cluster.start(node);
    }
    world_.cluster.run_for(600ms);
    return await("not every shard got over that", [&] { return are_all_whole(); });
  }

  [[nodiscard]] std::vector<NodeId> homes_of(const ShardSpec& shard) const {
    return world_.cluster.nodes().homes_of(shard.id, shard.copies).homes;
  }

  bool await_all_at_home() {
    const auto is_home = [&](const ShardSpec& shard) {
      const auto status = if_whole(shard);
      return status && std::ranges::is_permutation(status->holders, homes_of(shard));
    };
    const auto has_only_its_own = [&](NodeId node) {
      return std::ranges::all_of(host(node).volumes(), [&](const auto& volume) {
        return std::ranges::count(homes_of(world_.shards()[volume.first]), node) > 0;
      });
    };
    if (!await("not every copy went home", [&] { return std::ranges::all_of(world_.shards(), is_home); }))
      return false;
    return await("a spare kept its log", [&] {
      for (NodeId node = 0; node < world_.nodes(); ++node) {
        if (!lost_.contains(node) && !has_only_its_own(node)) return false;
      }
      return true;
    });
  }

  bool finish() {
    std::vector<Index> committed(world_.shards().size());
    const auto are_clients_satisfied = [&] {
      return std::ranges::all_of(
          clients_, [&](const auto& client) { return client->satisfied(committed[client->shard()]); });
    };
    if (!await("not every shard was healthy", [&] { return tend(world_); }) ||
        !await("not every client was served", are_clients_satisfied))
      return false;
    world_.cluster.attend_stops();
    StopPatience stop_patience{world_};
    if (!stop(world_, [&] { return world_.cluster.run_for(10ms), stop_patience.lasts(); }).complete) {
      world_.outcome.fail("liveness", "the federation did not stop:{}", survey(world_));
      return false;
    }
    for (const ShardSpec& shard : world_.shards()) committed[shard.id] = chronicle_.last_safe(shard.id);
    return await("not every subscriber had everything",
                 [&] { return hold_stop(world_), are_clients_satisfied(); });
  }

  Detail detail_;
  World world_;
  Upgrader upgrader_;
  Chronicle chronicle_{world_};
  Wiretap wiretap_{world_};
  std::vector<std::unique_ptr<Client>> clients_ = make_clients(world_);
  std::set<NodeId> lost_;
  int applies_left_ = 0;
};

}  // namespace tw::simulation
