#pragma once

// How a copy reads a range of another copy's log. The other keeps no state for it.

#include <functional>
#include <variant>

#include "base/quantum.hpp"
#include "history/excerpt.hpp"
#include "shard/environment.hpp"
#include "storage/log.hpp"

namespace tw::shard {

/// Committed entries with only these messages, for a subscriber. A copy that was refilled has skipped the
/// part of the replay window that the shard itself no longer needs.
struct ForMessages {
  ClientId client = 0;
  std::vector<Channel> channels;
};

/// Pages of the incident log with only the excerpts of these entries, which the asker never saw.
struct ForExcerpts {
  std::vector<history::EntryRange> missing;
};

/// Whole entries, to mend the stretch that begins with this one.
struct ForRepair {
  Index stretch = 0;
};

struct Fetch {
  std::variant<ForMessages, ForExcerpts, ForRepair> use;
  Index first = 0;
  Index last = 0;
};

struct Fetched {
  struct Item {
    Term term = 0;
    Index needed_from = 0;
    bool thin = false;
    Bytes payload;
  };

  Fetch question;
  Index first = 0;          // Of the items. It is later than was asked for if the log starts later.
  std::vector<Item> items;  // None while the first is on its way from the disk.
  bool at_end = false;      // The copy has no more of the range.
  bool can_refill = false;  // For a repair: it has a sound log.

  /// Moves the items out.
  std::vector<storage::Entry> take_entries();
};

/// Answers with what `keep` leaves of each entry, as far as they are in memory and the quantum lasts.
Fetched read_range(const Fetch& question, storage::Log& log, Index last, const Quantum& quantum,
                   const std::function<Bytes(const Bytes&)>& keep);

/// Whom to ask, and when. It stays with a copy for as long as that brings progress.
class Fetcher {
 public:
  enum class Outcome : std::uint8_t { progress, none_yet, lacking };

  Fetcher(std::vector<WorkerAddress> copies, Duration ask_at) : copies_(std::move(copies)), ask_at_(ask_at) {}

  /// The copy to ask now, if one is due.
  std::optional<WorkerAddress> poll(Duration now);
  void on_answer(WorkerAddress from, Outcome outcome, Duration now);

  /// Each copy in turn has lacked the entry, or has been silent.
  [[nodiscard]] bool exhausted() const { return failures_ >= copies_.size(); }
  [[nodiscard]] Duration ask_at() const { return ask_at_; }

  /// How long it stays with a copy that is silent, or that is up but gets nowhere.
  static constexpr Duration patience = std::chrono::seconds{2};

 private:
  void turn_to_next(Duration now);

  std::vector<WorkerAddress> copies_;  // The first is being asked.
  std::size_t failures_ = 0;
  Duration ask_at_;
  std::optional<Duration> give_up_at_;
};

std::vector<WorkerAddress> other_copies(const ShardSpec& spec, NodeId self);

}  // namespace tw::shard
