#include "model/pools.hpp"

namespace tw {

Pools::Pools(const ShardSpec& shard) {
  std::map<std::string_view, std::size_t> places;  // In its pool, by the seat's name.
  for (std::uint32_t position = 0; position < shard.federates.size(); ++position) {
    const FederateSpec& member = shard.federates[position];
    if (!member.seat) continue;
    std::vector<SeatMembers>& seats = !member.is_in_pool() ? spares_ : pools_[member.seat->pool];
    const auto [place, is_new] = places.try_emplace(member.seat->name, seats.size());
    SeatMembers& seat = is_new ? seats.emplace_back() : seats[place->second];
    (shard.types[member.type].kind == abi::Kind::ingress ? seat.ports : seat.federates).push_back(position);
  }
  if (!places.empty()) seat_of_.resize(shard.federates.size());
  for (const SeatMembers& seat : spares_) seat_of_[seat.federates.front()] = &seat;
  for (const auto& [name, seats] : pools_) {
    for (const SeatMembers& seat : seats) {
      for (const std::uint32_t member : seat.all()) seat_of_[member] = &seat;
    }
  }
}

}  // namespace tw
