#include "node/proposal.hpp"

#include "change/change.hpp"
#include "module/load.hpp"
#include "node/logging.hpp"
#include "node/setup.hpp"

namespace tw::node {
namespace {

change::PackPart part_for(const Plan& plan, const std::string& name, const std::filesystem::path& pack) {
  const NodeId node = find_node(plan.cluster, name);
  change::PackPart part;
  const auto add = [&](const std::string& file) {
    part.files.push_back({file, folder::read_file(pack / file)});
  };
  add(folder::plan_file);
  add(name + ".part");
  for (const ShardSpec& shard : plan.shards) {
    if (std::ranges::count(shard.copies, node, &WorkerAddress::node) == 0) continue;
    add(change::seed_file(shard.id));
    add(change::pieces_file(shard.id));
  }
  if (std::filesystem::exists(pack / folder::packed_modules_file)) add(folder::packed_modules_file);
  add(change::manifest_file);
  return part;
}

}  // namespace

abi::Catalog load_modules(const change::Order& order, const std::filesystem::path& folder) {
  abi::Catalog all;
  for (const CodeId code : order.modules) {
    if (!folder::has_module(folder, code))
      throw Error("{} lacks the code {}", folder.filename().string(), code_name(code));
    const abi::Catalog its = module::load_kept(module::read_kept(folder::module_path(folder, code)));
    all.types.insert(all.types.end(), its.types.begin(), its.types.end());
  }
  return all;
}

change::Verdict propose(const change::Order& order, std::uint64_t proposal,
                        std::vector<change::Export> exports, const std::filesystem::path& folder,
                        const std::filesystem::path& pack) {
  const OfferedFiles offered{folder};
  change::Verdict verdict{.proposal = proposal};
  try {
    change::Options options{.drops = order.drops, .is_applied = true, .keepers = order.keeper_names()};
    for (const protocol::NodeEntry& node : order.nodes) {
      const auto is_its = [&](const change::Export& each) { return each.folder.node == node.name; };
      if (std::ranges::any_of(exports, is_its)) continue;
      options.without.push_back(node.name);
      spdlog::warn("the change goes on without {}, which can take it up later", node.name);
    }
    const config::Prepared after{.catalog = load_modules(order, folder), .plan = order.plan};
    protocol::GenerationEnd end = change::end_of(exports);
    std::filesystem::remove_all(pack);
    const auto [review, identity, starts, rooms] = change::combine(std::move(exports), after, pack, options);
    if (review.refused()) return {.obstacles = review.refusals(), .proposal = proposal};
    for (std::size_t node = 0; node < order.nodes.size(); ++node)
      folder::store(offered.path_of(change::part_name(order, proposal, node)),
                    part_for(order.plan, order.nodes[node].name, pack), order.id);
    folder::store(offered.path_of(change::result_name(order, proposal)),
                  change::Result{review.stop, review.edits, review.losses, review.kept}, order.id);
    for (const std::string& loss : review.allowed_losses()) spdlog::warn("the change drops {}", loss);
    end.stop = review.stop;
    end.next_starts = starts;
    verdict = {change::Verdict::Kind::made, {}, std::move(end), proposal};
  } catch (const std::exception& error) {
    offered.remove_all(change::prefix_of(order, proposal));
    verdict.obstacles = {error.what()};
  }
  std::filesystem::remove_all(pack);
  return verdict;
}

}  // namespace tw::node
