#include "order/first_state.hpp"

#include "history/room.hpp"
#include "order/code.hpp"
#include "order/snapshot.hpp"

namespace tw::order {

void make_first_state(State& state, Recorder& recorder, std::uint32_t federate) {
  const Member& member = state.members[federate];
  const bool logs_state = member.type->logs_state;
  if (logs_state) {
    start_logged_afresh(state, federate);
  } else if (!member.instance && member.health == Health::sound) {
    require_instance(state, federate);
  }
  if (member.type->kind != abi::Kind::federate || member.health != Health::sound || member.quarantined)
    return;
  try {
    const SavedState first = logs_state ? state.logged[federate].value() : save_instance(state, federate);
    if (memory_suspect || recorder.batch().size() + first.bytes.size() > history::batch_bytes_with_states)
      return;
    recorder.note(saved_whole(state, federate, first));
    // A replay loads a C++ federate's saved state into the code that is named next.
    if (!logs_state) recorder.note(history::NewCode{federate, state.made_by[federate]});
  } catch (const SaveFailed& failure) {
    state.mark_broken(federate, member.floor, failure.failure());
  }
}

}  // namespace tw::order
