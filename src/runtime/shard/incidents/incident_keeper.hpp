#pragma once

#include <boost/icl/interval_set.hpp>
#include <deque>

#include "shard/copy_context.hpp"
#include "shard/incidents/incident_pruner.hpp"
#include "shard/incidents/incident_store.hpp"
#include "shard/retain/fetch.hpp"

namespace tw::shard {

/// Copies the timeouts and tardy records of committed entries into this copy's incident log, which outlasts
/// the replay window. Batch headers say where they are, so a calm log is never scanned and nothing is
/// written. No trouble here stops the shard.
class IncidentKeeper {
 public:
  /// With no store it keeps nothing.
  explicit IncidentKeeper(const CopyContext& copy);

  /// Returns whether there is more.
  bool poll(Index committed, const Quantum& quantum);
  /// Call it a few times a second.
  void scrub();
  /// A copy that was away, or has a new disk, never sees some entries. It borrows their excerpts from the
  /// others. These throw DecodeError.
  std::optional<Fetched> lend(const Fetch& question, const Quantum& quantum);
  void on_fetched(WorkerAddress from, const Fetched& answer);
  void on_moved(WorkerAddress from, WorkerAddress to) {
    Lender& lender = *std::ranges::find(lenders_, from, &Lender::address);
    lender = {.address = to, .passes_left = lender.passes_left};
  }
  /// The log should keep its entries whole from this one on.
  [[nodiscard]] Index needed_from() const;

 private:
  /// How far it is through another copy's pages.
  struct Lender {
    WorkerAddress address;
    Fetcher fetcher{{address}, Duration::min()};
    Index page = 0;
    int passes_left = 0;
    Duration next_pass_at = Duration::min();
  };

  void handle_failure();
  bool load();
  bool scan(Index committed, const Quantum& quantum);
  void keep(history::Excerpt excerpt);
  void miss(Index first, Index last);
  void write_page();
  void borrow();
  [[nodiscard]] bool has_room() const;

  const CopyContext& copy_;
  IncidentStore* store_;
  std::uint64_t page_bytes_;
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
    boost::icl::interval_set<Index> missing;
    std::vector<history::Excerpt> unwritten;
    std::size_t unwritten_bytes = 0;
    // The first excerpt from this copy's own log in the next page, and in those that are being synced.
    std::optional<Index> unwritten_from;
    std::deque<Unsynced> unsynced;
    Duration write_at = Duration::min();
    IncidentPruner pruner;
  };
  Place place_;
  bool overflowed_ = false;
};

}  // namespace tw::shard
