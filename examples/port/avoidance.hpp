#pragma once

// From one machine's sensors to its brakes.

#include <algorithm>
#include <atomic>
#include <tagwarden/federate.hpp>
#include <tagwarden/sink.hpp>

#include "world.hpp"

// The module port_next.so has another, as new code for `--changes` to bring.
#ifndef PORT_DECELERATION
#define PORT_DECELERATION 2'500
#endif

namespace port {

/// How old each reading may be and still be trusted.
inline constexpr tw::Duration scan_life = 80ms;
inline constexpr tw::Duration echo_life = 40ms;
inline constexpr tw::Duration track_life = 30ms;

/// The gap that a scan shows.
inline std::int32_t nearest_in(const Scan& scan) {
  std::int16_t nearest = std::numeric_limits<std::int16_t>::max();
  for (const std::int16_t range : scan.ranges) nearest = std::min(nearest, range);
  return nearest;
}

/// Joins the latest readings into a track. Without lidar it goes on by radar, and the other way round.
template <class Sweep>
struct Joiner : tw::Federate {
  struct State {
    Track track{.fixed_at = long_ago, .scanned_at = long_ago, .echoed_at = long_ago};
    std::int32_t lidar_gap = 0;
    std::int32_t radar_gap = 0;
  };

  tw::Input<Sweep> lidar{this, "lidar"};
  tw::Input<Echoes> radar{this, "radar"};
  tw::Input<Fix> pose{this, "pose"};
  tw::Output<Track> track{this, "track"};

  static State initial(const tw::Self& self) {
    State state;
    state.track.machine = self.index;
    return state;
  }

  void take_readings(tw::Reactions<State>& react) const {
    react.on(lidar).run([](State& state, const tw::Event<Sweep>& scan) {
      state.lidar_gap = nearest_in(*scan);
      state.track.scanned_at = scan->taken;
    });
    react.on(radar).run([](State& state, const tw::Event<Echoes>& found) {
      const Echo nearest = std::ranges::min(found->echoes, {}, &Echo::range);
      state.radar_gap = nearest.range;
      state.track.closing = nearest.closing;
      state.track.echoed_at = found->taken;
    });
    react.on(pose).run([](State& state, const tw::Event<Fix>& fix) {
      state.track.fixed_at = fix->taken;
      state.track.position = fix->position;
      state.track.offset = fix->offset;
      state.track.speed = fix->speed;
      state.track.heading_mrad = fix->heading_mrad;
    });
  }

  static const Track& join(State& state, tw::Time now) {
    Track& fused = state.track;
    const std::int32_t by_lidar = advance(state.lidar_gap, fused.closing, now - fused.scanned_at);
    const std::int32_t by_radar = advance(state.radar_gap, fused.closing, now - fused.echoed_at);
    fused.gap = now - fused.scanned_at <= scan_life ? by_lidar : by_radar;
    fused.disagreement = by_lidar - by_radar;
    return fused;
  }

  /// What a gap measured `age` ago has become.
  static std::int32_t advance(std::int32_t gap, std::int32_t closing, tw::Duration age) {
    return gap - static_cast<std::int32_t>(closing * std::min(age, scan_life) / 1s);
  }
};

/// Gives a track at every tick.
template <class Sweep>
struct TimedFusion : Joiner<Sweep> {
  using State = typename Joiner<Sweep>::State;

  tw::Timer fuse{this, "fuse", {.period = tick}};

  void declare(tw::Reactions<State>& react) const {
    this->take_readings(react);
    react.on(fuse).writes(this->track).run([](State& state, tw::Tag now, tw::Writer<Track> out) {
      out.set(TimedFusion::join(state, now.time));
    });
  }
};

struct Fusion : TimedFusion<Scan> {};

/// Decides at every tick whether the machine brakes.
struct Guard : tw::Federate {
  struct Params {
    std::int32_t clearance = 3'000;
  };
  struct State {
    Track own{.fixed_at = long_ago, .scanned_at = long_ago, .echoed_at = long_ago};
    tw::Time ahead_fixed_at = long_ago;
    std::int32_t ahead_offset = 0;
    tw::Time pictured_at = long_ago;
    std::int32_t speed_limit = 0;

    void follow(const Track& track) {
      ahead_fixed_at = track.fixed_at;
      ahead_offset = track.offset;
    }
    void heed(const Picture& picture) {
      pictured_at = picture.at;
      speed_limit = picture.speed_limit;
    }
  };

  static constexpr std::int32_t deceleration = PORT_DECELERATION;
  static constexpr std::int32_t walking_pace = 1'400;  // The limit while the zone is silent.

  tw::Input<Track> own{this, "own"};
  tw::Input<Track> ahead{this, "ahead"};
  tw::Input<Picture> zone{this, "zone"};
  tw::Timer check{this, "check", {.period = tick}};
  tw::Output<Brake> brake{this, "brake"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(own).run([](State& state, const tw::Event<Track>& track) { state.own = *track; });
    react.on(ahead).run([](State& state, const tw::Event<Track>& track) { state.follow(*track); });
    react.on(zone).run([](State& state, const tw::Event<Picture>& picture) { state.heed(*picture); });
    react.on(check).writes(brake).run(
        [](const State& state, const Params& params, tw::Tag now, tw::Writer<Brake> out) {
          out.set(decide(state, params.clearance, now.time));
        });
  }

  static Brake decide(const State& state, std::int32_t clearance, tw::Time now) {
    const Track& own = state.own;
    const bool has_lidar = now - own.scanned_at <= scan_life;
    const bool has_radar = now - own.echoed_at <= echo_life;
    const std::int32_t closing = std::max(own.closing, 0);
    const std::int32_t limit = now - state.pictured_at <= track_life ? state.speed_limit : walking_pace;

    Brake brake{
        .based_on = std::min(own.fixed_at, has_lidar ? own.scanned_at : own.echoed_at),
        .gap = own.gap,
        .closing = own.closing,
        .needed = (has_lidar && has_radar ? 1 : 2) * clearance + closing * closing / (2 * deceleration)};
#ifdef PORT_GROWN
    brake.speed_limit = limit;
#endif
    if (now - state.ahead_fixed_at <= track_life) {
      brake.gap = std::min(brake.gap, spacing + state.ahead_offset - own.offset);
    }
    const auto engage = [&](Reason reason, std::int32_t force) {
      brake.engage = true;
      brake.reason = reason;
      brake.force_permille = static_cast<std::uint16_t>(std::clamp(force, 1, 1'000));
    };
    if (now - own.fixed_at > track_life || !(has_lidar || has_radar)) {
      engage(Reason::blind, 1'000);
    } else if (brake.gap < brake.needed) {
      engage(Reason::too_close, 300 + (brake.needed - brake.gap) / 4);
    } else if (std::abs(own.speed) > limit) {
      engage(Reason::speeding, (std::abs(own.speed) - limit) / 4);
    }
    return brake;
  }
};

/// The brakes themselves. They are on until the first command, and a command that comes too late puts them
/// on. So does one that never comes, where the drive is pinned.
struct Drive : tw::Sink {
  tw::Input<Brake> brake{this, "brake"};
  std::atomic<std::uint16_t> force_permille = 1'000;  // The fail-safe has a thread of its own.

  void fail_safe() { force_permille = 1'000; }

  void declare(tw::Deliveries& deliver) {
    deliver.on(brake, [this](const tw::Delivery<Brake>& command) {
      force_permille.store(command.stale || command.tardy ? 1'000 : command->force_permille,
                           std::memory_order_relaxed);
    });
  }
};

}  // namespace port
