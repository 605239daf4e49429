#include "shard/lead/fillers.hpp"

namespace tw::shard {
namespace {

/// A queue whose first tag is this near the clock is in ordinary use.
constexpr Duration usual_wait_in_queue = std::chrono::milliseconds{250};

}  // namespace

Fillers::Fillers(const order::State& state)
    : state_(state), charges_(state.members.size() + state.spec.inbound.size()), found_with_(charges_) {}

void Fillers::charge_channel(Channel channel, std::uint64_t bytes) {
  if (const std::uint32_t writer = state_.channels[channel].writer; writer != none)
    return charge_federate(writer, bytes);
  const std::vector<InboundLinkSpec>& links = state_.spec.inbound;
  const auto next = std::ranges::upper_bound(links, channel, {}, &InboundLinkSpec::first_channel);
  charges_[state_.members.size() + (next - links.begin()) - 1] += bytes;
}

void Fillers::charge_queues(Time now) {
  for (const order::Member& member : state_.members) {
    for (const order::Input& input : member.inputs) {
      const Time first = input.queue.next_tag().time;
      if (first != forever && (first < now - usual_wait_in_queue || first > now + usual_wait_in_queue))
        charge_channel(input.channel, input.queue.size_in_bytes());
    }
  }
}

void Fillers::settle(std::uint64_t allowance) {
  for (const std::uint32_t writer : std::exchange(unallowed_, {})) found_with_[writer] = charges_[writer];
  std::vector<std::pair<std::uint64_t, std::size_t>> others;
  for (std::size_t writer = 0; writer < charges_.size(); ++writer) {
    const std::uint64_t charge = std::exchange(charges_[writer], 0);
    if (charge <= found_with_[writer] / 2) found_with_[writer] = 0;
    if (charge > 0 && found_with_[writer] == 0) others.emplace_back(charge, writer);
  }
  std::ranges::sort(others);
  std::uint64_t together = 0;
  for (const auto& [charge, writer] : others) {
    together += charge;
    if (together > allowance) found_with_[writer] = charge;
  }
}

}  // namespace tw::shard
