#pragma once

// Zones watch their machines together, and chains of yard planners turn crowding into speed limits.

#include <algorithm>
#include <limits>
#include <tagwarden/federate.hpp>

#include "world.hpp"

namespace port {

inline constexpr std::int32_t no_gap = std::numeric_limits<std::int32_t>::max();
inline constexpr std::int32_t top_speed = 4'000;
inline constexpr std::int32_t crowded_speed = 2'000;

struct Zone : tw::Federate {
  struct State {
    Picture picture{.speed_limit = crowded_speed, .tightest_gap = no_gap};
    Summary summary{.tightest_gap = no_gap};
  };

  static constexpr std::int32_t crowded_gap = 7'000;

  tw::WideInput<Track> tracks{this, "tracks"};
  tw::Input<Plan> plan{this, "plan"};
  tw::Timer draw{this, "draw", {.period = tick}};
  tw::Timer sum_up{this, "sum_up", {.period = 100ms}};
  tw::Output<Picture> picture{this, "picture"};
  tw::Output<Summary> summary{this, "summary"};

  static State initial(const tw::Self& self) {
    State state;
    state.picture.zone = state.summary.zone = self.index;
    return state;
  }

  void declare(tw::Reactions<State>& react) const {
    react.on(tracks).run([](State& state, const tw::Event<Track>& track) { hear(state, *track); });
    react.on(plan).run(
        [](State& state, const tw::Event<Plan>& latest) { state.picture.speed_limit = latest->speed_limit; });
    react.on(draw).writes(picture).run(
        [](State& state, tw::Tag now, tw::Writer<Picture> out) { publish(state, now.time, out); });
    react.on(sum_up).writes(summary).run(
        [](State& state, tw::Writer<Summary> out) { out.set(take_summary(state)); });
  }

  static void hear(State& state, const Track& track) {
    Picture& next = state.picture;
    ++next.heard;
    next.recent_gaps[next.next_gap] = static_cast<std::int16_t>(track.gap);
    if (++next.next_gap == next.recent_gaps.size()) next.next_gap = 0;
    if (track.gap < next.tightest_gap) {
      next.tightest_gap = track.gap;
      next.tightest_machine = track.machine;
    }
    state.summary.crowded += track.gap < crowded_gap ? 1 : 0;
  }

  static void publish(State& state, tw::Time now, tw::Writer<Picture> out) {
    state.picture.at = now;
    out.set(state.picture);
    state.summary.tracks += std::exchange(state.picture.heard, 0);
    state.summary.tightest_gap =
        std::min(state.summary.tightest_gap, std::exchange(state.picture.tightest_gap, no_gap));
  }

  static Summary take_summary(State& state) {
    return std::exchange(state.summary, {.zone = state.summary.zone, .tightest_gap = no_gap});
  }
};

/// One stage of a chain. The first starts a plan from its zones' summaries; each later one refines the plan
/// of the stage before, or its own last one if that is late.
struct Yard : tw::Federate {
  struct Params {
    std::uint64_t seed = 0;
  };
  struct State {
    Plan plan{.tightest_gap = no_gap, .speed_limit = crowded_speed};
    Summary heard{.tightest_gap = no_gap};
  };

  tw::WideInput<Summary> summaries{this, "summaries"};
  tw::Input<Plan> previous{this, "previous"};
  tw::Timer step{this, "step", {.period = 100ms}};
  tw::Output<Plan> plan{this, "plan"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(summaries).run([](State& state, const tw::Event<Summary>& summary) {
      state.heard.tracks += summary->tracks;
      state.heard.crowded += summary->crowded;
      state.heard.tightest_gap = std::min(state.heard.tightest_gap, summary->tightest_gap);
    });
    react.on(previous).run([](State& state, const tw::Event<Plan>& draft) { state.plan = *draft; });
    react.on(step).writes(plan).run(
        [](State& state, const Params& params, tw::Tag now, tw::Context self, tw::Writer<Plan> out) {
          if (state.heard.tracks > 0) restart(state.plan, std::exchange(state.heard, State{}.heard));
          refine(state.plan, mix(mix(~params.seed, self.index()), now.time.count()));
          state.plan.at = now.time;
          out.set(state.plan);
          state.plan.stages = 0;
        });
  }

  static void restart(Plan& plan, const Summary& heard) {
    plan.crowded_permille = static_cast<std::uint32_t>(std::uint64_t{heard.crowded} * 1'000 / heard.tracks);
    plan.tightest_gap = heard.tightest_gap;
    plan.speed_limit =
        std::max(crowded_speed, top_speed - 5 * static_cast<std::int32_t>(plan.crowded_permille));
  }

  /// Blends the demand that this stage knows of into each row's cost.
  static void refine(Plan& plan, std::uint64_t demand) {
    for (std::uint16_t& cost : plan.row_costs) {
      demand = demand * 6'364'136'223'846'793'005U + 1;
      cost = static_cast<std::uint16_t>(cost / 2 + (demand >> 50U) + plan.crowded_permille);
    }
    ++plan.stages;
  }
};

}  // namespace port
