#pragma once

// The leader's part in schedules: it logs their edits, and gives each federate the binding of its next step.
// If the module is missing, the federate waits. If it fails, the federate is quarantined. No other code is
// ever tried.

#include "order/binding.hpp"
#include "order/state_log.hpp"

namespace tw::order {

class Binder {
 public:
  /// A federate's step at `tag` belongs to a module that is not at hand.
  struct Wait {
    CodeId module = unknown_code;
    Time tag{};
  };

  Binder(State& state, Recorder& recorder, Agenda& agenda, Dispatch& dispatch, StateLog& states)
      : state_(state), recorder_(recorder), agenda_(agenda), dispatch_(dispatch), states_(states) {}

  /// Binds what the log has left unbound to its type's first module, and starts what can be started.
  void take_over();
  /// Logs it, unless it changes nothing.
  void rebind(const history::Rebind& note);
  /// Logs a module's digest, unless the log has it.
  void introduce(CodeId module);

  FoundType find(std::uint32_t federate, CodeId module) { return find_type(state_, federate, module); }

  /// For a sound federate that `may_switch`. Returns whether it can now run that tag.
  bool prepare(std::uint32_t federate, Tag tag);
  /// Whether the module of that tag is at hand.
  [[nodiscard]] bool can_begin(std::uint32_t federate, Tag first);
  /// For a federate that has just signed on. Its first state is logged, since a replay may lack the module.
  void begin(std::uint32_t federate);

  /// Forgets the spans that the federate is past. One that is left with one takes it up even if it is idle.
  void tidy(std::uint32_t federate);
  /// For a sink, whose messages before that time are all delivered.
  void drop_spans(std::uint32_t sink, Time before);

  [[nodiscard]] const std::map<std::uint32_t, Wait>& waiting() const { return waiting_; }
  /// Wakes those whose modules have come. Returns whether there were any.
  bool look_for_modules();

 private:
  void bind_to_first(std::uint32_t federate);
  /// A stand-in makes no new steps, and other copies need none once the log has the state.
  void relieve_stand_in(std::uint32_t federate);
  /// Returns why it failed, if it did.
  std::optional<Failure> switch_to(history::Switch note, const abi::Type& type);
  /// Fills in the note's facts. Returns how that type would misread what others have written, if it would.
  std::optional<Failure> compare_facts(history::Switch& note, const abi::Type& type) const;
  void review(std::uint32_t federate);
  void wake(std::uint32_t federate);

  State& state_;
  Recorder& recorder_;
  Agenda& agenda_;
  Dispatch& dispatch_;
  StateLog& states_;
  std::map<std::uint32_t, Wait> waiting_;
  std::set<const abi::Type*> compared_;  // Their facts are in the log.
};

}  // namespace tw::order
