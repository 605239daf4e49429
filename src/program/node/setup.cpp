#include "node/setup.hpp"

#include <malloc.h>

#include "config/load.hpp"
#include "module/load.hpp"
#include "net/listener.hpp"
#include "node/arithmetic.hpp"
#include "node/create.hpp"
#include "node/devices.hpp"
#include "node/fit.hpp"
#include "node/host_modules.hpp"
#include "node/identity.hpp"
#include "node/logging.hpp"
#include "node/migration.hpp"
#include "os/boot.hpp"
#include "os/system_clock.hpp"
#include "shard/clock/clock_check.hpp"
#include "storage/sealed.hpp"

namespace tw::node {
namespace {

/// A node restarts itself when a federate fails, which may be while its cluster file is being edited. It must
/// not stay down for that, so each process leaves the next the cluster that it had.
Cluster choose_cluster(const Options& options, const containment::Legacy& legacy) {
  if (legacy.last_start().empty()) return config::read_cluster(options.cluster);
  auto last = from_bytes<Cluster>(legacy.last_start());
  try {
    Cluster cluster = config::read_cluster(options.cluster);
    require_fit(cluster, last);
    // Its new address may be that of a host to which it has yet to be moved.
    std::erase_if(cluster.nodes, [&](const NodeSpec& node) { return node.name == options.name; });
    if (const NodeId self = last.find(options.name); self != none) cluster.nodes.push_back(last.nodes[self]);
    return cluster;
  } catch (const Error& refusal) {
    spdlog::warn(
        "nobody asked for this restart, so it keeps the cluster that it had. The file is refused: {}",
        refusal.what());
    return last;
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
bool can_run(const Setup& setup, const ShardSpec& spare) { return !spare.runs_python() || setup.runs_python; }

/// A replay would see other outputs, but not a state that it has misread.
void require_same_meaning(const abi::Catalog& stand_in, std::span<const ShardSpec> shards) {
  for (const ShardSpec& shard : shards) {
    for (std::uint32_t position = 0; position < shard.types.size(); ++position) {
      const abi::Type* type = stand_in.find(shard.types[position].name);
      if (type == nullptr) continue;
      const Facts& planned = shard.planned_facts(position);
      auto found = contradiction(about_state(planned), about_state(facts_of(*type)));
      if (!found) found = contradiction_in_ports(planned, facts_of(*type));
      if (found) throw Error("the stand-in would misread the data of {}: {}", type->info().name, *found);
    }
  }
}

/// An operator's consent is for the code that was started with it, and ends for good with other code.
NodeCode::StandIn load_stand_in(const Options& options, std::span<const ShardSpec> shards,
                                containment::Legacy& legacy) try {
  if (options.stands_in_for.empty()) return {};
  abi::Catalog catalog = module::load_all(declared_on_host(options));
  require_same_meaning(catalog, shards);
  if (!legacy.note_code(storage::checksum(to_bytes(folder::modules_of(catalog).list.first), 0)))
    throw Error("its module has changed since it was given");
  return {options.stands_in_for, std::move(catalog)};
} catch (const Error& error) {
  if (!legacy.has_started()) throw;
  spdlog::warn("--stand-in-for no longer counts: {}", error.what());
  return {};
}

void load_code(const Options& options, Setup& setup, containment::Legacy& legacy) {
  const std::filesystem::path& folder = setup.folder.path();
  migrate(setup.folder, options, [](const std::string& text) { spdlog::warn("{}", text); });
  setup.modules = folder::load_module_list(folder).value();
  if (std::exchange(setup.modules.opened, setup.modules.devices) != setup.modules.devices)
    folder::store_module_list(folder, setup.modules);
  if (options.stands_in_for.empty()) setup.host_modules = review_host_modules(options);
  NodeCode& code = setup.codes.emplace(folder, setup.modules, load_stand_in(options, setup.shards, legacy));
  setup.devices =
      load_devices(folder, of_own_devices(setup.modules.devices, setup.shards, setup.station.node),
                   [&code](CodeId module) { return code.load(module); });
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

NodeId find_node(const Cluster& cluster, const std::string& name) {
  const auto found = std::ranges::find(cluster.nodes, name, &NodeSpec::name);
  if (found == cluster.nodes.end()) throw Error("the cluster file has no node named \"{}\"", name);
  return static_cast<NodeId>(found - cluster.nodes.begin());
}

Setup::Setup(const Options& options, containment::Legacy& legacy)
    : filed(choose_cluster(options, legacy)),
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
  require_fit(filed, cluster);
  load_code(options, *this, legacy);
  std::erase_if(spares, [this](const ShardSpec& spare) { return !can_run(*this, spare); });
  legacy.set_start(to_bytes(filed));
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
  settle_arithmetic(station, folder, shards, runs_python);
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
  if (!can_run(*this, spare)) return nullptr;
  return &later_spares.emplace_back(std::move(spare));
}

Plan Setup::load_plan() const {
  Plan plan = folder.load_plan();
  plan.cluster = station.nodes.get()->planned_cluster();
  return plan;
}

}  // namespace tw::node
