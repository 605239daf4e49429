#pragma once

#include <deque>

#include "containment/legacy.hpp"
#include "folder/data_folder.hpp"
#include "net/station.hpp"
#include "node/clock_record.hpp"
#include "node/fault.hpp"
#include "node/node.hpp"
#include "node/node_code.hpp"
#include "os/system_clock.hpp"
#include "protocol/module_downloads.hpp"
#include "skew/node_clock.hpp"

namespace tw::node {

/// All that a node reads and checks before it opens a port or a log.
struct Setup {
  /// After a restart that nobody asked for, it keeps the cluster that it had if the file is refused. Throws
  /// Error.
  Setup(const Options& options, containment::Legacy& legacy);
  Setup(const Setup&) = delete;
  Setup& operator=(const Setup&) = delete;

  /// Both `shards` and `spares`.
  [[nodiscard]] std::vector<const ShardSpec*> possible_shards() const;
  /// It has a copy of such a shard at its start, or is the home of one.
  [[nodiscard]] bool is_to_hold(const std::function<bool(const ShardSpec&)>& is_such) const;
  /// With the addresses of the cluster file, where those still hold. Throws Error.
  [[nodiscard]] NodeMap map_of(const KnownNodes& nodes) const;
  /// For a shard that it may be given by a later list of nodes. Null if it cannot run that.
  const ShardSpec* add_spare(ShardSpec spare);
  /// The stored plan, with today's addresses.
  [[nodiscard]] Plan load_plan() const;

  /// The node's time. Any thread may call it.
  [[nodiscard]] Time now() const {
    return clock.correction() == Duration{} ? station.now()
                                            : os::read_clock(CLOCK_MONOTONIC) + clock.setting();
  }

  skew::NodeClock clock;
  Cluster filed;  // The cluster file.
  net::Station station;
  folder::DataFolder folder;
  Cluster planned;
  KnownNodes known = folder.load_nodes();  // At its start.
  std::string listen_host;
  folder::ModuleList modules;  // At its start.
  std::vector<protocol::HostModule> host_modules;
  std::optional<NodeCode> codes;
  abi::Catalog devices;
  std::vector<ShardSpec> shards;  // Those with a copy on this node at its start.
  std::vector<ShardSpec> spares;  // The others that it may be given, and can run.
  std::deque<ShardSpec> later_spares;
  bool runs_python = false;
  std::string name;  // The federation's.
  Legend legend;
  StopPlan stops;
  std::vector<Fault> faults;
  std::optional<ClockRecord> clock_record;
};

/// Where the node listens. Throws Error if that needs certificates which it lacks.
std::string choose_host(const Options& options, const NodeSpec& self);
void identify(net::Station& station, const folder::Identity& identity);

/// Throws Error if the cluster has no node of that name.
NodeId find_node(const Cluster& cluster, const std::string& name);

}  // namespace tw::node
