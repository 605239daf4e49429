#include "node/stored_copies.hpp"

#include "node/logging.hpp"
#include "os/priority.hpp"

namespace tw::node {

void StoredCopies::open(const ShardSpec& spec) {
  folder::OpenedLog opened;
  try {
    opened = open_log(spec);
  } catch (const storage::Damaged& damage) {
    if (spec.copies.size() == 1) throw;
    opened = replace_log(spec, damage.what());
  }
  if (around_.options.vouch && opened.origin == replication::Origin::restarted) {
    opened.origin = replication::Origin::vouched;
  }
  if (around_.containment.legacy().kept(spec.id) && opened.origin == replication::Origin::restarted) {
    opened.origin = replication::Origin::kept;
  }
  copies_[spec.id] = {&spec, std::move(opened),
                      std::make_unique<IncidentFolder>(around_.folder, spec, wake_)};
}

folder::OpenedLog StoredCopies::open_log(const ShardSpec& spec) {
  const auto on_thread_start = [realtime = spec.realtime && around_.options.realtime,
                                id = spec.id](storage::Lane lane) {
    const bool syncs = lane == storage::Lane::sync;
    ::pthread_setname_np(::pthread_self(), fmt::format("{} {}", syncs ? "sync" : "disk", id).c_str());
    if (realtime && syncs) os::set_priority(os::Priority::sync);
  };
  return around_.folder.open_log(spec.id, {.wake = wake_}, on_thread_start);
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
