#pragma once

// What a leader says about ports that sign off and on, and about seats.

#include "order/engine.hpp"
#include "protocol/client_frames.hpp"

namespace tw::shard {

/// For an item that has a sign, or is for a port that is signed off: why it is refused, if it is.
std::optional<std::string> fault_in_signing(const order::State& state, const protocol::ItemView& item);

/// For any item to a seat's port: why it is not the holder's, if it is not.
std::optional<std::string> fault_in_holder(const order::State& state, const history::Tenure& tenure,
                                           const protocol::ItemView& item, const std::string& session);

/// The first tag of the tenure after that one, or Tag::never() if it is the latest. Nothing if the seat knows
/// no such tenure.
std::optional<Tag> next_tenure(const order::State& state, const SeatMembers& seat,
                               const protocol::Ticket& ticket);
/// For a replaying session's count of an item to a seat.
void count_tenure(history::PortCount& count, const protocol::ItemView& item, const history::Tenure& tenure);

/// A replay counts by port, so it must be at the seats that its session was at.
struct ReplayedSeat {
  std::optional<protocol::SeatTaken> over;  // The tenure that it has come to, if none may begin in its place.
  const SeatMembers* again = nullptr;       // Or the vacant seat in which it has lost that tenure.
};
ReplayedSeat replayed_seat(const order::State& state, const protocol::TakeSeat& request,
                           const history::Session& session);
/// Nothing if the holder must ask again.
std::optional<protocol::SeatTaken> give_seat(order::Engine& engine, const protocol::TakeSeat& request,
                                             const order::Taker& taker, Duration replay_window);

void list_pools(const order::State& state, protocol::ShardStatus& status);
void list_signed_off(const order::State& state, protocol::ShardStatus& status);

}  // namespace tw::shard
