#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "base/prefetch.hpp"
#include "order/lower_bounds.hpp"

namespace tw::order {

/// One alarm for each federate. It allocates nothing once it is made, however many times are distinct.
class Calendar {
 public:
  explicit Calendar(std::size_t federates) : alarms_(federates, forever), bounds_(alarms_) {}
  Calendar(const Calendar&) = delete;
  Calendar(Calendar&&) = default;

  [[nodiscard]] Time alarm(std::uint32_t federate) const { return alarms_[federate]; }
  void prefetch(std::size_t federate) const { tw::prefetch(&alarms_[federate]); }

  /// `forever` clears it.
  void set(std::uint32_t federate, Time at) {
    if (at < std::exchange(alarms_[federate], at)) bounds_.fell(alarms_[federate], at);
  }

  /// The earliest alarm, or `forever`.
  Time next() { return bounds_.earliest(); }

  /// Clears every alarm up to `until`, and passes its federate to `ring`, which must not set one. They come
  /// in the federates' order, not in the order of their times.
  template <class Ring>
  void ring_until(Time until, Ring&& ring) {
    bounds_.each_through(until, [&](Time& alarm) {
      alarm = forever;
      ring(static_cast<std::uint32_t>(&alarm - alarms_.data()));
    });
  }

 private:
  static Time time_of(const Time& alarm) { return alarm; }

  std::vector<Time> alarms_;
  LowerBounds<Time, time_of> bounds_;
};

}  // namespace tw::order
