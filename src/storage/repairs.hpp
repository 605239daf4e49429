#pragma once

#include <string>
#include <vector>

#include "storage/log.hpp"

namespace tw::storage {

/// A stretch of one segment in which an entry cannot be read back.
struct Damage {
  Index first = 0;
  Index last = 0;
  Index segment_last = 0;  // Trimming past this entry gets rid of it.
  std::string text;
  bool awaited = false;  // The log's owner has asked for an entry that it hides.
  bool mending = false;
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
  /// Writes a whole stretch again from another copy's entries. If they do not fit it, the damage stays.
  virtual void mend(std::vector<Entry> entries) = 0;
  /// Fails the log as damaged.
  virtual void give_up(std::string reason) = 0;
};

}  // namespace tw::storage
