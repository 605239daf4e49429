#include "protocol/permit.hpp"

#include <fmt/core.h>
#include <fnmatch.h>

#include <algorithm>

#include "base/overloaded.hpp"
#include "protocol/seat_frames.hpp"

namespace tw::protocol {
namespace {

using Objection = std::optional<std::string>;

constexpr std::size_t max_name_bytes = 4096;

bool matches(const std::vector<std::string>& patterns, const std::string& name) {
  const bool plain = name.size() <= max_name_bytes && name.find('\0') == std::string::npos;
  return std::ranges::any_of(patterns, [&](const std::string& pattern) {
    return pattern == "*" || (plain && ::fnmatch(pattern.c_str(), name.c_str(), 0) == 0);
  });
}

/// A publisher with no session of its own makes one up: a tilde and 128 random bits, which nobody can guess.
bool is_made_up(const std::string& session) {
  return (is_nameless(session) || is_of_spool(session)) &&
         session.find_first_not_of("0123456789abcdef", session.find('~') + 1) == std::string::npos;
}

}  // namespace

void Permit::Numbers::add(std::uint32_t number) {
  if (number >= listed.size()) listed.resize(std::size_t{number} + 1);
  listed[number] = true;
}

const Permit& Permit::unlimited() {
  static const Permit permit{"anyone", true, {true}, {true}, {"*"}, {"*"}, true};
  return permit;
}

Objection Permit::objection_to(const Request& request, const ShardSpec& shard) const {
  const auto use_name = [&](const std::string& name) -> Objection {
    if (is_made_up(name) || matches(sessions, name)) return std::nullopt;
    return fmt::format("{} may not use that session's name", holder);
  };
  const auto open = [&](const OpenSession& session) -> Objection {
    // A named session is also opened at its home, and wherever its earlier publishers have been. A spool's is
    // opened wherever a change may have left its count.
    if (!ports.any() && pools.empty() && (!publishes || is_nameless(session.name)))
      return fmt::format("{} may not publish to any port of shard {}", holder, shard.id);
    return use_name(session.name);
  };
  const auto ask = [&](const GetEpoch& asked) { return use_name(asked.name); };
  const auto subscribe = [&](const Subscribe& wanted) -> Objection {
    if (wanted.ticket && wanted.durable.empty())
      return objection_to_seat(wanted.ticket->pool, wanted.ticket->holder);
    if (!wanted.durable.empty()) {
      if (matches(durables, wanted.durable)) return std::nullopt;
      return fmt::format("{} may not act as that durable subscriber", holder);
    }
    if (channels.all) return std::nullopt;
    for (const std::uint32_t channel : wanted.channels) {
      if (channels.has(channel)) continue;
      return fmt::format("{} may not subscribe to {}", holder,
                         channel < shard.own_channels() ? shard.channel_name(channel) : "that output");
    }
    if (channels.any()) return std::nullopt;
    return fmt::format("{} may not subscribe to any output of shard {}", holder, shard.id);
  };
  const auto take = [&](const TakeSeat& wanted) { return objection_to_seat(wanted.pool, wanted.holder); };
  const auto find = [&](const FindSeats& asked) { return objection_to_holder(asked.holder); };
  // A new kind of request is for operators until it is listed here.
  const auto other = [&]<class Kind>(const Kind&) -> Objection {
    using ForAnyone =
        boost::mp11::mp_list<Publish, GetProgress, ListShards, CloseSession, Acknowledge, Ping, AwaitTakeover,
                             AwaitServing, PassOn, TellClock, Resend, TellCommands, TellMisfit>;
    if (operates || boost::mp11::mp_contains<ForAnyone, Kind>::value) return std::nullopt;
    return fmt::format("{} is not an operator", holder);
  };
  return std::visit(Overloaded{open, ask, subscribe, take, find, other}, request);
}

Objection Permit::objection_to_seat(const std::string& pool, const std::string& as) const {
  const auto names_it = [&](const std::string& granted) {
    return granted == "*" || granted == pool || granted == pool.substr(0, pool.find('['));
  };
  if (!ports.all && std::ranges::none_of(pools, names_it))
    return fmt::format("{} may not hold a seat of that pool", holder);
  return objection_to_holder(as);
}

Objection Permit::objection_to_holder(const std::string& as) const {
  if (as == name || matches(sessions, as)) return std::nullopt;
  return fmt::format("{} may hold a seat as \"{}\", but not under that name", holder, name);
}

Leadership Permit::leadership_in(ShardStatus status) const {
  if (operates && !status.detail.empty()) status.role += ", " + status.detail;
  return {.serving = status.serving,
          .leader = status.leader,
          .term = status.term,
          .holders = std::move(status.holders),
          .nodes_version = status.nodes_version,
          .state = status.serving ? "" : std::move(status.role),
          .now = status.now,
          .offset = status.clock.bearing.offset.value,
          .offset_bound = status.clock.bearing.offset.bound,
          .earlier_leads = std::move(status.earlier_leads)};
}

Request decode_request(ByteView frame) {
  auto request = from_bytes<Request>(frame);
  const auto* resend = std::get_if<Resend>(&request);
  if (const auto* publish = resend != nullptr ? &resend->unsaved : std::get_if<Publish>(&request)) {
    if (publish->count > Items::most)
      throw DecodeError(fmt::format("one request may publish {} messages at most", Items::most));
    ByteView items = publish->items;
    for (std::uint32_t item = 0; item < publish->count; ++item) take_item(items);
    if (!items.empty()) throw DecodeError("bytes are left over after the last message");
  }
  return request;
}

}  // namespace tw::protocol
