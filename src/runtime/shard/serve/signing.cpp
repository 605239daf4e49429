#include "shard/serve/signing.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/text.hpp"
#include "history/known_ids.hpp"
#include "history/tenure_text.hpp"

namespace tw::shard {
namespace {

constexpr std::size_t signed_off_told = 32;
constexpr std::size_t max_holder_bytes = 200;

protocol::SeatTaken tell_of_seat(const order::State& state, const SeatMembers& members, Seat seat) {
  for (const std::uint32_t member : members.all()) seat.members.push_back(state.spec.federates[member].name);
  protocol::SeatTaken told{.seat = std::move(seat)};
  for (const std::uint32_t port : members.ports) {
    if (state.spec.federates[port].ingress.client_tags) told.tagged_ports.push_back(port);
  }
  return told;
}

struct UsedSeat {
  const SeatMembers* seat = nullptr;
  bool is_signed_off = false;
};

/// The session's tenures of that holder in that pool, by when they began.
std::map<Time, UsedSeat> seats_used(const order::State& state, const protocol::TakeSeat& request,
                                    const history::Session& session) {
  const std::uint64_t holder = history::sender_of(request.holder);
  std::map<Time, UsedSeat> used;
  for (const history::PortCount& port : session.ports) {
    const SeatMembers* seat = state.pools.seat_of(port.federate);
    if (seat == nullptr || state.spec.federates[port.federate].seat.value().pool != request.pool) continue;
    for (const history::GivenUp& tenure : port.held) {
      if (tenure.holder == holder) used.try_emplace(tenure.since, UsedSeat{seat});
    }
    for (const history::GivenUp& tenure : port.given_up) {
      if (tenure.holder == holder) used[tenure.since] = {seat, true};
    }
  }
  return used;
}

}  // namespace

std::optional<std::string> fault_in_signing(const order::State& state, const protocol::ItemView& item) {
  const std::string& port = state.spec.federates[item.federate].name;
  const bool ends = !item.payload && item.progress == Tag::never();
  if (state.members[item.federate].ended && !ends) return fmt::format("the stream of {} has ended", port);
  if (item.sign) {
    if (item.payload || item.tag || item.progress)
      return "a sign-on or a sign-off has no value, tag or progress";
    if (item.sign == tw::Sign::on || item.sign == tw::Sign::parked || item.sign == tw::Sign::left)
      return std::nullopt;
    return "a client signs off as parked, or as having left";
  }
  if (ends) return std::nullopt;
  const history::Tenure& tenure = state.tenures.at(item.federate);
  if (tenure.sign != tw::Sign::forced)
    return fmt::format("{} {}, and must sign on first", port, history::describe(tenure));
  return fmt::format(
      "{} was forced off at {} by {}, and its readers have gone on without it. Once it is readmitted, sign "
      "on and send what "
      "was not saved as a correction",
      port, to_text(tenure.last), tenure.forced_by);
}

std::optional<std::string> fault_in_holder(const order::State& state, const history::Tenure& tenure,
                                           const protocol::ItemView& item, const std::string& session) {
  const FederateSpec& port = state.spec.federates[item.federate];
  if (!item.tenure) {
    return fmt::format("{} is in a seat of {}. Take a seat, and open its ports after that", port.name,
                       port.seat.value().pool);
  }
  if (item.tenure != tenure.first.time) {
    return fmt::format("that tenure of {} is over{}", port.name,
                       item.mark ? ". Send what was not saved in a session of another name" : "");
  }
  if (session != tenure.session)
    return fmt::format("another publisher has taken over the seat of {}", port.name);
  if (item.sign == tw::Sign::on) return "a seat is signed on by taking it";
  if (item.progress == Tag::never())
    return fmt::format("{} is in a seat, so its stream cannot end", port.name);
  return std::nullopt;
}

std::optional<Tag> next_tenure(const order::State& state, const SeatMembers& seat,
                               const protocol::Ticket& ticket) {
  const history::Tenure& tenure = state.tenures.at(seat.ports.front());
  if (state.spec.federates[tenure.federate].seat.value().pool != ticket.pool || !tenure.was_ever_held())
    return std::nullopt;
  const auto is_it = [&](const auto& each) {
    return each.first == ticket.since && each.holder == ticket.holder;
  };
  if (is_it(tenure)) return Tag::never();
  const auto past = std::ranges::find_if(tenure.past_holders, is_it);
  return past == tenure.past_holders.end() ? std::nullopt : std::optional{past->until};
}

void count_tenure(history::PortCount& count, const protocol::ItemView& item, const history::Tenure& tenure) {
  const history::GivenUp it{history::sender_of(tenure.holder), tenure.first.time};
  if (item.sign) {
    count.given_up.push_back(it);
  } else if (item.payload || item.progress) {
    count.held.push_back(it);
  }
}

ReplayedSeat replayed_seat(const order::State& state, const protocol::TakeSeat& request,
                           const history::Session& session) {
  const auto pool = state.pools.by_name().find(request.pool);
  if (!request.replayed_through || pool == state.pools.by_name().end()) return {};
  const std::map<Time, UsedSeat> used = seats_used(state, request, session);
  for (auto each = used.begin(); each != used.end(); ++each) {
    const auto [seat, is_signed_off] = each->second;
    if (each->first <= (is_signed_off ? *request.replayed_through : request.given_through)) continue;
    if (!is_signed_off) {
      const SeatMembers* const next = std::next(each) != used.end()
                                          ? std::next(each)->second.seat
                                          : order::seat_held_by(state, pool->second, request.holder);
      if (next == seat) continue;  // It lasts, or the session has gone on in a later one there.
      if (next == nullptr && !state.tenures.at(seat->ports.front()).is_on()) return {.again = seat};
    }
    const history::Tenure over{.first = Tag{each->first}};
    return {tell_of_seat(state, *seat, {request.pool, request.holder, over.first, over.floor()})};
  }
  return {};
}

std::optional<protocol::SeatTaken> give_seat(order::Engine& engine, const protocol::TakeSeat& request,
                                             const order::Taker& taker, Duration replay_window) {
  const order::State& state = engine.state();
  const auto pool = state.pools.by_name().find(request.pool);
  if (pool == state.pools.by_name().end())
    return protocol::SeatTaken{.refusal = "the shard has no such pool"};
  if (request.holder.empty() || request.holder.size() > max_holder_bytes)
    return protocol::SeatTaken{.refusal = fmt::format("a holder's name has 1 to {} bytes", max_holder_bytes)};
  const auto taken = engine.seating().take(pool->second, request.holder, taker, replay_window);
  if (!taken) return std::nullopt;
  const SeatMembers* members = *taken;
  if (members == nullptr && taker.seat != nullptr) {
    return protocol::SeatTaken{
        .refusal = "the seat in which the session must go on has yet to finish its last holder's work",
        .is_full = true};
  }
  if (members == nullptr) {
    const auto is_held = [&](const SeatMembers& seat) { return !state.members[seat.ports.front()].vacant; };
    const auto held = std::ranges::count_if(pool->second, is_held);
    return protocol::SeatTaken{
        .refusal = fmt::format("the pool {} is full: {} seats are held, and {} have yet to finish their last "
                               "holder's work",
                               request.pool, held, std::ssize(pool->second) - held),
        .is_full = true};
  }
  Seat seat{request.pool, request.holder, state.tenures.at(members->ports.front()).first};
  for (const std::uint32_t port : members->ports)
    seat.first_tag = std::max(seat.first_tag, engine.next_ingress_tag(port));
  return tell_of_seat(state, *members, std::move(seat));
}

void list_pools(const order::State& state, protocol::ShardStatus& status) {
  for (const auto& [name, seats] : state.pools.by_name()) {
    protocol::PoolStanding& pool = status.pools.emplace_back(protocol::PoolStanding{name});
    for (const SeatMembers& seat : seats) {
      const history::Tenure& tenure = state.tenures.at(seat.ports.front());
      ++pool.seats;
      pool.free += order::is_free(state, seat) ? 1 : 0;
      if (tenure.is_on())
        pool.held.push_back(
            {state.spec.federates[tenure.federate].seat.value().name, tenure.holder, tenure.first});
    }
  }
}

void list_signed_off(const order::State& state, protocol::ShardStatus& status) {
  std::vector<const history::Tenure*> all;
  for (const auto& [federate, tenure] : state.tenures) {
    const order::Member& port = state.members[federate];
    if (!tenure.is_on() && !port.ended && !port.seated) all.push_back(&tenure);
  }
  status.ports_signed_off = all.size();
  const std::span told = std::span{all}.first(std::min(all.size(), signed_off_told));
  std::ranges::partial_sort(
      all, all.begin() + std::ssize(told), std::less{}, [](const history::Tenure* tenure) {
        return std::tuple{tenure->sign != tw::Sign::forced, -tenure->last.time, tenure->federate};
      });
  for (const history::Tenure* tenure : told)
    status.signed_off.push_back({state.spec.federates[tenure->federate].name, *tenure});
}

}  // namespace tw::shard
