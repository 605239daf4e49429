#pragma once

// A choice is what a later leader might do otherwise: a timeout, a tardy handler's run, a skip, a client's
// message, or a step at the edge. It can change only what its own federate emits, and those that it feeds.

#include <vector>

#include "order/state.hpp"

namespace tw::order {

/// For each federate, the last log entry with a choice that it rests on. It is passed down the shard's
/// wiring at once and not with each message, so work that follows no choice pays nothing for it.
class Dependence {
 public:
  explicit Dependence(const State& state) : state_(state), rests_on_(state.members.size()) {}

  /// The federates that made a choice in that batch. One may be named several times.
  [[nodiscard]] std::vector<std::uint32_t> choosers_in(ByteView batch) const;
  /// Entries come in order.
  void add(Index index, std::vector<std::uint32_t> choosers);

  [[nodiscard]] Index of_federate(std::uint32_t federate) const { return rests_on_[federate]; }
  /// For one of the shard's own.
  [[nodiscard]] Index of_channel(Channel channel) const { return rests_on_[state_.channels[channel].writer]; }
  [[nodiscard]] Index latest() const { return latest_; }

 private:
  const State& state_;
  std::vector<Index> rests_on_;
  Index latest_ = 0;
};

}  // namespace tw::order
