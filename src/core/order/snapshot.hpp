#pragma once

#include <stdexcept>

#include "order/state.hpp"

namespace tw::order {

/// Bytes that wait at the federate's inputs. A snapshot holds them all.
std::size_t backlog_bytes(const Member& member);

struct SaveFailed : std::runtime_error {
  using std::runtime_error::runtime_error;

  [[nodiscard]] Failure failure() const { return {.reason = what(), .occasion = Occasion::save}; }
};

/// The federate has an instance. Throws SaveFailed.
SavedState save_instance(State& state, std::uint32_t federate);

/// Saves the instance in `State::logged`, unless that has a state. Returns why that failed, if it did.
std::optional<Failure> note_state(State& state, std::uint32_t federate);

/// For a federate whose state is now `saved`, and was `before` when it had not yet scheduled those `actions`.
history::Saved saved_since(const State& state, std::uint32_t federate, const SavedState& saved,
                           ByteView before, std::vector<history::ScheduledAction> actions);
history::Saved saved_whole(const State& state, std::uint32_t federate, const SavedState& saved);

/// A state that is logged with the steps must be up to date. Throws SaveFailed if the user's code fails. An
/// earlier snapshot may be given for its memory.
history::Snapshot take_snapshot(State& state, std::uint32_t federate, history::Snapshot spent = {});

/// Wakes a dormant federate. It has no instance yet.
void restore(State& state, const history::Snapshot& snapshot);
void restore_queue(State& state, std::uint32_t federate, std::uint32_t position,
                   const std::vector<history::QueuedMessage>& messages);

/// The parts of a checkpoint that belong to the ordering core.
void save_tables(const State& state, history::Checkpoint& checkpoint);
void restore_tables(State& state, const history::Checkpoint& checkpoint);

}  // namespace tw::order
