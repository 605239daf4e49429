#pragma once

#include <algorithm>

#include "storage/log.hpp"
#include "tagwarden/time.hpp"

namespace tw::replication {

/// Lets entries whose sync nobody awaits share one. A sync costs much the same whatever its size.
class Gatherer {
 public:
  explicit Gatherer(storage::Log& log) : log_(log) {}

  void append(storage::Entry entry, bool can_wait, Duration now) {
    log_.gather_writes(true);
    log_.append(std::move(entry));
    write_at_ = std::min(write_at_, now + longest_wait);
    if (!can_wait) write();
  }

  /// When `write` is due. `forever` if nothing waits.
  [[nodiscard]] Duration write_at() const { return write_at_; }

  void write() {
    log_.gather_writes(false);
    write_at_ = forever;
  }

 private:
  static constexpr Duration longest_wait = std::chrono::milliseconds{20};

  storage::Log& log_;
  Duration write_at_ = forever;
};

}  // namespace tw::replication
