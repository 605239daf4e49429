#include "node/stored_copies.hpp"

#include <sched.h>

#include <thread>

#include "node/black_box.hpp"
#include "node/logging.hpp"
#include "os/priority.hpp"
#include "shard/worker/log_options.hpp"
#include "storage/sealed.hpp"
#include "storage/unopened_log.hpp"

namespace tw::node {

namespace {

containment::KeptLog as_of(const storage::Log& log, Index synced) {
  return {synced, storage::checksum(to_bytes(log.ballot()), log.term_at(synced))};
}

/// The folder is opened by its path, where somebody may have put a backup meanwhile.
bool is_as_left(const storage::Log& log, containment::KeptLog left) {
  return log.first() <= left.synced + 1 && left.synced <= log.last() && as_of(log, left.synced) == left;
}

/// A thread that outranks others takes its last processor from one of them, even while more are idle, and
/// that one goes on with cold caches. Among many processors one is soon free (journal/cold-memory.md).
os::Priority priority_of_syncs() {
  constexpr int many_processors = 8;
  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  return CPU_COUNT(&allowed) >= many_processors ? os::Priority::worker : os::Priority::sync;
}

}  // namespace

void StoredCopies::open(const ShardSpec& spec) {
  folder::OpenedLog opened = open_log(spec);
  if (opened.log->ballot().is_torn)
    spdlog::warn("shard {}: its log's last write was torn or damaged, and is dropped after entry {}", spec.id,
                 opened.log->last());
  const containment::Legacy& legacy = around_.containment.legacy();
  if (opened.origin != replication::Origin::empty) {
    // An operator vouches for one start, and not for those that the node then makes by itself.
    if (around_.options.vouch && !legacy.is_inherited()) opened.origin = replication::Origin::vouched;
    if (const auto left = legacy.kept(spec.id);
        left && opened.origin == replication::Origin::restarted && is_as_left(*opened.log, *left))
      opened.origin = replication::Origin::kept;
  }
  copies_[spec.id] = {&spec, std::move(opened), std::make_unique<IncidentFolder>(around_.folder, spec, wake_),
                      around_.folder.copy_of(spec)};
}

StoredCopy StoredCopies::make(const ShardSpec& spec, std::uint32_t copy) const {
  around_.holdings.take(spec, copy);
  return {&spec, open_log(spec), std::make_unique<IncidentFolder>(around_.folder, spec, wake_), copy};
}

folder::OpenedLog StoredCopies::open_log(const ShardSpec& spec) const {
  const auto on_thread_start = [realtime = spec.realtime && around_.options.realtime,
                                id = spec.id](storage::JobLane lane) {
    const bool syncs = lane == storage::JobLane::sync;
    ::pthread_setname_np(::pthread_self(), fmt::format("{} {}", syncs ? "sync" : "disk", id).c_str());
    if (realtime && syncs) os::set_priority(priority_of_syncs());
    // Reserving a segment can take tens of milliseconds, and a node's logs tend to need one together.
    constexpr int tidy_niceness = 10;
    if (lane == storage::JobLane::tidy) os::make_nicer(tidy_niceness);
  };
  return around_.folder.open_log(
      spec.id,
      shard::log_options_for(spec, {.wake = wake_,
                                    .appended = std::bind_front(&black_box::FreshEntries::offer,
                                                                &around_.black_box.fresh_entries(spec.id))}),
      on_thread_start);
}

const StoredCopy& StoredCopies::replace(ShardId shard) {
  StoredCopy& copy = copies_.at(shard);
  const std::string damage = copy.opened.log->failure().value();
  copy.opened.log.reset();
  spdlog::warn("shard {}: {}. The log is set aside in {}, and the other copies will refill it", shard, damage,
               around_.folder.set_log_aside(shard).string());
  copy.opened = open_log(*copy.spec);
  return copy;
}

const StoredCopy& StoredCopies::reopen(ShardId shard) {
  StoredCopy& copy = copies_.at(shard);
  copy.opened.log.reset();
  try {
    copy.opened = open_log(*copy.spec);
  } catch (const std::exception& error) {
    copy.opened = {storage::failed_log(error.what()), replication::Origin::empty};
  }
  return copy;
}

void StoredCopies::let_settle() {
  const auto give_up_at = std::chrono::steady_clock::now() + std::chrono::milliseconds{500};
  for (auto& [shard, copy] : copies_) {
    storage::Log& log = *copy.opened.log;
    while (!log.settled() && !log.failure() && !log.disk_full() &&
           std::chrono::steady_clock::now() < give_up_at) {
      std::this_thread::sleep_for(std::chrono::milliseconds{1});
      log.poll();
    }
  }
}

void StoredCopies::hand_down(ShardId shard) const {
  const storage::Log& log = *copies_.at(shard).opened.log;
  around_.containment.legacy().keep(shard, as_of(log, std::max(log.synced(), log.first() - 1)));
}

}  // namespace tw::node
