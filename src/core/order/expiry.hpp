#pragma once

// Ends the tenures of holders that have fallen silent. Silence counts only while the shard listens.

#include <functional>

#include "order/seating.hpp"

namespace tw::order {

class Expiry {
 public:
  /// Gives the time up to which the shard takes in that port's messages just now, or nothing if it takes
  /// none.
  using Intake = std::function<std::optional<Time>(std::uint32_t port)>;

  Expiry(const State& state, Seating& seating, Time now);

  void set_intake(Intake intake) { intake_ = std::move(intake); }
  /// The shard has refused that port's message for the time being, so its holder is not silent.
  void excuse(std::uint32_t port) {
    const SeatMembers* seat = state_.pools.seat_of(port);
    if (seat != nullptr && look_at_ != forever) silences_[seat->ports.front()] = {};
  }
  /// Call it at least as often as the ceiling is raised.
  void poll(Time now) {
    if (now >= look_at_) [[unlikely]]
      look(now);
  }

 private:
  void look(Time now);
  /// How long the seat has been silent, given that it was for `before`, and that the shard has run for `more`
  /// since.
  [[nodiscard]] Duration silence_of(const SeatMembers& seat, Duration before, Duration more, Time now) const;

  const State& state_;
  Seating& seating_;
  Intake intake_ = [](std::uint32_t /*port*/) { return forever; };
  std::vector<Duration> silences_;  // By a seat's first port, under this leader.
  Time look_at_ = forever;
};

}  // namespace tw::order
