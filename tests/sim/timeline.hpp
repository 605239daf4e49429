#pragma once

#include <functional>
#include <queue>
#include <random>
#include <utility>
#include <vector>

#include "tagwarden/time.hpp"

namespace tw::sim {

/// True time, and the one source of chance. Everything in a simulation follows from its seed.
class Timeline {
 public:
  Timeline(std::uint64_t seed, Time start) : random_(seed), now_(start) {}

  [[nodiscard]] Time now() const { return now_; }

  /// Events at one instant run in the order they were added.
  void at(Time time, std::function<void()> event) {
    if (free_slots_.empty()) {
      free_slots_.push_back(slots_.size());
      slots_.emplace_back();
    }
    slots_[free_slots_.back()] = std::move(event);
    queue_.push({std::max(time, now_), ++added_, free_slots_.back()});
    free_slots_.pop_back();
  }
  void after(Duration delay, std::function<void()> event) { at(later_by(now_, delay), std::move(event)); }

  /// The event that is running takes this long, and all others wait for it.
  void spend(Duration duration) { now_ += duration; }

  void run_until(Time end) {
    while (!queue_.empty() && queue_.top().time <= end) {
      const Due due = queue_.top();
      queue_.pop();
      now_ = std::max(now_, due.time);
      free_slots_.push_back(due.slot);
      std::exchange(slots_[due.slot], nullptr)();
    }
    now_ = std::max(now_, end);
  }

  // The standard distributions differ between libraries, and a seed must mean the same everywhere.
  std::uint64_t number() { return random_(); }
  std::uint64_t below(std::uint64_t limit) { return random_() % limit; }
  bool chance(double share) { return share > 0 && static_cast<double>(below(1'000'000)) < share * 1e6; }
  Duration between(Duration least, Duration most) {
    return least + Duration{below(static_cast<std::uint64_t>((most - least).count()) + 1)};
  }

 private:
  struct Due {
    Time time{};
    std::uint64_t number = 0;
    std::size_t slot = 0;
    bool operator>(const Due& other) const {
      return time != other.time ? time > other.time : number > other.number;
    }
  };

  std::mt19937_64 random_;
  Time now_;
  std::priority_queue<Due, std::vector<Due>, std::greater<>> queue_;
  std::uint64_t added_ = 0;
  std::vector<std::function<void()>> slots_;
  std::vector<std::size_t> free_slots_;
};

}  // namespace tw::sim
