#include "node/setup.hpp"

#include <malloc.h>

#include "change/misfits.hpp"
#include "config/load.hpp"
#include "net/listener.hpp"
#include "node/arithmetic.hpp"
#include "node/fit.hpp"
#include "node/identity.hpp"
#include "node/logging.hpp"
#include "os/system_clock.hpp"
#include "shard/clock/clock_check.hpp"
#include "storage/sealed.hpp"

namespace tw::node {
namespace {

std::optional<LastStart> last_start_of(const containment::Legacy& legacy) {
  if (legacy.last_start().empty()) return std::nullopt;
  return from_bytes<LastStart>(legacy.last_start());
}

void warn_of_fallback(std::string_view what, const std::exception& refusal) {
  spdlog::warn("nobody asked for this restart, so it keeps the {} that it had. The files are refused: {}",
               what, refusal.what());
}

Cluster choose_cluster(const Options& options, const std::optional<LastStart>& last) {
  if (!last) return config::read_cluster(options.cluster);
  try {
    Cluster cluster = config::read_cluster(options.cluster);
    require_fit(cluster, last->cluster);
    // Its new address may be that of a host to which it has yet to be moved.
    cluster.nodes[find_node(cluster, options.name)] =
        last->cluster.nodes[find_node(last->cluster, options.name)];
    return cluster;
  } catch (const Error& refusal) {
    warn_of_fallback("cluster", refusal);
    return last->cluster;
  }
}

net::Station locate(const Options& options, const std::optional<LastStart>& last) {
  net::Station station{.cluster = choose_cluster(options, last)};
  station.node = find_node(station.cluster, options.name);
  if (auto credentials = load_credentials(options)) station.secure_with(std::move(credentials));
  return station;
}

folder::DataFolder lock_folder(const Options& options) {
  const std::filesystem::path path = options.data / options.name;
  if (!folder::is_data_folder(path)) {
    throw Error(
        "{} is not a node's data folder. `tagwarden init` creates one for a new federation, and "
        "`tagwarden init --replace` one that stands in for a lost disk",
        path.string());
  }
  return folder::DataFolder{path, {.node_name = options.name}};
}

/// Debian's /etc/hosts gives a machine's own name the address 127.0.1.1.
void warn_if_out_of_reach(const std::string& listen_host, const Cluster& cluster) {
  boost::system::error_code is_a_name;
  boost::asio::ip::make_address(listen_host, is_a_name);
  const auto elsewhere = [&](const NodeSpec& node) { return node.host != listen_host; };
  if (is_a_name && listen_host != "localhost" && std::ranges::any_of(cluster.nodes, elsewhere) &&
      net::is_loopback(listen_host)) {
    spdlog::warn("{} is a loopback address here, so no other host can call. Mend /etc/hosts, or use --listen",
                 listen_host);
  }
}

/// A node that has no Python shard may have no Python.
bool can_run(const Setup& setup, const ShardSpec& spare, const abi::Catalog& catalog) {
  return (!spare.runs_python() || std::ranges::any_of(setup.shards, &ShardSpec::runs_python)) &&
         change::misfits(std::span{&spare, 1}, catalog).empty();
}

void claim_names(Setup& setup, const abi::Catalog& catalog) {
  std::vector<const ShardSpec*> leadable;
  for (const ShardSpec& shard : setup.shards) {
    if (!shard.pinned || shard.copies.front().node == setup.station.node) leadable.push_back(&shard);
  }
  for (const ShardSpec& spare : setup.spares) {
    if (!spare.pinned && can_run(setup, spare, catalog)) leadable.push_back(&spare);
  }
  setup.names.claim(catalog, leadable);
}

Code load_files(const Options& options, const Setup& setup, const Cluster& planned) {
  Code code;
  if (options.federation.empty()) {
    require_fit(setup.station.cluster, planned);
    code.catalog = load_fitting_module(options.modules, setup.shards);
  } else {
    code = load_fitting(options.federation, setup.station.cluster, setup.folder.load_plan(),
                        std::ranges::any_of(setup.shards, &ShardSpec::runs_python));
  }
  return code;
}

Code load_files_or_release(const Options& options, const Setup& setup, const Cluster& planned) {
  try {
    Code code = load_files(options, setup, planned);
    if (!setup.release || !setup.release->replaces(code.catalog)) return code;
  } catch (const Error& refusal) {
    if (!setup.release) throw;
    spdlog::debug("{}", refusal.what());
  }
  spdlog::info(
      "its files are not those of the last `apply --stop`, so it runs the modules which that brought");
  const bool runs_python = std::ranges::any_of(setup.shards, &ShardSpec::runs_python);
  return {load_release(setup.release->modules, setup.folder.path(), home_of_code(options), runs_python)};
}

Code load_code(const Options& options, Setup& setup, const Cluster& planned) {
  Code code = load_files_or_release(options, setup, planned);
  if (!code.live_edits.empty()) {
    spdlog::warn(
        "{} was edited after the federation was created: {}. A start changes no setting. Those of the last "
        "`tagwarden apply` stay in force, and `apply --dry-run` shows whether the file has others",
        options.federation.string(), code.live_edits.front());
  }
  claim_names(setup, code.catalog);
  if (setup.last_start && !setup.names.claimant().may_run_all())
    throw Error("the modules have new enumerators, which only `restart` or a start by hand may add");
  folder::keep_code(setup.folder, code.catalog);
  return code;
}

Code choose_code(const Options& options, Setup& setup, const Cluster& planned) {
  try {
    return load_code(options, setup, planned);
  } catch (const std::exception& refusal) {
    if (!setup.last_start) throw;
    warn_of_fallback("code and time limits", refusal);
    Code code{load_again(setup.last_start->modules, setup.folder.path()), setup.last_start->time_limits};
    claim_names(setup, code.catalog);
    return code;
  }
}

/// An operator's consent is for the code that was started with it, and ends for good with other code.
std::vector<CodeId> choose_stood_in_for(const Options& options, const abi::Catalog& catalog,
                                        containment::Legacy& legacy) {
  if (options.stands_in_for.empty()) return {};
  CodeId all = unknown_code;
  for (const LastStart::Module& module : modules_of(catalog)) all += module.id;
  if (legacy.note_code(all)) return options.stands_in_for;
  spdlog::info("--stand-in-for no longer counts, since this node has had other code since it was given");
  return {};
}

void set_time_limits(std::vector<ShardSpec>& shards, const std::vector<Duration>& limits) {
  if (limits.empty()) return;
  for (ShardSpec& shard : shards) {
    for (FederateSpec& federate : shard.federates) federate.time_limit = limits[federate.id];
  }
}

std::vector<Fault> read_faults(const Options& options, const Plan& plan) {
  std::vector<Fault> faults;
  for (const std::string& spec : options.faults) {
    faults.push_back(parse_fault(spec, options.resume_at.value_or(Time{}), plan));
    if (faults.back().by_signal())
      throw Error("the fault \"{}\" is one that only `tagwarden up` can cause", spec);
  }
  return faults;
}

}  // namespace

std::string choose_host(const Options& options, const NodeSpec& self) {
  const std::string& host = options.listen.empty() ? self.host : options.listen;
  if (!identity_of(options).empty() || net::is_loopback(host)) return host;
  throw Error(
      "{} would listen on {}, which is not a loopback address, and that needs certificates. Make them with "
      "`tagwarden certify --cluster {}`",
      self.name, host, options.cluster.string());
}

void identify(net::Station& station, const folder::Identity& identity) {
  station.federation = from_bytes<std::uint64_t>(ByteView{identity.id}.first(sizeof(std::uint64_t)));
  station.plan =
      storage::checksum(to_bytes(identity), 0);  // A change may end in a plan that it has had before.
  station.generation = identity.generation;
  station.origin = Duration{identity.origin_ns};
}

std::filesystem::path home_of_code(const Options& options) {
  return (options.federation.empty() ? options.modules.at(0) : options.federation).parent_path();
}

NodeId find_node(const Cluster& cluster, const std::string& name) {
  const auto found = std::ranges::find(cluster.nodes, name, &NodeSpec::name);
  if (found == cluster.nodes.end()) throw Error("the cluster file has no node named \"{}\"", name);
  return static_cast<NodeId>(found - cluster.nodes.begin());
}

Setup::Setup(const Options& options, containment::Legacy& legacy)
    : last_start(last_start_of(legacy)),
      station(locate(options, last_start)),
      folder(lock_folder(options)),
      listen_host(choose_host(options, station.cluster.nodes[station.node])) {
  warn_if_out_of_reach(listen_host, station.cluster);
  identify(station, folder.identity());
  folder::NodePlan part = folder.load_node_plan();
  shards = std::move(part.shards);
  spares = std::move(part.spares.value());
  name = std::move(part.name);
  legend = std::move(part.legend);
  stops = std::move(part.stops);
  station.cluster.take_threads_from(part.cluster);
  Code code = choose_code(options, *this, part.cluster);
  catalog = std::move(code.catalog);
  std::erase_if(spares, [this](const ShardSpec& spare) { return !can_run(*this, spare, catalog); });
  set_time_limits(shards, code.time_limits);
  set_time_limits(spares, code.time_limits);
  legacy.set_start(to_bytes(LastStart{station.cluster, modules_of(catalog), std::move(code.time_limits)}));
  last_start.reset();
  codes.emplace(catalog,
                folder::KeptCode::Options{.folders = {folder.path()},
                                          .stood_in_for = choose_stood_in_for(options, catalog, legacy),
                                          .notes_use = true,
                                          .warn = [](const std::string& text) { spdlog::warn("{}", text); }});
  if (!options.faults.empty()) faults = read_faults(options, folder.load_plan());
  ::malloc_trim(0);  // The rest of the federation is not needed again.

  station.correction = [this] { return clock.correction(); };
  // Before any worker starts, since one may have no peer of its own.
  for (const ShardSpec& shard : shards)
    clock.declare(shard.max_skew, !shard::clock_witnesses(shard, station.node).empty());
  station.met_far_clock = [this](NodeId peer, Time wall, Duration bound) {
    const Duration now = os::read_clock(CLOCK_MONOTONIC);
    clock.hear_of_far_clock({.node = peer, .wall = {wall - now, bound}, .heard_at = now});
  };
  station.now = [this, ahead = options.ahead] {
    const Time now = os::wall_time() - station.origin + ahead;
    return now + conditions_at(faults, station.node, now).skew.step;
  };
  station.warn = [](const std::string& text) { spdlog::warn("{}", text); };
  settle_arithmetic(station, folder, shards);
  clock.set_host(boot_id(options.name), options.ahead);
  clock_record.emplace(folder.path(), clock, station.origin - options.ahead);
}

std::vector<const ShardSpec*> Setup::possible_shards() const {
  std::vector<const ShardSpec*> all;
  all.reserve(shards.size() + spares.size());
  for (const ShardSpec& shard : shards) all.push_back(&shard);
  for (const ShardSpec& spare : spares) all.push_back(&spare);
  return all;
}

std::vector<CodeId> Setup::modules_so_far() const {
  std::vector<CodeId> all = release ? release->replaced : std::vector<CodeId>{};
  for (const LastStart::Module& module : modules_of(catalog)) all.push_back(module.id);
  return all;
}

Plan Setup::load_plan() const {
  Plan plan = folder.load_plan();
  plan.cluster = station.cluster;
  return plan;
}

}  // namespace tw::node
