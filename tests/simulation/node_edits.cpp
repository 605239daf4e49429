#include "simulation/node_edits.hpp"

#include "apply/node_edit.hpp"
#include "simulation/moving_run.hpp"

namespace tw::simulation {
namespace {

class NodeEdits final : public MovingRun {
 public:
  using MovingRun::MovingRun;

 private:
  bool cause_moves() override {
    world_.cluster.run_for(300ms);
    if (!await("not every shard began", [&] { return are_all_whole(); })) return false;
    for (std::uint32_t left = 1 + world_.dice.below(4); left > 0; --left) {
      if (!edit_nodes()) return false;
      upset_the_moves();
      // Otherwise the next edit overtakes this one.
      if (world_.dice.one_in(2) && !settle()) return false;
    }
    if (!settle() || (world_.dice.one_in(3) && !upset_the_rest())) return false;
    world_.troubled = false;
    world_.say("the retired nodes return");
    for (const NodeId node : std::exchange(lost_, {}))
      host(node).running() ? host(node).resume() : world_.cluster.start(node);
    return await_all_at_home() && await("a lead did not go home", [&] {
             return std::ranges::all_of(world_.shards(), [&](const ShardSpec& shard) {
               return world_.cluster.leader_of(shard.id) == homes_of(shard).front();
             });
           });
  }

  [[nodiscard]] const tw::Cluster& all_nodes() const { return world_.cluster.nodes().cluster(); }

  /// Some shards are left out, as if they had not answered.
  apply::NodeEdit::Holders find_holders() {
    apply::NodeEdit::Holders holders;
    for (const ShardSpec& shard : world_.shards()) {
      const std::optional<NodeId> leader = world_.cluster.leader_of(shard.id);
      const auto status = leader ? status_of(world_, shard.id, *leader) : std::nullopt;
      if (!status || !status->serving) continue;
      const std::vector<NodeId>& nodes = status->holders;
      for (const NodeId node : nodes) {
        const auto is_beside_it = [&](NodeId other) { return !all_nodes().may_share_a_shard(node, other); };
        if (std::ranges::count_if(nodes, is_beside_it) > (nodes.size() == 5 ? 2 : 1))
          world_.outcome.fail("racks", "too many copies of shard {} share a rack", shard.id);
      }
      if (!world_.dice.one_in(8)) holders[shard.id] = nodes;
    }
    return holders;
  }

  apply::NodeEdit draft(const tw::Cluster& filed) {
    std::vector<double> loads;
    for (const ShardSpec& shard : world_.shards())
      loads.push_back(static_cast<double>(shard.federates.size()));
    return {world_.cluster.plan(), world_.cluster.nodes().list(), filed, loads, find_holders()};
  }

  bool edit_nodes() {
    tw::Cluster filed = all_nodes().without_retired();
    const std::size_t before = filed.nodes.size();
    for (std::uint32_t added = 0, count = world_.dice.pick({0, 1, 1, 1, 3}); added < count; ++added) {
      filed.nodes.push_back({.name = fmt::format("new{}", world_.nodes() + added),
                             .threads = world_.dice.pick({auto_threads, 1U, 2U}),
                             .rack = world_.dice.pick({"", "east", "west"})});
    }
    std::vector<NodeId> retired;
    for (std::uint32_t left = world_.dice.pick({0, 1, 1, 3}); left > 0; --left) {
      tw::Cluster fewer = filed;
      const auto gone = fewer.nodes.begin() + world_.dice.below(before - retired.size());
      const NodeId node = all_nodes().find(gone->name);
      fewer.nodes.erase(gone);
      if (!draft(fewer).obstacles().empty()) continue;
      filed = fewer;
      retired.push_back(node);
    }
    if (!retired.empty() && world_.dice.one_in(3) && !lose_before_retiring(retired.front())) return false;
    const apply::NodeEdit edit = draft(filed);
    const bool can_move = world_.shards()[world_.cluster.decider()].copies.size() >= 3;
    if (can_move && !edit.obstacles().empty()) world_.outcome.fail("edit", "{}", edit.obstacles().front());
    return edit.differences().empty() || !edit.obstacles().empty() || decide(edit);
  }

  bool lose_before_retiring(NodeId node) {
    if (!settle()) return false;
    silence(node);
    world_.cluster.run_for(world_.dice.pick({600ms, 2500ms}));
    return await("not every place was vacated", [&] { return has_lost_its_places(node); });
  }

  bool decide(const apply::NodeEdit& edit) {
    for (const std::string& line : apply::summarize(edit.differences())) world_.say("{}", line);
    world_.count("edits of the nodes");
    const NodeId first_new = world_.nodes();
    const bool is_decided = await("the edit was not decided", [&] {
      world_.cluster.ask(world_.cluster.decider(), protocol::EditNodes{edit.list()});
      return world_.cluster.nodes().list().version == edit.list().version;
    });
    if (const auto leader = world_.cluster.leader_of(world_.cluster.decider());
        leader && world_.dice.one_in(4))
      restart(*leader);
    world_.cluster.run_for(world_.dice.pick({0ms, 0ms, 1500ms}));
    for (NodeId node = first_new; node < world_.nodes(); ++node) {
      host(node).log_options = world_.scenario.log_options;
      host(node).probe = host(0).probe;
      world_.cluster.start(node);
    }
    return is_decided;
  }

  void upset_the_moves() {
    for (std::uint32_t left = world_.dice.below(5); left > 0; --left) {
      world_.cluster.run_for(world_.cluster.timeline.between(0ms, 1200ms));
      find_holders();
      if (!world_.dice.one_in(8)) {
        world_.dice.one_in(3) ? pause(any_live_node()) : restart(any_live_node());
        continue;
      }
      world_.say("the power fails on every node");
      for (NodeId node = 0; node < world_.nodes(); ++node) {
        if (!lost_.contains(node)) world_.cluster.lose_power(node);
      }
      for (NodeId node = 0; node < world_.nodes(); ++node) {
        if (!lost_.contains(node)) world_.cluster.start(node);
      }
    }
  }

  /// A retired node ends once it has no copy.
  bool settle() {
    if (!await_all_at_home()) return false;
    for (const NodeId node : world_.cluster.nodes().list().retired) {
      if (lost_.insert(node).second) world_.cluster.kill(node);
    }
    return true;
  }
};

}  // namespace

Outcome run_with_node_edits(std::uint64_t seed, Detail detail) { return NodeEdits{seed, detail}.run(); }

}  // namespace tw::simulation
