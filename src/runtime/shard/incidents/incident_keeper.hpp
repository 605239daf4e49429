#pragma once

#include <deque>

#include "shard/clock/host_clock.hpp"
#include "shard/incidents/incident_loans.hpp"
#include "shard/incidents/incident_pruner.hpp"
#include "shard/incidents/incident_store.hpp"
#include "shard/worker/envelope.hpp"
#include "shard/worker/environment.hpp"

namespace tw::shard {

/// Copies the timeouts and tardy records of committed entries into this copy's incident log, which outlasts
/// the replay window. Batch headers say where they are, so a calm log is never scanned and nothing is
/// written. No trouble here stops the shard.
class IncidentKeeper {
 public:
  /// With no store it keeps nothing.
  IncidentKeeper(const ShardSpec& spec, WorkerAddress self, IncidentStore* store, storage::Log& log,
                 HostClock& clock, Network& network, Observer& observer);

  /// Works a little, in time that the leaders leave. Returns whether there is more.
  bool poll(Index committed, Duration kept_for);
  /// Call it a few times a second.
  void scrub();
  /// Throws DecodeError.
  void on_peer_frame(WorkerAddress from, Envelope::Kind kind, ByteView message);
  /// It may yet get records from other copies, or has some from them that are not on its disk.
  [[nodiscard]] bool is_borrowing() const;
  /// Why it keeps no more records, or empty.
  [[nodiscard]] std::string failure() const;
  /// The log should keep its entries whole from this one on.
  [[nodiscard]] Index needed_from() const;
  void replace_peer(WorkerAddress former, WorkerAddress holder);

 private:
  void handle_failure();
  void await_end_of_shortage(const std::string& reason);
  bool load();
  bool scan(Index committed);
  void keep(history::Excerpt excerpt);
  void miss(Index first, Index last);
  void write_page();
  void borrow();
  /// What its pages may take.
  std::uint64_t most_bytes();
  [[nodiscard]] std::uint64_t page_bytes() const;
  [[nodiscard]] bool has_room() const;

  const ShardSpec& spec_;
  IncidentStore* store_;
  storage::Log& log_;
  HostClock& clock_;
  Network& network_;
  Observer& observer_;
  std::vector<Lender> lenders_;

  struct Unsynced {
    Index page = 0;
    Index from = 0;
  };

  struct Place {
    bool loaded = false;
    Index next = 1;  // The first entry that it has not looked at.
    Index stride = 1;
    std::optional<history::BatchHeader> before;  // Of entry next - 1.
    EntrySet missing;
    std::vector<history::Excerpt> unwritten;
    std::size_t unwritten_bytes = 0;
    // The first excerpt from this copy's own log in the next page, and in those that are being synced.
    std::optional<Index> unwritten_from;
    std::deque<Unsynced> unsynced;
    Index borrowed_page = 0;  // The last with excerpts from other copies. It may be the next to be written.
    Duration write_at = Duration::min();
    IncidentPruner pruner;
  };
  Place place_;
  std::optional<std::uint64_t> crowded_at_;  // What it stored when the disk ran short.
  bool overflowed_ = false;
  std::optional<Duration> reopen_at_;  // Set while a shortage keeps the store from working.
  std::string failure_;
};

}  // namespace tw::shard
