#include "order/replay.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/python_hooks.hpp"
#include "order/delta.hpp"
#include "order/settings.hpp"
#include "order/snapshot.hpp"
#include "order/tenure.hpp"

namespace tw::order {
namespace {

bool is_in_state(const Member& member, const Bytes& saved) {
  const auto* judge =
      member.type->info->python ? dynamic_cast<const StateJudge*>(member.instance.get()) : nullptr;
  if (judge != nullptr) return judge->is_in_state(saved);
  Bytes state;
  member.instance->save(state);
  return state == saved;
}

std::string replays_differently(const std::string& how) { return "it replays differently: " + how; }

template <class T>
T& item(std::span<T> items, std::size_t position) {
  if (position >= items.size()) throw Error("the log names something that the shard does not have");
  return items[position];
}

}  // namespace

void Replay::begin_batch(ByteView records) {
  scout_.begin_batch(records);
  if (!state_.spec.runs_python()) return;
  ++batch_;
  saved_in_.resize(state_.members.size());
  history::scan_records(
      records, [&](const history::Saved& saved) { item(std::span{saved_in_}, saved.federate) = batch_; });
}

Member* Replay::awake(std::uint32_t federate) {
  Member& member = item(std::span{state_.members}, federate);
  return member.health == Health::dormant ? nullptr : &member;
}

ChannelState& Replay::channel_at(Channel channel) { return item(std::span{state_.channels}, channel); }

void Replay::operator()(const history::Step& step) {
  scout_.before_step();
  expect_no_more_emits();
  Member* member = awake(step.federate);
  if (member == nullptr) return;
  if (member->type->kind == abi::Kind::ingress) {
    member->floor = step.tag.next();
    return;
  }
  if (member->type->logs_state && pass_over(step)) [[unlikely]]
    return;
  if (!member->instance && member->type->kind == abi::Kind::federate) [[unlikely]]
    require_instance(state_, step.federate);
  compared_ = step;
  next_write_ = 0;
  const bool expected = member->open == step.second_phase && member->next_event() == step.tag;
  if (stepper_.gather(step.federate, step.tag) != step.consumed || !expected) {
    differs("it does not have the events that the log gives it");
  }
  if (member->health == Health::sound) {
    ++steps_rerun_;
    if (const auto failure = state_.attempt(step.federate, [&] { stepper_.react(); })) {
      differs(failure->reason);
      stepper_.gather(step.federate, step.tag);  // Drops its half-made effects.
    }
  }
  if (onlooker_ != nullptr) [[unlikely]]
    onlooker_->stepped(step, stepper_);
  stepper_.finish(now_);
  if (member->health != Health::sound) compared_.federate = none;
}

bool Replay::pass_over(const history::Step& step) {
  Member& member = state_.members[step.federate];
  // Formats 1 to 3 logged no states with the steps.
  if (batch_ == 0 || saved_in_[step.federate] != batch_) {
    require_instance(state_, step.federate);
    state_.logged[step.federate].reset();
    return false;
  }
  if (purpose_ == Purpose::check && (member.instance || has_code_of(state_, step.federate))) return false;
  destroy(member.id, member.instance);
  if (stepper_.gather(step.federate, step.tag) != step.consumed)
    state_.mark_broken(step.federate, step.tag, {"it does not have the events that the log gives it"});
  if (onlooker_ != nullptr) onlooker_->stepped(step, stepper_);
  // The second phase may have set another. If a new one took effect, a MaxwaitChange follows.
  member.open_tag.maxwait.reset();
  stepper_.finish(now_);
  return true;
}

void Replay::operator()(const history::Emit& emit) {
  if (compared_.federate != none && channel_at(emit.channel).writer == compared_.federate) {
    const abi::Effects::Write* write = next_expected_emit();
    ++messages_compared_;
    if (write == nullptr || stepper_.channel_of(*write) != emit.channel) {
      writes_differently(fmt::format("it does not write {}", state_.spec.channel_name(emit.channel)));
    } else if (!std::ranges::equal(stepper_.effects().payload(*write), emit.payload)) {
      writes_differently(fmt::format("it writes other bytes to {}", state_.spec.channel_name(emit.channel)));
    }
  }
  route(emit.channel, emit.tag, emit.payload);
}

const abi::Effects::Write* Replay::next_expected_emit() {
  const auto& writes = stepper_.effects().writes;
  while (next_write_ < writes.size()) {
    const abi::Effects::Write& write = writes[next_write_++];
    if (!write.action) return &write;
  }
  return nullptr;
}

void Replay::expect_no_more_emits() {
  if (compared_.federate == none) return;
  if (const abi::Effects::Write* write = next_expected_emit()) {
    writes_differently(fmt::format("it writes {}, and the log does not",
                                   state_.spec.channel_name(stepper_.channel_of(*write))));
  }
  compared_.federate = none;
}

void Replay::differs(const std::string& how) {
  if (state_.members[compared_.federate].health == Health::broken) return;
  state_.mark_broken(compared_.federate, compared_.tag, {replays_differently(how)});
}

void Replay::writes_differently(const std::string& how) {
  if (onlooker_ == nullptr ||
      !onlooker_->tolerates(compared_.federate, compared_.tag, replays_differently(how)))
    differs(how);
}

void Replay::route(Channel channel, Tag tag, ByteView payload) {
  scout_.before_message();
  ChannelState& state = channel_at(channel);
  ++state.messages;
  if (state.feeds_sink) state_.anchors.mark(channel, tag.time, now_);
  Shipment shipment{state_.pool, now_, payload};
  for (const Reader& reader : state.readers) {
    fetch_later_reader(state_, state.readers, reader, true);
    Member& member = state_.members[reader.federate];
    if (member.health == Health::dormant || (!state_.tenures.empty() && passes_by(state_, reader, tag)))
      continue;
    Input& input = *reader.input;
    const Tag due = reader.delay.apply(tag);
    if (due < member.closed_until(input)) [[unlikely]] {
      member.latecomers.add(member.position_of(input), {.tag = due, .payload = payload}, state_.shelf);
      continue;
    }
    if (reader.fan_in != nullptr) reader.fan_in->queued.fell(input, due);
    input.queue.push(due, shipment, state_.shelf);
    input.known = std::max(input.known, due.next());
  }
}

void Replay::operator()(const history::Timeout& timeout) {
  if (Member* member = awake(timeout.federate)) {
    member->time_out({member->position_of(item(member->inputs, timeout.input)), timeout.from, timeout.until});
  }
}

void Replay::operator()(const history::Tardy& tardy) {
  Member* member = awake(tardy.federate);
  if (member == nullptr) return;
  if (!member->latecomers.holds(tardy.input) || member->latecomers.front(tardy.input).tag != tardy.intended) {
    throw Error("the log has a tardy verdict for {} on a message that it never got",
                state_.spec.federates[tardy.federate].name);
  }
  member->latecomers.pop(tardy.input);
}

void Replay::operator()(const history::Stamp& stamp) {
  if (Member* member = awake(stamp.federate)) {
    member->schedule(stamp.tag, {stamp.action, now_, stamp.payload, history::ScheduledBy::tardy_handler});
  }
}

void Replay::operator()(const history::MaxwaitChange& change) {
  if (Member* member = awake(change.federate)) member->maxwait = change.maxwait;
}

void Replay::operator()(const history::EndOfStream& end) {
  if (Member* member = awake(end.federate)) state_.end_stream(*member);
}

void Replay::operator()(const history::Progress& progress) {
  if (Member* member = awake(progress.federate)) member->floor = progress.tag;
}

void Replay::operator()(const history::Tenure& tenure) {
  expect_no_more_emits();
  if (awake(tenure.federate) == nullptr) return;
  if (onlooker_ != nullptr && tenure.is_on()) onlooker_->signs_on(tenure.federate);
  begin_or_end(state_, tenure, now_);
}

void Replay::operator()(const history::Ceiling& ceiling) { set_ceiling(state_, ceiling.time); }

void Replay::operator()(const history::Skip& skip) {
  if (Member* member = awake(skip.federate))
    state_.advance_timer(item(member->timers, skip.timer), skip.until);
}

void Replay::operator()(const history::Rebind& note) {
  if (awake(note.federate) != nullptr) state_.schedules[note.federate].apply(note);
}

void Replay::operator()(const history::Switch& note) {
  expect_no_more_emits();
  if (awake(note.federate) != nullptr) follow(state_, note);
  if (!note.state_facts.empty())
    state_.state_facts[state_.spec.federates[note.federate].type] = note.state_facts;
}

void Replay::operator()(const history::NewSettings& settings) {
  expect_no_more_emits();
  if (awake(settings.federate) != nullptr) adopt(state_, settings);
}

void Replay::operator()(const history::Snapshot& snapshot) {
  expect_no_more_emits();
  const Member* member = awake(snapshot.federate);
  if (member == nullptr) return restore(state_, snapshot);
  agree_with(state_, snapshot);
  state_.schedules[snapshot.federate] = snapshot.schedule;
  if (member->type->kind != abi::Kind::federate || snapshot.state_version == none) return;
  if (!member->type->logs_state)
    return compare_state(snapshot.federate, snapshot.state, snapshot.state_version);
  reach({.federate = snapshot.federate,
         .whole = true,
         .spun = snapshot.spun,
         .open_tag = snapshot.open_tag,
         .actions = snapshot.actions},
        {snapshot.state, snapshot.state_version});
}

void Replay::operator()(const history::Queued& queued) {
  if (awake(queued.federate) != nullptr)
    restore_queue(state_, queued.federate, queued.input, queued.messages);
}

void Replay::operator()(const history::Saved& saved) {
  expect_no_more_emits();
  const Member* member = awake(saved.federate);
  if (member == nullptr || (member->health == Health::broken && !saved.whole)) return;
  const std::optional<SavedState>& before = state_.logged[saved.federate];
  // A check makes a tenure's first state again, as it does a step.
  if (purpose_ == Purpose::check && member->seated && member->floor == member->first_tag && !before &&
      !member->instance && has_code_of(state_, saved.federate)) {
    require_instance(state_, saved.federate);
  }
  Bytes bytes = apply_delta(before && !saved.whole ? ByteView{before->bytes} : ByteView{}, saved.state);
  if (checksum_of(bytes) != saved.checksum)
    throw Error("the saved state of {} does not follow from the one before",
                state_.spec.federates[saved.federate].name);
  reach(saved, {std::move(bytes), saved.state_version});
}

void Replay::reach(const history::Saved& saved, SavedState state) {
  Member& member = state_.members[saved.federate];
  if (saved.whole && state_.lacking.erase(saved.federate) > 0) {
    state_.broken.erase(saved.federate);
    member.health = Health::sound;
  }
  if (member.health != Health::sound) return;
  if (purpose_ == Purpose::check && member.instance) {
    compare_state(saved.federate, state.bytes, state.version);
  } else {
    destroy(member.id, member.instance);
    member.spun = saved.spun;
    if (saved.open_tag) member.open_tag = *saved.open_tag;
    // The log does not say when an action was scheduled, so it counts as punctual.
    if (saved.open_tag && saved.open_tag->actions != 0) member.opened = {};
    if (saved.whole) member.drop_actions_through(Tag::never());
    for (const history::ScheduledAction& action : saved.actions)
      member.schedule(action.tag, {action.action, {}, action.payload, action.by});
  }
  if (member.type->logs_state || !member.instance) state_.logged[saved.federate] = std::move(state);
}

void Replay::compare_state(std::uint32_t federate, const Bytes& saved, std::uint32_t version) {
  const Member& member = state_.members[federate];
  if (member.health != Health::sound || !member.instance) return;
  if (version != running_type(state_, federate).info().state_version) return;
  bool same = false;
  const auto failure = state_.attempt(federate, [&] { same = is_in_state(member, saved); });
  if (failure) return state_.mark_broken(federate, member.floor, *failure);
  if (same) return;
  const std::string difference = replays_differently("its state is not the one in its snapshot");
  if (onlooker_ == nullptr || !onlooker_->tolerates(federate, member.floor, difference))
    state_.mark_broken(federate, member.floor, {difference});
}

}  // namespace tw::order
