#pragma once

#include "model/node_map.hpp"
#include "shard/clock/host_clock.hpp"
#include "shard/stop/stop_line.hpp"
#include "shard/worker/environment.hpp"
#include "shard/worker/long_work.hpp"
#include "shard/worker/replica_options.hpp"
#include "storage/log.hpp"

namespace tw::shard {

/// What every part of one copy of a shard is given, whether or not the copy leads.
struct CopyContext {
  const ShardSpec& spec;  // With the addresses that are in force.
  const ShardSpec& planned;
  const Sites& sites;  // By the list of nodes that is in force.
  WorkerAddress self;
  ReplicaOptions options;
  storage::Log& log;
  LongWork& long_work;
  Counters& counters;
  // The worker's, which all its copies share.
  HostClock& clock;
  Network& network;
  StopLine& stop_line;
  Observer& observer;

  [[nodiscard]] Duration monotonic() const { return clock.source().monotonic(); }
  [[nodiscard]] Holder as_holder(replication::CopyId copy, WorkerAddress worker) const {
    return worker == planned.copies[copy] ? Holder{} : worker;
  }
  /// The lead belongs here.
  [[nodiscard]] bool is_first_home() const { return self == sites.homes.front(); }
  [[nodiscard]] bool decides_stops() const { return spec.id == options.stop_plan.decider; }
};

}  // namespace tw::shard
