#pragma once

#include <deque>
#include <mutex>
#include <set>
#include <variant>

#include "storage/background.hpp"
#include "storage/catalog.hpp"
#include "storage/janitor.hpp"
#include "storage/segment_writer.hpp"

namespace tw::storage {

/// Everything about a log that is on the disk. It runs in the sync lane and takes the owner's requests in
/// order. There it waits only to write entries, and for the ballots and cuts that later entries rest on.
/// Trims and files are left to the tidy lane.
///
/// It writes the next group of entries while earlier ones are being synced, so that an entry waits for its
/// own sync alone. Groups count as synced in the order in which they were written.
class LogWriter {
 public:
  /// Drops the entries after `index`, which is of `term`; with `restart`, those up to it too.
  struct Cut {
    Index index = 0;
    Term term = 0;
    bool restart = false;
  };
  struct Trim {
    Index before = 0;
  };
  struct Thin {
    Index before = 0;
    Thinner thinner;
  };
  struct ThinAgain {
    Index from = 0;
    Index before = 0;
    Thinner thinner;
  };
  /// A ballot that is new only in its places. No entry waits for it, since the shard has a copy less just
  /// then.
  struct NewPlaces {
    Ballot ballot;
  };
  using Order = std::variant<Ballot, NewPlaces, Cut, Trim, Thin, ThinAgain>;

  /// Recovers the log and syncs what it finds. Throws Damaged or Error.
  LogWriter(Disk& disk, Background& background, const LogOptions& options);

  /// As recovered: these may be used until `start`.
  [[nodiscard]] const State& state() const { return state_; }
  [[nodiscard]] const Progress& progress() const { return progress_; }
  [[nodiscard]] const std::vector<Flaw>& flaws() const { return flaws_; }
  [[nodiscard]] std::uint64_t birthmark() const { return state_file_.birthmark(); }
  void start();

  /// These are for any thread.
  [[nodiscard]] Catalog& catalog() { return catalog_; }
  [[nodiscard]] const Catalog& catalog() const { return catalog_; }
  void submit(Entry entry);
  void submit(Order order);

 private:
  struct QueuedOrder {
    std::uint64_t entries_before = 0;  // How many had been submitted.
    Order order;
  };

  /// The entries of one write.
  struct Group {
    std::size_t entries = 0;
    Tail tail;
    bool synced = false;
  };

  Segments recover();
  void secure_tail();
  void schedule(std::unique_lock<std::mutex> inbox_lock);
  void step();
  void finish_step();
  void take_inbox();

  void obey_orders();
  void cut(const Cut& cut, std::uint64_t entries_before);
  void close_segment();
  void trim();
  void end_outworn_segment();
  [[nodiscard]] const State& next_state();
  void save_state();
  void save_aside();
  [[nodiscard]] bool is_closed(const Segment& segment) const;
  [[nodiscard]] Tail tail() const;

  [[nodiscard]] bool may_write() const;
  [[nodiscard]] bool write_group();
  void mark_synced_groups();
  void count_groups(std::ptrdiff_t groups);
  [[nodiscard]] std::size_t writable_entries() const;
  [[nodiscard]] bool make_room_for(std::uint64_t bytes);
  void on_disk_full();
  [[nodiscard]] bool is_stuck() const { return progress_.disk_full && groups_.empty(); }

  [[nodiscard]] std::uint64_t wanted_segment_bytes() const;
  [[nodiscard]] bool prewriting_pays() const;
  void ask_for_spare();
  void note_stale(ThinAgain& order);
  [[nodiscard]] const Segment* next_to_thin();
  void thin_next();
  void report_flaws(const Segment& segment, std::uint64_t log_id);
  void retire(SegmentFile file);
  [[nodiscard]] std::uint64_t retired_bytes_to_keep() const;
  [[nodiscard]] bool may_keep_retired() const;
  void measure_room();
  void report();

  Disk& disk_;
  Background& background_;
  const LogOptions& options_;

  std::mutex inbox_mutex_;
  std::vector<Entry> inbox_entries_;
  std::vector<QueuedOrder> inbox_orders_;
  std::uint64_t entries_submitted_ = 0;
  bool step_scheduled_ = false;

  std::vector<Entry> entries_;       // Waiting to be synced.
  std::size_t entries_written_ = 0;  // The first so many of those,
  std::deque<Group> groups_;         // in these writes.
  std::uint64_t entries_done_ = 0;   // Synced, or cut before they were written.
  bool is_syncing_mark_ = false;
  std::deque<QueuedOrder> orders_;

  StateFile state_file_;
  State state_;
  bool state_changed_ = false;  // In a way that no later entry may overtake.
  bool changed_aside_ = false;  // In a way that they may.
  std::uint64_t ballots_ = 0;   // These two count what has been obeyed, whether or not it is saved.
  std::uint64_t cuts_ = 0;
  std::vector<SegmentFile> dropped_;  // To retire once the state is saved.
  std::vector<Flaw> flaws_;
  Catalog catalog_;
  Progress progress_;
  Progress reported_;

  SegmentWriter segment_;
  std::uint64_t segment_capacity_ = 0;
  std::uint64_t largest_begun_ = 0;  // In bytes.
  SegmentNumber last_begun_ = 0;
  SegmentNumber next_number_ = 0;
  std::uint64_t group_limit_;            // In bytes. A disk that was full may have room for only a little.
  std::uint64_t usual_group_bytes_ = 0;  // A moving average; zero before the first.
  bool waiting_for_room_ = false;
  std::uint64_t steps_ = 0;

  Janitor janitor_;
  std::optional<Spare> spare_;
  bool spare_asked_ = false;
  Index trim_before_ = 0;
  Thin thin_;
  std::set<SegmentNumber> stale_;  // Their thin entries may hold more than is needed.
  bool thinning_ = false;
};

}  // namespace tw::storage
