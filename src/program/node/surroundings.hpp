#pragma once

#include "base/code_store.hpp"
#include "containment/containment.hpp"
#include "folder/boot_marks.hpp"
#include "model/legend.hpp"
#include "net/transport.hpp"
#include "node/black_box.hpp"
#include "node/device_faults.hpp"
#include "node/fault.hpp"
#include "node/holdings.hpp"
#include "node/node.hpp"
#include "node/snapshot_watch.hpp"
#include "skew/node_clock.hpp"

namespace tw::node {

/// Hears what the node as a whole must act on. Calls come from workers' threads.
class Overseer {
 public:
  virtual ~Overseer() = default;
  virtual void worker_ready() = 0;
  /// Its thread has ended: as asked, or with a failure.
  virtual void worker_ended(std::optional<std::string> failure) = 0;
  virtual void shard_serving(ShardId shard, bool serving) = 0;
  virtual void shard_halted(ShardId shard, std::string reason) = 0;
  /// Another process runs as this node, and has shut this one out of a shard.
  virtual void superseded(bool by_earlier) = 0;
  virtual void nodes_decided(const NodeList& list) = 0;
  virtual void names_decided(std::vector<TypeFacts> claims) = 0;
  virtual void subscribers_edited(std::vector<history::SubscriberEdit> edits) = 0;
  virtual void see_stop_through(Tag earliest, std::uint64_t number) = 0;
  /// A call into the module was abandoned, so the process should start again after `delay`.
  virtual void memory_suspect(Duration delay) = 0;

  DeviceFaults& device_faults() { return device_faults_; }

 private:
  DeviceFaults device_faults_;
};

/// What all of a node's workers share. It outlives them.
struct Surroundings {
  const Options& options;
  const net::Station& station;
  const abi::Catalog& catalog;
  const std::vector<Fault>& faults;
  folder::DataFolder& folder;
  Overseer& overseer;
  containment::Containment& containment;
  const Legend& legend;
  CodeStore& codes;
  skew::NodeClock& clock;
  const StopPlan& stops;
  Holdings& holdings;
  BlackBox& black_box;
  const SnapshotWatch& snapshots;
  folder::BootMarks* boot_marks;  // Null if the host can keep none.
};

}  // namespace tw::node
