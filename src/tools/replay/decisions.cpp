#include "replay/decisions.hpp"

#include "base/facts.hpp"
#include "base/overloaded.hpp"
#include "base/python_hooks.hpp"
#include "order/binding.hpp"

namespace tw::replay {
namespace {

std::string slot_name(const abi::PortInfo& port, std::uint32_t slot) {
  return port.wide ? fmt::format("{}[{}]", port.name, slot) : port.name;
}

}  // namespace

void Decisions::begin_batch(const storage::Entry& entry, const std::vector<bool>& chosen) {
  steps_.clear();
  writes_.clear();
  replayed_ = taken_ = 0;
  ByteView batch = *entry.payload;
  if (history::take_header(batch).sealed < scope_.from || entry.thin) return;
  Channel first = 0;  // The last step's channels.
  Channel end = 0;
  history::scan_records(batch, Overloaded{[&](const history::Step& step) {
                                            first = end = 0;
                                            if (!chosen.at(step.federate)) return;
                                            steps_.push_back({step, writes_.size()});
                                            const std::vector<OutputSpec>& outputs =
                                                spec_.federates[step.federate].outputs;
                                            if (outputs.empty()) return;
                                            first = outputs.front().first_channel;
                                            end = outputs.back().first_channel + outputs.back().width;
                                          },
                                          [&](const history::Emit& emit) {
                                            if (emit.channel < first || emit.channel >= end) return;
                                            writes_.push_back({emit.channel, emit.payload});
                                            ++steps_.back().writes;
                                          }});
}

Decisions::Logged* Decisions::find(const history::Step& step, std::size_t& from) {
  for (std::size_t place = from; place < steps_.size(); ++place) {
    const history::Step& logged = steps_[place].step;
    if (logged.federate != step.federate || logged.tag != step.tag ||
        logged.second_phase != step.second_phase)
      continue;
    from = place + 1;
    return &steps_[place];
  }
  return nullptr;
}

std::span<const Decisions::Write> Decisions::writes_of(const Logged& logged) const {
  return std::span{writes_}.subspan(logged.first_write, logged.writes);
}

void Decisions::stepped(order::State& state, const history::Step& step, const order::Stepper& stepper) {
  const std::uint32_t federate = step.federate;
  const order::Member& member = state.members[federate];
  Logged* logged = find(step, replayed_);
  if (logged == nullptr || !scope_.has_federate(state, federate)) return;
  const bool ran = member.health == order::Health::sound && member.instance;
  made_.clear();
  for (const abi::Effects::Write& write : stepper.effects().writes) {
    if (!write.action) made_.push_back({stepper.channel_of(write), stepper.effects().payload(write)});
  }
  const bool is_changed = ran && !std::ranges::equal(made_, writes_of(*logged));
  if (only_changed_ && !is_changed) return;

  const Facts& facts = ran ? facts_of(order::running_type(state, federate))
                           : spec_.planned_facts(spec_.federates[federate].type);
  Json shown = seen_in(stepper.turn(), federate, facts);
  shown["state"] = ran ? state_of(state, federate, facts) : Json();
  shown["wrote"] = written(writes_of(*logged), federate, facts);
  if (is_changed) shown["would_write"] = written(made_, federate, facts);
  logged->shown = std::make_unique<Json>(std::move(shown));
}

Decisions::Json Decisions::take(const history::Step& step) {
  const Logged* logged = find(step, taken_);
  if (logged != nullptr && logged->shown) return std::move(*logged->shown);
  if (logged == nullptr || only_changed_) return {};
  // No snapshot has told yet what the federate had queued.
  const Facts& facts = spec_.planned_facts(spec_.federates[step.federate].type);
  return {{"saw", nullptr},
          {"timed_out", nullptr},
          {"state", nullptr},
          {"wrote", written(writes_of(*logged), step.federate, facts)}};
}

Decisions::Json Decisions::value_of(const abi::PortInfo& port, const Facts& facts, ByteView payload) {
  auto names = enumerators_.find({&facts, &port});
  if (names == enumerators_.end()) {
    const std::span<const Fact> own = about(facts, port.name);
    names = enumerators_.try_emplace({&facts, &port}, Facts{own.begin(), own.end()}, [] { return Facts{}; })
                .first;
  }
  return module::to_json(port.schema, payload, {.names = &names->second, .fields = &names->second});
}

Decisions::Json Decisions::seen_in(const abi::Turn& turn, std::uint32_t federate, const Facts& facts) {
  const abi::TypeInfo& type = spec_.types[spec_.federates[federate].type];
  Json saw = Json::object();
  Json timed_out = Json::array();
  for (const abi::InputEvent& event : turn.inputs) {
    const abi::PortInfo& port = type.inputs[event.port];
    if (event.timed_out) {
      timed_out.push_back(slot_name(port, event.slot));
    } else {
      saw[slot_name(port, event.slot)] = value_of(port, facts, event.payload);
    }
  }
  for (const abi::ActionEvent& event : turn.actions) {
    const abi::PortInfo& action = type.actions[event.action];
    saw[action.name].push_back(value_of(action, facts, event.payload));
  }
  for (std::size_t timer = 0; timer < type.timers.size(); ++timer) {
    if ((turn.fired.timers & abi::bit(timer)) != 0) saw[type.timers[timer].name] = "tick";
  }
  return {{"saw", std::move(saw)}, {"timed_out", std::move(timed_out)}};
}

Decisions::Json Decisions::state_of(order::State& state, std::uint32_t federate, const Facts& facts) {
  const order::Member& member = state.members[federate];
  Json shown;
  state.attempt(federate, [&] {
    if (member.type->info->python) {
      shown = Json::parse(dynamic_cast<const StateJudge&>(*member.instance).state_as_json());
    } else {
      Bytes saved;
      member.instance->save(saved);
      shown = states_.try_emplace(&facts, about_state(facts)).first->second(saved);
    }
  });
  return shown;
}

Decisions::Json Decisions::written(std::span<const Write> writes, std::uint32_t federate,
                                   const Facts& facts) {
  const FederateSpec& writer = spec_.federates[federate];
  Json all = Json::object();
  for (const auto [channel, payload] : writes) {
    std::size_t output = 0;
    while (channel >= writer.outputs[output].first_channel + writer.outputs[output].width) ++output;
    const abi::PortInfo& port = spec_.types[writer.type].outputs[output];
    all[slot_name(port, channel - writer.outputs[output].first_channel)] = value_of(port, facts, payload);
  }
  return all;
}

}  // namespace tw::replay
