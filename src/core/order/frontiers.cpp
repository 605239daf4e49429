#include "order/frontiers.hpp"

#include <algorithm>
#include <utility>

#include "base/tags.hpp"

namespace tw::order {
namespace {

/// Thousands of loops do not stay in the cache between their rounds.
void fetch(const Loop& loop) { prefetch<sizeof(Loop) / cache_line_bytes + 1>(&loop); }

}  // namespace

Frontiers::Frontiers(State& state, Agenda& agenda)
    : state_(state),
      agenda_(agenda),
      announced_(state.channels.size(), Time::min()),
      loops_(Loop::all_of(state)),
      stale_loops_(state.spec.loops.size()),
      unsolved_loops_(stale_loops_),
      unreported_loops_(stale_loops_) {
  for (const LoopSpec& loop : state.spec.loops) loop_positions_.emplace(loop.id, loop_positions_.size());
  stale_loops_.set();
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
  if (triggers.actions() != 0 && member.actions.next_tag() < unprompted) {
    const auto action = std::find_if(
        member.actions.begin(), member.actions.end(),
        [&](const auto& scheduled) { return (triggers.actions() & abi::bit(scheduled.second.action)) != 0; });
    if (action != member.actions.end()) unprompted = earlier(unprompted, action->first);
  }
  Tag prompted = Tag::never();
  const std::uint32_t loop = member.outputs[output].loop;
  const auto effect_of = [&triggers](const Input& input, Tag cause) {
    if ((triggers.direct.inputs & abi::bit(input.port)) != 0) return cause;
    return (triggers.inputs() & abi::bit(input.port)) != 0 ? cause.next() : Tag::never();
  };
  if (triggers.inputs() == 0) return {later(floor, unprompted), later(floor, unprompted)};
  if (member.fan_in && loop == none && triggers.tardy_inputs == 0) {
    unprompted = member.fan_in->settled.least(effect_of, member.fan_in->queued.least(effect_of, unprompted));
  } else {
    for (const Input& input : member.inputs) {
      unprompted = earlier(unprompted, effect_of(input, input.queue.next_tag()));
      if (loop != none && input.loop == loop) {
        prompted = earlier(prompted, effect_of(input, input.known));
      } else {
        unprompted = earlier(unprompted, effect_of(input, input.known));
      }
      // The handler of an overtaken message may yet schedule an action, just past what is closed.
      if ((triggers.tardy_inputs & abi::bit(input.port)) != 0 && input.overtaken) [[unlikely]]
        unprompted = earlier(unprompted, member.closed_until(input).next());
    }
  }
  return {later(floor, unprompted), later(floor, earlier(unprompted, prompted))};
}

void Frontiers::refresh(Member& member) {
  for (std::size_t position = 0; position < member.outputs.size(); ++position) {
    Output& output = member.outputs[position];
    Tag frontier = outlook(member, position).earliest;
    if (output.loop != none && !member.ended) {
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
  state.frontier = frontier;
  if (state.exported) mark_moved(channel);
  for (const Reader& reader : state.readers) {
    const Tag known = reader.delay.apply(frontier);
    if (known <= reader.input->known) continue;
    reader.input->known = known;
    agenda_[reader.federate] = true;
  }
}

void Frontiers::announce(Channel channel, Tag frontier) {
  const Time through = frontier.time - Duration{frontier.microstep == 0 ? 1 : 0};
  if (through < Time{} || through <= announced_[channel]) return;
  announced_[channel] = through;
  if (!state_.channels[channel].exported) return;
  newly_announced_.push_back(channel);
  ++announcements_;
}

void Frontiers::set_overtaken(Channel channel, bool overtaken) {
  for (const Reader& reader : state_.channels[channel].readers) {
    reader.input->overtaken = overtaken;
    agenda_[reader.federate] = true;
  }
}

void Frontiers::mark_moved(Channel channel) {
  if (!std::exchange(state_.channels[channel].moved, true)) moved_.push_back(channel);
}

void Frontiers::hear(ShardId from, std::span<const LoopReport> reports) {
  for (const LoopReport& report : reports) {
    if (const auto position = loop_positions_.find(report.loop); position != loop_positions_.end())
      fetch(loops_[position->second]);
  }
  for (const LoopReport& report : reports) {
    const auto position = loop_positions_.find(report.loop);
    if (position == loop_positions_.end()) continue;
    loops_[position->second].hear(from, report);
    unsolved_loops_.set(position->second);
  }
}

void Frontiers::solve_loops() {
  unsolved_loops_ |= stale_loops_;
  for (auto position = unsolved_loops_.find_first(); position != Agenda::npos;
       position = unsolved_loops_.find_next(position)) {
    if (const auto next = unsolved_loops_.find_next(position); next != Agenda::npos) fetch(loops_[next]);
    Loop& loop = loops_[position];
    if (stale_loops_[position]) {
      Tag earliest = Tag::never();
      for (const Loop::Port& port : loop.ports())
        earliest = earlier(earliest, outlook(state_.members[port.federate], port.output).unprompted);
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
  news.loop_reports.reserve(unreported_loops_.count());
  news.loops.reserve(news.loop_reports.capacity());
  for (auto loop = unreported_loops_.find_first(); loop != Agenda::npos;
       loop = unreported_loops_.find_next(loop)) {
    loops_[loop].write_own_report(news.loop_reports.emplace_back());
    news.loops.push_back(static_cast<std::uint32_t>(loop));
  }
  unreported_loops_.reset();
  return news;
}

void Frontiers::repeat_reports_for(ShardId shard) {
  for (std::size_t loop = 0; loop < loops_.size(); ++loop) {
    const std::vector<ShardId>& shards = state_.spec.loops[loop].other_shards;
    if (std::find(shards.begin(), shards.end(), shard) != shards.end()) unreported_loops_.set(loop);
  }
}

}  // namespace tw::order
