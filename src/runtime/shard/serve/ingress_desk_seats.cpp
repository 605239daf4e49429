// Who may sign on, and who is forced off.

#include <set>

#include "base/error.hpp"
#include "base/text.hpp"
#include "protocol/found_seat.hpp"
#include "shard/serve/ingress_desk.hpp"
#include "shard/serve/signing.hpp"

namespace tw::shard {

void IngressDesk::note_absence(history::Absence absence) {
  absence.since = engine_.now();
  parts_.note(absence);
  tables_.absences.apply(absence);
}

std::optional<std::string> IngressDesk::why_barred(const std::string& name) const {
  const history::Absence* bar = tables_.absences.bar_on(name);
  if (bar == nullptr) return std::nullopt;
  return fmt::format("{} was forced off at {} by {}, and may not sign on until `tagwarden readmit`", name,
                     to_text(bar->since), bar->by);
}

void IngressDesk::sign(std::uint32_t port, tw::Sign sign, const protocol::Permit& permit) {
  const std::optional<SeatSpec>& seat = parts_.spec.federates[port].seat;
  if (seat && sign == tw::Sign::parked && !parts_.state.members[port].vacant)
    note_absence({.name = parts_.state.tenures.at(port).holder, .sign = sign, .pool = seat->pool});
  engine_.sign(port, sign, permit.holder);
}

void IngressDesk::take_seat(ClientId client, const protocol::TakeSeat& request) {
  const Connection* connection = connection_of(client);
  if (connection == nullptr) return;
  ReplayedSeat replayed = replayed_seat(parts_.state, request, *connection->held);
  if (replayed.over) return reply_if_leading(client, std::move(*replayed.over));
  if (std::optional<std::string> bar = why_barred(request.holder))
    return reply_if_leading(client, protocol::SeatTaken{.refusal = std::move(*bar)});
  const std::optional<history::SharedSettings>& applied = tables_.settings.shared;
  const Duration window = applied ? applied->replay_window : parts_.spec.retention.replay_window;
  std::optional<protocol::SeatTaken> answer = give_seat(
      engine_, request, {connection->session, connection->holder, parts_.gate.released() + 1, replayed.again},
      window);
  if (!answer) return turn_away(client, "the seat waits for the code and params of its first tag");
  if (answer->seat) {
    if (tables_.absences.by_name().contains(request.holder)) note_absence({request.holder});
    const auto& pool = parts_.state.pools.by_name().find(request.pool)->second;
    hear(order::seat_held_by(parts_.state, pool, request.holder)->ports.front(), client);
  }
  reply_if_leading(client, std::move(*answer));
}

void IngressDesk::excuse_unsaved(const Connection& connection, std::uint64_t refused) {
  for (const protocol::Unsaved& port : connection.unsaved) {
    if (port.last >= refused) engine_.expiry().excuse(port.federate);
  }
}

void IngressDesk::find_seats(ClientId client, const protocol::FindSeats& request) const {
  protocol::SeatsFound answer;
  for (const auto& [name, pool] : parts_.state.pools.by_name()) {
    const auto* seat = order::seat_held_by(parts_.state, pool, request.holder);
    if (seat == nullptr) continue;
    for (const std::uint32_t port : seat->ports)
      answer.pools.push_back(protocol::found_seat_prefix(parts_.spec.federates[port].name) + name);
  }
  reply_if_leading(client, std::move(answer));
}

void IngressDesk::force_off(std::uint32_t port, bool bars, const protocol::Permit& permit) {
  const FederateSpec& spec = parts_.spec.federates[port];
  const bool is_on = !parts_.state.members[port].vacant;
  if (is_on) {
    engine_.sign(port, tw::Sign::forced, permit.holder);
    history::Involved forced{parts_.state.tenures.at(port)};
    forced.tenure.session.clear();
    parts_.note(forced);
  }
  // A port that has parked is barred too, but a vacant seat has nobody to bar.
  const std::string& name = spec.seat ? parts_.state.tenures.at(port).holder : spec.name;
  if (!bars || (spec.seat && !is_on) || tables_.absences.bar_on(name) != nullptr) return;
  note_absence({.name = name,
                .sign = tw::Sign::forced,
                .by = permit.holder,
                .pool = spec.seat ? spec.seat->pool : ""});
}

void IngressDesk::force_off(ClientId client, const protocol::ForceOff& request,
                            const protocol::Permit& permit) {
  for (const std::uint32_t federate : request.federates) {
    if (auto fault = fault_in_port(federate, protocol::Permit::unlimited()))
      return parts_.reply_after_commit(client, protocol::Refused{.reason = std::move(*fault)});
  }
  std::set ports(request.federates.begin(), request.federates.end());
  const auto absent = tables_.absences.by_name().find(request.holder);
  const bool is_barred = tables_.absences.bar_on(request.holder) != nullptr;
  const auto is_latest = [&](const std::vector<SeatMembers>& pool, const history::Tenure& tenure) {
    return std::ranges::none_of(pool, [&](const SeatMembers& seat) {
      const history::Tenure& other = parts_.state.tenures.at(seat.ports.front());
      return other.holder == tenure.holder && other.first > tenure.first;
    });
  };
  bool knows_holder = absent != tables_.absences.by_name().end();
  std::string last_pool = knows_holder ? absent->second.pool : "";  // The roll call lists it there.
  for (const auto& [name, pool] : parts_.state.pools.by_name()) {
    for (const SeatMembers& seat : pool) {
      const history::Tenure& tenure = parts_.state.tenures.at(seat.ports.front());
      if (request.holder.empty() || tenure.holder != request.holder) continue;
      knows_holder = true;
      if (last_pool.empty()) last_pool = name;
      // One that it has been forced off already is listed again, for an operator whose answer was lost.
      if (tenure.is_on() || (tenure.sign == tw::Sign::forced && is_barred && is_latest(pool, tenure)))
        ports.insert(seat.ports.begin(), seat.ports.end());
    }
  }
  std::erase_if(ports, [&](std::uint32_t port) { return parts_.state.members[port].ended; });
  for (const std::uint32_t port : ports) force_off(port, request.bars, permit);

  protocol::Tenures answer{.barred_holders = request.forced_elsewhere};
  // It may have parked, or be between two seats.
  if (request.bars && knows_holder) answer.barred_holders.push_back(request.holder);
  for (const std::string& holder : answer.barred_holders) {
    if (tables_.absences.bar_on(holder) != nullptr) continue;
    note_absence({.name = holder,
                  .sign = tw::Sign::forced,
                  .by = permit.holder,
                  .pool = request.forced_elsewhere.empty() ? last_pool : ""});
  }
  for (const std::uint32_t port : ports) {
    history::Tenure told = parts_.state.tenures.at(port);
    told.session.clear();
    if (request.bars && parts_.spec.federates[port].seat) {
      // The operator takes whoever is listed for barred.
      if (tables_.absences.bar_on(told.holder) == nullptr) continue;
      answer.barred_holders.push_back(told.holder);
    }
    answer.tenures.push_back({parts_.spec.federates[port].name, std::move(told)});
  }
  reply_if_leading(client, std::move(answer));
}

void IngressDesk::readmit(ClientId client, const protocol::Readmit& request, const protocol::Permit& permit) {
  std::vector names{request.holder};
  for (const std::uint32_t federate : request.federates) {
    if (auto fault = fault_in_port(federate, protocol::Permit::unlimited()))
      return parts_.reply_after_commit(client, protocol::Refused{.reason = std::move(*fault)});
    const FederateSpec& port = parts_.spec.federates[federate];
    if (port.seat) {
      return parts_.reply_after_commit(
          client, protocol::Refused{.reason = port.name + " is in a seat, so name the --holder instead"});
    }
    names.push_back(port.name);
  }
  std::erase_if(names, [&](const std::string& name) { return !tables_.absences.by_name().contains(name); });
  for (const std::string& name : names) note_absence({.name = name, .by = permit.holder});
  for (const std::uint32_t federate : request.federates) {
    // A driver cannot sign on, and a quiet one would learn of the force-off only by losing a message.
    const FederateSpec& port = parts_.spec.federates[federate];
    const bool has_driver = !parts_.spec.types[port.type].name.starts_with("ingress ");
    if (has_driver) sign(federate, tw::Sign::on, permit);
  }
  reply_if_leading(client, protocol::Readmitted{std::move(names)});
}

}  // namespace tw::shard
