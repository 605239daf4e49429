#pragma once

#include <algorithm>
#include <functional>
#include <limits>
#include <map>
#include <optional>

#include "storage/disk.hpp"

namespace tw::storage {

/// A directory in memory that can lose power. One thread only.
///
/// To kill a process, destroy its log and open another: unsynced writes stay, as in a page cache. For a
/// power loss, destroy the log and call `lose_power` first. To lose power in the middle of a job, call
/// `stop_after` and run jobs before that, without polling the log.
class SimDisk final : public Disk {
 public:
  /// A block is also the sector: the unit that a power loss keeps or drops.
  explicit SimDisk(std::size_t block_bytes = 64) : block_bytes_(block_bytes) {}
  SimDisk(SimDisk&&) = default;
  SimDisk& operator=(SimDisk&&) = default;  // Only while no file is open.
  ~SimDisk() override = default;

  [[nodiscard]] std::size_t block_bytes() const override { return block_bytes_; }
  [[nodiscard]] std::string describe(const std::string& name) const override { return name; }
  std::vector<std::string> list() override;
  std::unique_ptr<File> open(const std::string& name, Access access, Caching caching) override;
  void rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;
  void sync_names() override;
  std::uint64_t free_bytes() override {
    return capacity_ == unlimited ? unlimited : capacity_ - std::min(capacity_, used_bytes());
  }

  /// Keeps a seeded choice of the unsynced sectors, file sizes, creations, renames and removals, and drops
  /// the rest. Ends `stop_after` and `fail_syncs`.
  void lose_power(std::uint64_t seed);
  /// An independent disk with the same content, synced and not, and no faults set.
  [[nodiscard]] SimDisk clone() const;

  /// After this many more changes or syncs, every one throws. With no value, none does.
  void stop_after(std::optional<std::uint64_t> operations) { operations_left_ = operations; }
  [[nodiscard]] bool stopped() const { return operations_left_ == 0; }
  /// Another thread's work, done while a file's sync is under way. Its own syncs are not interrupted.
  void during_syncs(std::function<void()> work) { during_syncs_ = std::move(work); }
  /// Files cannot grow while they would take more than this in all.
  void set_capacity(std::uint64_t bytes) { capacity_ = bytes; }
  /// As on btrfs, a full disk cannot overwrite either.
  void copy_on_write() { copies_on_write_ = true; }
  /// As in Linux, what a failed sync was to write can still be read, but no later sync writes it.
  void fail_syncs(bool fail) { fail_syncs_ = fail; }
  /// Inverts one byte, as decay would.
  void corrupt(const std::string& name, std::uint64_t offset);
  /// Reads of the block with that byte throw Damaged, until all of it is written again.
  void make_unreadable(const std::string& name, std::uint64_t offset);

  [[nodiscard]] std::uint64_t used_bytes() const;
  [[nodiscard]] std::uint64_t syncs() const { return syncs_; }

  static constexpr std::uint64_t unlimited = std::numeric_limits<std::uint64_t>::max();

 private:
  class Handle;
  struct Content;
  using Names = std::map<std::string, std::shared_ptr<Content>>;
  /// `content` has this name from now on, or none if it is empty.
  struct NameChange {
    std::string name;
    std::shared_ptr<Content> content;
    std::string old_name;  // Empty for a new file.
  };

  static void apply(const NameChange& change, Names& names);
  void change_name(NameChange change);
  void count_operation();
  void count_sync();

  std::size_t block_bytes_;
  Names names_;
  Names synced_names_;
  std::vector<NameChange> unsynced_names_;
  std::optional<std::uint64_t> operations_left_;
  std::uint64_t capacity_ = unlimited;
  bool copies_on_write_ = false;
  bool fail_syncs_ = false;
  std::uint64_t syncs_ = 0;
  std::function<void()> during_syncs_;
};

}  // namespace tw::storage
