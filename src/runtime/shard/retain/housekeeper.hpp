#pragma once

#include "protocol/client_messages.hpp"
#include "shard/copy_context.hpp"
#include "shard/incidents/incident_keeper.hpp"
#include "shard/recover/rebuilder.hpp"
#include "shard/recover/repairer.hpp"
#include "shard/retain/trimmer.hpp"

namespace tw::shard {

/// Looks after a copy's log: it trims it, mends it, keeps its incidents, and reads it for the other copies.
class Housekeeper {
 public:
  Housekeeper(const CopyContext& copy, const replication::Consensus& consensus, Rebuilder& rebuilder);

  /// These two throw DecodeError. An answer with a subscriber's messages is for the leader instead.
  void on_fetch(WorkerAddress from, const Fetch& question);
  void on_fetched(WorkerAddress from, Fetched answer);
  void on_moved(WorkerAddress from, WorkerAddress to) {
    repairer_.on_moved();
    incidents_.on_moved(from, to);
  }

  [[nodiscard]] Duration due_at() const { return due_at_; }
  /// Call when it is due. It warns when the log runs out of room.
  void inspect(Duration now);
  /// Goes on with what inspections have called for. Returns when to call it again.
  Duration poll(Duration now);
  /// Background work. Returns whether there is more.
  bool keep_incidents(const Quantum& quantum);
  /// Whether the log may be dropped, as far as its incidents go.
  bool has_kept_incidents();

  [[nodiscard]] const Trimmer& trimmer() const { return trimmer_; }
  [[nodiscard]] bool has_unreadable_entry() const { return repairer_.is_stuck(); }
  void describe(protocol::ShardStatus& status) const;

 private:
  /// Does the trim that the last inspection called for, once its round has been read.
  void trim();

  const CopyContext& copy_;
  const replication::Consensus& consensus_;
  Rebuilder& rebuilder_;
  Trimmer trimmer_;
  Repairer repairer_;
  IncidentKeeper incidents_;
  RoundFinder rounds_;
  Duration due_at_ = Duration::min();
  std::optional<Index> trim_as_of_;
  Index needed_from_ = 0;  // As of the last trim, nothing before it was needed but for the replay window.
  Index last_round_ = 0;   // Known from the log alone to be committed.
  bool at_quota_ = false;
  bool disk_full_ = false;
};

}  // namespace tw::shard
