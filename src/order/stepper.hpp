#pragma once

#include "order/state.hpp"

namespace tw::order {

/// Runs one phase of one federate's tag. Live work and replay share it, which is why they agree.
/// A step is `gather`, then `react`, then `finish`; nothing but the user's state changes before `finish`.
class Stepper {
 public:
  explicit Stepper(State& state) : state_(state), written_(state.channels.size()) {}

  /// Collects what the federate has at `tag`, and returns how many messages that is.
  std::uint32_t gather(std::uint32_t federate, Tag tag);
  /// Throws if the user's code does, or if it breaks a rule.
  void react();
  /// Consumes the events and applies the effects, except the messages, which the caller routes.
  void finish(Time now);

  /// Runs a tardy handler. Throws like `react`.
  void handle_tardy(std::uint32_t federate, const abi::TardyEvent& event);

  [[nodiscard]] const abi::Effects& effects() const { return effects_; }
  /// The inputs with a message at this tag, in source order.
  [[nodiscard]] std::span<Input* const> present() const { return present_; }
  [[nodiscard]] Channel channel_of(const abi::Effects::Write& write) const {
    return member_->outputs[write.port].first_channel + write.slot;
  }
  /// When the first of the gathered events came to be.
  [[nodiscard]] Time first_arrival() const;

 private:
  void check(const abi::Effects::Write& write);
  void check_maxwait(Duration maxwait) const;

  State& state_;
  std::uint32_t federate_ = 0;
  Member* member_ = nullptr;
  abi::Turn turn_;
  abi::Effects effects_;
  std::vector<abi::InputEvent> inputs_;
  std::vector<abi::ActionEvent> actions_;
  std::vector<Input*> present_;
  std::uint64_t turns_ = 0;
  std::vector<std::uint64_t> written_;  // For each channel, the last turn that wrote it.
};

}  // namespace tw::order
