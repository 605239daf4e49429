#include "order/expiry.hpp"

namespace tw::order {
namespace {

constexpr Duration between_looks_for_silence = std::chrono::milliseconds{250};
constexpr Duration between_polls = std::chrono::milliseconds{25};  // At most, unless the shard is held up.

}  // namespace

Expiry::Expiry(const State& state, Seating& seating, Time now) : state_(state), seating_(seating) {
  const auto expires = [](const FederateSpec& member) {
    return member.seat && member.seat->expire_after != forever;
  };
  if (std::ranges::none_of(state.spec.federates, expires)) return;
  silences_.resize(state.members.size());
  look_at_ = now + between_looks_for_silence;
}

Duration Expiry::silence_of(const SeatMembers& seat, Duration before, Duration more, Time now) const {
  if (state_.members[seat.ports.front()].vacant) return {};
  bool listens = false;  // A backlog may wait for just one of its ports.
  Duration behind = forever;
  for (const std::uint32_t port : seat.ports) {
    if (!state_.spec.federates[port].ingress.client_tags) continue;
    const std::optional<Time> intake = intake_(port);
    listens |= intake.has_value();
    const Time progress = state_.members[port].floor.time;
    behind = std::min(behind, std::max(progress, std::min(now, intake.value_or(now))) - progress);
  }
  return std::min(listens ? before + more : before, behind);
}

void Expiry::look(Time now) {
  // A holder is not to blame for a time in which this shard was held up or stopped.
  const Duration late = std::min(now - look_at_, between_polls);
  const Duration listened = state_.stop ? Duration{} : between_looks_for_silence + late;
  look_at_ = now + between_looks_for_silence;
  for (const auto& [name, pool] : state_.pools.by_name()) {
    for (const SeatMembers& seat : pool) {
      Duration& silence = silences_[seat.ports.front()];
      silence = silence_of(seat, silence, listened, now);
      if (silence > state_.spec.federates[seat.ports.front()].seat.value().expire_after)
        seating_.sign_off(seat, Sign::expired);
    }
  }
}

}  // namespace tw::order
