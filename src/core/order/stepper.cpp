#include "order/stepper.hpp"

#include <ranges>

#include "base/error.hpp"
#include "base/text.hpp"
#include "order/tenure.hpp"

namespace tw::order {
namespace {

// What a federate may spend at one time on steps that feed back. The count is its own and follows from its
// inputs, so it ends the same step on any host and with any placement.
constexpr std::uint32_t spin_allowance = 1'000'000;
constexpr std::uint32_t cost_with_outside_message = 1;  // Those end when the sender does.
constexpr std::uint32_t cost_of_own_round = 10;
constexpr std::uint32_t cost_of_cycle_round = 100;  // Each may take a commit in several shards.
constexpr std::size_t bytes_per_cost = 256;

}  // namespace

std::uint32_t Stepper::gather(std::uint32_t federate, Tag tag) {
  federate_ = federate;
  member_ = &state_.members[federate];
  Member& member = *member_;
  inputs_.clear();
  actions_.clear();
  present_.clear();
  effects_.clear();
  spin_ = 0;
  schedules_ = false;

  // This and the events are filled in place: a copy would stall on reading what had just been written in
  // smaller pieces.
  abi::Triggers& fired = turn_.fired = {};
  auto range = member.timeouts.begin();
  const auto timed_out = [&](const Input& input) {
    for (const auto position = member.position_of(input);
         range != member.timeouts.end() && range->input <= position; ++range) {
      if (range->input == position && range->from <= tag && tag < range->until) return true;
    }
    return false;
  };
  member.each_input_at(tag, [&](Input& input) {
    if (input.reply != member.open) return;
    if (input.queue.next_tag() == tag) {
      abi::InputEvent& event = inputs_.emplace_back();
      event.port = input.port;
      event.slot = input.slot;
      event.payload = input.queue.front().payload;
      present_.push_back(&input);
      fired.inputs |= abi::bit(input.port);
    } else if (tag < input.timed_out_until && timed_out(input)) {
      abi::InputEvent& event = inputs_.emplace_back();
      event.port = input.port;
      event.slot = input.slot;
      event.timed_out = true;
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
  if (member_->ended) [[unlikely]]
    std::erase_if(effects_.writes, [](const abi::Effects::Write& write) { return !write.action; });
  for (const abi::Effects::Write& write : effects_.writes) {
    check(write);
    schedules_ |= write.action;
    if (spin_ == 0 && comes_back(write)) spin_ = cost_of_round();
  }
  if (effects_.maxwait) check_maxwait(*effects_.maxwait);
}

bool Stepper::comes_back(const abi::Effects::Write& write) const {
  if (write.action) return write.delay < instant;
  const std::uint32_t loop = member_->outputs[write.port].loop;
  return loop != none && state_.spec.loops[loop].stride.after < instant;
}

std::uint32_t Stepper::cost_of_round() const {
  const auto is_from_outside = [this](const Input* input) { return member_->is_from_outside(*input); };
  const std::uint32_t cost = present_.empty()                                 ? cost_of_own_round
                             : std::ranges::any_of(present_, is_from_outside) ? cost_with_outside_message
                                                                              : cost_of_cycle_round;
  return cost + static_cast<std::uint32_t>(effects_.payloads.size() / bytes_per_cost);
}

std::uint32_t Stepper::spun() const {
  const Duration gained = turn_.tag.time - member_->floor.time;
  return (gained == Duration{} || (gained < instant && runs_by_itself()) ? member_->spun : 0) + spin_;
}

bool Stepper::runs_by_itself() const {
  return present_.empty() && !actions_.empty() &&
         std::ranges::none_of(member_->actions | std::views::take(actions_.size()),
                              [](const auto& due) { return due.second.is_stamped(); });
}

void Stepper::check_spin_and_actions() const {
  if (spin_ > 0 && spun() > spin_allowance) {
    throw Error(
        "its microsteps do not end: the limit is {} rounds by its own actions, each under a microsecond "
        "after the last, "
        "or {} at one time through a cycle, and fewer with large values",
        spin_allowance / cost_of_own_round, spin_allowance / cost_of_cycle_round);
  }
  if (!schedules_) return;
  ActionLoad left = member_->own_actions;
  for (const auto& [due, action] : member_->actions | std::views::take(actions_.size())) {
    if (action.is_stamped()) continue;
    --left.count;
    left.bytes -= action.payload.size();
  }
  check_actions(left);
}

void Stepper::check_size() const {
  const bool is_sink = member_->type->kind == abi::Kind::sink;
  std::size_t bytes = 0;
  for (const abi::Effects::Write& write : effects_.writes) bytes += write.action ? 0 : write.size;
  for (const abi::InputEvent& input : inputs_) bytes += is_sink ? input.payload.size() : 0;
  if (bytes <= history::most_step_mib << 20U) return;
  throw Error("it would {} {} bytes at one tag, and the limit is {} MiB", is_sink ? "be given" : "write",
              bytes, history::most_step_mib);
}

void Stepper::check_actions(ActionLoad scheduled) const {
  constexpr ActionLoad most = history::most_actions;
  auto [count, bytes] = scheduled;
  for (const abi::Effects::Write& write : effects_.writes) {
    count += write.action ? 1 : 0;
    bytes += write.action ? write.size : 0;
  }
  if (count > most.count)
    throw Error("it would have {} actions scheduled, and the limit is {}", count, most.count);
  if (bytes > most.bytes)
    throw Error("its scheduled actions would hold {} bytes, and the limit is {} MiB", bytes,
                most.bytes >> 20U);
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
  const Output& output = member_->outputs[write.port];
  if (write.slot >= output.width)
    throw Error("it wrote slot {} of {}, which has {}", write.slot, name(), output.width);
  if (turn_.tag < output.frontier)
    throw Error("it wrote {} from a reaction that does not declare it", name());
  if (effects_.writes.size() > 1 && std::exchange(written_[channel_of(write)], turns_) == turns_)
    throw Error("it wrote {} twice at one tag", name());
}

void Stepper::check_maxwait(Duration maxwait) const {
  const Maxwait& range = state_.maxwait_of(federate_);
  if (maxwait >= range.least && maxwait <= range.most) return;
  throw Error("it set its maxwait to {}, outside the range {} to {} in the federation file", to_text(maxwait),
              to_text(range.least), to_text(range.most));
}

void Stepper::finish(Time now) {
  Member& member = *member_;
  const Tag tag = turn_.tag;
  if (member.type->reply_inputs != 0) member.opened = member.first_arrival(tag);
  member.spun = spun();
  for (Input* input : present_) input->queue.pop();
  bool ends_stream = effects_.end_stream;
  std::optional<Duration> maxwait = effects_.maxwait;
  if (member.open) {
    member.open = false;
    ends_stream |= member.open_tag.ends_stream;
    if (!maxwait) maxwait = member.open_tag.maxwait;
  } else {
    member.floor = tag.next();
    if (member.gives_results) member.beat.add(tag.time);
    for (Timer& timer : member.timers) {
      if (timer.next <= tag.time) state_.advance_timer(timer, tag.time + Duration{1});
    }
    if (!actions_.empty()) member.drop_actions_through(tag);
    if (member.type->reply_inputs != 0) {
      member.open = true;
      member.open_tag = {tag,
                         turn_.fired.inputs,
                         turn_.fired.timers,
                         turn_.fired.actions,
                         std::exchange(ends_stream, false),
                         std::exchange(maxwait, std::nullopt)};
    }
  }
  for (const abi::Effects::Write& write : effects_.writes) {
    if (write.action) member.schedule(due_tag(write), {write.port, now, copy_of(effects_.payload(write))});
  }
  if (!member.timeouts.empty() && !member.open) {
    std::erase_if(member.timeouts, [&](const TimedOut& range) { return range.until <= member.floor; });
  }
  if (maxwait) member.maxwait = *maxwait;
  if (ends_stream) state_.end_stream(member);
  if (member.seated && tag == member.last_tag && !member.open) [[unlikely]]
    dropped_ = vacate(state_, federate_);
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
  if (!effects_.writes.empty()) check_actions({});
}

}  // namespace tw::order
