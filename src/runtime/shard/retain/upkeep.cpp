#include "shard/retain/upkeep.hpp"

#include "replication/disk_state.hpp"

namespace tw::shard {

Upkeep::Upkeep(const CopyContext& copy, replication::Consensus& consensus, Shelf& shelf)
    : copy_(copy),
      consensus_(consensus),
      shelf_(shelf),
      room_(copy.spec.retention, copy.log, shelf_, consensus),
      housekeeper_(copy.spec, copy.log, room_, copy.options.bookmarks, copy.options.codes, copy.clock,
                   copy.observer),
      mender_(copy.spec, copy.self, copy.log, copy.network, copy.observer),
      incidents_(copy.spec, copy.self, copy.options.incidents, copy.log, copy.clock, copy.network,
                 copy.observer) {}

void Upkeep::on_mending_frame(WorkerAddress from, Envelope::Kind kind, ByteView message) {
  // One that has restarted may be waiting for the very entries that the other cannot read.
  const bool has_log =
      replication::disk_state_at_start(copy_.options.origin, copy_.log) != replication::DiskState::blank;
  mender_.on_peer_frame(from, kind, message, {has_log, consensus_.status().vouched}, copy_.monotonic());
}

void Upkeep::inspect(Duration now) {
  housekeeper_.inspect(now, consensus_.committed());
  mender_.scrub();
  incidents_.scrub();
  if (const replication::Status own = consensus_.status(); own.wants_refill)
    copy_.log.repairs()->give_up(own.detail);
}

Duration Upkeep::poll(Duration now, Rebuilder& rebuilder) {
  housekeeper_.trim(incidents_, rebuilder);
  return std::min(mender_.poll(now, housekeeper_.needed_from()), housekeeper_.due_at());
}

// The other copies may have skipped those entries too, and be waiting to borrow their records.
bool Upkeep::has_kept_incidents() {
  storage::Log& log = copy_.log;
  if (log.last() < log.first()) return true;
  const std::optional<storage::Entry> last = log.read(log.last());
  if (!last) return false;
  ByteView batch = *last->payload;
  last_round_ = std::min(history::take_header(batch).round, log.last());
  return last_round_ < log.first() || incidents_.needed_from() > last_round_;
}

void Upkeep::describe(protocol::ShardStatus& status) const {
  status.stored_bytes = room_.used();
  status.quota_bytes = room_.quota();
  status.disk_full = copy_.log.disk_full();
  status.damage = mender_.describe_damage();
  status.doubted_from = copy_.log.ballot().doubted_from;
  status.borrows_incidents = incidents_.is_borrowing();
  status.incident_failure = incidents_.failure();
  if (!is_in_doubt()) return;
  status.role = "recovering";
  status.detail =
      "its log is damaged, and it waits for the other copies to mend or refill it. If one of those is "
      "damaged or empty, start the third with --vouch";
}

}  // namespace tw::shard
