#include "simulation/disk_faults.hpp"

#include "simulation/operator.hpp"

namespace tw::simulation {

void DiskFaults::review() {
  for (const ShardSpec& shard : world_.shards()) {
    Suspect& suspect = suspects_[shard.id];
    const auto has_joined = [&](NodeId node) {
      const auto status = status_of(world_, shard.id, node);
      return status && status->role != "recovering" && status->role != "halted";
    };
    const auto may_be_set_aside = [&](WorkerAddress copy) {
      return copy.node != suspect.node && explains_doubt(copy.node, shard.id) && !has_joined(copy.node);
    };
    for (const WorkerAddress copy : shard.copies) {
      const bool doubted = suspect.node == copy.node && !suspect.damaged;
      if (!doubted && joined_.contains({copy.node, shard.id})) continue;
      if (!has_joined(copy.node)) continue;
      joined_.emplace(copy.node, shard.id);
      if (doubted && std::ranges::none_of(shard.copies, may_be_set_aside)) suspect = {};
    }
  }
}

bool DiskFaults::suspect(NodeId node, ShardId shard) {
  const std::vector<WorkerAddress>& copies = world_.shards()[shard].copies;
  const auto joined = [&](WorkerAddress copy) { return joined_.contains({copy.node, shard}); };
  NodeId& suspected = suspects_[shard].node;
  if (copies.size() == 1 || (suspected != none && suspected != node) || !std::ranges::all_of(copies, joined))
    return false;
  suspected = node;
  lost_[shard].insert(node);
  return true;
}

void DiskFaults::back_up(NodeId node) { backups_[node].push_back(world_.cluster.host(node).back_up()); }

void DiskFaults::wipe(NodeId node) {
  sim::Host& host = world_.cluster.host(node);
  for (const auto& [shard, volume] : host.volumes()) {
    if (!suspect(node, shard)) continue;
    world_.say("  its disk for shard {} is empty", shard);
    world_.count("disks: empty");
    host.wipe(shard);
  }
}

void DiskFaults::put_back(NodeId node) {
  if (backups_[node].empty()) return;
  for (const auto& [shard, old] : backups_[node][world_.dice.below(backups_[node].size())]) {
    if (!suspect(node, shard)) continue;
    world_.say("  its disk for shard {} is old", shard);
    world_.count("disks: old");
    restored_.emplace(node, shard);
    sim::Volume& volume = world_.cluster.host(node).volumes().at(shard);
    volume.disk = old.disk.clone();
    volume.incidents = old.incidents.clone();
    volume.lose_power(world_.dice.bits());
    volume.origin = old.origin == replication::Origin::empty ? old.origin : replication::Origin::restarted;
  }
}

void DiskFaults::vouch(NodeId node) {
  for (auto& [shard, volume] : world_.cluster.host(node).volumes()) {
    if (suspects_[shard].node == node || !joined_.contains({node, shard})) continue;
    world_.say("  its disk for shard {} is vouched for", shard);
    world_.count("disks: vouched for");
    volume.origin = replication::Origin::vouched;
    vouched_.emplace(node, shard);
  }
}

bool DiskFaults::explains_doubt(NodeId node, ShardId shard) const {
  if (restored_.contains({node, shard})) return true;
  const std::vector<WorkerAddress>& copies = world_.shards()[shard].copies;
  const auto was_restored = [&](WorkerAddress copy) { return restored_.contains({copy.node, shard}); };
  return (copies.size() == 2 && std::ranges::any_of(copies, was_restored)) ||
         (vouched_.contains({node, shard}) && copies_lost(shard) > 0);
}

void DiskFaults::note_refill(NodeId node, ShardId shard) {
  lost_[shard].insert(node);
  joined_.erase({node, shard});
}

void DiskFaults::answer_refusal(NodeId node, ShardId shard) {
  sim::Host& host = world_.cluster.host(node);
  if (suspects_[shard].node == node) return host.wipe(shard);
  host.volumes().at(shard).origin = replication::Origin::vouched;
  vouched_.emplace(node, shard);
}

void DiskFaults::damage(NodeId node, ShardId shard) {
  sim::Volume& volume = world_.cluster.host(node).volumes().at(shard);
  storage::SimDisk& disk = world_.dice.one_in(6) ? volume.incidents : volume.disk;
  const std::vector<std::string> names = disk.list();
  if (names.empty()) return;
  const std::string& name = names[world_.dice.below(names.size())];
  const std::uint64_t size = disk.open(name, storage::Access::read, storage::Caching::cached)->size();
  if (size == 0 || volume.origin == replication::Origin::vouched || !suspect(node, shard)) return;
  suspects_[shard].damaged = true;
  const std::uint64_t offset = world_.dice.below(size);
  world_.say("  byte {} of {} in shard {} decays", offset, name, shard);
  world_.count("disks: damaged");
  disk.corrupt(name, offset);
}

}  // namespace tw::simulation
