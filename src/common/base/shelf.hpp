#pragma once

#include <cstdint>

#include "tagwarden/bytes.hpp"

namespace tw {

/// Holds bytes outside memory for as long as the process lives. Nothing on it needs to survive a crash: the
/// log has it all. Any thread may call it.
class Shelf {
 public:
  using Ticket = std::uint64_t;

  virtual ~Shelf() = default;
  /// How much is worth putting at once.
  [[nodiscard]] virtual std::size_t portion_bytes() const = 0;
  /// Never waits for the disk.
  virtual Ticket put(Bytes bytes) = 0;
  /// It will be wanted soon.
  virtual void prefetch(Ticket ticket) = 0;
  /// Throws Error if the disk has lost it.
  virtual Bytes read(Ticket ticket) = 0;
  /// Returns its size.
  virtual std::size_t drop(Ticket ticket) = 0;
  /// Much of what was put is still on its way out of memory, so whoever can should wait before putting more.
  [[nodiscard]] virtual bool is_behind() const { return false; }
};

}  // namespace tw
