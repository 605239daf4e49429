#include "shard/serve/misfits.hpp"

namespace tw::shard {

std::optional<Misfits::Key> Misfits::vehicle_in(const protocol::TellMisfit& told,
                                                const protocol::Permit& permit) const {
  constexpr std::size_t longest_name = 200;
  if (told.federate >= parts_.spec.federates.size()) return std::nullopt;
  const FederateSpec& spec = parts_.spec.federates[told.federate];
  if (!spec.is_in_pool()) {
    const bool is_port = parts_.spec.types[spec.type].kind == abi::Kind::ingress;
    return is_port && permit.ports.has(told.federate) ? std::optional{Key{{}, spec.name}} : std::nullopt;
  }
  const std::string& pool = spec.seat.value().pool;
  const history::Tenure& tenure =
      parts_.state.tenures.at(parts_.state.pools.seat_of(told.federate)->ports.front());
  const std::string holder = told.holder.empty() && tenure.is_on() ? tenure.holder : told.holder;
  if (holder.empty() || holder.size() > longest_name || permit.objection_to_seat(pool, holder))
    return std::nullopt;
  return Key{pool, holder};
}

void Misfits::take(ClientId client, const protocol::TellMisfit& told, const protocol::Permit& permit) {
  constexpr std::size_t most = 20'000;
  constexpr std::size_t longest_reason = 300;
  const Time now = parts_.copy.clock.local();
  if (now >= tidy_at_) {
    std::erase_if(all_, [now](const auto& each) { return now - each.second.last > remembered_for; });
    tidy_at_ = now + std::chrono::seconds{1};
  }
  if (const std::optional<Key> key = vehicle_in(told, permit);
      key && (all_.size() < most || all_.contains(*key))) {
    Misfit& misfit = all_.try_emplace(*key, Misfit{.first = now}).first->second;
    misfit.last = now;
    misfit.reason = told.reason.substr(0, longest_reason);
    // It ends up on an operator's terminal.
    std::ranges::replace_if(
        misfit.reason, [](unsigned char letter) { return letter < ' ' || letter > '~'; }, '?');
  }
  reply(parts_.network, client, protocol::Refused{});
}

}  // namespace tw::shard
