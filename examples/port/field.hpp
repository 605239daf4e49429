#pragma once

// The machines as they are in the field: sensors that keep their own time, and a ship that makes some of them
// busier.

#include "avoidance.hpp"
#include "sensors.hpp"

namespace port {

/// A ship is in for 3 s in every 10, from 4 s on.
constexpr bool ship_is_in(tw::Time now) { return now >= 4s && (now - 4s) % 10s < 3s; }

/// The same view as a scan's, at four heights.
struct DenseScan {
  std::array<Scan, 4> layers;
};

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

  /// Schedules the readings of the period that starts now. Returns true if the first is to be taken at once.
  /// Each stays in its own part of the period, so no two share a tag.
  static bool schedule(const Params& params, tw::Time now, std::uint64_t key,
                       tw::Scheduler<tw::Nothing> later) {
    const std::uint32_t readings = params.surging(now) ? params.surge : 1;
    const tw::Duration part = params.period / readings;
    const auto spread = static_cast<std::uint64_t>(std::clamp(params.jitter, tw::Duration{1}, part).count());
    bool at_once = false;
    for (std::uint32_t nth = 0; nth < readings; ++nth) {
      const tw::Duration delay = nth * part + tw::Duration{mix(key + nth, now.count()) % spread};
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

struct FieldLidar : FieldRangeSensor {
  tw::Timer sweep{this, "sweep", {.period = 40ms}};
  tw::Output<Scan> scan{this, "scan"};
  tw::Output<DenseScan> dense{this, "dense"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(sweep)
        .writes(scan, dense, read)
        .run([](const State& view, const Params& params, tw::Tag now, tw::Context self,
                tw::Writer<Scan> plain, tw::Writer<DenseScan> layered, tw::Scheduler<tw::Nothing> later) {
          if (schedule(params, now.time, mix(view.own.key, 1), later))
            take(view, params, now.time, self.index(), plain, layered);
        });
    react.on(read)
        .writes(scan, dense)
        .run([](const State& view, const Params& params, tw::Tag now, tw::Context self,
                tw::Writer<Scan> plain, tw::Writer<DenseScan> layered) {
          take(view, params, now.time, self.index(), plain, layered);
        });
  }

  static void take(const View& view, const Params& params, tw::Time now, std::uint32_t machine,
                   tw::Writer<Scan> plain, tw::Writer<DenseScan> layered) {
    if (!params.surging(now)) return plain.set(Lidar::measure(view, now, machine));
    DenseScan scans;
    for (Scan& layer : scans.layers) layer = Lidar::measure(view, now--, machine);
    layered.set(scans);
  }
};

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

inline void take_dense_scan(Joiner::State& state, const DenseScan& scans) {
  state.lidar_gap = std::numeric_limits<std::int32_t>::max();
  for (const Scan& layer : scans.layers)
    state.lidar_gap = std::min(state.lidar_gap, Joiner::nearest_in(layer));
  state.track.scanned_at = scans.layers.front().taken;
}

/// A fusion that also takes dense scans.
struct SurgeFusion : Fusion {
  tw::Input<DenseScan> dense{this, "dense"};

  void declare(tw::Reactions<State>& react) const {
    Fusion::declare(react);
    react.on(dense).run(
        [](State& state, const tw::Event<DenseScan>& scans) { take_dense_scan(state, *scans); });
  }
};

/// It has no timer, and answers each pose.
struct FreeFusion : Joiner {
  tw::Input<DenseScan> dense{this, "dense"};

  void declare(tw::Reactions<State>& react) const {
    take_readings(react);
    react.on(dense).run(
        [](State& state, const tw::Event<DenseScan>& scans) { take_dense_scan(state, *scans); });
    react.on_any(pose).writes(track).run(
        [](State& state, tw::Tag now, tw::Writer<Track> out) { out.set(join(state, now.time)); });
  }
};

}  // namespace port
