#pragma once

#include "protocol/client_messages.hpp"
#include "shard/incidents/incident_keeper.hpp"
#include "shard/retain/housekeeper.hpp"
#include "shard/retain/mender.hpp"
#include "shard/worker/copy_context.hpp"

namespace tw::shard {

/// Looks after what a copy has on its disk, whether or not it leads: it counts, trims, scrubs and mends the
/// log, and keeps the incidents.
class Upkeep {
 public:
  Upkeep(const CopyContext& copy, replication::Consensus& consensus, Shelf& shelf);

  /// These two throw DecodeError.
  void on_incident_frame(WorkerAddress from, Envelope::Kind kind, ByteView message) {
    incidents_.on_peer_frame(from, kind, message);
  }
  void on_mending_frame(WorkerAddress from, Envelope::Kind kind, ByteView message);

  void replace_peer(WorkerAddress former, WorkerAddress holder) {
    mender_.replace_peer(former, holder);
    incidents_.replace_peer(former, holder);
  }

  /// The copy must do nothing with its log but lend and borrow.
  [[nodiscard]] bool is_in_doubt() const { return mender_.is_in_doubt(); }
  /// When `inspect` is next wanted, which is a few times a second.
  [[nodiscard]] Duration inspection_due_at() const { return housekeeper_.due_at(); }
  void inspect(Duration now);
  void take(const history::ShardSettings& settings) { housekeeper_.take(settings); }
  /// These two return when to call them again. The second is for a log that is in doubt.
  Duration poll(Duration now, Rebuilder& rebuilder);
  Duration mend(Duration now) { return mender_.poll(now, 0); }
  /// For spare time. Returns whether there is more.
  bool keep_incidents() {
    return incidents_.poll(std::max(consensus_.committed(), last_round_), housekeeper_.incidents_kept_for());
  }
  /// Whether the log may be dropped for a refill.
  bool has_kept_incidents();

  Shelf& shelf() { return shelf_; }
  [[nodiscard]] const Room& room() const { return room_; }
  [[nodiscard]] const std::vector<CodeId>& modules() const { return housekeeper_.modules(); }
  Trimmer& trimmer() { return housekeeper_.trimmer(); }
  [[nodiscard]] const Mender& mender() const { return mender_; }
  void describe(protocol::ShardStatus& status) const;

 private:
  const CopyContext& copy_;
  const replication::Consensus& consensus_;
  CountedShelf shelf_;
  Room room_;
  Housekeeper housekeeper_;
  Mender mender_;
  IncidentKeeper incidents_;
  Index last_round_ = 0;  // Known from the log alone to be committed.
};

}  // namespace tw::shard
