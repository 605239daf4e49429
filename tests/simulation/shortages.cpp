#include "simulation/shortages.hpp"

#include "model/link_timing.hpp"

namespace tw::simulation {
namespace {

constexpr Duration between_looks = std::chrono::milliseconds{5};
constexpr Duration between_fence_reviews = std::chrono::milliseconds{250};

// The limit that docs/faults.md gives.
constexpr std::uint64_t kept_free = std::uint64_t{32} << 20U;
constexpr std::uint64_t most_per_free_byte = 8;
constexpr std::uint64_t always_worth_a_deadline = std::uint64_t{8} << 20U;

}  // namespace

Shortages::Shortages(World& world, const Wiretap& wiretap) : world_(world), wiretap_(wiretap) { look(); }

Time Shortages::last_end(ShardId shard, NodeId leader, Time time) const {
  Time end = Time::min();
  const auto spells = spells_.find({shard, leader});
  if (spells == spells_.end()) return end;
  for (const Spell& spell : spells->second) {
    if (spell.began <= time) end = std::max(end, spell.local_end);
  }
  return end;
}

void Shortages::look() {
  const Time now = world_.now();
  for (const ShardSpec& shard : world_.shards()) {
    Time& short_until = leader_short_until_.try_emplace(shard.id, Time::min()).first->second;
    for (const WorkerAddress copy : shard.copies) {
      if (!is_out_of_disk(shard, copy.node)) continue;
      extend(shard.id, copy.node, between_fence_reviews);
      if (world_.cluster.leader_of(shard.id) == copy.node)
        short_until = now + between_fence_reviews + 2 * between_looks;
    }
    if (now > short_until) continue;
    // A sender goes by what it last heard, until the receiver has been silent for too long.
    for (const InboundLinkSpec& link : shard.inbound) {
      if (wiretap_.last_fenced(shard.id, link.from) < now - between_looks) continue;
      for (const WorkerAddress sender : world_.shards()[link.from].copies)
        extend(link.from, sender.node, between_fence_reviews + link::silence_limit);
    }
  }
  for (auto& [copy, spells] : spells_) {
    Spell& last = spells.back();
    if (now <= last.ends && world_.cluster.host(copy.second).running())
      last.local_end = std::max(last.local_end, world_.local_time(copy.second));
  }
  world_.cluster.timeline.after(between_looks, [this] { look(); });
}

bool Shortages::is_out_of_disk(const ShardSpec& shard, NodeId node) const {
  sim::Cluster& cluster = world_.cluster;
  // A host that is down counts too, since its first review sees that disk, sooner than the next look would.
  sim::Host& host = cluster.host(node);
  const auto disk_of = [&](NodeId owner) -> storage::SimDisk& {
    return cluster.host(owner).volumes().at(shard.id).disk;
  };
  // A commit needs the leader's disk, and the emptiest among the followers that it hears.
  std::optional<std::uint64_t> followers_free;
  for (const WorkerAddress other : shard.copies) {
    const sim::Host& follower = cluster.host(other.node);
    if (other.node != node && follower.running() && !follower.paused() &&
        cluster.fabric.reaches(node, other.node) && cluster.fabric.reaches(other.node, node))
      followers_free = std::max(followers_free.value_or(0), disk_of(other.node).free_bytes());
  }
  const std::uint64_t free =
      std::min(disk_of(node).free_bytes(), followers_free.value_or(storage::SimDisk::unlimited));
  // A portion is closed by the item that takes it past its size.
  const std::uint64_t stored =
      disk_of(node).used_bytes() + 2 * host.shelf.portions() * host.shelf.portion_bytes();
  return stored >= std::min(shard.retention.quota_bytes, always_worth_a_deadline) &&
         stored / most_per_free_byte >= free - std::min(free, kept_free);
}

void Shortages::extend(ShardId shard, NodeId node, Duration by) {
  const Time now = world_.now();
  std::vector<Spell>& spells = spells_[{shard, node}];
  if (spells.empty() || spells.back().ends < now)
    spells.push_back({.began = now - between_looks, .ends = now, .local_end = Time::min()});
  spells.back().ends = std::max(spells.back().ends, now + by + 2 * between_looks);
}

}  // namespace tw::simulation
