#pragma once

#include <optional>

#include "base/code_store.hpp"
#include "history/bookmarks.hpp"
#include "model/stop_plan.hpp"
#include "replication/consensus.hpp"

namespace tw::shard {

class IncidentStore;
class Lodging;

struct ReplicaOptions {
  replication::Origin origin = replication::Origin::created;
  std::uint64_t seed = 0;  // Different at every start.
  Time process_started{};  // By the wall clock.
  StopPlan stop_plan;
  /// Run no further than this tag, as if a stop had been agreed beforehand.
  std::optional<Tag> stop_at;
  /// After a stop, timers tick again from here. By default, from when the decider learns of the start.
  std::optional<Time> resume_at;
  /// How often a busy shard snapshots its federates, which bounds what a recovery replays.
  Duration snapshot_interval = std::chrono::seconds{1};
  /// How far past its oldest tag a shard runs when it is out of room.
  Duration fence_lead = std::chrono::seconds{1};
  /// Which of the shard's copies this is. By default, the one that the plan gives this worker.
  replication::CopyId copy = none;
  Duration vacate_after = replication::Settings{}.vacate_after;
  /// Of silence, before a copy moves to another node. It outlasts a restart of a node's process.
  Duration repair_after = std::chrono::seconds{15};
  /// The worker sets it, for a copy that is to be filled before it gets its place.
  bool fills_first = false;
  /// The worker sets it to its own.
  const Lodging* lodging = nullptr;
  /// It outlives the worker. With none, incidents are kept only for the replay window.
  IncidentStore* incidents = nullptr;
  /// It outlives the worker. What a checker has yet to read is kept as if it were in the replay window.
  const history::Bookmarks* bookmarks = nullptr;
  /// It outlives the worker. The worker's catalog then serves only for devices. With none, the log names no
  /// module, and that catalog runs everything.
  CodeStore* codes = nullptr;
  /// These two are as in replication::Settings.
  replication::BootMark* boot_mark = nullptr;
  bool may_lead = true;
};

}  // namespace tw::shard
