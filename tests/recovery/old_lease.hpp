#pragma once

#include "recovery/lease_entry.hpp"
#include "sim/cluster.hpp"

namespace tw::recovery {

/// A shard's logs, on hosts that are not running.
struct ClosedLogs {
  ClosedLogs(sim::Cluster& cluster, const ShardSpec& shard) {
    logs.reserve(shard.copies.size());
    for (const WorkerAddress copy : shard.copies) {
      logs.push_back(storage::open_log(cluster.host(copy.node).volumes().at(shard.id).disk, runner,
                                       storage::small_log_options()));
    }
  }

  storage::SimRunner runner;
  std::vector<std::unique_ptr<storage::Log>> logs;
};

inline void append_lease(sim::Cluster& cluster, const ShardSpec& shard, history::Lease lease) {
  ClosedLogs closed{cluster, shard};
  append_lease(closed.logs, lease, [&] { closed.runner.run_all(); });
}

/// Makes a receiver's log say that what it had from beyond its senders' logs was not committed.
inline void mark_as_uncommitted(sim::Cluster& cluster, const ShardSpec& receiver) {
  const auto amend = [&](Bytes& payload) {
    history::scan_batch(Bytes{payload}, [&](const history::LinkPosition& logged) {
      const Index kept =
          ClosedLogs{cluster, cluster.plan().shards[receiver.inbound[logged.link].from]}.logs[0]->last();
      history::LinkPosition position = logged;
      position.uncommitted = position.index - std::min(position.index, kept);
      const Bytes record = record_of(position);
      std::ranges::copy(record, std::ranges::search(payload, record_of(logged)).begin());
    });
  };
  ClosedLogs closed{cluster, receiver};
  for (const auto& log : closed.logs)
    rewrite_from(*log, log->first(), amend, [&] { closed.runner.run_all(); });
}

/// Runs on for `lost`, and then leaves the disks as a power cut could in format 2: each shard that took
/// leases ends under one, and lacks all that has left it meanwhile.
inline void lose_power_under_leases(sim::Cluster& cluster, Duration lost) {
  const Time synced_until = cluster.now();
  std::vector<sim::Volumes> synced(cluster.plan().cluster.nodes.size());
  for (NodeId node = 0; node < synced.size(); ++node) synced[node] = cluster.host(node).back_up();
  cluster.run_for(lost);
  for (NodeId node = 0; node < synced.size(); ++node) {
    cluster.lose_power(node);
    std::erase_if(synced[node],
                  [&](const auto& volume) { return !took_leases(cluster.plan().shards[volume.first]); });
    cluster.host(node).put_back(synced[node]);
  }
  for (const ShardSpec& shard : cluster.plan().shards) {
    if (took_leases(shard))
      append_lease(cluster, shard, {.until = synced_until + lease_length, .edge_bound = Time::min()});
  }
}

}  // namespace tw::recovery
