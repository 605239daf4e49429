#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/prefetch.hpp"
#include "tagwarden/time.hpp"

namespace tw::net {

/// When each of a thread's tunnels or alarms is due. Times are put off far more often than they come, so
/// setting one is a single store, and finding those that have come reads one array.
template <class Owner>
class Timetable {
 public:
  using Slot = std::uint32_t;

  [[nodiscard]] Slot next_slot() const { return free_.empty() ? owners_.size() : free_.back(); }
  Slot add(Owner* owner) {
    if (free_.empty()) {
      free_.push_back(owners_.size());
      owners_.emplace_back();
      times_.push_back(forever);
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
    for (const Duration& time : times_) {
      if (time > now) [[likely]] {
        earliest = std::min(earliest, time);
      } else {
        due_.emplace_back(time, &time - times_.data());
        prefetch<2>(owners_[due_.back().second]);
      }
    }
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
  std::vector<Duration> times_;
  std::vector<Owner*> owners_;
  std::vector<Slot> free_;
  std::vector<std::pair<Duration, Slot>> due_;
  Duration earliest_ = forever;
};

}  // namespace tw::net
