#include "node/setup.hpp"

#include <malloc.h>

#include "change/misfits.hpp"
#include "config/load.hpp"
#include "net/listener.hpp"
#include "node/arithmetic.hpp"
#include "node/create.hpp"
#include "node/fit.hpp"
#include "node/identity.hpp"
#include "node/logging.hpp"
#include "os/boot.hpp"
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
    std::erase_if(cluster.nodes, [&](const NodeSpec& node) { return node.name == options.name; });
    if (const NodeId self = last->cluster.find(options.name); self != none)
      cluster.nodes.push_back(last->cluster.nodes[self]);
    return cluster;
  } catch (const Error& refusal) {
    warn_of_fallback("cluster", refusal);
    return last->cluster;
  }
}

net::Station secured_station(const Options& options, const Cluster& filed) {
  // A node that is being retired may be missing from the file, and must still hand its copies over.
  if (!folder::is_data_folder(options.data / options.name)) find_node(filed, options.name);
  net::Station station;
  if (auto credentials = load_credentials(options)) station.secure_with(std::move(credentials));
  return station;
}

folder::DataFolder lock_folder(const Options& options) {
  const std::filesystem::path path = options.data / options.name;
  if (!folder::is_data_folder(path)) throw Error("{}", describe_missing_folder(path));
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
  return (!spare.runs_python() || setup.runs_python) &&
         change::misfits(std::span{&spare, 1}, catalog).empty();
}

void claim_names(Setup& setup, const abi::Catalog& catalog) {
  std::vector<const ShardSpec*> possible;
  possible.reserve(setup.shards.size());
  for (const ShardSpec& shard : setup.shards) possible.push_back(&shard);
  for (const ShardSpec& spare : setup.spares) {
    if (can_run(setup, spare, catalog)) possible.push_back(&spare);
  }
  setup.claim_names(catalog, std::move(possible));
}

Code load_files(const Options& options, const Setup& setup) {
  Code code;
  if (options.federation.empty()) {
    code.catalog = load_fitting_module(options.modules, setup.shards);
  } else {
    code = load_fitting(options.federation, setup.folder.load_plan(), setup.runs_python);
  }
  return code;
}

Code load_files_or_release(const Options& options, Setup& setup) {
  const auto of_host = [&] { return load_files(options, setup); };
  offer_unused_modules(setup.folder.path(), {});
  if (!setup.release) return of_host();
  if (auto code = load_unless_replaced(*setup.release, setup.folder.path(), setup.shards, of_host))
    return std::move(*code);
  spdlog::info(
      "an `apply` or a restore has replaced its files, so it runs the modules that this generation began "
      "with");
  return {
      load_release(setup.release->modules, setup.folder.path(), home_of_code(options), setup.runs_python)};
}

