#include "plan/losses.hpp"

#include <fmt/format.h>

#include <map>
#include <set>

#include "plan/threads.hpp"

namespace tw::plan {
namespace {

constexpr std::size_t most_threads_shown = 8;

/// By ShardId.
std::vector<double> work_of_shards(const Federation& federation, const Plan& plan) {
  const Topology topology{federation};
  const Traffic traffic = estimate_traffic(topology);
  Units shards;
  for (const ShardSpec& shard : plan.shards) shards.all.push_back({.realtime = shard.realtime});
  for (FederateId id = 0; id < topology.size(); ++id)
    shards.all[shards.of.emplace_back(plan.placements[id].shard)].load += traffic.load[id];
  return estimate_work(topology, shards, counting(plan.shards.size()));
}

class Forecast {
 public:
  Forecast(const Federation& federation, const Plan& plan)
      : plan_(plan), work_(work_of_shards(federation, plan)), held_(plan.cluster.nodes.size()) {
    for (const ShardSpec& shard : plan.shards) {
      for (const WorkerAddress copy : shard.copies) held_[copy.node].insert(shard.id);
      if (shard.realtime) calm_[shard.copies.front()] += work_[shard.id];
    }
  }

  /// Of the threads, it lists those that the loss leaves alone only `with_all`.
  [[nodiscard]] Loss of(std::string what, const std::set<NodeId>& lost, bool with_all) const {
    Loss loss{std::move(what)};
    std::set<ShardId> concerned;
    for (const NodeId node : lost) concerned.insert(held_[node].begin(), held_[node].end());
    std::map<WorkerAddress, double> loads;
    if (with_all) loads = calm_;
    const auto is_left = [&](WorkerAddress copy) { return !lost.contains(copy.node); };
    const auto can_lead = [&](WorkerAddress copy) {
      return is_left(copy) && plan_.cluster.nodes[copy.node].leads;
    };
    for (const ShardId id : concerned) {
      const ShardSpec& shard = plan_.shards[id];
      const auto leader = std::ranges::find_if(shard.copies, can_lead);
      if (shard.pinned && leader != shard.copies.begin()) {
        ++loss.pinned;
      } else if (leader == shard.copies.end() ||
                 2 * std::ranges::count_if(shard.copies, is_left) <= std::ssize(shard.copies)) {
        ++loss.stopped;
      } else if (shard.realtime && leader != shard.copies.begin()) {
        loads.try_emplace(*leader, calm_.contains(*leader) ? calm_.at(*leader) : 0).first->second +=
            work_[id];
      }
    }
    for (const auto& [thread, load] : loads) {
      if (is_left(thread))
        loss.threads.push_back({plan_.cluster.nodes[thread.node].name, thread.worker, load / thread_load});
    }
    std::ranges::stable_sort(loss.threads, std::greater{}, &Loss::Thread::load);
    return loss;
  }

 private:
  const Plan& plan_;
  std::vector<double> work_;
  std::vector<std::set<ShardId>> held_;  // By NodeId.
  std::map<WorkerAddress, double> calm_;
};

std::string outcome_text(const Loss& loss) {
  const auto shards = [](std::size_t count) {
    return fmt::format("{} shard{}", count, count == 1 ? "" : "s");
  };
  std::string text = loss.stopped == 0 ? "survived" : "NOT survived by " + shards(loss.stopped);
  if (loss.pinned > 0) text += fmt::format("; {} pinned there would wait", shards(loss.pinned));
  return text;
}

}  // namespace

Losses foresee_losses(const Federation& federation, const Plan& plan) {
  const Forecast forecast{federation, plan};
  Loss worst{"any one node"};
  std::map<std::string, std::set<NodeId>> racks;
  for (NodeId node = 0; node < plan.cluster.nodes.size(); ++node) {
    if (const std::string& rack = plan.cluster.nodes[node].rack; !rack.empty()) racks[rack].insert(node);
    const Loss loss = forecast.of({}, {node}, false);
    worst.stopped = std::max(worst.stopped, loss.stopped);
    worst.pinned = std::max(worst.pinned, loss.pinned);
    if (!loss.threads.empty() &&
        (worst.threads.empty() || loss.threads.front().load > worst.threads.front().load))
      worst.threads = {loss.threads.front()};
  }
  Losses losses{{std::move(worst)}};
  for (const auto& [rack, nodes] : racks) losses.all.push_back(forecast.of("rack " + rack, nodes, true));
  losses.survives_two_nodes = std::ranges::all_of(plan.shards, [&](const ShardSpec& shard) {
    const auto may_lead = [&](WorkerAddress copy) { return plan.cluster.nodes[copy.node].leads; };
    return shard.copies.size() >= 5 && std::ranges::count_if(shard.copies, may_lead) > 2;
  });
  return losses;
}

std::string losses_text(const Losses& losses) {
  std::string text;
  for (const Loss& loss : losses.all) {
    text += fmt::format("  losing {}: {}\n", loss.what, outcome_text(loss));
    for (const auto& [node, worker, load] :
         std::span{loss.threads}.first(std::min(loss.threads.size(), most_threads_shown))) {
      text += fmt::format("    {}, thread {}: {:.0f}% full{}\n", node, worker, 100 * load,
                          load > 1 ? ", so add threads or nodes" : "");
    }
    if (loss.threads.size() > most_threads_shown)
      text +=
          fmt::format("    and {} threads that are less full\n", loss.threads.size() - most_threads_shown);
  }
  return text + fmt::format("  losing any two nodes at once: {}\n",
                            losses.survives_two_nodes ? "survived" : "NOT survived");
}

}  // namespace tw::plan
