#include "simulation/upgrader.hpp"

#include "base/overloaded.hpp"
#include "history/batch.hpp"
#include "simulation/operator.hpp"

namespace tw {

const Build& own_build() {
  static const Build build{"next", {format_version, format_version + 1}};
  return build;
}

namespace simulation {
namespace {

constexpr std::uint32_t next_level = format_version + 1;

/// The entry that raises the level, or null.
const Written* find_rise(World& world, ShardId shard, const History& history) {
  const Written* rise = nullptr;
  for (const Written& written : history.entries) {
    const auto on_level = [&](const history::Level& note) {
      if (std::exchange(rise, &written) != nullptr || note.level != next_level)
        world.outcome.fail("levels", "shard {} logs level {} out of turn", shard, note.level);
    };
    const auto on_checkpoint = [&](const history::Checkpoint& checkpoint) {
      if (checkpoint.level != (rise != nullptr ? next_level : format_version))
        world.outcome.fail("levels", "a checkpoint of shard {} has level {}", shard, checkpoint.level);
    };
    history::scan_batch(*written.entry.payload, Overloaded{on_level, on_checkpoint});
  }
  return rise;
}

}  // namespace

Upgrader::Upgrader(World& world, std::uint64_t seed) : world_(world), dice_(seed * 0x9E3779B97F4A7C15 + 1) {
  if (dice_.one_in(2)) return;
  tries_left_ = dice_.pick({3, 10, 40});
  world.cluster.timeline.after(std::chrono::milliseconds{dice_.below(1500)}, [this] { ask_some_copy(); });
}

void Upgrader::ask_some_copy() {
  if (!world_.troubled || tries_left_-- == 0) return;
  sim::Cluster& cluster = world_.cluster;
  const ShardId shard = dice_.one_in(2) ? cluster.decider() : dice_.below(world_.shards().size());
  const Duration patience = std::chrono::milliseconds{1 + dice_.below(100)};
  cluster.timeline.after(patience, [this] { ask_some_copy(); });
  const std::optional<NodeId> leader = cluster.leader_of(shard);
  if (!leader) return;
  world_.say("shard {} is asked for level {}", shard, next_level);
  const shard::ClientId call = cluster.connect(shard, *leader, [this, shard](const auto& reply) {
    const auto* in_force = reply ? std::get_if<protocol::SettingsInForce>(&*reply) : nullptr;
    if (in_force != nullptr && in_force->level == next_level) confirmed_.insert(shard);
  });
  cluster.request(call, protocol::RaiseLevel{next_level, cluster.nodes().list().version});
  cluster.timeline.after(patience, [&cluster, call] { cluster.disconnect(call); });
}

bool Upgrader::has_spread() {
  return confirmed_.empty() || std::ranges::all_of(world_.shards(), [this](const ShardSpec& shard) {
           const std::optional<NodeId> leader = world_.cluster.leader_of(shard.id);
           const auto status = leader ? status_of(world_, shard.id, *leader) : std::nullopt;
           return status && status->settings.level == next_level;
         });
}

void Upgrader::check(const std::vector<History>& histories) {
  std::vector<const Written*> rises(histories.size());
  for (ShardId shard = 0; shard < rises.size(); ++shard)
    rises[shard] = find_rise(world_, shard, histories[shard]);
  const Written* const decision = rises[world_.cluster.decider()];
  world_.count("reached: seeds that raise the level", decision != nullptr ? 1 : 0);
  for (ShardId shard = 0; shard < rises.size(); ++shard) {
    const Written* const rise = rises[shard];
    if (rise == nullptr && confirmed_.contains(shard))
      world_.outcome.fail("levels", "shard {} has lost the level that it confirmed", shard);
    if (rise == nullptr || rise == decision) continue;
    // An entry is committed at the latest with a later one.
    Time decided = forever;
    for (const Written& written : histories[world_.cluster.decider()].entries) {
      if (decision != nullptr && written.entry.index >= decision->entry.index)
        decided = std::min(decided, written.safe_at);
    }
    if (rise->time < decided) world_.outcome.fail("levels", "shard {} rose before that was decided", shard);
  }
}

}  // namespace simulation
}  // namespace tw
