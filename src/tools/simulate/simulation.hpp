#pragma once

// A whole federation on one ordering core, whose clock leaps from each instant with work to the next. Steps
// and commits take no time on that clock, so only an input can be late.

#include <functional>

#include "model/plan.hpp"
#include "order/engine.hpp"

namespace tw::simulate {

/// Calls throw Error if a federate is quarantined, after which the simulation is of no further use.
class Simulation {
 public:
  /// It leaves room for any delay.
  static constexpr Time latest_end = forever / 2;

  /// It runs through the tag `end`, or until a federate requests a stop. `catalog` outlives it.
  Simulation(const Federation& federation, const abi::Catalog& catalog, const Plan& planned, Time end);

  /// It has one shard, whose numbers the federates and channels have here.
  [[nodiscard]] const Plan& plan() const { return plan_; }
  [[nodiscard]] const ShardSpec& spec() const { return plan_.shards.front(); }
  [[nodiscard]] const order::State& state() const { return state_; }
  [[nodiscard]] const order::Engine& engine() const { return engine_; }
  /// For inputs, which arrive at its present time.
  order::Engine& engine() { return engine_; }

  /// Has `on_message` hear of the channel's messages, in tag order.
  void watch(Channel channel) { state_.channels[channel].subscribed = true; }
  std::function<void(const history::Emit&)> on_message;
  /// If set, it hears of each message to a sink, at the time at which the sink would get it.
  std::function<void(const history::Effect&)> on_delivery;
  /// It is called often, and may throw.
  std::function<void()> on_progress = [] {};

  /// Does all the work before that time, and sets the clock to it. Returns false if the run is over by then.
  bool advance_to(Time time);
  /// Does the work of the present time too.
  void settle();
  /// Runs to the end, and on until no wait can time out any more. Returns false if some federate still waits.
  bool finish();

 private:
  void set_clock(Time time);
  void run_instant();
  void commit();
  /// By then every wait for a tag of the run is over, unless it needs an input.
  [[nodiscard]] Time last_deadline() const;

  const Plan plan_;
  const Time end_;
  std::unique_ptr<Shelf> shelf_;
  order::State state_;
  history::Writer batch_;
  order::Engine engine_;
  std::uint64_t watched_messages_ = 0;  // By the last commit.
};

}  // namespace tw::simulate
