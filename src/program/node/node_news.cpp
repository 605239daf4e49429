#include "node/node_news.hpp"

#include "node/logging.hpp"

namespace tw::node {
namespace {

std::vector<const ShardSpec*> load_new_shards(const NodeList& list, Setup& setup, const Holdings& holdings) {
  std::vector<const ShardSpec*> loaded;
  std::optional<Plan> plan;
  for (const ShardHomes& shard : list.shards) {
    if (!shard.may_go_to(setup.station.node) || holdings.worker_of(shard.shard)) continue;
    if (!plan) plan = setup.folder.load_plan();
    if (const ShardSpec* spec = setup.add_spare(std::move(plan->shards.at(shard.shard)))) {
      loaded.push_back(spec);
    } else if (std::ranges::count(shard.homes, setup.station.node) > 0) {
      spdlog::warn("shard {} is to move here, but this process runs no Python. Restart the node",
                   shard.shard);
    }
  }
  return loaded;
}

}  // namespace

void take_up(const KnownNodes& known, Setup& setup, Holdings& holdings, containment::Containment& containment,
             std::map<std::uint32_t, WorkerThread>& workers) {
  const NodeMap nodes = setup.map_of(known);
  const std::vector<const ShardSpec*> loaded = load_new_shards(known.list, setup, holdings);
  try {
    setup.folder.store_nodes(known);
  } catch (const storage::DiskFull& full) {
    spdlog::warn("its next start must ask for the list of nodes again: {}", full.what());
  }
  if (known.list.version > setup.station.nodes.get()->list().version)
    spdlog::info("has version {} of the list of nodes", known.list.version);
  setup.station.nodes.set(nodes);
  std::map<std::uint32_t, std::vector<const ShardSpec*>> by_worker;
  for (const ShardSpec* spec : loaded) {
    const std::uint32_t worker = nodes.worker_on(setup.station.node, spec->copies).worker;
    containment.watch_over(*spec);
    holdings.expect(*spec, worker);
    by_worker[worker].push_back(spec);
  }
  for (auto& [number, worker] : workers) worker.follow_nodes(std::move(by_worker[number]));
}

}  // namespace tw::node
