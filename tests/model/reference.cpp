#include "model/reference.hpp"

#include <algorithm>

namespace tw::sequential {
namespace {

struct Actor {
  const FederateDecl* declared = nullptr;
  const abi::TypeInfo* type = nullptr;
  const Choices* choices = nullptr;
  std::unique_ptr<abi::Instance> code;
  std::vector<Source> sources;
  std::multimap<Tag, Turn::Action> actions;
  Duration maxwait{};
  Expected expected;
};

bool ticks_at(const TimerSpec& timer, Tag tag) {
  if (tag.microstep != 0 || tag.time < timer.offset) return false;
  return timer.period == Duration{} ? tag.time == timer.offset
                                    : (tag.time - timer.offset) % timer.period == Duration{};
}

class Reference {
 public:
  Reference(const Federation& federation, const abi::Catalog& catalog, const std::vector<Choices>& choices,
            Tag last)
      : actors_(federation.federates.size()), last_(last) {
    for (FederateId id = 0; id < actors_.size(); ++id) {
      const FederateDecl& declared = federation.federates[id];
      Actor& actor = actors_[id] = {.declared = &declared,
                                    .type = &federation.types[declared.type],
                                    .choices = &choices[id],
                                    .sources = sources_of(federation, id),
                                    .maxwait = declared.maxwait.initial};
      if (actor.type->kind == abi::Kind::federate) {
        actor.code = catalog.find(actor.type->name)
                         ->create({.name = declared.name, .output_widths = declared.output_widths});
      }
      for (const TimerSpec& timer : declared.timers) {
        for (Time time = timer.offset; time <= last.time; time += timer.period) {
          tags_.insert({time});
          if (timer.period == Duration{}) break;
        }
      }
      take_stamps(actor);
    }
    for (FederateId id = 0; id < actors_.size(); ++id) {
      for (const auto& [tag, payload] : choices[id].published) send(id, 0, 0, tag, payload);
    }
  }

  std::vector<Expected> run() {
    while (!tags_.empty() && *tags_.begin() <= last_) {
      const Tag tag = *tags_.begin();
      done_.clear();
      for (FederateId id = 0; id < actors_.size(); ++id) run_phase(id, true, tag);
      tags_.erase(tag);
    }
    std::vector<Expected> all;
    all.reserve(actors_.size());
    for (Actor& actor : actors_) all.push_back(std::move(actor.expected));
    return all;
  }

 private:
  /// Runs first whatever can send to this phase at the same tag.
  void run_phase(FederateId id, bool second, Tag tag) {
    if (!done_.emplace(id, second).second) return;
    Actor& actor = actors_[id];
    if (second) run_phase(id, false, tag);
    for (const auto& [wire, slot, reply] : actor.sources) {
      if (reply == second && wire.delay.is_zero()) run_phase(wire.from, is_written_late(wire), tag);
    }
    if (second && std::ranges::none_of(actor.type->inputs, &abi::PortInfo::reply)) return;

    Turn turn = picture(actor, second, tag);
    const bool has_event = (turn.fired.inputs | turn.fired.timers | turn.fired.actions) != 0;
    const std::vector<Turn>& turns = actor.expected.turns;
    const bool started = !turns.empty() && turns.back().tag == tag;
    if (!has_event && !started) return;
    if (second) {
      // If only a reply came, the first phase has no trigger. It can write nothing, so it may run this late.
      if (!started) take(id, picture(actor, false, tag));
      const abi::Triggers first = turns.back().fired;
      turn.fired = {first.inputs | turn.fired.inputs, first.timers, first.actions};
      turn.maxwait = turns.back().maxwait;
    }
    take(id, std::move(turn));
  }

  [[nodiscard]] bool is_written_late(const Connection& wire) const {
    return std::ranges::any_of(actors_[wire.from].type->reactions, [&](const abi::ReactionInfo& reaction) {
      return reaction.second_phase && (reaction.outputs & abi::bit(wire.output)) != 0;
    });
  }

