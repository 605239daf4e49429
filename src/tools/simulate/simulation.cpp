#include "simulate/simulation.hpp"

#include "base/error.hpp"
#include "base/overloaded.hpp"
#include "base/text.hpp"
#include "simulate/one_shard.hpp"
#include "storage/file_shelf.hpp"

namespace tw::simulate {
namespace {

/// Like a node, the engine starts before the origin. Otherwise it would give the first tags a grace.
constexpr Time engine_start = -std::chrono::milliseconds{1};
/// A batch of this size stays in the processor's cache.
constexpr std::size_t batch_bytes = std::size_t{32} << 10U;

}  // namespace

Simulation::Simulation(const Federation& federation, const abi::Catalog& catalog, const Plan& planned,
                       Time end)
    : plan_(in_one_shard(federation, planned)),
      end_(end),
      shelf_(storage::open_shelf(std::filesystem::temp_directory_path())),
      state_(spec(), catalog, *shelf_),
      engine_(state_, batch_, engine_start) {
  engine_.listen_from(engine_start);
}

bool Simulation::advance_to(Time time) {
  while (engine_.now() < time && !engine_.reached_stop()) {
    run_instant();
    set_clock(std::clamp(engine_.next_wake(), engine_.now() + Duration{1}, time));
  }
  commit();
  return !engine_.reached_stop();
}

void Simulation::settle() {
  run_instant();
  commit();
}

bool Simulation::finish() {
  for (Time until = end_; advance_to(later_by(until, Duration{1}));) {
    settle();
    until = last_deadline();
    if (until <= engine_.now()) break;
  }
  return engine_.reached_stop();
}

void Simulation::set_clock(Time time) {
  engine_.set_time(time);
  // No seat expires once there is a stop, so it is not made any sooner.
  if (time >= end_ && !state_.stop) engine_.stop_at(Tag{end_});
}

void Simulation::run_instant() {
  for (bool has_work = true; has_work;) {
    has_work = engine_.run(engine_.now());
    if (batch_.size() < batch_bytes && engine_.has_room() && state_.quarantined.empty()) continue;
    commit();
    has_work = true;  // Tardy messages may have waited for that.
  }
  if (on_delivery) commit();
  on_progress();
}

void Simulation::commit() {
  // A state that cannot be saved gets its federate quarantined, as on a node.
  const bool has_states = !engine_.states().save_all();
  const std::uint64_t watched = engine_.subscribed_messages();
  if (has_states && (std::exchange(watched_messages_, watched) != watched || on_delivery)) {
    history::scan_records(batch_.view(), Overloaded{
                                             [&](const history::Emit& emit) {
                                               if (state_.channels[emit.channel].subscribed) on_message(emit);
                                             },
                                             [&](const history::Effect& effect) {
                                               if (on_delivery) on_delivery(effect);
                                             },
                                         });
  }
  batch_.clear();
  engine_.commit_tardy_bytes(engine_.claim_tardy_bytes());
  if (!state_.quarantined.empty()) {
    const history::Quarantine& first = state_.quarantined.begin()->second;
    throw Error("{} would be quarantined at {}: {}", spec().federates[first.federate].name,
                tw::to_text(first.tag), first.reason);
  }
  if (!has_states)
    throw Error("at {}, the Python states are too large to simulate", tw::to_text(engine_.now()));
  on_progress();
}

Time Simulation::last_deadline() const {
  Duration longest{};
  const auto count = [&](Duration wait) { longest = wait == forever ? longest : std::max(longest, wait); };
  for (std::uint32_t federate = 0; federate < state_.members.size(); ++federate) {
    count(state_.members[federate].maxwait);
    count(spec().federates[federate].ingress.progress_every);
    for (const order::Input& input : state_.members[federate].inputs) count(input.absent_after);
  }
  return later_by(state_.stop.value().time, longest);
}

}  // namespace tw::simulate