Code load_code(const Options& options, Setup& setup) {
  require_fit(setup.filed, setup.station.nodes.get()->cluster());
  Code code = load_files_or_release(options, setup);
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

Code choose_code(const Options& options, Setup& setup) {
  try {
    return load_code(options, setup);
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

void set_time_limits(ShardSpec& shard, const std::vector<Duration>& limits) {
  if (limits.empty()) return;
  for (FederateSpec& federate : shard.federates) federate.time_limit = limits[federate.id];
}

std::vector<Fault> read_faults(const Options& options, Plan plan, const Cluster& cluster) {
  plan.cluster = cluster;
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
      filed(choose_cluster(options, last_start)),
      station(secured_station(options, filed)),
      folder(lock_folder(options)) {
  folder::NodePlan part = folder.load_node_plan();
  planned = std::move(part.cluster);
  station.node = folder.node();
  station.nodes.set(map_of(known));
  const Cluster cluster = station.nodes.get()->cluster();
  listen_host = choose_host(options, cluster.nodes[station.node]);
  warn_if_out_of_reach(listen_host, cluster);
  identify(station, folder.identity());
  shards = std::move(part.shards);
  spares = std::move(part.spares.value());
  name = std::move(part.name);
  legend = std::move(part.legend);
  stops = std::move(part.stops);
  runs_python = is_to_hold(&ShardSpec::runs_python);
  filed.take_threads_from(cluster);
  Code code = choose_code(options, *this);
  catalog = std::move(code.catalog);
  time_limits = std::move(code.time_limits);
  std::erase_if(spares, [this](const ShardSpec& spare) { return !can_run(*this, spare, catalog); });
  for (ShardSpec& shard : shards) set_time_limits(shard, time_limits);
  for (ShardSpec& spare : spares) set_time_limits(spare, time_limits);
  legacy.set_start(to_bytes(this_start()));
  last_start.reset();
  codes.emplace(catalog,
                folder::KeptCode::Options{.folders = {folder.path()},
                                          .stood_in_for = choose_stood_in_for(options, catalog, legacy),
                                          .notes_use = true,
                                          .warn = [](const std::string& text) { spdlog::warn("{}", text); }});
  if (!options.faults.empty()) faults = read_faults(options, folder.load_plan(), cluster);
  ::malloc_trim(0);  // The rest of the federation is not needed again.

  station.correction = [this] { return clock.correction(); };
  // Before any worker starts, since one may have no peer of its own.
  for (const ShardSpec& shard : shards)
    clock.declare(shard.max_skew, !shard::clock_witnesses(shard, station.node).empty());
  station.met_far_clock = [this](NodeId peer, Time wall, Duration bound, Duration correction) {
    const Duration now = os::read_clock(CLOCK_MONOTONIC);
    clock.hear_of_far_clock(
        {.node = peer, .wall = {wall - now, bound}, .correction = correction, .heard_at = now});
  };
  station.lead_over_peers = [this] {
    const Duration now = os::read_clock(CLOCK_MONOTONIC);
    const auto [lead, agreeing] = clock.standing(now, this->now() - now);
    const auto in_force = std::ranges::count(station.nodes.get()->cluster().nodes, false, &NodeSpec::retired);
    return std::cmp_greater(2 * agreeing, in_force) || clock.leads() ? std::optional{lead} : std::nullopt;
  };
  station.now = [this, ahead = options.ahead] {
    const Time now = os::wall_time() - station.origin + ahead;
    return now + conditions_at(faults, station.node, now).skew.step;
  };
  station.warn = [](const std::string& text) { spdlog::warn("{}", text); };
  settle_arithmetic(station, folder, shards);
  clock.set_host(os::boot_clock_id(options.name), options.ahead);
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

LastStart Setup::this_start() const { return {filed, modules_of(catalog), time_limits}; }

bool Setup::is_to_hold(const std::function<bool(const ShardSpec&)>& is_such) const {
  const std::shared_ptr<const NodeMap> nodes = station.nodes.get();
  return std::ranges::any_of(shards, is_such) || std::ranges::any_of(spares, [&](const ShardSpec& spare) {
           return is_such(spare) &&
                  std::ranges::count(nodes->homes_of(spare.id, spare.copies).homes, station.node) > 0;
         });
}

NodeMap Setup::map_of(const KnownNodes& nodes) const {
  Cluster all = nodes.locate(planned, filed);
  NodeSpec& self = all.nodes.at(station.node);
  const NodeId entry = filed.find(self.name);
  NodeAddress::of(entry != none ? filed.nodes[entry] : known.locate(planned, filed).nodes[station.node])
      .give_to(self);
  return NodeMap{std::move(all), nodes.list};
}

const ShardSpec* Setup::add_spare(ShardSpec spare) {
  if (!can_run(*this, spare, catalog)) return nullptr;
  set_time_limits(spare, time_limits);
  return &later_spares.emplace_back(std::move(spare));
}

void Setup::claim_names(const abi::Catalog& code, std::vector<const ShardSpec*> possible) {
  std::erase_if(possible, [this](const ShardSpec* shard) { return !shard->may_be_led_by(station.node); });
  names.claim(code, possible);
}

Plan Setup::load_plan() const {
  Plan plan = folder.load_plan();
  plan.cluster = station.nodes.get()->planned_cluster();
  return plan;
}

}  // namespace tw::node
