#pragma once

#include <string>
#include <vector>

#include "storage/log.hpp"

namespace tw::storage {

/// A log that has an entry of this term here is the same as any other such log up to it.
struct Anchor {
  Index index = 0;
  Term term = 0;
};

/// Entries of one segment that cannot be read back. There are none if only a header or the state is at fault.
struct Damage {
  Index first = 0;
  Index last = 0;
  Index segment_last = 0;   // Trimming past this entry gets rid of it.
  std::uint64_t bytes = 0;  // Their records fit in this. Zero if they cannot be written again.
  std::string text;
  /// Set if their terms were lost too. Only a log that holds this can say what they were.
  std::optional<Anchor> anchor;
  bool awaited = false;  // The log's owner has asked for an entry that it hides.
  bool mending = false;

  [[nodiscard]] bool covers(Index index) const { return first <= index && index <= last; }
};

/// Finds damage that nobody has come upon, and mends it in place. Like the log, it never waits for the disk.
class Repairs {
 public:
  virtual ~Repairs() = default;

  /// From now on damage is the owner's to deal with. Until then it fails the log.
  virtual void take_on() = 0;
  /// Checks a little more of the log. Call it a few times a second.
  virtual void scrub() = 0;
  /// Each stays until it is mended, trimmed or cut off.
  [[nodiscard]] virtual std::vector<Damage> damage() const = 0;
  [[nodiscard]] virtual bool has_damage() const = 0;
  /// Damage leaves it unknown which entries the log holds. Until that is mended it may only lend and borrow.
  [[nodiscard]] virtual bool is_in_doubt() const = 0;
  /// Writes the entries of one Damage again from other copies'. If they do not fit it, the damage stays.
  virtual void mend(std::vector<Entry> entries) = 0;
  /// Fails the log as damaged.
  virtual void give_up(std::string reason) = 0;
};

}  // namespace tw::storage
