#include "shard/serve/roll_call.hpp"

#include <algorithm>

#include "model/member_name.hpp"
#include "protocol/silence.hpp"

namespace tw::shard {
namespace {

using protocol::Attendance;

constexpr std::size_t posts_told = 32;

}  // namespace

RollCall::RollCall(const LeaderParts& parts, const IngressDesk& ingress, const Subscriptions& subscriptions)
    : parts_(parts), ingress_(ingress) {
  for (const auto& [seat, certificate, tag, slowest] : subscriptions.last_sent()) {
    Time& latest = seat != none ? commands_by_seat_[seat] : commands_by_certificate_[certificate];
    latest = std::max(latest, tag);
    if (const std::optional<Passage> command = slowest->at(now_); command && seat != none)
      slowest_by_seat_[seat] = *command;
  }
  commands_by_certificate_.erase("");
  for (std::uint32_t port = 0; port < parts.spec.federates.size(); ++port) {
    if (!ingress.is_port(port)) continue;
    if (const SeatMembers* seat = parts.state.pools.seat_of(port)) {
      if (seat->ports.front() == port) look_at(seat->ports);
    } else if (!parts.state.members[port].ended) {
      look_at({&port, 1});
    }
  }
  if (!ingress.misfits().all().empty()) look_at_misfits();
}

void RollCall::look_at_misfits() {
  // A roamer takes its seat again before each refusal.
  constexpr Duration one_try = std::chrono::seconds{1};
  std::map<Misfits::Key, Misfits::Misfit> misfits = ingress_.misfits().all();
  std::erase_if(misfits,
                [this](const auto& each) { return now_ - each.second.last > Misfits::remembered_for; });
  const auto refuse = [this](protocol::Post post, const Misfits::Misfit& misfit) {
    post.state = Attendance::refused;
    post.away_for = std::max(now_ - misfit.first, Duration{});
    post.refusal = misfit.reason;
    refused_.push_back(std::move(post));
  };
  std::erase_if(seen_, [&](const Seen& seen) {
    const FederateSpec& port = parts_.spec.federates[seen.port];
    const auto found =
        misfits.extract(port.is_in_pool() ? Misfits::Key{port.seat.value().pool, vehicle_of(seen)}
                                          : Misfits::Key{{}, port.name});
    if (!found || seen.state == Attendance::forced_off || seen.heard_at > found.mapped().last + one_try)
      return false;
    refuse(describe(seen), found.mapped());
    return true;
  });
  for (const auto& [key, misfit] : misfits) {
    const auto& [pool, name] = key;
    const std::string_view own_key = pool.empty() ? key_of(name) : std::string_view{};
    refuse({.vehicle = own_key.empty() ? name : std::string{own_key},
            .pool = pool,
            .name = pool.empty() ? name : ""},
           misfit);
  }
}

void RollCall::look_at(std::span<const std::uint32_t> ports) {
  if (parts_.state.members[ports.front()].vacant) return look_at_vacant(ports.front());
  Seen seen{ports.front()};
  Time heard{};
  bool owes_progress = false;
  for (const std::uint32_t port : ports) {
    const IngressDesk::Contact contact = ingress_.last_contact(port);
    heard = std::max(heard, contact.at);
    seen.heard_at = std::max(seen.heard_at, contact.at);
    if (contact.caller != nullptr) seen.caller = contact.caller;
    if (!parts_.spec.federates[port].ingress.client_tags) continue;
    owes_progress = true;
    heard = std::max(heard, parts_.state.members[port].floor.time);
  }
  if (seen.caller != nullptr && seen.caller->is_driver) return;
  // Nobody waits for a port that the node stamps, so it need have no client.
  if (seen.caller == nullptr && !owes_progress && !parts_.state.members[seen.port].seated) return;
  if (seen.caller == nullptr || (owes_progress && now_ - heard > protocol::silent_after)) {
    seen.state = Attendance::silent;
    seen.away_for =
        std::max(now_ - (owes_progress ? heard : std::max(heard, ingress_.opened_at())), Duration{});
  }
  const auto take_command = [&](const auto& commands, const auto& key) {
    if (const auto found = commands.find(key); found != commands.end())
      seen.command_age = now_ - found->second;
  };
  if (parts_.state.members[seen.port].seated) {
    take_command(commands_by_seat_, seen.port);
  } else if (seen.caller != nullptr) {
    take_command(commands_by_certificate_, seen.caller->certificate);
  }
  if (seen.caller != nullptr && seen.caller->commands) seen.commands = seen.caller->commands->recent(now_);
  seen_.push_back(seen);
}

void RollCall::look_at_vacant(std::uint32_t port) {
  const history::Tenure& tenure = parts_.state.tenures.at(port);
  Seen seen{
      .port = port, .state = Attendance::parked, .away_for = std::max(now_ - tenure.last.time, Duration{})};
  if (tenure.sign == tw::Sign::expired) {
    seen.state = Attendance::expired;
  } else if (parts_.tables.absences.bar_on(parts_.spec.federates[port].name) != nullptr) {
    seen.state = Attendance::forced_off;
  } else if (tenure.sign == tw::Sign::left || parts_.state.members[port].seated) {
    return;  // A seat soon changes hands, so its past holders are in the table of absences.
  }
  seen_.push_back(seen);
}

std::string_view RollCall::vehicle_of(const Seen& seen) const {
  const FederateSpec& port = parts_.spec.federates[seen.port];
  if (port.seat) return parts_.state.tenures.at(seen.port).holder;
  return port.keyed() ? key_of(port.name) : port.name;
}

/// The slowest reading and the oldest command that the vehicle got stand in for those of this command.
std::optional<protocol::Stages> RollCall::stages_of_slowest(const Seen& seen) const {
  const auto found = slowest_by_seat_.find(seen.port);
  if (found == slowest_by_seat_.end() || !seen.commands) return std::nullopt;
  const Passage& command = found->second;
  const Duration until_sent = std::max(command.took(), Duration{});
  const Duration until_sealed = std::clamp(command.sealed - command.tag, Duration{}, until_sent);
  const std::optional<Passage> reading = seen.caller->readings.at(now_);
  const Duration uplink = reading ? std::clamp(reading->took(), Duration{}, until_sealed) : until_sealed;
  return protocol::Stages{uplink, until_sealed - uplink, until_sent - until_sealed,
                          std::clamp(seen.commands->worst_age, until_sent, forever / 2) - until_sent};
}

protocol::Post RollCall::describe(const Seen& seen) const {
  const FederateSpec& port = parts_.spec.federates[seen.port];
  const history::Absence* bar = parts_.tables.absences.bar_on(port.name);
  return {.vehicle = std::string{vehicle_of(seen)},
          .pool = port.seat ? port.seat->pool : "",
          .name = port.seat ? port.seat->name : port.name,
          .state = seen.state,
          .away_for = seen.away_for,
          .forced_by = bar != nullptr ? bar->by : "",
          .clock_ahead = seen.caller != nullptr ? seen.caller->clock_ahead : std::nullopt,
          .command_age = seen.command_age,
          .commands = seen.commands,
          .slowest = stages_of_slowest(seen),
          .version = seen.caller != nullptr ? std::optional{seen.caller->version} : std::nullopt};
}

protocol::Fleet RollCall::all() const {
  protocol::Fleet fleet{refused_};
  for (const Seen& seen : seen_) fleet.posts.push_back(describe(seen));
  for (const auto& [name, absence] : parts_.tables.absences.by_name()) {
    if (absence.pool.empty()) continue;
    fleet.posts.push_back(
        {.vehicle = name,
         .pool = absence.pool,
         .state = absence.sign == tw::Sign::forced ? Attendance::forced_off : Attendance::parked,
         .away_for = std::max(now_ - absence.since, Duration{}),
         .forced_by = absence.by});
  }
  return fleet;
}

protocol::FleetStanding RollCall::summary() const {
  protocol::FleetStanding sum;
  const auto count = [&](Attendance state) { ++sum.posts.at(static_cast<std::size_t>(state)); };
  sum.posts.at(static_cast<std::size_t>(Attendance::refused)) = refused_.size();
  std::vector<const Seen*> silent;
  std::vector<const Seen*> starved;
  for (const Seen& seen : seen_) {
    count(seen.state);
    if (seen.state == Attendance::silent) silent.push_back(&seen);
    if (seen.state != Attendance::connected) continue;
    sum.worst_clock =
        std::max(sum.worst_clock, std::chrono::abs(seen.caller->clock_ahead.value_or(Duration{})));
    sum.oldest_command = std::max(sum.oldest_command, seen.command_age.value_or(Duration{}));
    if (!seen.commands) continue;
    sum.commands.add(*seen.commands);
    sum.stopped += seen.commands->is_stopped ? 1 : 0;
    if (seen.commands->is_stopped || seen.missed() > 0) starved.push_back(&seen);
  }
  for (const auto& [name, absence] : parts_.tables.absences.by_name()) {
    if (!absence.pool.empty())
      count(absence.sign == tw::Sign::forced ? Attendance::forced_off : Attendance::parked);
  }
  const auto tell_worst = [this](std::vector<const Seen*>& all, auto badness,
                                 std::vector<protocol::Post>& out) {
    const std::span told = std::span{all}.first(std::min(all.size(), posts_told));
    std::ranges::partial_sort(all, all.begin() + std::ssize(told), std::greater{}, badness);
    for (const Seen* seen : told) out.push_back(describe(*seen));
  };
  tell_worst(silent, &Seen::away_for, sum.silent);
  tell_worst(
      starved,
      [](const Seen* seen) {
        return std::pair{seen->commands.value().is_stopped, seen->missed()};
      },
      sum.starved);
  return sum;
}

}  // namespace tw::shard
