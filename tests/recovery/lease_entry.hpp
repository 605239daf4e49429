#pragma once

// Makes logs end as a crash could leave them in formats 1 and 2.

#include <thread>

#include "folder/data_folder.hpp"
#include "history/batch.hpp"

namespace tw::recovery {

inline constexpr Duration lease_length = std::chrono::seconds{1};

/// Those releases also left out shards with loops, skipped ticks or clients' tags, which no test here has.
inline bool took_leases(const ShardSpec& shard) { return shard.realtime && shard.copies.size() > 1; }

template <class Note>
Bytes record_of(const Note& note) {
  history::Writer writer;
  writer.note(note);
  return copy_of(writer.view());
}

/// Writes the entries from `first` on again, as `amend` leaves their payloads. `wait` lets the disk work.
inline void rewrite_from(storage::Log& log, Index first, const std::function<void(Bytes&)>& amend,
                         const std::function<void()>& wait) {
  std::vector<storage::Entry> entries;
  for (Index index = first; index <= log.last(); ++index) {
    std::optional<storage::Entry> entry;
    while (!(entry = log.read(index))) wait(), log.poll();
    Bytes payload = *entry->payload;
    amend(payload);
    entry->payload = std::make_shared<const Bytes>(std::move(payload));
    entries.push_back(*entry);
  }
  log.truncate_after(first - 1);
  for (const storage::Entry& entry : entries) log.append(entry);
  while (log.synced() < log.last()) wait(), log.poll();
}

/// Adds that lease to the last entry of a shard's longest logs.
inline void append_lease(const std::vector<std::unique_ptr<storage::Log>>& logs, history::Lease lease,
                         const std::function<void()>& wait) {
  Index longest = 0;
  for (const auto& log : logs) longest = std::max(longest, log->last());
  for (const auto& log : logs) {
    if (log->last() == longest)
      rewrite_from(
          *log, longest, [&](Bytes& payload) { append(payload, record_of(lease)); }, wait);
  }
}

/// The same for every shard in `data` that took leases. They run out one lease from now.
inline void append_leases(const std::filesystem::path& data) {
  const std::vector<folder::FolderView> folders = folder::find_folders({data});
  const Time now =
      std::chrono::system_clock::now().time_since_epoch() - Duration{folders.front().identity().origin_ns};
  const Plan plan = folders.front().load_plan();
  for (const ShardSpec& shard : plan.shards) {
    if (!took_leases(shard)) continue;
    std::vector<std::unique_ptr<storage::Log>> logs;
    logs.reserve(shard.copies.size());
    for (const WorkerAddress copy : shard.copies)
      logs.push_back(storage::open_log(folders.at(copy.node).log_path(shard.id)));
    append_lease(logs, {.until = now + lease_length, .edge_bound = Time::min()},
                 [] { std::this_thread::yield(); });
  }
}

}  // namespace tw::recovery
