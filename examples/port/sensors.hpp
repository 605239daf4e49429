#pragma once

// Each machine's three sensors. They stand for the vehicle's gateway.

#include <optional>
#include <tagwarden/federate.hpp>

#include "world.hpp"

namespace port {

/// What lidar and radar share: both watch the machine ahead.
struct RangeSensor : tw::Federate {
  struct Params {
    std::uint64_t seed = 0;
    std::uint32_t ahead = 1;
  };
  using State = View;

  static State initial(const Params& params, const tw::Self& self) {
    return {Shuttle::of(params.seed, self.index), Shuttle::of(params.seed, params.ahead)};
  }
};

struct Lidar : RangeSensor {
  tw::Timer sweep{this, "sweep", {.period = 40ms}};
  tw::Output<Scan> scan{this, "scan"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(sweep).writes(scan).run(
        [](const State& view, tw::Tag now, tw::Context self, tw::Writer<Scan> out) {
          out.set(measure(view, now.time, self.index()));
        });
  }

  /// Beams run longer the further they point from the middle. The 16-bit arithmetic vectorises.
  static Scan measure(const View& view, tw::Time now, std::uint32_t machine) {
    const std::uint64_t bits = mix(view.own.key, now.count());
    const auto gap = static_cast<std::int16_t>(view.gap_at(now).offset);
    const auto stride = static_cast<std::uint16_t>(bits | 1U);
    auto phase = static_cast<std::uint16_t>(bits >> 16U);
    Scan scan;
    scan.taken = now;
    scan.machine = machine;
    scan.mirror_rpm = 1'500 + jitter(bits, 8);
    std::int16_t beam = -static_cast<std::int16_t>(scan.ranges.size() / 2);
    for (std::int16_t& range : scan.ranges) {
      const auto noise = static_cast<std::uint16_t>((phase ^ (phase >> 7U)) * 40'503U);
      const auto slant = static_cast<std::int16_t>(beam * beam);
      range = static_cast<std::int16_t>(gap + (slant >> 2U) + (noise >> 10U));
      phase += stride;
      ++beam;
    }
    return scan;
  }
};

struct Radar : RangeSensor {
  tw::Timer ping{this, "ping", {.period = 20ms}};
  tw::Output<Echoes> echoes{this, "echoes"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(ping).writes(echoes).run(
        [](const State& view, tw::Tag now, tw::Writer<Echoes> out) { out.set(measure(view, now.time)); });
  }

  /// One echo is the machine ahead. The rest are stacks and masts behind it.
  static Echoes measure(const View& view, tw::Time now) {
    std::uint64_t bits = mix(~view.own.key, now.count());
    const Motion gap = view.gap_at(now);
    const std::int32_t speed = view.own.at(now).speed;
    Echoes found;
    found.taken = now;
    for (Echo& clutter : found.echoes) {
      bits = bits * 6'364'136'223'846'793'005U + 1;
      clutter = {gap.offset + 3'000 + static_cast<std::int32_t>(bits >> 48U),
                 static_cast<std::int16_t>(speed + jitter(bits, 11)),
                 static_cast<std::int16_t>(static_cast<std::int16_t>(bits >> 28U) / 32)};
    }
    found.echoes[(bits >> 32U) % found.echoes.size()] = {
        gap.offset + 8 * jitter(bits, 7), static_cast<std::int16_t>(gap.speed + jitter(bits, 6)),
        static_cast<std::int16_t>(jitter(bits, 5))};
    return found;
  }
};

struct Pose : tw::Federate {
  struct Params {
    std::uint64_t seed = 0;
    std::uint32_t zone = 0;
  };
  struct State {
    Shuttle shuttle;
    Point home{};
  };

  /// A machine sets down one container in each window of this many ticks.
  static constexpr std::uint64_t ticks_per_move = 200;

  tw::Timer sample{this, "sample", {.period = tick}};
  tw::Output<Fix> fix{this, "fix"};
  tw::Output<Move> move{this, "move"};

  static State initial(const Params& params, const tw::Self& self) { return of_machine(params, self.index); }

  static State of_machine(const Params& params, std::uint32_t machine) {
    return {Shuttle::of(params.seed, machine),
            {static_cast<std::int32_t>(machine % 200) * 24'000,
             static_cast<std::int32_t>(params.zone) * 9'000, 4'200}};
  }

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(sample).writes(fix, move).run(
        [](const State& state, tw::Tag now, tw::Context self, tw::Writer<Fix> fixes, tw::Writer<Move> moves) {
          const Fix here = locate(state, now.time);
          fixes.set(here);
          if (const auto done = move_at(state.shuttle.key, self.index(), here)) moves.set(*done);
        });
  }

  static Fix locate(const State& state, tw::Time now) {
    const std::uint64_t bits = mix(state.shuttle.key + 1, now.count());
    const Motion motion = state.shuttle.at(now);
    Fix fix{.taken = now,
            .position = {state.home.x + motion.offset + jitter(bits, 0), state.home.y + jitter(bits, 1),
                         state.home.z + jitter(bits, 2)},
            .offset = motion.offset,
            .speed = motion.speed + jitter(bits, 3),
            .heading_mrad = 1'571 + jitter(bits, 4)};
    for (std::size_t axis = 0; axis < fix.inertial.size(); ++axis) {
      fix.inertial[axis] = static_cast<std::int16_t>(static_cast<std::int16_t>(bits >> (6 * axis)) / 16);
    }
    return fix;
  }

  /// It depends on the seed, the machine and the tick alone, so the ledger's right totals do too.
  static std::optional<Move> move_at(std::uint64_t key, std::uint32_t machine, const Fix& here,
                                     tw::Duration period = tick) {
    const std::uint64_t count = here.taken / period;
    const std::uint64_t container = mix(key, count / ticks_per_move);
    if (container % ticks_per_move != count % ticks_per_move) return std::nullopt;
    const std::uint64_t details = mix(container, 0);
    const Point to = here.position;
    return Move{
        .at = here.taken,
        .handling = tw::Duration{1'000'000'000 + details % 900'000'000},
        .container = container,
        .machine = machine,
        .booking = static_cast<std::uint32_t>(container >> 32U),
        .weight_kg = static_cast<std::uint32_t>(2'200 + details % 28'000),
        .feet = static_cast<std::uint16_t>((details >> 32U) % 3 == 0 ? 20 : 40),
        .plugs = static_cast<std::uint16_t>((details >> 48U) % 8 == 0 ? 1 : 0),
        .from = {to.x - here.offset, to.y + 300 * jitter(details, 6), to.z + 250 * jitter(details, 7)},
        .to = to};
  }
};

}  // namespace port
