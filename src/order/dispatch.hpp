#pragma once

#include "order/frontiers.hpp"
#include "order/recorder.hpp"
#include "order/stepper.hpp"

namespace tw::order {

/// Takes a logged message to each of its readers: into the queue, or to the tardy handler.
class Dispatch {
 public:
  Dispatch(State& state, Recorder& recorder, Agenda& agenda, Frontiers& frontiers)
      : state_(state), recorder_(recorder), agenda_(agenda), frontiers_(frontiers), handlers_(state) {}

  void route(Channel channel, Tag tag, ByteView payload);

  /// Gives a released federate the late messages that came during its quarantine.
  void deliver_postponed(std::uint32_t federate);

  void quarantine(std::uint32_t federate, Tag tag, std::string reason);

  [[nodiscard]] std::uint64_t subscribed_messages() const { return subscribed_messages_; }

 private:
  /// Returns false if the federate cannot take it now.
  bool deliver_tardy(std::uint32_t federate, const Input& input, const Message& message);

  State& state_;
  Recorder& recorder_;
  Agenda& agenda_;
  Frontiers& frontiers_;
  std::uint64_t subscribed_messages_ = 0;
  Stepper handlers_;  // Its own, because a handler runs while the sender's effects are being routed.
};

}  // namespace tw::order
