#include "order/state.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/growth.hpp"
#include "order/settings.hpp"
#include "order/tenure.hpp"
#include "tagwarden/codec.hpp"

namespace tw::order {
namespace {

constexpr std::size_t few_inputs = 16;

Bytes interface_of(const abi::TypeInfo& type) {
  abi::TypeInfo interface = type;
  interface.state_version = 0;
  interface.default_params.clear();
  return to_bytes(interface);
}

MemberType describe(const abi::TypeInfo& info) {
  MemberType type{.info = &info,
                  .kind = info.kind,
                  .logs_state = info.python && info.kind == abi::Kind::federate,
                  .has_actions = !info.actions.empty(),
                  .has_several_actions = info.actions.size() > 1,
                  .reply_inputs = reply_inputs(info),
                  .outputs = output_triggers(info)};
  for (const abi::ReactionInfo& reaction : info.reactions) type.handled_tardy |= reaction.tardy_inputs;
  return type;
}

std::vector<MemberType> describe_all(const ShardSpec& spec, const abi::Catalog& catalog,
                                     const CodeStore* codes) {
  std::vector<MemberType> types;
  types.reserve(spec.types.size());
  for (const abi::TypeInfo& info : spec.types) types.push_back(describe(info));
  for (const FederateSpec& federate : spec.federates) {
    MemberType& type = types[federate.type];
    if (type.code != nullptr || type.kind == abi::Kind::ingress ||
        (codes != nullptr && has_schedule(spec, federate)))
      continue;
    type.code = catalog.find(type.info->name);
    if (type.code == nullptr && codes != nullptr) continue;  // Only a device's own node has its code.
    if (type.code == nullptr) throw Error("the module has no type {}", type.info->name);
    if (!same_interface(type.code->info(), *type.info)) {
      throw Error("the ports, timers or reactions of type {} differ from those it was planned with",
                  type.info->name);
    }
  }
  return types;
}

std::size_t count_inputs(const ShardSpec& shard) {
  std::size_t inputs = 0;
  for (const FederateSpec& federate : shard.federates) inputs += federate.inputs.size();
  return inputs;
}

/// The part of `all` that was added since it had `start` items.
template <class T>
std::span<T> added_since(std::vector<T>& all, std::size_t start) {
  return std::span{all}.subspan(start);
}

}  // namespace

bool same_interface(const abi::TypeInfo& one, const abi::TypeInfo& other) {
  return interface_of(one) == interface_of(with_versions_of(one, other));
}

void check_types(const ShardSpec& spec, const abi::Catalog& catalog, const CodeStore* codes) {
  describe_all(spec, catalog, codes);
}

State::State(const ShardSpec& shard, const abi::Catalog& catalog, Shelf& backlog_shelf, const Barred& barred,
             CodeStore* store)
    : spec(shard),
      shelf(backlog_shelf, count_inputs(shard)),
      channels(shard.all_channels()),
      codes(store),
      schedules(shard.federates.size()),
      logged(shard.federates.size()),
      state_facts(shard.types.size()),
      own_settings(shard.federates.size()),
      types_(describe_all(shard, catalog, store)) {
  // Members point into these, so they must not move.
  std::size_t timers = 0;
  std::size_t outputs = 0;
  for (const FederateSpec& federate : spec.federates) {
    timers += federate.timers.size();
    outputs += federate.outputs.size();
  }
  inputs_.reserve(count_inputs(spec));
  timers_.reserve(timers);
  outputs_.reserve(outputs);
  members.reserve(spec.federates.size());

  for (const FederateSpec& federate : spec.federates) add_member(federate);
  wire_channels();
  set_up_seats(*this);
  for (const auto& [federate, failure] : barred) mark_broken(federate, {}, failure);
  if (codes != nullptr) return;
  for (std::uint32_t federate = 0; federate < members.size(); ++federate) require_instance(*this, federate);
}

State::~State() {
  for (Member& member : members) destroy(member.id, member.instance);
}

void State::add_member(const FederateSpec& federate) {
  const auto position = static_cast<std::uint32_t>(members.size());
  Member& member = members.emplace_back();
  member.id = federate.id;
  member.type = &types_[federate.type];
  member.maxwait = federate.maxwait.initial;
  member.is_in_pool = federate.is_in_pool();
  member.client_tags = federate.ingress.client_tags;
  member.presence_waits = federate.ingress.presence_waits;
  has_leeway |= federate.maxwait.leeway > Duration{};
  member.gives_results = member.type->kind == abi::Kind::sink || federate.budget != none;

  static constexpr Rhythm any_tag;  // One for all, which stays in the cache.
  const std::size_t first_input = inputs_.size();
  for (const InputSpec& input : federate.inputs) {
    inputs_.push_back({.known = input.delay.apply({}),
                       .slot = input.slot,
                       .port = input.port,
                       .reply = (member.type->reply_inputs & abi::bit(input.port)) != 0,
                       .channel = input.channel,
                       .absent_after = input.absent_after,
                       .rhythm = input.rhythm.period > Duration{} ? &input.rhythm : &any_tag});
  }
  member.inputs = added_since(inputs_, first_input);
  set_latest_start(member, federate.latest_start);
  if (member.inputs.size() > few_inputs) member.fan_in = std::make_unique<FanIn>(member.inputs);

  const std::size_t first_timer = timers_.size();
  for (const TimerSpec& timer : federate.timers) timers_.push_back({timer.offset, timer.period});
  member.timers = added_since(timers_, first_timer);

  const std::size_t first_output = outputs_.size();
  for (const OutputSpec& output : federate.outputs) {
    outputs_.push_back({.first_channel = output.first_channel, .width = output.width, .loop = output.loop});
    for (ChannelState& channel : std::span{channels}.subspan(output.first_channel, output.width)) {
      channel.writer = position;
      channel.loop = output.loop;
    }
  }
  member.outputs = added_since(outputs_, first_output);
}

void State::wire_channels() {
  for (const InboundLinkSpec& link : spec.inbound) {
    for (std::size_t i = 0; i < link.imports.size(); ++i)
      channels[link.first_channel + i].loop = link.imports[i].loop;
  }
  for (const OutboundLinkSpec& link : spec.outbound) {
    for (const Channel channel : link.channels) {
      channels[channel].exported = true;
      channels[channel].awaited |= link.spacing == Duration{};
    }
  }
  readers_.reserve(inputs_.size());
  for (std::uint32_t federate = 0; federate < members.size(); ++federate) {
    for (std::size_t i = 0; i < members[federate].inputs.size(); ++i) {
      Input& input = members[federate].inputs[i];
      input.loop = channels[input.channel].loop;
      channels[input.channel].feeds_sink = anchors.feeds_sink(input.channel);
      readers_.push_back(
          {&input, federate, spec.federates[federate].inputs[i].delay, members[federate].fan_in.get()});
    }
  }
  std::sort(readers_.begin(), readers_.end(), [](const Reader& a, const Reader& b) {
    return std::tie(a.input->channel, a.input) < std::tie(b.input->channel, b.input);
  });
  for (const Reader& reader : readers_) {
    std::span<const Reader>& readers = channels[reader.input->channel].readers;
    readers = {readers.empty() ? &reader : readers.data(), readers.size() + 1};
  }
}

void State::advance_timer(Timer& timer, Time until) const {
  const auto pass = [&timer](Time limit) {
    if (timer.next >= limit) return;
    if (timer.period == Duration{}) {
      timer.next = forever;
    } else {
      timer.next = later_by(timer.next, timer.period);
      if (timer.next < limit)
        timer.next = later_by(limit, (timer.period - (limit - timer.next) % timer.period) % timer.period);
    }
  };
  pass(until);
  if (gaps.empty() || timer.next >= gaps.back().resumed) return;
  for (const history::Gap& gap : gaps) {
    if (timer.period == Duration{} && timer.next == gap.deferred()) timer.next = gap.resumed;
    // A replay may know of a gap before it has come to the ticks that strayed into it.
    const auto has_yet_to_stray = [&](const history::StrayTimer& stray) {
      return &timers_.at(stray.timer) == &timer && timer.next < stray.next;
    };
    if (std::ranges::any_of(gap.strays, has_yet_to_stray)) return;
    if (timer.period == Duration{} && gap.defers(timer.next)) timer.next = gap.resumed;
    if (timer.next > gap.stopped) pass(gap.resumed);
  }
}

void State::set_stop(const history::StopAt& note) {
  stop = note.tag;
  stop_made = note.made;
  stop_requested = note.requested;
}

void State::add_gap(const history::Gap& gap) {
  stop.reset();
  stop_requested = false;
  // A replay may meet a gap twice: in a checkpoint, and where it was logged.
  if (gap.resumed <= (gaps.empty() ? gap.stopped : std::max(gap.stopped, gaps.back().resumed))) return;
  gaps.push_back(gap);
  for (Timer& timer : timers_) advance_timer(timer, timer.next);
}

void State::end_stream(Member& member) {
  member.ended = true;
  for (Timer& timer : member.timers) timer.next = forever;
}

void State::mark_broken(std::uint32_t federate, Tag tag, const Failure& failure) {
  mark_broken({federate, tag, failure.describe(), failure.occasion});
}

void State::mark_broken(const history::Quarantine& note) {
  members[note.federate].health = Health::broken;
  broken.try_emplace(note.federate, note);
}

void State::quarantine(const history::Quarantine& note) {
  members.at(note.federate).quarantined = true;
  quarantined[note.federate] = note;
}

void State::release(std::uint32_t federate) {
  members.at(federate).quarantined = false;
  quarantined.erase(federate);
}

}  // namespace tw::order
