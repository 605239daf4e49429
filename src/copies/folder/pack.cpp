#include "folder/pack.hpp"

#include "folder/files.hpp"
#include "model/node_map.hpp"

namespace tw::folder {
namespace {

namespace fs = std::filesystem;

/// A Cluster as format 3 had it, so that a plan without racks keeps its fingerprint.
struct CoveredCluster {
  struct Node {
    std::string name;
    std::string host{};
    std::uint16_t port = 0;
    std::uint32_t threads = 0;
    std::uint16_t web_port = 0;
  };
  std::vector<Node> nodes;
  std::uint32_t copies = 0;
  Duration hop{};
  Duration reserve{};
  Duration max_skew{};
};

fs::path part_file(const fs::path& pack, const std::string& node_name) {
  return pack / (node_name + ".part");
}

}  // namespace

std::uint64_t fingerprint_without_names(const Plan& plan) {
  const Cluster& whole = plan.cluster;
  CoveredCluster cluster{{}, whole.copies, whole.hop, whole.reserve, whole.max_skew};
  for (const NodeSpec& node : whole.nodes)
    cluster.nodes.push_back({.name = node.name, .threads = node.threads});
  std::vector<Budget> budgets = plan.budgets;
  for (Budget& budget : budgets) budget.location = {};

  std::uint64_t sum = 0;
  const auto cover = [&](const auto& part) { sum = storage::checksum(to_bytes(part), sum); };
  cover(plan.name);
  cover(cluster);
  for (ShardSpec shard : plan.shards) {
    for (FederateSpec& federate : shard.federates) {
      federate.time_limit = {};
      federate.row = {};
    }
    Bytes covered;
    for_each_stored_field(shard, 2, [&](const auto& field) { encode(covered, field); });
    sum = storage::checksum(covered, sum);
  }
  cover(plan.placements);
  cover(budgets);
  cover(plan.plain_math);
  for (const NodeSpec& node : whole.nodes) {
    if (!node.rack.empty()) cover(node.name + '/' + node.rack);
    if (!node.leads) cover(node.name + " leads nothing");
  }
  return sum;
}

std::vector<ShardSpec> spare_shards(const Plan& plan, NodeId node) {
  const NodeMap nodes{plan.cluster};
  std::vector<ShardSpec> shards;
  for (const ShardSpec& shard : plan.shards) {
    if (std::ranges::count(nodes.homes_of(shard.id, shard.copies).spares, node) > 0) shards.push_back(shard);
  }
  return shards;
}

// A node runs the plan's names without asking, so no folder may be made with others.
std::uint64_t fingerprint(const Plan& plan, const ModuleList& modules) {
  std::uint64_t sum = fingerprint_without_names(plan);
  for (const ShardSpec& shard : plan.shards) {
    for (const Facts& facts : shard.facts) {
      for (const Fact& fact : facts) {
        if (!fact.port.empty()) sum = storage::checksum(to_bytes(fact), sum);
      }
    }
  }
  for (const TypeCode& first : modules.first) sum = storage::checksum(to_bytes(first), sum);
  return sum;
}

Packer::Packer(const Plan& plan, const Modules& modules)
    : Packer(plan, fingerprint(plan, modules.list), modules) {}

Packer::Packer(const Plan& plan, std::uint64_t stored_fingerprint, Modules modules)
    : plan_(plan),
      fingerprint_(stored_fingerprint),
      modules_(modules.list.first.empty() ? nullptr : std::make_shared<const Modules>(std::move(modules))),
      whole_(std::make_shared<const Bytes>(pack_bytes(to_bytes(plan), fingerprint_))),
      legend_(make_legend(plan)),
      shards_of_(plan.cluster.nodes.size()) {
  for (const ShardSpec& shard : plan.shards) {
    for (const WorkerAddress copy : shard.copies) shards_of_.at(copy.node).push_back(shard.id);
  }
}

Kit Packer::kit_for(NodeId node, const KnownNodes& known) const {
  if (node >= shards_of_.size() + known.list.added.size()) throw Error("the plan has no node {}", node);
  Kit kit{{plan_.name, fingerprint_, node, plan_.cluster, {}, legend_, plan_.plain_math, stops_},
          whole_,
          known,
          modules_};
  kit.part.spares = spare_shards(plan_, node);
  if (node >= shards_of_.size()) return kit;
  for (const ShardId shard : shards_of_[node]) kit.part.shards.push_back(plan_.shards[shard]);
  return kit;
}

void Packer::write(const fs::path& pack) const {
  storage::make_directory(pack);
  write_file(pack / plan_file, *whole_);
  if (modules_) store(pack / packed_modules_file, *modules_, fingerprint_);
  for (NodeId node = 0; node < shards_of_.size(); ++node)
    store(part_file(pack, plan_.cluster.nodes[node].name), kit_for(node).part, 0);
}

Kit read_kit(const fs::path& pack, const std::string& node_name) {
  const fs::path file = part_file(pack, node_name);
  Kit kit{load<NodePlan>(file, 0), std::make_shared<const Bytes>(read_file(pack / plan_file))};
  const std::vector<NodeSpec>& nodes = kit.part.cluster.nodes;
  if (kit.part.node >= nodes.size() || nodes[kit.part.node].name != node_name)
    throw Error("{} is the part of another node", file.string());
  if (!storage::unseal_body(*kit.whole, kit.part.plan_fingerprint, (pack / plan_file).string()))
    throw Error("{} is damaged, or is not the plan that {} was cut from", (pack / plan_file).string(),
                file.string());
  if (fs::exists(pack / packed_modules_file))
    kit.modules =
        std::make_shared<const Modules>(load<Modules>(pack / packed_modules_file, kit.part.plan_fingerprint));
  return kit;
}

Modules read_modules(const fs::path& pack, std::uint64_t plan_fingerprint) {
  return fs::exists(pack / packed_modules_file) ? load<Modules>(pack / packed_modules_file, plan_fingerprint)
                                                : modules_in(pack);
}

Plan read_plan(const fs::path& pack, std::uint64_t plan_fingerprint) {
  return load<Plan>(pack / plan_file, plan_fingerprint);
}

}  // namespace tw::folder
