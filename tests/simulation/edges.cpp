#include "simulation/edges.hpp"

#include <map>

#include "model/triggers.hpp"

namespace tw::simulation {
namespace {

constexpr std::size_t copies_to_spare_one = 3;
/// A federate whose ticks are further apart passes a silence on for too long.
constexpr Duration longest_tick = std::chrono::seconds{1};

bool hangs_on_one_machine(const ShardSpec& shard) {
  return shard.pinned || shard.copies.size() < copies_to_spare_one;
}

bool ticks(const FederateSpec& federate) {
  return std::ranges::any_of(federate.timers, [](const TimerSpec& timer) {
    return timer.period > Duration{} && timer.period <= longest_tick && timer.offset <= longest_tick;
  });
}

/// Follows a silence through the federation.
class Silence {
 public:
  explicit Silence(const Plan& plan)
      : plan_(plan), readers_(plan.placements.size()), silent_(readers_.size()), exposed_(readers_.size()) {
    for (const ShardSpec& shard : plan.shards) add_wiring(shard);
  }

  std::vector<bool> spread() {
    for (const ShardSpec& shard : plan_.shards) {
      for (const FederateSpec& federate : shard.federates) {
        if (federate.ingress.client_tags) fall_silent(federate.id);
      }
      if (hangs_on_one_machine(shard)) leave_out(shard);
    }
    while (!unexplored_.empty()) {
      const FederateId id = unexplored_.back();
      unexplored_.pop_back();
      for (const Reader& reader : readers_[id]) hold_back(reader);
      const auto [shard, position] = plan_.placements[id];
      for (const OutputSpec& output : plan_.shards[shard].federates[position].outputs) {
        if (output.loop != none) stall(plan_.shards[shard].loops[output.loop]);
      }
    }
    return std::move(exposed_);
  }

 private:
  struct Reader {
    const FederateSpec* federate = nullptr;
    const InputSpec* input = nullptr;
  };

  void add_wiring(const ShardSpec& shard) {
    const std::vector<FederateId> senders = shard.senders_by_channel();
    for (const FederateSpec& federate : shard.federates) {
      for (const OutputSpec& output : federate.outputs) {
        if (output.loop != none) loops_[shard.loops[output.loop].id].push_back(&federate);
      }
      for (const InputSpec& input : federate.inputs)
        readers_[senders[input.channel]].push_back({&federate, &input});
    }
  }

  /// Its own federates miss nothing, since they are away with it.
  void leave_out(const ShardSpec& shard) {
    for (const FederateSpec& federate : shard.federates) {
      for (const Reader& reader : readers_[federate.id]) {
        if (plan_.placements[reader.federate->id].shard != shard.id) hold_back(reader);
      }
    }
    for (const LoopSpec& loop : shard.loops) {
      if (!loop.other_shards.empty()) stall(loop);
    }
  }

  void hold_back(const Reader& reader) {
    const auto& [federate, input] = reader;
    if (std::min(federate->maxwait.least, input->absent_after) != forever) exposed_[federate->id] = true;
    // Only an event times an input out, so without ticks the silence is passed on.
    if (!ticks(*federate) || std::min(federate->maxwait.most, input->absent_after) == forever)
      fall_silent(federate->id);
  }

  /// All of a loop's frontiers wait for its slowest member, and then move only with their own federate's
  /// steps.
  void stall(const LoopSpec& loop) {
    for (const FederateSpec* member : std::exchange(loops_[loop.id], {})) {
      if (!ticks(*member)) fall_silent(member->id);
    }
  }

  void fall_silent(FederateId id) {
    if (!silent_[id]) unexplored_.push_back(id);
    silent_[id] = true;
  }

  const Plan& plan_;
  std::vector<std::vector<Reader>> readers_;                         // By sender.
  std::map<std::uint32_t, std::vector<const FederateSpec*>> loops_;  // Their members, by id.
  std::vector<bool> silent_;
  std::vector<bool> exposed_;
  std::vector<FederateId> unexplored_;
};

/// It takes an event to time an input out, and a federate's only input is known through its own events.
bool has_other_events(const FederateSpec& federate, const abi::TypeInfo& type) {
  return federate.inputs.size() > 1 || !federate.timers.empty() || !type.actions.empty() ||
         reply_inputs(type) != 0;
}

}  // namespace

bool has_edge(const Plan& plan) {
  const std::vector<bool> exposed = Silence{plan}.spread();
  return std::ranges::any_of(plan.shards, [&](const ShardSpec& shard) {
    return shard.realtime && std::ranges::any_of(shard.federates, [&](const FederateSpec& federate) {
             return exposed[federate.id] && has_other_events(federate, shard.types[federate.type]);
           });
  });
}

}  // namespace tw::simulation
