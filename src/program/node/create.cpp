#include "node/create.hpp"

#include <boost/algorithm/hex.hpp>
#include <set>

#include "change/cut_restore.hpp"
#include "config/load.hpp"
#include "node/fit.hpp"
#include "node/join.hpp"
#include "node/setup.hpp"
#include "os/system_clock.hpp"
#include "storage/fresh_mount.hpp"

namespace tw::node {
namespace {

using namespace std::chrono_literals;

folder::Identity choose_identity(const InitOptions& options, std::uint64_t plan_fingerprint, bool all_here) {
  if (options.join.empty() && options.replace.empty()) {
    const Duration start_in = options.start_in.value_or(all_here ? Duration{2s} : 2min);
    return folder::new_identity(plan_fingerprint, (os::wall_time() + start_in).count());
  }
  const folder::Identity identity = parse_ticket(options.join.empty() ? options.replace : options.join);
  if (identity.plan_fingerprint != plan_fingerprint) {
    throw Error(
        "these files give another plan than the ticket's. Use the same federation file, cluster file, "
        "module and version of tagwarden as when the federation was created, before any `apply`. Or, with "
        "--replace, leave the federation file out, so that the running nodes are asked, or give --pack "
        "a folder that holds the file `plan` from any other node's folder");
  }
  // A folder that claims to be new would vote at once, and could outvote the copy that has the history.
  if (!options.join.empty() && os::wall_time().count() > identity.origin_ns) {
    throw Error(
        "this federation's start has passed, so it may have a history already. Use --replace for this "
        "node, or create the federation again with a longer --start-in");
  }
  return identity;
}

std::vector<folder::Kit> kits_from(const folder::Packer& packer, const std::set<NodeId>& nodes,
                                   const KnownNodes& known = {}) {
  std::vector<folder::Kit> kits;
  kits.reserve(nodes.size());
  for (const NodeId node : nodes) kits.push_back(packer.kit_for(node, known));
  return kits;
}

std::vector<folder::Kit> gather_kits(const InitOptions& options, const Cluster& cluster,
                                     const std::set<NodeId>& nodes) {
  if (!options.federation.empty()) {
    const config::Prepared prepared = config::prepare(options.federation, cluster);
    return kits_from(folder::Packer{prepared.plan, folder::modules_of(prepared.catalog)}, nodes);
  }
  // Every node's folder has the whole plan, so a replacement needs no pack that somebody has kept.
  if (!options.replace.empty()) {
    const std::uint64_t fingerprint = parse_ticket(options.replace).plan_fingerprint;
    const Plan plan = folder::read_plan(options.pack, fingerprint);
    const KnownNodes known =
        folder::is_data_folder(options.pack) ? folder::FolderView{options.pack}.load_nodes() : KnownNodes{};
    const Cluster all = with_nodes(plan.cluster, known.list);
    require_fit(cluster, all);
    std::set<NodeId> numbers;
    for (const NodeId node : nodes) {
      const std::string& name = cluster.nodes[node].name;
      if (all.find(name) == none) throw Error("{} knows of no node {}", options.pack.string(), name);
      numbers.insert(all.find(name));
    }
    std::vector<folder::Kit> kits = kits_from(folder::Packer{plan, fingerprint}, numbers, known);
    const auto modules =
        std::make_shared<const folder::Modules>(folder::read_modules(options.pack, fingerprint));
    for (folder::Kit& kit : kits) kit.modules = modules;
    return kits;
  }
  std::vector<folder::Kit> kits;
  for (const NodeId node : nodes) {
    kits.push_back(folder::read_kit(options.pack, cluster.nodes[node].name));
    require_fit(cluster, kits.back().part.cluster);
    kits.back().whole = kits.front().whole;
    kits.back().modules = kits.front().modules;
  }
  return kits;
}

}  // namespace

std::string to_ticket(const folder::Identity& identity) {
  std::string ticket;
  boost::algorithm::hex_lower(to_bytes(identity), std::back_inserter(ticket));
  return ticket;
}

folder::Identity parse_ticket(const std::string& ticket) {
  try {
    Bytes bytes;
    boost::algorithm::unhex(ticket, std::back_inserter(bytes));
    return from_bytes<folder::Identity>(bytes);
  } catch (const std::exception&) {
    throw Error("\"{}\" is not a ticket: that is the 80 hexadecimal digits that `tagwarden init` prints",
                ticket);
  }
}

std::string describe_missing_folder(const std::filesystem::path& path) {
  return path.string() +
         " is not a node's data folder. `tagwarden init` creates one for a new federation, and "
         "`tagwarden init --replace` one that stands in for a lost disk";
}

folder::Identity init(const InitOptions& options) {
  change::refuse_cut_restore(options.data);
  const Cluster cluster = config::read_cluster(options.cluster);
  std::vector<std::string> names = options.names;
  if (names.empty()) std::ranges::transform(cluster.nodes, std::back_inserter(names), &NodeSpec::name);
  for (const std::string& name : names) {
    const std::filesystem::path path = options.data / name;
    if (!storage::is_vacant(path)) {
      throw Error("{} is not empty, and init overwrites nothing", path.string());
    }
  }

  // The running nodes also know one that is being retired, which the cluster file no longer has.
  if (options.federation.empty() && options.pack.empty()) {
    const folder::Identity identity = parse_ticket(options.replace);
    for (const std::string& name : options.names)
      replace_from_running_nodes({.cluster = options.cluster, .data = options.data, .name = name}, identity);
    return identity;
  }
  std::set<NodeId> nodes;
  for (const std::string& name : names) nodes.insert(find_node(cluster, name));
  const std::vector<folder::Kit> kits = gather_kits(options, cluster, nodes);
  const folder::Identity identity =
      choose_identity(options, kits.front().part.plan_fingerprint, nodes.size() == cluster.nodes.size());
  const auto create =
      options.replace.empty() ? folder::DataFolder::create : folder::DataFolder::create_replacement;
  storage::make_directory(options.data);
  for (const folder::Kit& kit : kits) create(options.data / kit.node_name(), kit, identity);
  return identity;
}

}  // namespace tw::node
