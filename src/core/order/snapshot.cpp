#include "order/snapshot.hpp"

#include "base/error.hpp"
#include "order/delta.hpp"
#include "order/settings.hpp"
#include "order/tenure.hpp"

namespace tw::order {
namespace {

/// On time or tardy, in tag order.
std::vector<std::pair<Tag, Bytes>> waiting_at(const Member& member, std::uint32_t input) {
  std::vector<std::pair<Tag, Bytes>> all = member.inputs[input].queue.copies();
  if (!member.latecomers.holds(input)) return all;
  std::ranges::move(member.latecomers.copies(input), std::back_inserter(all));
  std::ranges::sort(all, std::less{}, &std::pair<Tag, Bytes>::first);
  return all;
}

std::vector<history::ScheduledAction> actions_of(const Member& member) {
  std::vector<history::ScheduledAction> actions;
  actions.reserve(member.actions.size());
  for (const auto& [tag, action] : member.actions)
    actions.push_back({tag, action.action, action.payload, action.by});
  return actions;
}

void save_into(Bytes& bytes, State& state, std::uint32_t federate) {
  if (const auto failure = state.attempt(federate, [&] { state.members[federate].instance->save(bytes); }))
    throw SaveFailed(failure->reason);
  if (bytes.size() > history::most_state_bytes) throw SaveFailed("it is larger than the limit of 64 MiB");
}

}  // namespace

SavedState save_instance(State& state, std::uint32_t federate) {
  SavedState saved{.version = running_type(state, federate).info().state_version};
  save_into(saved.bytes, state, federate);
  return saved;
}

std::optional<Failure> note_state(State& state, std::uint32_t federate) {
  try {
    if (!state.logged[federate]) state.logged[federate] = save_instance(state, federate);
    return std::nullopt;
  } catch (const SaveFailed& failure) {
    return failure.failure();
  }
}

history::Saved saved_since(const State& state, std::uint32_t federate, const SavedState& saved,
                           ByteView before, std::vector<history::ScheduledAction> actions) {
  const Member& member = state.members[federate];
  return {.federate = federate,
          .state_version = saved.version,
          .state = delta_between(before, saved.bytes),
          .checksum = checksum_of(saved.bytes),
          .spun = member.spun,
          .open_tag = member.open ? std::optional{member.open_tag} : std::nullopt,
          .actions = std::move(actions)};
}

history::Saved saved_whole(const State& state, std::uint32_t federate, const SavedState& saved) {
  history::Saved note = saved_since(state, federate, saved, {}, actions_of(state.members[federate]));
  note.whole = true;
  return note;
}

std::size_t backlog_bytes(const Member& member) {
  std::size_t bytes = member.latecomers.size_in_bytes();
  for (const Input& input : member.inputs) bytes += input.queue.size_in_bytes();
  return bytes;
}

history::Snapshot take_snapshot(State& state, std::uint32_t federate, history::Snapshot spent) {
  const Member& member = state.members[federate];
  spent.next_ticks.clear();
  spent.state.clear();
  history::Snapshot snapshot{.federate = federate,
                             .floor = member.floor,
                             .maxwait = member.maxwait,
                             .ended = member.ended,
                             .next_ticks = std::move(spent.next_ticks),
                             .state = std::move(spent.state),
                             .spun = member.spun,
                             .schedule = state.schedules[federate]};
  if (state.spec.federates[federate].budget != none) snapshot.beat = member.beat;
  if (const auto found = state.tenures.find(federate); found != state.tenures.end())
    snapshot.tenure = found->second;
  if (const auto& own = state.own_settings[federate]) snapshot.settings = *own;
  if (member.missed.count > 0) snapshot.missed = member.missed;
  if (member.open) snapshot.open_tag = member.open_tag;
  for (const Timer& timer : member.timers) snapshot.next_ticks.push_back(timer.next);
  snapshot.actions = actions_of(member);
  auto range = member.timeouts.begin();
  for (std::uint32_t position = 0; position < member.inputs.size(); ++position) {
    const std::size_t earlier = snapshot.inputs.size();
    for (; range != member.timeouts.end() && range->input == position; ++range) {
      snapshot.inputs.push_back({position, range->from, range->until});
    }
    if (member.inputs[position].queue.empty() && !member.latecomers.holds(position)) continue;
    for (auto& [tag, payload] : waiting_at(member, position)) {
      if (snapshot.inputs.size() == earlier) snapshot.inputs.push_back({position});
      snapshot.inputs.back().queue.push_back({tag, std::move(payload)});
    }
  }
  if (const std::optional<SavedState>& logged = state.logged[federate]) {
    snapshot.state_version = logged->version;
    snapshot.state = logged->bytes;
  } else if (member.instance) {
    snapshot.state_version = running_type(state, federate).info().state_version;
    save_into(snapshot.state, state, federate);
  } else if (member.type->kind == abi::Kind::federate) {
    snapshot.state_version = none;
  }
  return snapshot;
}

void restore_queue(State& state, std::uint32_t federate, std::uint32_t position,
                   const std::vector<history::QueuedMessage>& messages) {
  Member& member = state.members.at(federate);
  if (position >= member.inputs.size()) throw Error("a snapshot names an input that does not exist");
  Input& input = member.inputs[position];
  for (const history::QueuedMessage& message : messages) {
    if (member.was_tardy(input, message.tag)) {
      member.latecomers.add(position, {.tag = message.tag, .payload = message.payload}, state.shelf);
    } else {
      input.queue.push({message.tag, {}, message.payload}, state.shelf);
    }
    input.known = std::max(input.known, message.tag.next());
  }
  if (member.fan_in) member.fan_in->queued.fell(input, input.queue.next_tag());
}

void restore(State& state, const history::Snapshot& snapshot) {
  Member& member = state.members.at(snapshot.federate);
  if (snapshot.next_ticks.size() != member.timers.size())
    throw Error("a snapshot has the wrong number of timers");
  member.health = state.broken.contains(snapshot.federate) ? Health::broken : Health::sound;
  member.floor = snapshot.floor;
  member.maxwait = snapshot.maxwait;
  member.ended = snapshot.ended;
  member.spun = snapshot.spun;
  member.missed = snapshot.missed.value_or(history::Missed{});
  member.beat = snapshot.beat.value_or(history::Beat{});
  if (const auto& own = snapshot.settings) {
    state.own_settings[snapshot.federate] = std::make_unique<history::OwnSettings>(*own);
    state.has_leeway |= own->maxwait.leeway > Duration{};
    set_latest_start(member, own->latest_start);
  }
  member.open = snapshot.open_tag.has_value();
  if (member.open) member.open_tag = *snapshot.open_tag;
  for (std::size_t i = 0; i < member.timers.size(); ++i) {
    member.timers[i].next = snapshot.next_ticks[i];
    state.advance_timer(member.timers[i], snapshot.next_ticks[i]);
  }
  for (const history::ScheduledAction& action : snapshot.actions) {
    member.schedule(action.tag, {action.action, {}, action.payload, action.by});
  }
  restore_tenure(state, snapshot);
  for (const history::InputSnapshot& saved : snapshot.inputs) {
    if (saved.input >= member.inputs.size()) throw Error("a snapshot names an input that does not exist");
    if (saved.timed_out_from < saved.timed_out_until)
      member.time_out({saved.input, saved.timed_out_from, saved.timed_out_until});
    restore_queue(state, snapshot.federate, saved.input, saved.queue);
  }
  if (member.vacant) sift_kept(state, snapshot.federate);
  state.schedules[snapshot.federate] = snapshot.schedule;
  forget_state(state, snapshot.federate);
  if (member.type->kind == abi::Kind::federate && snapshot.state_version != none)
    state.logged[snapshot.federate] = {snapshot.state, snapshot.state_version};
}

void save_tables(const State& state, history::Checkpoint& checkpoint) {
  state.anchors.save(checkpoint);
  checkpoint.ceiling = state.ceiling;
  checkpoint.stop = state.stop;
  checkpoint.stop_made = state.stop_made;
  checkpoint.stop_requested = state.stop_requested;
  checkpoint.gaps = state.gaps;
  checkpoint.digests = state.digests;
  checkpoint.modules = scheduled_modules(state);
  if (!std::ranges::all_of(state.state_facts, &Facts::empty)) checkpoint.state_facts = state.state_facts;
  for (const ChannelState& channel : std::span{state.channels}.subspan(state.first_import()))
    checkpoint.frontiers.push_back(channel.frontier);
  for (const auto& [federate, note] : state.quarantined) checkpoint.quarantined.push_back(note);
  if (state.spec.loops.empty()) return;
  for (const ChannelState& channel : state.channels) {
    if (channel.loop != none) checkpoint.loop_messages.push_back(channel.messages);
  }
}

void restore_tables(State& state, const history::Checkpoint& checkpoint) {
  state.anchors.restore(checkpoint);
  for (const history::Gap& gap : checkpoint.gaps) state.add_gap(gap);
  set_ceiling(state, checkpoint.ceiling);
  for (const CodeDigest& digest : checkpoint.digests) learn(state, digest);
  state.state_facts = checkpoint.state_facts;
  state.state_facts.resize(state.spec.types.size());
  if (checkpoint.frontiers.size() == state.logged_frontiers.size())
    state.logged_frontiers = checkpoint.frontiers;
  for (const Channel channel : checkpoint.ended_imports) state.logged_frontier(channel) = Tag::never();
  state.stop = checkpoint.stop;
  state.stop_made = checkpoint.stop_made;
  state.stop_requested = checkpoint.stop_requested;
  while (!state.quarantined.empty()) state.release(state.quarantined.begin()->first);
  for (const history::Quarantine& note : checkpoint.quarantined) state.quarantine(note);
  if (state.spec.loops.empty()) return;
  std::size_t counted = 0;
  for (ChannelState& channel : state.channels) {
    if (channel.loop != none) channel.messages = checkpoint.loop_messages.at(counted++);
  }
}

}  // namespace tw::order
