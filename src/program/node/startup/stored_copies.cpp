#include "node/startup/stored_copies.hpp"

#include "node/logging.hpp"
#include "os/priority.hpp"
#include "replication/membership.hpp"

namespace tw::node {

std::optional<StoredCopy> StoredCopies::open(const ShardSpec& spec, const Roster& roster, bool at_start) {
  folder::OpenedLog opened;
  try {
    opened = open_log(spec);
  } catch (const storage::Damaged& damage) {
    if (spec.copies.size() == 1) throw;
    opened = replace_log(spec, damage.what());
  }
  const NodeId self = around_.station.node;
  const Roster in_log = opened.log->ballot().roster;
  const bool knows_more = in_log.version > roster.version;
  if (knows_more) {
    around_.atlas.learn(spec.id, in_log);
    if (in_log.tenure_of(self) != roster.tenure_of(self)) return std::nullopt;
  } else if (!replication::is_log_of(opened.log->ballot(), roster, self)) {
    opened.log.reset();
    around_.folder.remove_log(spec.id);
    opened = open_log(spec);
  }
  if (at_start && around_.options.vouch && opened.origin == replication::Origin::restarted) {
    opened.origin = replication::Origin::vouched;
  }
  if (at_start && around_.containment.legacy().kept(spec.id) &&
      opened.origin == replication::Origin::restarted) {
    opened.origin = replication::Origin::kept;
  }
  return StoredCopy{&spec, knows_more ? in_log : roster, std::move(opened),
                    std::make_unique<IncidentFolder>(around_.folder, spec, wake_)};
}

folder::OpenedLog StoredCopies::open_log(const ShardSpec& spec) {
  const auto on_thread_start = [realtime = spec.realtime && around_.options.realtime,
                                id = spec.id](storage::Lane lane) {
    const bool syncs = lane == storage::Lane::sync;
    ::pthread_setname_np(::pthread_self(), fmt::format("{} {}", syncs ? "sync" : "disk", id).c_str());
    if (realtime && syncs) os::set_priority(os::Priority::sync);
  };
  around_.folder.make_room_for(spec.id);
  return around_.folder.open_log(spec.id, {.wake = wake_, .share = around_.disk_share}, on_thread_start);
}

folder::OpenedLog StoredCopies::replace_log(const ShardSpec& spec, const std::string& damage) {
  spdlog::warn("shard {}: {}. The log is set aside in {}, and the other copies will refill it", spec.id,
               damage, around_.folder.set_log_aside(spec.id).string());
  return open_log(spec);
}

const StoredCopy& StoredCopies::replace(ShardId shard) {
  StoredCopy& copy = copies_.at(shard);
  const std::string damage = copy.opened.log->failure().value();
  copy.opened.log.reset();
  copy.opened = replace_log(*copy.spec, damage);
  return copy;
}

}  // namespace tw::node
