#include "shard/serve/explain.hpp"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

#include "shard/serve/signing.hpp"

namespace tw::shard {
namespace {

constexpr std::size_t inputs_told = 4;
constexpr std::size_t waits_told = 8;

template <class Item, class Key>
void keep_least(std::vector<Item>& items, std::size_t most, Key key) {
  const auto kept = items.begin() + static_cast<std::ptrdiff_t>(std::min(most, items.size()));
  std::ranges::partial_sort(items, kept, std::less{}, key);
  items.erase(kept, items.end());
}

bool ever_heard(const order::ChannelState& channel) {
  return channel.frontier > Tag{} || channel.messages > 0;
}

/// The shard's own channel that a debt is for, or `none`.
Channel channel_of(const ShardSpec& spec, const protocol::Debt& debt) {
  if (debt.reader == spec.id) return debt.channel < spec.own_channels() ? debt.channel : none;
  const auto link = std::ranges::find(spec.outbound, debt.reader, &OutboundLinkSpec::to);
  return link != spec.outbound.end() && debt.channel < link->channels.size() ? link->channels[debt.channel]
                                                                             : none;
}

/// The input ports that can make the federate write that channel.
abi::Mask triggers_of(const order::Member& member, Channel channel) {
  std::size_t output = 0;
  while (channel >= member.outputs[output].first_channel + member.outputs[output].width) ++output;
  return member.type->outputs[output].inputs();
}

/// How far the sender must get, on its side of the connection's delay.
Tag owed_by_sender(const protocol::Debt& debt) {
  const Tag needed = debt.needed;
  if (debt.delay.microstep) return {needed.time, std::max(needed.microstep, 1U) - 1};
  const Time time = std::max(needed.time, Time{});
  return {time - std::clamp(debt.delay.after, Duration{}, time), needed.microstep};
}

class Explainer {
 public:
  Explainer(const LeaderParts& parts, const Links& links, std::uint32_t federate)
      : parts_(parts), links_(links), federate_(federate), member_(parts.state.members[federate]) {}

  /// `horizon` is how far it should have got, and `triggers` are the inputs that matter to that.
  [[nodiscard]] protocol::FederateStatus explain(Tag horizon, abi::Mask triggers) const {
    protocol::FederateStatus status = basics();
    std::vector<std::pair<const order::Input*, Tag>> open;
    status.holds_event = status.event < horizon;
    for (const order::Input& input : member_.inputs) {
      const Tag needed = status.holds_event ? member_.needed(input, status.event) : horizon;
      const bool matters = status.holds_event || (triggers & abi::bit(input.port)) != 0;
      if (matters && !input.settled_before(needed)) open.emplace_back(&input, needed);
    }
    status.awaited_count = open.size();
    keep_least(open, inputs_told, [](const auto& item) { return std::pair{item.first->known, item.first}; });
    for (const auto& [input, needed] : open) status.awaited.push_back(describe(*input, needed));

    std::vector<const order::Input*> late;
    for (const order::Input& input : member_.inputs) {
      if (mishaps_of(input) != nullptr && mishaps_of(input)->timeouts > 0) late.push_back(&input);
    }
    keep_least(late, inputs_told, [&](const order::Input* input) {
      return std::pair{-mishaps_of(*input)->timed_out_at, input};
    });
    for (const order::Input* input : late)
      status.timed_out.push_back(describe(*input, mishaps_of(*input)->timed_out_until));
    return status;
  }

 private:
  [[nodiscard]] const order::Mishaps::OfInput* mishaps_of(const order::Input& input) const {
    return parts_.engine.mishaps().of_input(federate_, member_.position_of(input));
  }

  [[nodiscard]] protocol::FederateStatus basics() const {
    const FederateSpec& spec = parts_.spec.federates[federate_];
    protocol::FederateStatus status{.name = spec.name,
                                    .progress_every = spec.ingress.progress_every,
                                    .ended = member_.ended,
                                    .maxwait = member_.patience(),
                                    .lag = member_.lag,
                                    .floor = member_.floor,
                                    .event = member_.next_event()};
    if (member_.type->kind == abi::Kind::ingress)
      status.feed = spec.ingress.client_tags ? protocol::Feed::client_port : protocol::Feed::stamped_port;
    if (member_.vacant) status.signed_off.emplace(parts_.state.tenures.at(federate_)).session.clear();
    if (member_.seated && !member_.vacant) status.holder = parts_.state.tenures.at(federate_).holder;
    if (const auto found = parts_.state.quarantined.find(federate_); found != parts_.state.quarantined.end())
      status.quarantine = found->second;
    if (const auto* last = parts_.engine.mishaps().last_overrun(federate_)) {
      status.overran_at = last->at;
      status.overrun = last->overrun;
    }
    return status;
  }

