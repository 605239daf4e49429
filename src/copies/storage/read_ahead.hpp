#pragma once

#include <optional>
#include <vector>

#include "storage/background.hpp"
#include "storage/catalog.hpp"

namespace tw::storage {

/// Windows of entries fetched from the disk, for readers who are behind. The owner's thread calls it.
class ReadAhead {
 public:
  ReadAhead(Disk& disk, std::uint64_t log_id, const Catalog& catalog, Background& background,
            const LogOptions& options)
      : disk_(disk), log_id_(log_id), catalog_(catalog), background_(background), options_(options) {}

  /// Entries up to `through` are synced, and no later one is fetched.
  std::optional<Entry> read(Index index, Index through);

  void count_appended(std::uint64_t bytes) { appended_ += bytes; }

  /// What arrives is kept until the next call at least, so that every reader gets on.
  void accept(std::vector<Fetched> fetched);
  /// The log was cut, so entries past `index`, here or on their way, are not its entries any more.
  void forget_after(Index index);
  void forget_before(Index index);

 private:
  struct Window {
    std::vector<Entry> entries;  // Never empty.
    std::uint64_t bytes = 0;     // That count against the budget.
    std::uint64_t used_at = 0;
    std::uint64_t next_bytes = 0;  // How much to fetch of what follows.

    [[nodiscard]] Index first() const { return entries.front().index; }
    [[nodiscard]] Index last() const { return entries.back().index; }
  };

  struct Fetch {
    Index first = 0;
    std::uint64_t bytes = 0;
    std::uint64_t appended_before = 0;
    bool awaited = false;  // A reader got here before the entries did.
  };

  Window* window_with(Index index);
  void fetch(Index index, Index through, std::uint64_t bytes);
  [[nodiscard]] std::uint64_t usual_most() const;
  [[nodiscard]] std::uint64_t bytes_after(const Fetch& done) const;
  /// Runs in the read lane.
  [[nodiscard]] std::vector<Entry> load(Index index, Index through, std::uint64_t most_bytes) const;

  Disk& disk_;
  std::uint64_t log_id_;
  const Catalog& catalog_;
  Background& background_;
  const LogOptions& options_;
  std::vector<Window> windows_;
  std::vector<Fetch> fetching_;
  std::uint64_t cuts_ = 0;
  std::uint64_t uses_ = 0;
  std::uint64_t appended_ = 0;
};

/// The memory that a cached entry takes, about.
inline std::uint64_t cached_bytes(const Entry& entry) {
  constexpr std::uint64_t bookkeeping = 128;
  return entry.payload->capacity() + bookkeeping;
}

}  // namespace tw::storage
