#pragma once

#include <array>
#include <optional>

#include "tagwarden/time.hpp"

namespace tw::shard {

/// The way of one message to or from a seat's holder, as far as the leader sees it.
struct Passage {
  Time tag{};
  Time sealed{};  // Only of a command.
  Time ended = Time::min();

  [[nodiscard]] Duration took() const { return ended - tag; }
};

/// The slowest passage of the last one to two seconds, which are those of a CommandWindow.
class SlowestOfLate {
 public:
  void add(const Passage& passage) {
    const std::int64_t second = second_of(passage.ended);
    Passage& slowest = seconds_.at(static_cast<std::size_t>(second) % seconds_.size());
    if (second_of(slowest.ended) != second || passage.took() > slowest.took()) slowest = passage;
  }

  [[nodiscard]] std::optional<Passage> at(Time now) const {
    std::optional<Passage> slowest;
    for (const Passage& each : seconds_) {
      if (second_of(each.ended) <= second_of(now) - std::ssize(seconds_)) continue;
      if (!slowest || each.took() > slowest->took()) slowest = each;
    }
    return slowest;
  }

 private:
  static std::int64_t second_of(Time time) { return time / std::chrono::seconds{1}; }

  std::array<Passage, 2> seconds_;
};

}  // namespace tw::shard
