#pragma once

#include "history/batch.hpp"
#include "order/stepper.hpp"

namespace tw::order {

/// Compares with the log what a recovery simply takes from it: the actions of tardy handlers, requests to
/// stop, changes of maxwait and ends of streams. A federate that differs is marked broken.
class EffectCheck {
 public:
  explicit EffectCheck(State& state) : state_(state), handlers_(state) {}

  // Each record comes here before it is replayed.
  void operator()(const history::Step& step);
  void operator()(const history::Tardy& tardy);
  void operator()(const history::Stamp& stamp);
  void operator()(const history::MaxwaitChange& change);
  void operator()(const history::EndOfStream& end);
  void operator()(const history::StopRequest& request);

  /// The last step has been rerun.
  void stepped(const abi::Effects& effects);
  /// Call after the last record of each batch.
  void end_batch();

 private:
  /// What a step does besides writing.
  struct Deeds {
    Duration maxwait{};
    bool ended = false;
    bool requests_stop = false;
  };

  /// Null unless its code is being rerun.
  Member* rerun(std::uint32_t federate);
  void finish_step();
  void finish_handler();
  void differs(std::uint32_t federate, Tag tag, std::string_view how);

  State& state_;
  Stepper handlers_;
  history::Step step_{.federate = none};
  Deeds logged_;
  Deeds done_;
  history::Tardy tardy_{.federate = none};
  std::size_t stamps_ = 0;  // In the log so far, for that message.
};

}  // namespace tw::order
