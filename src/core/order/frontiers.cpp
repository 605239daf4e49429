#include "order/frontiers.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/tags.hpp"

namespace tw::order {

Frontiers::Frontiers(State& state, Agenda& agenda, Urgency& urgency)
    : state_(state),
      agenda_(agenda),
      urgency_(urgency),
      loops_(Loop::all_of(state)),
      stale_loops_(state.spec.loops.size()),
      unsolved_loops_(stale_loops_),
      unreported_loops_(stale_loops_) {
  for (const LoopSpec& loop : state.spec.loops) loop_positions_.emplace(loop.id, loop_positions_.size());
  stale_loops_.set();
}

void Frontiers::follow_ceiling() {
  agenda_ |= capped_;
  capped_.reset();
  vacancies_.each_far_channel([this](Channel channel) { advance(channel, Tag{state_.ceiling}); });
}

[[gnu::always_inline]] inline Frontiers::Outlook Frontiers::outlook(const Member& member,
                                                                    std::size_t output) {
  if (member.ended) return {Tag::never(), Tag::never()};
  const OutputTriggers& triggers = member.type->outputs[output];
  const Tag floor = member.first_writable(output);
  if (member.quarantined || (member.open && triggers.follows_replies)) return {floor, floor};

  Tag unprompted = Tag::never();
  for (std::size_t timer = 0; timer < member.timers.size(); ++timer) {
    if ((triggers.timers() & abi::bit(timer)) != 0)
      unprompted = earlier(unprompted, Tag{member.timers[timer].next});
  }
  if (triggers.actions() != 0) unprompted = earlier(unprompted, member.next_action(triggers.actions()));
  Tag prompted = Tag::never();
  const std::uint32_t loop = member.outputs[output].loop;
  if (member.fan_in && loop == none && triggers.tardy_inputs == 0 &&
      std::cmp_equal(std::popcount(triggers.direct.inputs), member.type->info->inputs.size())) {
    unprompted = std::min({unprompted, member.fan_in->queued.earliest(), member.fan_in->known.earliest()});
  } else if (triggers.inputs() != 0) {
    for (const Input& input : member.inputs) {
      if ((triggers.inputs() & abi::bit(input.port)) == 0) continue;
      const bool direct = (triggers.direct.inputs & abi::bit(input.port)) != 0;
      const auto effect_of = [direct](Tag cause) { return direct ? cause : cause.next(); };
      unprompted = earlier(unprompted, effect_of(input.queue.next_tag()));
      if (loop != none && input.loop == loop) {
        prompted = earlier(prompted, effect_of(input.known));
      } else {
        unprompted = earlier(unprompted, effect_of(input.known));
      }
      // The handler of an overtaken message may yet schedule an action, just past what is closed.
      if (input.overtaken && (triggers.tardy_inputs & abi::bit(input.port)) != 0) [[unlikely]]
        unprompted = earlier(unprompted, member.closed_until(input).next());
    }
  }
  if (triggers.tardy_inputs != 0 && !member.latecomers.empty() && !member.vacant) [[unlikely]]
    unprompted = earlier(unprompted, member.first_stamp());
  return {later(floor, unprompted), later(floor, earlier(unprompted, prompted))};
}

void Frontiers::refresh(Member& member) {
  for (std::size_t position = 0; position < member.outputs.size(); ++position) {
    Output& output = member.outputs[position];
    auto [unprompted, frontier] = outlook(member, position);
    if (awaits_holders(member, position) && unprompted >= next_tenure(member)) {
      frontier = earlier(frontier, next_tenure(member));
      const auto federate = static_cast<std::uint32_t>(&member - state_.members.data());
      if (member.vacant) begin_vacancy(federate);
      if (!member.vacant || output.loop != none) capped_.set(federate);
    }
    if (output.loop != none && !member.ended && !member.quarantined) {
      const Loop& loop = loops_[output.loop];
      frontier = later(later(loop.bound(), member.first_writable(position)), earlier(frontier, loop.cap()));
    }
    if (output.loop != none) stale_loops_.set(output.loop);
    raise(output, frontier);
  }
}

void Frontiers::raise(Output& output, Tag frontier) {
  if (frontier <= output.frontier) return;
  output.frontier = frontier;
  for (std::uint32_t slot = 0; slot < output.width; ++slot) advance(output.first_channel + slot, frontier);
}

void Frontiers::advance(Channel channel, Tag frontier) {
  ChannelState& state = state_.channels[channel];
  if (frontier <= state.frontier) return;
  if (state.exported) mark_moved(channel);
  if (state.awaited)
    urgency_.add_export(state.frontier.time, state_.members[state.writer].latest_start, state_.spec.hop);
  state.frontier = frontier;
  for (const Reader& reader : state.readers) {
    const Tag known = reader.delay.apply(frontier);
    if (known <= reader.input->known) continue;
    reader.input->known = known;
    agenda_[reader.federate] = true;
  }
}

void Frontiers::set_overtaken(Channel channel, bool overtaken) {
  for (const Reader& reader : state_.channels[channel].readers) {
    reader.input->overtaken = overtaken;
    agenda_[reader.federate] = true;
  }
}

void Frontiers::mark_moved(Channel channel) {
  if (std::exchange(state_.channels[channel].moved, true)) return;
  moved_.push_back(channel);
  has_awaited_move_ |= state_.channels[channel].awaited;
}

void Frontiers::hear(ShardId from, const LoopReport& report) {
  const auto position = loop_positions_.find(report.loop);
  if (position == loop_positions_.end()) return;
  loops_[position->second].hear(from, report);
  unsolved_loops_.set(position->second);
}

Tag Frontiers::first_impulse(Loop::Port port) const {
  const Member& member = state_.members[port.federate];
  Tag own = outlook(member, port.output).unprompted;
  if (awaits_holders(member, port.output)) own = earlier(own, next_tenure(member));
  if (!member.quarantined) [[likely]]
    return own;
  const Output& output = member.outputs[port.output];
  Tag heeded = Tag::never();
  for (const ChannelState& channel : std::span{state_.channels}.subspan(output.first_channel, output.width)) {
    if (channel.exported) return own;
    for (const Reader& reader : channel.readers) {
      if (!state_.members[reader.federate].is_from_outside(*reader.input))
        heeded = earlier(heeded, reader.input->known);
    }
  }
  return later(own, heeded);
}

void Frontiers::solve_loops() {
  unsolved_loops_ |= stale_loops_;
  for (auto position = unsolved_loops_.find_first(); position != Agenda::npos;
       position = unsolved_loops_.find_next(position)) {
    Loop& loop = loops_[position];
    if (stale_loops_[position]) {
      Tag earliest = Tag::never();
      for (const Loop::Port& port : loop.ports()) earliest = earlier(earliest, first_impulse(port));
      if (loop.update_own_report(state_, earliest) && loop.is_shared()) unreported_loops_.set(position);
    }
    if (!loop.solve()) continue;
    for (const Loop::Port& port : loop.ports()) agenda_[port.federate] = true;
  }
  stale_loops_.reset();
  unsolved_loops_.reset();
}

News Frontiers::take_news() {
  News news;
  news.frontiers.reserve(moved_.size());
  for (const Channel channel : moved_) {
    state_.channels[channel].moved = false;
    news.frontiers.emplace_back(channel, state_.channels[channel].frontier);
  }
  moved_.clear();
  has_awaited_move_ = false;
  news.loop_reports.reserve(unreported_loops_.count());
  for (auto loop = unreported_loops_.find_first(); loop != Agenda::npos;
       loop = unreported_loops_.find_next(loop)) {
    loops_[loop].write_own_report(news.loop_reports.emplace_back());
  }
  unreported_loops_.reset();
  return news;
}

void Frontiers::repeat_for(const OutboundLinkSpec& link) {
  for (const Channel channel : link.channels) mark_moved(channel);
  for (std::size_t loop = 0; loop < loops_.size(); ++loop) {
    const std::vector<ShardId>& shards = state_.spec.loops[loop].other_shards;
    if (std::find(shards.begin(), shards.end(), link.to) != shards.end()) unreported_loops_.set(loop);
  }
}

}  // namespace tw::order