  [[nodiscard]] protocol::Awaited describe(const order::Input& input, Tag needed) const {
    const ShardSpec& spec = parts_.spec;
    const order::ChannelState& channel = parts_.state.channels[input.channel];
    protocol::Awaited awaited{
        .source = spec.channel_name(input.channel),
        .shard = spec.id,
        .debt = {spec.id, input.channel, spec.federates[federate_].inputs[member_.position_of(input)].delay,
                 needed},
        .heard = channel.frontier,
        .ever_heard = ever_heard(channel)};
    for (const InboundLinkSpec& link : spec.inbound) {
      if (input.channel < link.first_channel || input.channel - link.first_channel >= link.imports.size())
        continue;
      awaited.shard = link.from;
      awaited.debt.channel -= link.first_channel;
      awaited.link_up = links_.hears(link.from);
    }
    if (const auto* mishaps = mishaps_of(input)) {
      awaited.timeouts = mishaps->timeouts;
      awaited.tardy = mishaps->tardy;
      awaited.timed_out_at = mishaps->timed_out_at;
      awaited.tardy_at = mishaps->tardy_at;
      awaited.late_by = mishaps->late_by;
      awaited.verdict = mishaps->verdict;
    }
    return awaited;
  }

  const LeaderParts& parts_;
  const Links& links_;
  std::uint32_t federate_;
  const order::Member& member_;
};

}  // namespace

std::optional<protocol::FederateStatus> explain(const LeaderParts& parts, const Links& links,
                                                const protocol::Explain& asked) {
  const Time now = parts.engine.now();
  const Time horizon = now - std::clamp(asked.longer_than, Duration{}, std::max(now, Time{}));
  if (!asked.debt) {
    if (asked.federate >= parts.spec.federates.size()) return std::nullopt;
    return Explainer{parts, links, asked.federate}.explain(Tag{horizon}, ~abi::Mask{});
  }
  const Channel channel = channel_of(parts.spec, *asked.debt);
  if (channel == none) return std::nullopt;
  const order::ChannelState& state = parts.state.channels[channel];
  // A sender that is far behind but moving has paid any one debt by the time it is asked.
  const Tag owed = std::max(owed_by_sender(*asked.debt), Tag{horizon});
  protocol::FederateStatus status = Explainer{parts, links, state.writer}.explain(
      owed, triggers_of(parts.state.members[state.writer], channel));
  status.paid = state.frontier >= owed;
  return status;
}

bool take_census(const LeaderParts& parts, protocol::ShardStatus& status) {
  struct Held {
    Tag event;
    std::uint32_t federate = 0;
    Channel channel = 0;
  };
  const order::State& state = parts.state;
  std::vector<Held> held;
  bool only_waits = true;
  for (std::uint32_t federate = 0; federate < state.members.size(); ++federate) {
    const order::Member& member = state.members[federate];
    if (state.stop) {
      const Tag floor = std::min(member.floor, state.stop->next());
      boost::hash_combine(status.activity, std::tuple{floor.time.count(), floor.microstep, member.open});
      const FederateSpec& spec = parts.spec.federates[federate];
      if (spec.ingress.client_tags && !member.ended && !member.vacant && floor <= *state.stop)
        status.late_ports.push_back(spec.id);
    }
    const Tag event = member.next_event();
    if (event.time > status.now || (state.stop && event > *state.stop)) continue;
    status.lag = std::max(status.lag, status.now - event.time);
    const order::Input* furthest_behind = nullptr;
    bool waits_without_limit = false;
    for (const order::Input& input : member.inputs) {
      status.queued_bytes += input.queue.size_in_bytes();
      if (input.settled_before(member.needed(input, event))) continue;
      if (furthest_behind == nullptr || input.known < furthest_behind->known) furthest_behind = &input;
      waits_without_limit |= std::min(member.patience(), input.absent_after) == forever;
      if (state.stop)
        boost::hash_combine(status.activity, std::pair{input.known.time.count(), input.known.microstep});
    }
    only_waits &= waits_without_limit || member.quarantined || member.awaits_code;
    if (furthest_behind != nullptr && !member.quarantined)
      held.push_back({event, federate, furthest_behind->channel});
  }
  status.awaits_client = !status.late_ports.empty();
  status.waiting = held.size();
  keep_least(held, waits_told, [](const Held& wait) { return std::pair{wait.event, wait.federate}; });
  for (const auto& [event, federate, channel] : held) {
    status.waits.push_back({parts.spec.federates[federate].name, event, parts.spec.channel_name(channel),
                            ever_heard(state.channels[channel])});
  }
  for (const auto& [federate, note] : state.quarantined) status.quarantined.push_back(note);
  list_signed_off(state, status);
  list_pools(state, status);
  return only_waits;
}

}  // namespace tw::shard
