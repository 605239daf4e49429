#pragma once

// Which code a federate runs. The log names it in each snapshot and at each change, and no other code makes a
// step that the log has, or that may have left the shard. A federate that logs its state needs none of its
// steps made again, so it runs the own code of whichever process leads, but for tags that belong to other
// code (see code_spans.hpp).

#include "order/occasion.hpp"
#include "order/state.hpp"

namespace tw::order {

/// Whether it is for a failure to start, save or load.
bool blames_state(const history::Quarantine& quarantine);

/// Writes the federate's code off or puts it off, if the quarantine gives cause. A replay does so before it
/// takes the federate up. Returns whether that is news.
bool distrust_code(State& state, const history::Quarantine& quarantine);

/// Has `code` load the federate's state, or start it. If that cannot be, the federate is parked or broken.
/// One that logs its state gets no instance until it needs one.
void take_up(State& state, std::uint32_t federate, CodeId code, std::optional<SavedState> saved);

/// As the leader did that wrote the note.
void follow(State& state, const history::NewCode& note);

/// For a federate without an instance that has a step to make. It gets one, or is broken.
void require_instance(State& state, std::uint32_t federate);

/// Moves the state of a federate that has an instance to a new one, of the same code. Returns why that
/// failed, if it did.
std::optional<Failure> renew_instance(State& state, std::uint32_t federate);

/// In the code that makes the next step of a federate that has an instance.
const abi::Type& running_type(const State& state, std::uint32_t federate);

/// Whether this process can run the code that makes the federate's next step.
bool has_code_of(const State& state, std::uint32_t federate);

/// The code of this process for that federate, or what `apply` has put in its place.
CodeId own_code(const State& state, std::uint32_t federate);
const abi::Type& own_type(const State& state, std::uint32_t federate);

/// Whether the own code may make the steps of another that the log names, or that it fails to name.
bool may_stand_in(const State& state, std::uint32_t federate);

/// Whether the own code has taken the place of the one that the log names, or that it fails to name.
bool is_stood_in_for(const State& state, std::uint32_t federate);

/// That code has crashed or hung as it took a federate over. This process then gives it no federate that has
/// an instance of other code. Any thread may call these.
void condemn(CodeId code, const std::string& reason);
std::optional<std::string> why_condemned(CodeId code);
/// By this thread.
CodeId code_last_tried();

struct Handover {
  history::NewCode note;
  std::optional<Failure> refusal;   // By the code that it was for. Nothing has changed then.
  std::optional<SavedState> state;  // What that code was given, unless it was a stand-in already.
};

/// Gives the federate to the own code. Throws SaveFailed.
Handover hand_to_own_code(State& state, std::uint32_t federate);

/// Gives a federate that has an instance to other code than the own, which `find_for_new_steps` has found.
/// Throws SaveFailed.
Handover hand_to_kept_code(State& state, std::uint32_t federate, CodeId code);

/// Whether the federate logs its state, and the log shows that other code than the own can run with that.
bool runs_with_other_code(const State& state, std::uint32_t federate);

/// Whether such a federate is loaded with that other code, and moved later as one in C++ is. A shard that
/// could not be led with bad applied code would never hear that the code is withdrawn.
bool keeps_logged_code(const State& state, std::uint32_t federate);

/// Gives a federate that logs its state an instance of the own code, unless it is not to run. If that fails
/// and it `runs_with_other_code`, this returns why, and nothing has changed. Otherwise a failure breaks it.
std::optional<std::string> load_logged_state(State& state, std::uint32_t federate);

/// The same for a seat's new holder, with the code that the log names.
void start_logged_afresh(State& state, std::uint32_t federate);

/// For a federate that was loaded so. Gives the note that names its code, unless the log has that.
std::optional<history::NewCode> name_own_code(State& state, std::uint32_t federate);

}  // namespace tw::order
