#pragma once

#include "history/room.hpp"
#include "order/state.hpp"

namespace tw::order {

/// A delay shorter than this gains nothing on the clock, since a step takes about as long.
inline constexpr Duration instant = std::chrono::microseconds{1};

/// Runs one phase of one federate's tag. Live work and replay share it, which is why they agree.
/// A step is `gather`, then `react`, then `finish`; nothing but the user's state changes before `finish`.
class Stepper {
 public:
  explicit Stepper(State& state) : state_(state), written_(state.channels.size()) {}

  /// Collects what the federate has at `tag`, and returns how many messages that is.
  std::uint32_t gather(std::uint32_t federate, Tag tag);
  /// Throws if the user's code does, or if it breaks a rule.
  void react();
  /// Throws if the step would take the federate past the limits on microsteps, scheduled actions or size.
  /// Steps that are in the log have happened, so a replay does not ask.
  void check_limits() const {
    if (spin_ > 0 || schedules_) [[unlikely]]
      check_spin_and_actions();
    if (effects_.payloads.size() > max_payload_bytes || present_.size() > history::most_step_mib) [[unlikely]]
      check_size();
  }
  /// Consumes the events and applies the effects, except the messages, which the caller routes.
  void finish(Time now);

  /// Runs a tardy handler. Throws like `react`.
  void handle_tardy(std::uint32_t federate, const abi::TardyEvent& event);

  [[nodiscard]] const abi::Turn& turn() const { return turn_; }
  [[nodiscard]] const abi::Effects& effects() const { return effects_; }
  /// After the last step of a tenure.
  [[nodiscard]] std::span<const history::Dropped> dropped() const { return dropped_; }
  /// The inputs with a message at this tag, in source order.
  [[nodiscard]] std::span<Input* const> present() const { return present_; }
  [[nodiscard]] Channel channel_of(const abi::Effects::Write& write) const {
    return member_->outputs[write.port].first_channel + write.slot;
  }
  /// Of an action that the step has written.
  [[nodiscard]] Tag due_tag(const abi::Effects::Write& write) const {
    return write.delay == Duration{} ? turn_.tag.next() : turn_.tag.after(write.delay);
  }
  /// The step has written an action, or into a cycle, that can come back to it within an instant.
  [[nodiscard]] bool feeds_back() const { return spin_ > 0; }

 private:
  void check(const abi::Effects::Write& write);
  void check_maxwait(Duration maxwait) const;
  void check_spin_and_actions() const;
  void check_size() const;
  void check_actions(ActionLoad scheduled) const;
  [[nodiscard]] bool comes_back(const abi::Effects::Write& write) const;
  [[nodiscard]] std::uint32_t cost_of_round() const;
  /// Nothing but actions that it has scheduled make this step. A burst from outside also creeps on by
  /// nanoseconds, but ends when its sender does.
  [[nodiscard]] bool runs_by_itself() const;
  /// The federate's `spun` once this step is done.
  [[nodiscard]] std::uint32_t spun() const;

  State& state_;
  std::uint32_t federate_ = 0;
  Member* member_ = nullptr;
  abi::Turn turn_;
  abi::Effects effects_;
  std::vector<abi::InputEvent> inputs_;
  std::vector<abi::ActionEvent> actions_;
  std::vector<Input*> present_;
  std::vector<history::Dropped> dropped_;
  std::uint32_t spin_ = 0;  // What the step takes from the allowance for microsteps.
  bool schedules_ = false;
  std::uint64_t turns_ = 0;
  std::vector<std::uint64_t> written_;  // For each channel, the last turn that wrote it.
};

}  // namespace tw::order
