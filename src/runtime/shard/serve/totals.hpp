#pragma once

#include <span>
#include <vector>

#include "history/notes.hpp"

namespace tw::shard {

/// What the observer has counted for a shard, under all its leaders. The observer numbers the totals, and the
/// shard logs them with the place that they cover.
class Totals {
 public:
  /// One that is new starts at zero. The reference lasts until the next call.
  std::uint64_t& change(std::uint32_t number) {
    Slot& slot = slot_of(number);
    if (!std::exchange(slot.changed, true)) changed_.push_back(number);
    return slot.value;
  }

  [[nodiscard]] bool has_changes() const { return !changed_.empty(); }

  std::vector<history::Total> take_changes() {
    std::vector<history::Total> changes;
    changes.reserve(changed_.size());
    for (const std::uint32_t number : changed_) {
      slots_[number].changed = false;
      changes.push_back({number, slots_[number].value});
    }
    changed_.clear();
    return changes;
  }

  /// Those that are not zero.
  [[nodiscard]] std::vector<history::Total> all() const {
    std::vector<history::Total> totals;
    for (std::uint32_t number = 0; number < slots_.size(); ++number) {
      if (slots_[number].value != 0) totals.push_back({number, slots_[number].value});
    }
    return totals;
  }

  void apply(std::span<const history::Total> logged) {
    for (const history::Total& total : logged) slot_of(total.number).value = total.value;
  }

 private:
  struct Slot {
    std::uint64_t value = 0;
    bool changed = false;
  };

  Slot& slot_of(std::size_t number) {
    if (number >= slots_.size()) slots_.resize(number + 1);
    return slots_[number];
  }

  std::vector<Slot> slots_;
  std::vector<std::uint32_t> changed_;
};

}  // namespace tw::shard
