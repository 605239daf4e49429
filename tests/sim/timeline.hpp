#pragma once

#include <functional>
#include <map>
#include <random>

#include "tagwarden/time.hpp"

namespace tw::sim {

/// True time, and the one source of chance. Everything in a simulation follows from its seed.
class Timeline {
 public:
  Timeline(std::uint64_t seed, Time start) : random_(seed), now_(start) {}

  [[nodiscard]] Time now() const { return now_; }

  /// Events at one instant run in the order they were added.
  void at(Time time, std::function<void()> event) { events_.emplace(std::max(time, now_), std::move(event)); }
  void after(Duration delay, std::function<void()> event) { at(later_by(now_, delay), std::move(event)); }

  void run_until(Time end) {
    while (!events_.empty() && events_.begin()->first <= end) {
      const auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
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
  std::mt19937_64 random_;
  Time now_;
  std::multimap<Time, std::function<void()>> events_;
};

}  // namespace tw::sim
