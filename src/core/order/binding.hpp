#pragma once

// Which module and params a federate has, and how it comes by an instance of them. The engine and a replay
// make the same calls. See history/schedule.hpp.
//
// A federate gets an instance only when one is needed. So code that cannot start it, or load its state, is
// not run by a replay that passes from there to other code.

#include "order/state.hpp"

namespace tw::order {

/// A driver, or a sink with a command period, holds a device open for as long as its node runs.
bool has_schedule(const ShardSpec& shard, const FederateSpec& federate);

inline const history::Binding& binding_at(const State& state, std::uint32_t federate, Time tag) {
  return state.schedules[federate].at(tag);
}

/// Whether the federate has an instance that may run that tag.
inline bool is_ready_for(const State& state, std::uint32_t federate, Time tag) {
  return state.members[federate].instance &&
         binding_at(state, federate, tag) == state.schedules[federate].current;
}

/// The earliest time that a step of the federate can still have, if a tardy handler ran `now`.
Time next_time(const State& state, std::uint32_t federate, Time now);

/// Whose binding a tardy handler runs in. It leaves out later microsteps of a time that has had its step,
/// since no Rebind can take those from code that has been withdrawn.
Time handler_time(const State& state, std::uint32_t federate, Time now);

/// Those that the schedules name, sorted.
std::vector<CodeId> scheduled_modules(const State& state);

/// A federate's type in some module.
struct FoundType {
  const abi::Type* type = nullptr;
  bool is_loading = false;
  std::optional<Failure> misfit;  // The module is here, and has no such type as the plan's.

  [[nodiscard]] bool is_absent() const { return type == nullptr && !misfit; }
};
FoundType find_type(State& state, std::uint32_t federate, CodeId module);

/// Makes an instance for a federate that has none, and loads its state. Returns why that failed, if it did.
std::optional<Failure> start_instance(State& state, std::uint32_t federate, const abi::Type& type,
                                      const history::Binding& binding);
/// Does away with the instance, and keeps its state in `State::logged`. Returns why that failed, if it did.
std::optional<Failure> park(State& state, std::uint32_t federate);
/// Does away with the instance and the state.
void forget_state(State& state, std::uint32_t federate);

/// For a copy that may lead: starts the federate, if its binding is at hand and has its next step too. A
/// failure breaks it. Returns false if it has to be called again, since the module is loading.
bool warm_up(State& state, std::uint32_t federate);

/// As the leader did that wrote the note.
void follow(State& state, const history::Switch& note);
void learn(State& state, const CodeDigest& digest);

/// And whether that is a stand-in. One comes first, since the module itself may be what crashes.
std::pair<CodeStore::Found, bool> find_for_replay(CodeStore& codes, CodeId module);
/// For a replay: a sound federate that has no instance gets one, or is broken.
void require_instance(State& state, std::uint32_t federate);
/// Whether that would find its module.
bool has_code_of(const State& state, std::uint32_t federate);

/// Of a federate that has an instance.
inline const abi::Type& running_type(const State& state, std::uint32_t federate) {
  return *state.members[federate].code;
}

}  // namespace tw::order
