#pragma once

// A change between two simulated clusters.

#include <gmock/gmock.h>

#include <numeric>

#include "base/text.hpp"
#include "change/carry.hpp"
#include "sim/cluster.hpp"

namespace tw::changes {

using namespace std::chrono_literals;

/// Concludes any stop, kills its nodes, and reads their disks.
inline std::vector<change::SavedShard> read_copies(sim::Cluster& cluster, const abi::Catalog& code) {
  cluster.conclude_stop();
  std::vector<change::SavedShard> copies;
  for (NodeId node = 0; node < cluster.plan().cluster.nodes.size(); ++node) {
    sim::Host& host = cluster.host(node);
    if (host.running()) cluster.lose_power(node);
    for (auto& [shard, volume] : host.volumes()) {
      copies.push_back(change::read_shard(
          cluster.plan().shards[shard], storage::LogReader{volume.disk}, [&] { return code; }, host.shelf));
      const std::vector<WorkerAddress>& planned = cluster.plan().shards[shard].copies;
      change::add_evidence(copies.back(), node,
                           std::ranges::find(planned, node, &WorkerAddress::node) - planned.begin(),
                           storage::LogReader{volume.disk});
    }
  }
  return copies;
}

/// Every type has the first module before the change, and that one after it.
inline change::Modules modules_of(const abi::Catalog& code, CodeId after = sim::first_module) {
  change::Modules modules;
  for (const auto& type : code.types) {
    modules.confirmed.push_back({type->info().name, sim::first_module});
    modules.after.push_back({type->info().name, after});
  }
  return modules;
}

inline change::Carried carry(const Plan& stored, std::vector<change::SavedShard> copies, const Plan& plan,
                             const abi::Catalog& code, change::From from = change::From::stop) {
  storage::SimShelf shelf;
  return change::carry(stored, std::move(copies), plan, code, {}, shelf, {}, from, modules_of(code));
}

inline change::Carried carry(sim::Cluster& old, const abi::Catalog& old_code, const Plan& plan,
                             const abi::Catalog& code, const change::Drops& drops = {}) {
  storage::SimShelf shelf;
  std::vector<Index> carried_pieces(plan.shards.size());
  std::iota(carried_pieces.begin(), carried_pieces.end(), 0);  // So each log starts elsewhere.
  return change::carry(old.plan(), read_copies(old, old_code), plan, code, drops, shelf, carried_pieces,
                       change::From::stop, modules_of(code));
}

/// Its nodes are started at `now`, and its timers tick from `resume`.
inline std::unique_ptr<sim::Cluster> start_after_change(const Plan& plan, const abi::Catalog& code,
                                                        const change::Carried& carried, Time now, Time resume,
                                                        std::optional<Tag> stop = {}) {
  auto cluster = std::make_unique<sim::Cluster>(plan, code);
  cluster->run_until(now);
  for (NodeId node = 0; node < plan.cluster.nodes.size(); ++node) {
    for (auto& [shard, volume] : cluster->host(node).volumes()) {
      storage::SimRunner runner;
      const auto log = storage::open_log(volume.disk, runner, storage::small_log_options());
      change::plant(*log, carried.seeds.at(shard));
      for (; !log->settled() || log->synced() < log->last(); log->poll()) runner.run_all();
    }
  }
  cluster->options.resume_at = resume;
  cluster->options.stop_at = stop;
  cluster->options.snapshot_interval = 100ms;
  cluster->start_all();
  return cluster;
}

inline std::string waits(sim::Cluster& cluster) {
  std::string text;
  for (const ShardSpec& shard : cluster.plan().shards) {
    const std::optional<protocol::Reply> reply = cluster.ask(shard.id, protocol::GetStatus{});
    for (const protocol::Wait& wait :
         reply ? std::get<protocol::ShardStatus>(*reply).waits : std::vector<protocol::Wait>{})
      text += fmt::format("{} holds {} for {}\n", wait.federate, to_text(wait.tag), wait.source);
  }
  return text;
}

inline void expect_no_violation(sim::Cluster& cluster, bool stopped) {
  for (const sim::Happenings::Entry& halt : cluster.happenings.halts) ADD_FAILURE() << halt.text;
  for (const audit::Violation& violation : cluster.verify(stopped).violations.first)
    ADD_FAILURE() << violation.text;
}

inline void expect_clean_stop(sim::Cluster& cluster, Time end) {
  ASSERT_TRUE(cluster.stop_at({end}, 20s)) << waits(cluster);
  expect_no_violation(cluster, true);
}

}  // namespace tw::changes
