#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <functional>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/places.hpp"
#include "tagwarden/bytes.hpp"

namespace tw::storage {

struct Entry {
  Index index = 0;
  Term term = 0;
  /// A copy that holds the log from here through this entry has all that the shard needs. It rests on
  /// committed facts only, so it stays true if this entry is never committed.
  Index needed_from = 1;
  /// Records that nobody needs any more have been left out of the payload.
  bool thin = false;
  SharedBytes payload;
};

/// Tells a copy's processes apart, a later start by a higher number. Zero for none.
using StartNumber = std::uint64_t;
/// For each of a shard's copies, the latest start that is known.
using Roster = std::array<StartNumber, max_copies>;
/// For each of a shard's copies, the last `starts_kept` starts that this disk is a witness of, oldest first.
using Starts = std::array<std::vector<StartNumber>, max_copies>;
inline constexpr std::size_t starts_kept = 128;
/// For a shard of that many copies. No more fit in the state file.
constexpr std::size_t starts_kept_among(std::uint32_t copies) { return copies > 3 ? 60 : starts_kept; }

/// Names an entry. Two logs that hold the same position are the same up to it, and of two logs the one that
/// ends at the greater position is the better.
struct Position {
  Term term = 0;
  Index index = 0;
  friend auto operator<=>(const Position&, const Position&) = default;
};

/// Where a log ended when the next process took it over from that writer.
struct Ending {
  StartNumber writer = 0;
  Position end;
  friend bool operator==(const Ending&, const Ending&) = default;
};
/// For each of a shard's copies, the last `endings_kept` that this disk was told of, oldest first.
using Endings = std::array<std::vector<Ending>, max_copies>;
inline constexpr std::size_t endings_kept = 8;  // No more fit in the state file.

/// What a copy remembers beside its entries.
struct Ballot {
  Term term = 0;
  std::uint32_t voted_for = none;
  std::uint64_t incarnation = 0;
  Roster roster{};
  Starts starts{};
  Endings endings{};                  // What format 3 kept here names no writer.
  std::optional<Position> own_end{};  // Only format 3 used this and the next.
  Position committed{};
  /// The start of the last process that could write the log. Zero if none of format 4 or later could.
  StartNumber wrote_as = 0;
  Places places{};  // Only the process that `wrote_as` names changes them.
  /// A process of format 5 or later has been the writer. Before that, a vouch could end a vacancy unheard.
  bool has_sure_vacancies = false;
  std::uint64_t birthmark = 0;  // The log's, as its last writer found it. Zero before format 6.
  bool is_duplicate = false;    // That writer found a copy of the files, and has joined no original since.
  /// An opening has dropped what was left of a write, and could not tell whether that had been synced. It
  /// stands until the copy joins.
  bool is_torn = false;
  Index doubted_from = 0;  // Unless zero, the shard may have lost confirmed entries from this one on.

  static constexpr std::size_t format_2_fields = 3;
  static constexpr std::size_t format_3_fields = 8;
  static constexpr std::size_t format_4_fields = 10;
  static constexpr std::size_t format_5_fields = 11;
};

/// Returns what is to be kept of an entry's payload. It runs on a background thread.
using Thinner = std::function<Bytes(const Entry&)>;

class Repairs;

/// One copy's log. No call waits for the disk: work is done in the background, in the order it was asked for,
/// and the owner is woken to `poll` when some has finished. All calls come from one thread.
class Log {
 public:
  virtual ~Log() = default;

  /// Takes note of finished background work. The disk changes no answer below except during this call.
  virtual void poll() = 0;

  /// The log holds [first, last]. It is empty when last == first - 1.
  [[nodiscard]] virtual Index first() const = 0;
  [[nodiscard]] virtual Index last() const = 0;
  /// The log as it stands now survives a power loss through this entry.
  [[nodiscard]] virtual Index synced() const = 0;
  /// For first - 1 through last.
  [[nodiscard]] virtual Term term_at(Index index) const = 0;
  /// The last entry's `needed_from`; `first` if the log is empty.
  [[nodiscard]] virtual Index needed_from() const = 0;

  /// Recent and unsynced entries come from memory. For another, this returns nothing and fetches it and some
  /// that follow; ask again after a later poll. Several readers may be at different places.
  virtual std::optional<Entry> read(Index index) = 0;
  /// A reader that follows the log has got this far. Later entries stay in memory for longer than others.
  virtual void keep_cached_from(Index /*index*/) {}
  /// While this is false, newly synced entries alone do not wake the owner. `poll` still finds them.
  virtual void set_syncs_awaited(bool /*awaited*/) {}

  /// `entry.index` is last + 1.
  virtual void append(Entry entry) = 0;
  virtual void truncate_after(Index index) = 0;
  /// Drops every entry. The next one will be `index + 1`, after an entry of `term`.
  virtual void restart_after(Index index, Term term) = 0;
  /// Allows entries before `index` to go. They go a segment at a time, so `first` may stay behind.
  virtual void trim_before(Index index) = 0;
  /// Allows entries before `index` to be replaced, once, by what `thinner` keeps of them.
  virtual void thin_before(Index index, Thinner thinner) = 0;
  /// `thinner` may keep less of the entries in [from, before) than an earlier one did. It is given thin
  /// entries too, of any segment that ends among those.
  virtual void thin_again(Index /*from*/, Index /*before*/, const Thinner& /*thinner*/) {}

  [[nodiscard]] virtual const Ballot& ballot() const = 0;
  virtual void save_ballot(const Ballot& ballot) = 0;
  /// Whether every `save_ballot`, `truncate_after` and `restart_after` so far is durable.
  [[nodiscard]] virtual bool settled() const = 0;
  /// That of its files. See File::birthmark.
  [[nodiscard]] virtual std::uint64_t birthmark() const { return 0; }

  /// Bytes that the entries take on disk.
  [[nodiscard]] virtual std::uint64_t stored_bytes() const = 0;
  /// The entries from this one on take at most that many of them.
  [[nodiscard]] virtual Index start_of_newest(std::uint64_t /*bytes*/) const { return last() + 1; }
  /// What was left on the disk at a recent write.
  [[nodiscard]] virtual std::uint64_t free_bytes() const { return std::numeric_limits<std::uint64_t>::max(); }
  /// The disk has no room. Nothing is lost: `synced` stands still until there is.
  [[nodiscard]] virtual bool disk_full() const = 0;
  /// Why this copy must stop, such as a failed sync or a damaged entry. `synced` never moves again.
  [[nodiscard]] virtual const std::optional<std::string>& failure() const = 0;
  /// The failure is damage to this log's files. An empty log in its place, refilled by other copies, cures
  /// it.
  [[nodiscard]] virtual bool damaged() const { return false; }
  /// Null for a log that is not on a disk.
  virtual Repairs* repairs() { return nullptr; }
};

}  // namespace tw::storage
