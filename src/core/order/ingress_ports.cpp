#include "order/ingress_ports.hpp"

#include <algorithm>

#include "order/tenure.hpp"
#include "tagwarden/codec.hpp"

namespace tw::order {
namespace {

using namespace std::chrono_literals;

/// How far ahead the ceiling is logged: fewer commits when idle, against a later first stamp after a
/// failover, and a later sign-on.
constexpr Duration ceiling_lead = 50ms;
/// A floor that is further ahead comes from a record of its own. The ceiling binds every port and seat of the
/// shard, so it must not follow that.
constexpr Duration most_ceiling_lead = 250ms;
/// While the clock is behind a port's floor, its messages must not use up their readers' microsteps.
constexpr std::uint32_t most_stamps_at_one_time = 100;

}  // namespace

IngressPorts::IngressPorts(State& state, Recorder& recorder, Agenda& agenda, Calendar& wakes,
                           Frontiers& frontiers, Dispatch& dispatch)
    : state_(state),
      recorder_(recorder),
      agenda_(agenda),
      wakes_(wakes),
      frontiers_(frontiers),
      dispatch_(dispatch),
      followers_(state.members.size()) {
  for (std::uint32_t port = 0; port < state.members.size(); ++port) {
    Member& member = state.members[port];
    if (member.type->kind != abi::Kind::ingress) continue;
    if (!member.client_tags) member.floor = std::max(member.floor, Tag{state.ceiling});
    review_follower(port);
  }
  if (state.pools.has_seats()) renew_at_ = recorder.now();
}

bool IngressPorts::follows_ceiling(std::uint32_t port) const {
  const Member& member = state_.members[port];
  const bool has_presence = member.outputs.size() > presence_output;
  return !member.ended && (member.vacant || (has_presence && member.client_tags && !member.presence_waits));
}

void IngressPorts::review_follower(std::uint32_t port) {
  const Member& member = state_.members[port];
  const bool is_in_vacant_seat = member.seated && member.vacant;
  if (is_in_vacant_seat) frontiers_.begin_vacancy(port);
  followers_[port] = follows_ceiling(port) && !is_in_vacant_seat;
  if (followers_[port] && renew_at_ == forever) renew_at_ = recorder_.now();
}

void IngressPorts::raise_ceiling() {
  const Time now = recorder_.now();
  renew_at_ = followers_.any() || state_.pools.has_seats() ? now + ceiling_lead / 2 : forever;
  if (renew_at_ == forever) return;
  if (now + ceiling_lead > state_.ceiling) {
    set_ceiling(state_, now + ceiling_lead);
    recorder_.timed().note(history::Ceiling{state_.ceiling});
  }
  agenda_ |= followers_;
  frontiers_.follow_ceiling();
}

void IngressPorts::visit(std::uint32_t port) {
  Member& member = state_.members[port];
  const Time now = recorder_.now();
  if (!member.client_tags && !member.ended && !member.vacant) {
    member.floor = std::max(member.floor, Tag{now + 1ns});
    if (member.floor > Tag{state_.ceiling} && member.floor.time <= now + most_ceiling_lead) {
      // A sign-on or a takeover puts the floor at the ceiling, and must not add a lead each time.
      set_ceiling(state_, std::max(now + 1ns + ceiling_lead, member.floor.time + 1us));
      recorder_.timed().note(history::Ceiling{state_.ceiling});
    }
    // On a grid, so that a timer on the same grid finds the port known as soon as it is due.
    const Duration period = state_.spec.federates[port].ingress.progress_every;
    wakes_.set(port, std::max(now, Time{}) / period * period + (now < Time{} ? 0ns : period));
  }
  Tag promised = member.ended ? Tag::never() : member.floor;
  if (!member.vacant) frontiers_.promise(member.outputs[0], promised);
  if (follows_ceiling(port)) {
    renew();
    promised = std::max(promised, Tag{state_.ceiling});
  } else {
    followers_[port] = false;
  }
  for (Output& output : member.outputs.subspan(member.vacant ? 0 : presence_output))
    frontiers_.promise(output, promised);
}

Tag IngressPorts::next_tag(std::uint32_t port) const {
  const Member& member = state_.members[port];
  if (member.ended) return Tag::never();
  if (member.vacant) return std::max({member.floor, Tag{state_.ceiling}, Tag{recorder_.now()}});
  if (member.client_tags) return member.floor;
  const bool crowded = member.floor.microstep >= most_stamps_at_one_time;
  return std::max(crowded ? Tag{member.floor.time + 1ns} : member.floor, Tag{recorder_.now()});
}

Tag IngressPorts::first_unpromised(std::uint32_t port) const {
  return std::max(next_tag(port), follows_ceiling(port) ? Tag{state_.ceiling} : Tag{});
}

void IngressPorts::emit(std::uint32_t port, std::uint16_t output, Tag tag, ByteView payload) {
  Member& member = state_.members[port];
  const Channel channel = member.outputs[output].first_channel;
  history::Writer& batch = recorder_.timed(tag.time);
  batch.step(port, tag, false, 0);
  state_.channels[channel].last_payload = batch.emit(channel, tag, payload);
  member.floor = tag.next();
  agenda_[port] = true;
  dispatch_.route(channel, tag, payload);
}

void IngressPorts::tell(std::uint32_t port, Tag tag, const Presence& presence) {
  if (state_.members[port].outputs.size() > presence_output)
    emit(port, presence_output, tag, to_bytes(presence));
}

void IngressPorts::announce(const history::Tenure& tenure) {
  const std::uint32_t port = tenure.federate;
  tell(port, tenure.is_on() ? tenure.first : tenure.last, {tenure.sign, tenure.holder});
  recorder_.note(tenure);
  begin_or_end(state_, tenure, recorder_.logged_time());
  review_follower(port);
  agenda_[port] = true;
}

void IngressPorts::sign_on(std::uint32_t port, const std::string& holder) {
  if (!state_.members[port].vacant || state_.members[port].ended) return;
  announce({.federate = port, .first = without_microstep(first_unpromised(port)), .holder = holder});
}

void IngressPorts::sign_off(std::uint32_t port, Sign why, const std::string& signer) {
  if (state_.members[port].vacant || state_.members[port].ended) return;
  history::Tenure tenure = state_.tenures[port];
  tenure.federate = port;
  tenure.sign = why;
  tenure.last = first_unpromised(port);
  (why == Sign::forced ? tenure.forced_by : tenure.holder) = signer;
  announce(tenure);
}

}  // namespace tw::order
