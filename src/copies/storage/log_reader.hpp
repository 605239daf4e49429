#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "storage/disk.hpp"
#include "storage/log.hpp"

namespace tw::storage {

/// The log's node dropped the entry that was to be read next. `seek(first())` goes on past the gap.
struct Trimmed : Error {
  using Error::Error;
};

/// The log's node took back entries that had been read. The reader now stands at the first of them.
struct Rewound : Error {
  using Error::Error;
};

/// Reads a log in order, for tools. It changes nothing and takes no lock, so the log's node may be running.
/// An entry being in one copy's log does not mean that it is committed.
class LogReader {
 public:
  /// Stands at the first entry. Throws Damaged, or Error if there is no log.
  explicit LogReader(const std::filesystem::path& directory);
  /// `disk` outlives the reader.
  explicit LogReader(Disk& disk);
  LogReader(LogReader&&) noexcept;
  LogReader& operator=(LogReader&&) noexcept;
  ~LogReader();

  /// The log held [first, last] when last looked at. It is empty when last == first - 1.
  [[nodiscard]] Index first() const;
  [[nodiscard]] Index last() const;
  /// The term of entry first - 1.
  [[nodiscard]] Term term_before() const;
  /// The term of entry `last`, without reading it.
  [[nodiscard]] Term last_term() const;
  /// For first - 1 through last, without reading the entry. Throws Error for one in a segment that has
  /// grown under this reader, since only its last term is known then.
  [[nodiscard]] Term term_at(Index index) const;
  [[nodiscard]] const Ballot& ballot() const;
  /// As in LogOptions.
  [[nodiscard]] std::uint64_t owner() const;

  /// The entry that `next` returns next.
  [[nodiscard]] Index position() const;
  /// For first through last + 1. Throws Trimmed or Error for any other.
  void seek(Index index);
  /// Nothing once past `last`. Throws Damaged, Trimmed or Rewound.
  std::optional<Entry> next();
  /// Looks again, to follow a running node: `last` moves to what it has synced. Throws Damaged or Rewound.
  void refresh();

 private:
  class Body;
  std::unique_ptr<Body> body_;
};

}  // namespace tw::storage