  static Turn picture(const Actor& actor, bool second, Tag tag) {
    Turn turn{.tag = tag, .second_phase = second, .maxwait = actor.maxwait};
    for (std::uint32_t input = 0; input < actor.sources.size(); ++input) {
      const auto& [wire, slot, reply] = actor.sources[input];
      if (reply != second) continue;
      const auto message = actor.expected.sent_to_it.find({input, tag});
      if (message != actor.expected.sent_to_it.end() && !actor.choices->tardy.contains({input, tag})) {
        turn.inputs.push_back({wire.input, slot, false, message->second});
        turn.fired.inputs |= abi::bit(wire.input);
      } else if (actor.choices->timed_out.contains({input, tag})) {
        turn.inputs.push_back({wire.input, slot, true, {}});
      }
    }
    if (second) return turn;
    for (std::size_t timer = 0; timer < actor.declared->timers.size(); ++timer) {
      if (tag <= actor.expected.last_tick && ticks_at(actor.declared->timers[timer], tag))
        turn.fired.timers |= abi::bit(timer);
    }
    for (auto [action, end] = actor.actions.equal_range(tag); action != end; ++action) {
      turn.actions.push_back(action->second);
      turn.fired.actions |= abi::bit(action->second.action);
    }
    return turn;
  }

  void take(FederateId id, Turn turn) {
    Actor& actor = actors_[id];
    std::vector<abi::InputEvent> inputs;
    std::vector<abi::ActionEvent> actions;
    inputs.reserve(turn.inputs.size());
    actions.reserve(turn.actions.size());
    for (const Turn::Input& input : turn.inputs)
      inputs.push_back({input.port, input.timed_out, input.slot, input.payload});
    for (const Turn::Action& action : turn.actions) actions.push_back({action.action, action.payload});
    abi::Effects effects;
    if (actor.code)
      actor.code->react({turn.tag, turn.second_phase, turn.fired, turn.maxwait, inputs, actions}, effects);

    for (const abi::Effects::Write& write : effects.writes) {
      Bytes payload = copy_of(effects.payload(write));
      if (write.action) {
        schedule(actor, delayed(turn.tag, {write.delay, write.delay == Duration{}}),
                 {write.port, std::move(payload)});
      } else {
        send(id, write.port, write.slot, turn.tag, payload);
      }
    }
    actor.maxwait = effects.maxwait.value_or(actor.maxwait);
    if (effects.end_stream) actor.expected.last_tick = turn.tag;
    actor.expected.turns.push_back(std::move(turn));
    take_stamps(actor);
  }

  static Tag delayed(Tag tag, Delay delay) {
    return {tag.time + delay.after, tag.microstep + (delay.microstep ? 1 : 0)};
  }

  void send(FederateId from, std::uint16_t output, std::uint32_t slot, Tag tag, const Bytes& payload) {
    for (Actor& receiver : actors_) {
      for (std::uint32_t input = 0; input < receiver.sources.size(); ++input) {
        const Connection& wire = receiver.sources[input].wire;
        if (wire.from != from || wire.output != output || wire.output_slot != slot) continue;
        receiver.expected.sent_to_it[{input, delayed(tag, wire.delay)}] = payload;
        tags_.insert(delayed(tag, wire.delay));
      }
    }
  }

  void schedule(Actor& actor, Tag tag, Turn::Action action) {
    actor.actions.emplace(tag, std::move(action));
    tags_.insert(tag);
  }

  /// Actions at one tag come in the order they were scheduled, so a stamp joins them when it was made.
  void take_stamps(Actor& actor) {
    for (const Stamp& stamp : actor.choices->stamps) {
      if (stamp.turns_before == actor.expected.turns.size()) schedule(actor, stamp.tag, stamp.action);
    }
  }

  std::vector<Actor> actors_;
  Tag last_;
  std::set<Tag> tags_;
  std::set<std::pair<FederateId, bool>> done_;  // Phases, at the current tag.
};

}  // namespace

std::vector<Source> sources_of(const Federation& federation, FederateId id) {
  const abi::TypeInfo& type = federation.types[federation.federates[id].type];
  std::vector<std::uint32_t> slots(type.inputs.size());
  std::vector<Source> sources;
  for (FederateId sender = 0; sender < federation.federates.size(); ++sender) {
    for (const Connection& wire : federation.connections) {
      if (wire.from == sender && wire.to == id)
        sources.push_back({wire, slots[wire.input]++, type.inputs[wire.input].reply});
    }
  }
  return sources;
}

std::vector<Expected> run_reference(const Federation& federation, const abi::Catalog& catalog,
                                    const std::vector<Choices>& choices, Tag last) {
  return Reference{federation, catalog, choices, last}.run();
}

}  // namespace tw::sequential
