#pragma once

#include <span>
#include <vector>

#include "order/state.hpp"

namespace tw::shard {

/// The federates and inbound links whose messages fill a disk. A shard with deadlines holds back only these.
class Fillers {
 public:
  explicit Fillers(const order::State& state);

  /// That many bytes wait on the channel.
  void charge_channel(Channel channel, std::uint64_t bytes);
  void charge_federate(std::uint32_t federate, std::uint64_t bytes) { charges_[federate] += bytes; }
  /// The writer of one of the shard's own channels has no part in the allowance.
  void allow_nothing(Channel channel) { unallowed_.push_back(state_.channels[channel].writer); }
  /// For all the inputs that wait here, and are not about to be run.
  void charge_queues(Time now);
  /// Goes by the charges since the last call. Those with the least are left out, up to `allowance` together.
  /// The others count until half of what they had has been taken, so they do not take turns at the allowance.
  void settle(std::uint64_t allowance);
  void clear() { std::ranges::fill(found_with_, 0); }

  [[nodiscard]] bool has_federate(std::uint32_t federate) const { return found_with_[federate] > 0; }
  /// By its place in ShardSpec::inbound.
  [[nodiscard]] bool has_link(std::size_t link) const {
    return found_with_[state_.members.size() + link] > 0;
  }

 private:
  const order::State& state_;
  std::vector<std::uint32_t> unallowed_;
  // Both have the federates, and then the links.
  std::vector<std::uint64_t> charges_;
  std::vector<std::uint64_t> found_with_;  // 0 for one that is no filler.
};

}  // namespace tw::shard
