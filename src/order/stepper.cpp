#include "order/stepper.hpp"

#include "base/error.hpp"
#include "base/text.hpp"

namespace tw::order {

std::uint32_t Stepper::gather(std::uint32_t federate, Tag tag) {
  federate_ = federate;
  member_ = &state_.members[federate];
  Member& member = *member_;
  inputs_.clear();
  actions_.clear();
  present_.clear();
  effects_.clear();

  // This and the events are filled in place: a copy would stall on reading what had just been written in
  // smaller pieces.
  abi::Triggers& fired = turn_.fired = {};
  member.each_input_at(tag, [&](Input& input) {
    if (input.reply != member.open) return;
    if (input.queue.next_tag() == tag) {
      abi::InputEvent& event = inputs_.emplace_back();
      event.port = input.port;
      event.slot = input.slot;
      event.payload = input.queue.front().payload;
      present_.push_back(&input);
      fired.inputs |= abi::bit(input.port);
    } else if (member.timed_out(input, tag)) {
      inputs_.push_back({input.port, true, input.slot, {}});
    }
  });
  if (member.open) {
    fired = {fired.inputs | member.open_tag.inputs, member.open_tag.timers, member.open_tag.actions};
  } else {
    for (std::size_t timer = 0; timer < member.timers.size(); ++timer) {
      if (Tag{member.timers[timer].next} == tag) fired.timers |= abi::bit(timer);
    }
    for (const auto& [due, action] : member.actions) {
      if (due != tag) break;
      actions_.push_back({action.action, action.payload});
      fired.actions |= abi::bit(action.action);
    }
  }
  turn_.tag = tag;
  turn_.second_phase = member.open;
  turn_.maxwait = member.maxwait;
  turn_.inputs = inputs_;
  turn_.actions = actions_;
  return static_cast<std::uint32_t>(present_.size());
}

void Stepper::react() {
  if (!member_->instance) return;
  member_->instance->react(turn_, effects_);
  ++turns_;
  for (const abi::Effects::Write& write : effects_.writes) check(write);
  if (effects_.maxwait) check_maxwait(*effects_.maxwait);
}

void Stepper::check(const abi::Effects::Write& write) {
  const abi::TypeInfo& type = *member_->type->info;
  const auto name = [&] { return (write.action ? type.actions : type.outputs).at(write.port).name; };
  if (write.size > max_payload_bytes) {
    throw Error("it wrote {} bytes to {}, and the limit is {}", write.size, name(), max_payload_bytes);
  }
  if (write.action) {
    if (write.delay < Duration{}) throw Error("it scheduled {} in the past", name());
    return;
  }
  if (member_->ended) throw Error("it wrote {} after ending its stream", name());
  const Output& output = member_->outputs[write.port];
  if (write.slot >= output.width)
    throw Error("it wrote slot {} of {}, which has {}", write.slot, name(), output.width);
  if (turn_.tag < output.frontier)
    throw Error("it wrote {} from a reaction that does not declare it", name());
  if (effects_.writes.size() > 1 && std::exchange(written_[channel_of(write)], turns_) == turns_)
    throw Error("it wrote {} twice at one tag", name());
}

void Stepper::check_maxwait(Duration maxwait) const {
  const Maxwait& range = state_.spec.federates[federate_].maxwait;
  if (maxwait >= range.least && maxwait <= range.most) return;
  throw Error("it set its maxwait to {}, outside the range {} to {} in the federation file", to_text(maxwait),
              to_text(range.least), to_text(range.most));
}

void Stepper::finish(Time now) {
  Member& member = *member_;
  const Tag tag = turn_.tag;
  if (member.type->reply_inputs != 0) member.opened = first_arrival();
  for (Input* input : present_) input->queue.pop();
  bool ends_stream = effects_.end_stream;
  if (member.open) {
    member.open = false;
    ends_stream |= member.open_tag.ends_stream;
  } else {
    member.floor = tag.next();
    for (Timer& timer : member.timers) {
      if (timer.next <= tag.time) state_.advance_timer(timer, tag.time + Duration{1});
    }
    if (!actions_.empty()) member.actions.erase(member.actions.begin(), member.actions.upper_bound(tag));
    if (member.type->reply_inputs != 0) {
      member.open = true;
      member.open_tag = {tag, turn_.fired.inputs, turn_.fired.timers, turn_.fired.actions,
                         std::exchange(ends_stream, false)};
    }
  }
  for (const abi::Effects::Write& write : effects_.writes) {
    if (!write.action) continue;
    const Tag due = write.delay == Duration{} ? tag.next() : tag.after(write.delay);
    member.actions.emplace(due, Action{write.port, now, copy_of(effects_.payload(write))});
  }
  if (!member.timeouts.empty() && !member.open) {
    std::erase_if(member.timeouts, [&](const TimedOut& range) { return range.until <= member.floor; });
  }
  if (effects_.maxwait) member.maxwait = *effects_.maxwait;
  if (ends_stream) state_.end_stream(member);
}

void Stepper::handle_tardy(std::uint32_t federate, const abi::TardyEvent& event) {
  federate_ = federate;
  member_ = &state_.members[federate];
  effects_.clear();
  if (!member_->instance || (member_->type->handled_tardy & abi::bit(event.port)) == 0) return;
  member_->instance->on_tardy(event, effects_);
  for (const abi::Effects::Write& write : effects_.writes) {
    if (!write.action) throw Error("its tardy handler wrote an output");
    check(write);
  }
}

Time Stepper::first_arrival() const {
  if (turn_.second_phase) return member_->opened;
  Time first = turn_.fired.timers != 0 ? turn_.tag.time : forever;
  // A reply may be the event that starts the tag, so look past this phase's inputs.
  member_->each_input_at(turn_.tag, [&](const Input& input) {
    if (input.queue.next_tag() == turn_.tag) first = std::min(first, input.queue.front().arrived);
  });
  const auto [begin, end] = member_->actions.equal_range(turn_.tag);
  for (auto action = begin; action != end; ++action) first = std::min(first, action->second.scheduled);
  return first;
}

}  // namespace tw::order
