#pragma once

#include <algorithm>
#include <optional>

#include "base/pace.hpp"
#include "storage/log.hpp"

namespace tw::replication {

/// Lets entries whose sync nobody awaits share one. A sync costs much the same whatever its size.
class Gatherer {
 public:
  explicit Gatherer(storage::Log& log) : log_(log) {}

  void append(storage::Entry entry, Duration write_by, Duration now) {
    log_.gather_writes(true);
    log_.append(std::move(entry));
    write_at_ = std::min(write_at_, write_by);
    if (write_by <= now) write(now);
  }

  /// When `write` is due. `forever` if nothing waits.
  [[nodiscard]] Duration write_at() const { return write_at_; }

  void write(Duration now) {
    if (!timed_ && log_.synced() < log_.last()) timed_ = {log_.last(), now};
    log_.gather_writes(false);
    write_at_ = forever;
  }

  /// Call in each step.
  void time_syncs(Duration now) {
    if (!timed_) return;
    const bool is_over = log_.synced() >= std::min(timed_->through, log_.last());
    sync_time_ = std::max(now - timed_->began, is_over ? Duration{} : sync_time_);
    if (is_over) timed_.reset();
  }

  /// What the last sync took, or the one under way if that is more.
  [[nodiscard]] Duration sync_time() const { return sync_time_; }

 private:
  struct Timed {
    Index through = 0;
    Duration began{};
  };

  storage::Log& log_;
  Duration write_at_ = forever;
  std::optional<Timed> timed_;
  Duration sync_time_{};
};

}  // namespace tw::replication
