#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/prefetch.hpp"
#include "tagwarden/time.hpp"

namespace tw::net {

/// When each of a thread's tunnels or alarms is due. Times are put off far more often than they come, so
/// setting one moves nothing, and finding those that have come reads a bound for each cache line of them.
template <class Owner>
class Timetable {
 public:
  using Slot = std::uint32_t;

  [[nodiscard]] Slot next_slot() const { return free_.empty() ? owners_.size() : free_.back(); }
  Slot add(Owner* owner) {
    if (free_.empty()) {
      free_.push_back(owners_.size());
      owners_.emplace_back();
      if (owners_.size() > times_.size()) {
        times_.resize(times_.size() + block, forever);
        bounds_.push_back(forever);
      }
    }
    const Slot slot = free_.back();
    free_.pop_back();
    owners_[slot] = owner;
    return slot;
  }
  void remove(Slot slot) {
    owners_[slot] = nullptr;
    times_[slot] = forever;
    free_.push_back(slot);
  }
  /// Null if nobody has the slot.
  [[nodiscard]] Owner* owner(Slot slot) const { return slot < owners_.size() ? owners_[slot] : nullptr; }

  void set(Slot slot, Duration time) {
    times_[slot] = time;
    bounds_[slot / block] = std::min(bounds_[slot / block], time);
    earliest_ = std::min(earliest_, time);
  }
  /// None is due before this.
  [[nodiscard]] Duration earliest() const { return earliest_; }

  /// Clears each time that has come and calls `ring` with its owner, earliest first. That may add, set and
  /// remove any slot. Returns whether it did.
  template <class Ring>
  bool ring_due(Duration now, Ring ring) {
    if (now < earliest_) return false;
    due_.clear();
    Duration earliest = forever;
    for (Duration& bound : bounds_) {
      if (bound <= now) bound = collect_due((&bound - bounds_.data()) * block, now);
      earliest = std::min(earliest, bound);
    }
    for (const auto& [time, slot] : due_) prefetch<2>(owners_[slot]);
    earliest_ = earliest;
    std::ranges::sort(due_);
    for (const auto& [time, slot] : due_) {
      if (times_[slot] != time) continue;
      times_[slot] = forever;
      ring(*owners_[slot]);
    }
    return !due_.empty();
  }

 private:
  static constexpr Slot block = cache_line_bytes / sizeof(Duration);

  /// Returns the earliest of the block's other times.
  Duration collect_due(Slot first, Duration now) {
    Duration earliest = forever;
    for (Slot slot = first; slot < first + block; ++slot) {
      if (times_[slot] > now) {
        earliest = std::min(earliest, times_[slot]);
      } else {
        due_.emplace_back(times_[slot], slot);
      }
    }
    return earliest;
  }

  std::vector<Duration> times_;
  std::vector<Duration> bounds_;  // None of that block is due before this.
  std::vector<Owner*> owners_;
  std::vector<Slot> free_;
  std::vector<std::pair<Duration, Slot>> due_;
  Duration earliest_ = forever;
};

}  // namespace tw::net
