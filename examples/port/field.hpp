#pragma once

// The machines as they are in the field: sensors that keep their own time, and a ship that makes some of them
// busier.

#include "avoidance.hpp"
#include "sensors.hpp"

namespace port {

/// A ship is in for 3 s in every 10, from 4 s on.
constexpr bool ship_is_in(tw::Time now) { return now >= 4s && (now - 4s) % 10s < 3s; }

/// A scan that has three more layers while a ship is in.
struct LayeredScan {
  tw::Time taken;
  std::uint32_t machine;
  std::uint32_t mirror_rpm;
  decltype(Scan::ranges) ranges;
  std::optional<std::array<Scan, 3>> layers;
};

inline std::int32_t nearest_in(const LayeredScan& scan) {
  std::int32_t nearest = nearest_in(Scan{.ranges = scan.ranges});
  if (!scan.layers) return nearest;
  for (const Scan& layer : *scan.layers) nearest = std::min(nearest, nearest_in(layer));
  return nearest;
}

struct FieldSensor : tw::Federate {
  struct Params {
    std::uint64_t seed = 0;
    std::uint32_t ahead = 1;
    std::uint32_t zone = 0;
    tw::Duration period = tick;  // The timer's.
    tw::Duration jitter{};       // A reading comes up to this long after it is due.
    std::uint32_t surge = 1;     // Readings in a period while a ship is in.

    [[nodiscard]] bool surging(tw::Time now) const { return surge > 1 && ship_is_in(now); }
  };

  tw::Action<> read{this, "read"};

  /// From the start of a period. Each reading stays in its own part of that, so no two share a tag.
  static tw::Duration delay_of(std::uint32_t nth, tw::Duration part, tw::Duration jitter, std::uint64_t key,
                               tw::Time start) {
    const auto spread = static_cast<std::uint64_t>(std::clamp(jitter, tw::Duration{1}, part).count());
    return nth * part + tw::Duration{mix(key + nth, start.count()) % spread};
  }

  /// Schedules the readings of the period that starts now. Returns true if the first is to be taken at once.
  static bool schedule(const Params& params, tw::Time now, std::uint64_t key,
                       tw::Scheduler<tw::Nothing> later) {
    const std::uint32_t readings = params.surging(now) ? params.surge : 1;
    const tw::Duration part = params.period / readings;
    bool at_once = false;
    for (std::uint32_t nth = 0; nth < readings; ++nth) {
      const tw::Duration delay = delay_of(nth, part, params.jitter, key, now);
      if (delay == tw::Duration{}) {
        at_once = true;
      } else {
        later.after(delay, {});
      }
    }
    return at_once;
  }
};

struct FieldRangeSensor : FieldSensor {
  using State = View;

  static State initial(const Params& params, const tw::Self& self) {
    return RangeSensor::initial({params.seed, params.ahead}, self);
  }
};

template <class Sweep>
struct FieldLidarOf : FieldRangeSensor {
  tw::Timer sweep{this, "sweep", {.period = 40ms}};
  tw::Output<Sweep> scan{this, "scan"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(sweep)
        .writes(scan, read)
        .run([](const State& view, const Params& params, tw::Tag now, tw::Context self, tw::Writer<Sweep> out,
                tw::Scheduler<tw::Nothing> later) {
          if (schedule(params, now.time, mix(view.own.key, 1), later))
            out.set(measure(view, params, now.time, self.index()));
        });
    react.on(read).writes(scan).run(
        [](const State& view, const Params& params, tw::Tag now, tw::Context self, tw::Writer<Sweep> out) {
          out.set(measure(view, params, now.time, self.index()));
        });
  }

  static Sweep measure(const View& view, const Params& params, tw::Time now, std::uint32_t machine) {
    const Scan plain = Lidar::measure(view, now, machine);
    if constexpr (std::is_same_v<Sweep, Scan>) {
      return plain;
    } else {
      LayeredScan layered{plain.taken, plain.machine, plain.mirror_rpm, plain.ranges};
      if (!params.surging(now)) return layered;
      for (Scan& layer : layered.layers.emplace()) layer = Lidar::measure(view, --now, machine);
      return layered;
    }
  }
};

struct FieldLidar : FieldLidarOf<Scan> {};
struct SurgeLidar : FieldLidarOf<LayeredScan> {};

struct FieldRadar : FieldRangeSensor {
  tw::Timer ping{this, "ping", {.period = 20ms}};
  tw::Output<Echoes> echoes{this, "echoes"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(ping)
        .writes(echoes, read)
        .run([](const State& view, const Params& params, tw::Tag now, tw::Writer<Echoes> out,
                tw::Scheduler<tw::Nothing> later) {
          if (schedule(params, now.time, mix(view.own.key, 2), later))
            out.set(Radar::measure(view, now.time));
        });
    react.on(read).writes(echoes).run([](const State& view, tw::Tag now, tw::Writer<Echoes> out) {
      out.set(Radar::measure(view, now.time));
    });
  }
};

/// Moves fall on the timer's ticks, so neither jitter nor a ship changes the ledger.
struct FieldPose : FieldSensor {
  using State = Pose::State;

  tw::Timer sample{this, "sample", {.period = tick}};
  tw::Output<Fix> fix{this, "fix"};
  tw::Output<Move> move{this, "move"};

  static State initial(const Params& params, const tw::Self& self) {
    return Pose::of_machine({params.seed, params.zone}, self.index);
  }

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(sample)
        .writes(fix, move, read)
        .run([](const State& state, const Params& params, tw::Tag now, tw::Context self,
                tw::Writer<Fix> fixes, tw::Writer<Move> moves, tw::Scheduler<tw::Nothing> later) {
          const Fix here = Pose::locate(state, now.time);
          if (schedule(params, now.time, mix(state.shuttle.key, 3), later)) fixes.set(here);
          if (const auto done = Pose::move_at(state.shuttle.key, self.index(), here, params.period))
            moves.set(*done);
        });
    react.on(read).writes(fix).run(
        [](const State& state, tw::Tag now, tw::Writer<Fix> out) { out.set(Pose::locate(state, now.time)); });
  }
};

/// It has no timer, and answers each pose.
template <class Sweep>
struct AnsweringFusion : Joiner<Sweep> {
  using State = typename Joiner<Sweep>::State;

  void declare(tw::Reactions<State>& react) const {
    this->take_readings(react);
    react.on_any(this->pose).writes(this->track).run([](State& state, tw::Tag now, tw::Writer<Track> out) {
      out.set(AnsweringFusion::join(state, now.time));
    });
  }
};

struct FreeFusion : AnsweringFusion<Scan> {};
struct SurgeFusion : TimedFusion<LayeredScan> {};
struct FreeSurgeFusion : AnsweringFusion<LayeredScan> {};

}  // namespace port
