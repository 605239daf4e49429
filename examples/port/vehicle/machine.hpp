#pragma once

// The hardware under a vehicle's program, simulated: three sensors, a spreader and the brakes.

#include "../field.hpp"
#include "duty.hpp"

namespace port {

class Sensor {
 public:
  Sensor(Recurring beat, std::uint64_t key) : beat_(beat), key_(key) {}

  /// When its next reading is taken.
  [[nodiscard]] tw::Time next() const { return next_; }

  /// Returns whether it was behind that time, as it is when it is switched on.
  bool skip_to(tw::Time time) {
    if (next_ >= time) return false;
    begin_period(beat_.first + beat_.begun_by(time) * beat_.period, 1);
    return true;
  }
  /// Returns the reading's time. While a ship is in, each period has `surge` of them.
  tw::Time take(std::uint32_t surge) {
    const tw::Time taken = next_;
    const tw::Time end = began_ + beat_.period;
    ++nth_ < readings_ ? plan() : begin_period(end, ship_is_in(end) ? surge : 1);
    return taken;
  }

 private:
  void begin_period(tw::Time time, std::uint32_t readings) {
    began_ = time;
    readings_ = readings;
    nth_ = 0;
    plan();
  }
  void plan() {
    next_ = began_ + FieldSensor::delay_of(nth_, beat_.period / readings_, beat_.length, key_, began_);
  }

  Recurring beat_;
  std::uint64_t key_;
  tw::Time began_{};
  std::uint32_t readings_ = 1;
  std::uint32_t nth_ = 0;
  tw::Time next_ = long_ago;
};

/// Sets down a container about every two seconds, while its machine works.
class Spreader {
 public:
  Spreader(const Duty& duty, Pose::State pose) : duty_(duty), pose_(pose) {}

  /// The next move that was made by that time.
  std::optional<Move> take(tw::Time by) {
    while (true) {
      const std::uint64_t sample =
          window_ * Pose::ticks_per_move + mix(pose_.shuttle.key, window_) % Pose::ticks_per_move;
      const tw::Time made = duty_.pose.first + static_cast<std::int64_t>(sample) * duty_.pose.period;
      if (made > std::min(by, duty_.retired)) return std::nullopt;
      ++window_;
      if (duty_.works_at(made))
        return Pose::move_at(pose_.shuttle.key, duty_.machine, Pose::locate(pose_, made), duty_.pose.period);
    }
  }
  void pass_over(std::uint64_t moves) {
    for (; moves > 0; --moves) take(tw::forever);
  }

 private:
  const Duty& duty_;
  Pose::State pose_;
  std::uint64_t window_ = 0;
};

/// They are on until the first command. The fail-safe has threads of its own.
class Brakes {
 public:
  void apply(const Brake& command) {
    force_permille_ = command.force_permille;
    if (stopped_.exchange(false) && is_under_way_) ++fail_safe_stops_;
    is_under_way_ = true;
  }
  void stop() {
    force_permille_ = full_force;
    stopped_ = true;
  }
  [[nodiscard]] bool have_stopped() const { return stopped_; }
  void park() { is_under_way_ = false; }

  /// Those between two commands, which leaves out parking, the wait for the start and the stop at the end.
  [[nodiscard]] std::uint64_t fail_safe_stops() const { return fail_safe_stops_; }

 private:
  static constexpr std::uint16_t full_force = 1'000;

  std::atomic<std::uint16_t> force_permille_ = full_force;
  std::atomic<bool> stopped_ = false;
  bool is_under_way_ = false;
  std::uint64_t fail_safe_stops_ = 0;
};

struct Hardware {
  /// The duty outlives it.
  Hardware(const Duty& its, std::uint64_t seed, tw::Time run_began)
      : duty(its),
        began(run_began),
        view{Shuttle::of(seed, duty.machine), Shuttle::of(seed, duty.ahead)},
        place(Pose::of_machine({seed, duty.zones[0]}, duty.machine)) {}

  [[nodiscard]] LayeredScan scan(tw::Time time, std::uint32_t surge) const {
    return SurgeLidar::measure(view, {.surge = surge}, time, duty.machine);
  }
  [[nodiscard]] Echoes echoes(tw::Time time) const { return Radar::measure(view, time); }
  [[nodiscard]] Fix fix(tw::Time time) const { return Pose::locate(place, time); }

  /// How far that part has got by now.
  [[nodiscard]] tw::Time reached(std::string_view part, tw::Time now) const {
    tw::Time time = now;
    for (const Spell& fault : duty.faults) {
      if (fault.part == part && fault.from <= now - began && now - began < fault.until) time -= fault.delay;
    }
    return time;
  }

  const Duty& duty;
  tw::Time began;
  View view;
  Pose::State place;
  Sensor lidar{duty.lidar, mix(view.own.key, 1)};
  Sensor radar{duty.radar, mix(view.own.key, 2)};
  Sensor pose{duty.pose, mix(view.own.key, 3)};
  Spreader spreader{duty, place};
  Brakes brakes;
};

}  // namespace port
