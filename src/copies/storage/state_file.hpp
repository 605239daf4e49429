#pragma once

#include <memory>
#include <mutex>

#include "storage/disk.hpp"
#include "storage/segment.hpp"

namespace tw::storage {

/// A place that the log was synced through.
struct Tail {
  SegmentNumber segment = 0;
  Index last = 0;
  Term term = 0;
  std::uint64_t bytes = 0;  // As in Summary.
  friend bool operator==(const Tail&, const Tail&) = default;
};

/// Says which segments are the log. Truncating, restarting and trimming change only this, so they are atomic
/// and need no free space.
struct State {
  std::uint64_t serial = 0;  // Grows with each save.
  std::uint64_t log_id = 0;
  Ballot ballot;
  Index first = 1;
  Term term_before = 0;
  Tail tail;
  /// Only segments from this number on can hold entries past the tail. What earlier ones have there is void.
  SegmentNumber open_from = 1;
  /// Counts the times that entries may have been taken back, for a reader in another process.
  std::uint64_t closings = 0;
  /// Says whose log it is. Zero until it is first opened with one.
  std::uint64_t owner = 0;

  static constexpr std::size_t format_2_fields = 8;
};

/// Throws Error, naming `log`, unless either owner is zero or they are the same.
void require_owner(std::uint64_t found, std::uint64_t expected, const std::string& log);

/// A small file of fixed size, overwritten in place. It holds the State twice, so that neither a torn write
/// nor damage to one copy brings back an old ballot, and the mark.
///
/// The mark is the Tail after each sync. Any mark that reaches the disk is true, and it tells damage in the
/// very last write from a torn tail.
class StateFile {
 public:
  static constexpr const char* name = "state";

  static void create(Disk& disk, std::uint64_t log_id);

  /// Reads the file. Throws Damaged.
  StateFile(Disk& disk, Access access);

  /// As found.
  [[nodiscard]] const State& state() const { return state_; }
  /// As found: the furthest that the log is known to have been synced.
  [[nodiscard]] const Tail& synced() const { return synced_; }
  [[nodiscard]] std::uint64_t birthmark() const { return file_->birthmark(); }
  [[nodiscard]] bool mark_was_readable() const { return mark_was_readable_; }

  /// Waits until this state, or one with a higher serial, is durable. After DiskFull it may be called again.
  /// Any thread may call it.
  void save(const State& state);
  /// It does not wait for a save in another thread.
  void mark(const Tail& tail);
  void sync_mark() { mark_file_->sync(); }

 private:
  void write_slot(File& file, std::size_t slot, ByteView sealed) const;

  std::unique_ptr<File> file_;
  std::unique_ptr<File> mark_file_;  // The same file. A failed sync is reported once to each who opened it.
  std::size_t block_bytes_;
  std::size_t slot_bytes_;
  bool mark_was_readable_ = true;
  State state_;
  Tail synced_;

  std::mutex saving_;
  std::uint64_t saved_serial_ = 0;
  std::size_t durable_slot_ = 0;
};

}  // namespace tw::storage
