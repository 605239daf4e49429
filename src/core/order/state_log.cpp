#include "order/state_log.hpp"

#include "order/binding.hpp"
#include "order/snapshot.hpp"

namespace tw::order {

StateLog::StateLog(State& state, Recorder& recorder, Dispatch& dispatch)
    : state_(state), recorder_(recorder), dispatch_(dispatch) {
  if (!state.spec.runs_python()) return;
  unsaved_.resize(state.members.size());
  is_written_.resize(state.members.size());
}

void StateLog::add_step(std::uint32_t federate, const Stepper& stepper) {
  if (state_.is_throwaway) return;
  Unsaved& unsaved = unsaved_[federate];
  const std::size_t kept = unsaved.turns.view().size();
  if (kept == 0) {
    stepped_.push_back(federate);
    if (const auto& logged = state_.logged[federate]) count(unsaved, logged->bytes.size());
  }
  unsaved.turns.add(stepper.turn(), stepper.effects(), state_.members[federate].ended);
  count(unsaved, unsaved.turns.view().size() - kept);
  for (const abi::Effects::Write& write : stepper.effects().writes) {
    if (!write.action) continue;
    unsaved.actions.push_back({stepper.due_tag(write), write.port, copy_of(stepper.effects().payload(write)),
                               history::ScheduledBy::reaction});
    count(unsaved, write.size);
  }
}

void StateLog::count(Unsaved& unsaved, std::size_t bytes) {
  unsaved.bytes += bytes;
  unsaved_bytes_ += bytes;
  if (unsaved_bytes_ >= history::most_state_bytes) recorder_.set_full(true);
}

std::optional<StateLog::Obstacle> StateLog::save_all() {
  for (const std::uint32_t federate : stepped_) save(federate);
  if (obstacle_) return obstacle_;
  stepped_.clear();
  recorder_.set_full(false);
  return std::nullopt;
}

void StateLog::save(std::uint32_t federate) {
  // After a failure it goes on, so that one rebuild serves a whole bank that has the same bug.
  if (!state_.members[federate].type->logs_state || obstacle_ == Obstacle::size) return;
  Unsaved unsaved = std::exchange(unsaved_[federate], {});
  if (unsaved.bytes == 0) return;
  unsaved_bytes_ -= unsaved.bytes;
  const Member& member = state_.members[federate];
  try {
    std::optional<SavedState> saved;
    if (!memory_suspect) {
      saved = member.health == Health::sound ? save_instance(state_, federate)
                                             : state_before_failure(federate, unsaved.turns.view());
    }
    if (saved && !memory_suspect) return write(federate, std::move(*saved), std::move(unsaved.actions));
  } catch (const SaveFailed& failure) {
    if (!member.quarantined) dispatch_.quarantine(federate, member.floor, failure.failure());
  }
  obstacle_ = Obstacle::failure;
}

std::optional<SavedState> StateLog::state_before_failure(std::uint32_t federate, ByteView turns) {
  Member& member = state_.members[federate];
  destroy(member.id, member.instance);
  auto failure = start_instance(state_, federate, *member.code, state_.schedules[federate].current);
  while (!failure && !turns.empty())
    failure = state_.attempt(federate, [&] { KeptTurns::repeat_next(turns, *member.instance); });
  return failure ? std::nullopt : std::optional{save_instance(state_, federate)};
}

void StateLog::write(std::uint32_t federate, SavedState state,
                     std::vector<history::ScheduledAction> actions) {
  const Member& member = state_.members[federate];
  std::optional<SavedState>& logged = state_.logged[federate];
  history::Saved note;
  if (logged && is_written_[federate]) {
    std::erase_if(actions, [&](const history::ScheduledAction& action) {
      return action.tag < member.floor || member.vacant;
    });
    note = saved_since(state_, federate, state, logged->bytes, std::move(actions));
  } else {
    note = saved_whole(state_, federate, state);
  }
  std::size_t size = recorder_.batch().size() + note.state.middle.size();
  for (const history::ScheduledAction& action : note.actions) size += sizeof action + action.payload.size();
  if (size > history::batch_bytes_with_states) {
    if (recorder_.now() < eager_until_)
      throw SaveFailed("with its step and its actions it is too large for the log");
    obstacle_ = Obstacle::size;
    return;
  }
  recorder_.timed().note(note);
  logged = std::move(state);
  is_written_[federate] = true;
}

}  // namespace tw::order
