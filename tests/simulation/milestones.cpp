#include "simulation/milestones.hpp"

#include "base/overloaded.hpp"
#include "history/batch.hpp"

namespace tw::simulation {
namespace {

abi::Mask timers_at(const FederateSpec& federate, Tag tag) {
  abi::Mask timers = 0;
  for (std::size_t position = 0; position < federate.timers.size(); ++position) {
    const TimerSpec& timer = federate.timers[position];
    if (tag.microstep == 0 && timer.period > Duration{} && tag.time >= timer.offset &&
        (tag.time - timer.offset) % timer.period == Duration{})
      timers |= abi::bit(position);
  }
  return timers;
}

}  // namespace

Milestones::Milestones(const ShardSpec& shard, const History& history) {
  for (const abi::TypeInfo& type : shard.types) triggers_.push_back(output_triggers(type));
  // A term's lost entries follow those that were kept.
  for (const Written& written : history.entries) add(shard, written);
  for (const Written* written : history.lost) add(shard, *written);
}

void Milestones::add(const ShardSpec& shard, const Written& written) {
  const auto reach = [&](Channel channel, std::uint32_t writer, Tag tag, bool writes) {
    milestones_[{written.entry.term, channel}].push_back({tag, may_leave_at(written, writer), writes});
  };
  const auto on_step = [&](const history::Step& step) {
    if (step.second_phase || step.tag.time < no_ticks_missing_from_) return;
    const FederateSpec& federate = shard.federates[step.federate];
    const abi::Mask timers = timers_at(federate, step.tag);
    for (std::size_t port = 0; port < federate.outputs.size(); ++port) {
      if ((triggers_[federate.type][port].timers() & timers) == 0) continue;
      for (std::uint32_t slot = 0; slot < federate.outputs[port].width; ++slot)
        reach(federate.outputs[port].first_channel + slot, step.federate, step.tag, false);
    }
  };
  const auto miss_ticks = [&](Time until) {
    no_ticks_missing_from_ = std::max(no_ticks_missing_from_, until);
  };
  history::scan_batch(*written.entry.payload,
                      Overloaded{on_step,
                                 [&](const history::Emit& emit) {
                                   reach(emit.channel, shard.writer_of(emit.channel), emit.tag, true);
                                 },
                                 [&](const history::Skip& skip) { miss_ticks(skip.until); },
                                 [&](const history::Gap& gap) { miss_ticks(gap.resumed); }});
}

Time Milestones::may_pass_at(Term term, Channel channel, Tag tag) const {
  const auto found = milestones_.find({term, channel});
  if (found == milestones_.end()) return Time::min();
  const std::vector<Milestone>& all = found->second;
  auto last = std::make_reverse_iterator(std::ranges::lower_bound(all, tag, std::less{}, &Milestone::tag));
  // A stream that has ended has no more ticks, though its federate may still step.
  if (tag == Tag::never()) last = std::ranges::find(last, all.rend(), true, &Milestone::writes);
  return last == all.rend() ? Time::min() : last->may_leave_at;
}

}  // namespace tw::simulation
