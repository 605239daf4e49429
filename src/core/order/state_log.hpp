#pragma once

// Logs the states of Python federates in the same batch as their steps. Nothing can pin down the code that a
// Python step ran, so no recovery may have to make one again.

#include "order/dispatch.hpp"
#include "order/kept_turns.hpp"

namespace tw::order {

class StateLog {
 public:
  /// Why the open batch has steps whose state it cannot have. It must then never be committed, and the engine
  /// is of no further use.
  enum class Obstacle : std::uint8_t {
    failure,  // A federate is quarantined for it, or this process's memory is suspect.
    size,     // The states have outgrown one entry.
  };

  StateLog(State& state, Recorder& recorder, Dispatch& dispatch);

  /// For a step that has succeeded, before it is finished.
  void add_step(std::uint32_t federate, const Stepper& stepper);
  /// Once its records are written.
  void end_step(std::uint32_t federate) {
    if (recorder_.now() < eager_until_) save(federate);
  }
  /// Until then no state waits for the end of its batch, so none can outgrow that unseen.
  void save_each_step_until(Time time) { eager_until_ = time; }

  [[nodiscard]] bool has_unsaved() const { return !stepped_.empty(); }
  /// Writes a Saved, if the federate has made steps since its last.
  void save(std::uint32_t federate);
  /// The federate starts afresh, so its next Saved cannot add to its last.
  void start_over(std::uint32_t federate) {
    if (state_.members[federate].type->logs_state) is_written_[federate] = false;
  }
  /// Call it last, before a batch is sealed.
  [[nodiscard]] std::optional<Obstacle> save_all();

 private:
  /// What a federate has done since its state was last logged.
  struct Unsaved {
    KeptTurns turns;
    std::vector<history::ScheduledAction> actions;
    std::size_t bytes = 0;  // Of those and the state.
  };

  void count(Unsaved& unsaved, std::size_t bytes);
  /// For a federate whose instance a failed call has spoilt.
  std::optional<SavedState> state_before_failure(std::uint32_t federate, ByteView turns);
  /// Throws SaveFailed.
  void write(std::uint32_t federate, SavedState state, std::vector<history::ScheduledAction> actions);

  State& state_;
  Recorder& recorder_;
  Dispatch& dispatch_;
  std::vector<Unsaved> unsaved_;
  std::vector<bool> is_written_;  // Under this leader, whose first Saved of each federate is whole.
  std::vector<std::uint32_t> stepped_;
  std::size_t unsaved_bytes_ = 0;
  Time eager_until_ = Time::min();
  std::optional<Obstacle> obstacle_;
};

}  // namespace tw::order
