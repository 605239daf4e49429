#include "shard/lead/code_keeper.hpp"

#include "order/applied_code.hpp"
#include "order/code.hpp"
#include "order/code_spans.hpp"
#include "order/rehearsal.hpp"
#include "order/snapshot.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

// While deadlines are being kept, a portion of moves ends at the first of these.
constexpr int portion_federates = 256;
constexpr Duration portion_time = 250us;
constexpr Duration between_portions = 10ms;
/// A federate that has gone back to earlier code keeps it until it has made no step for this long.
constexpr Duration backlog_pause = 1s;

bool runs_code(const order::Member& member) {
  return member.type->kind == abi::Kind::federate && member.health == order::Health::sound;
}

/// Code that a stopped federation is started with gets all tags after the stop.
Time after_stop(const order::State& state, Time started) {
  return state.stop && state.stop->time < started ? state.stop->time + 1ns : forever;
}

bool may_get_work_before(const order::Member& member, Tag tag) {
  const auto is_open = [&](const order::Input& input) { return !input.settled_before(tag); };
  return !member.vacant && member.floor < tag &&
         (member.next_event() < tag || std::ranges::any_of(member.inputs, is_open));
}

/// A start brings no params, so code that it brought during a quarantine is a fix for the whole backlog.
bool has_fix_from_start(const order::State& state, std::uint32_t federate) {
  return state.released.contains(federate) && order::applied_to(state, federate) == nullptr &&
         order::latest_code(state, federate) != order::own_code(state, federate);
}

}  // namespace

std::optional<CodeId> lacking_code(const order::State& state, const Tables& tables, bool at_end) {
  if (at_end && state.applied.lacking) return state.applied.lacking;
  // One that is in quarantine needs no code until its release.
  for (const auto& [federate, code] : state.lacking) {
    if (!state.members[federate].quarantined) return code;
  }
  const Time until = remake_until(tables, at_end);
  if (until == Time::min()) return std::nullopt;
  for (std::uint32_t federate = 0; federate < state.members.size(); ++federate) {
    const order::Member& member = state.members[federate];
    if (!runs_code(member) || member.quarantined || member.floor.time >= until) continue;
    // No earlier start has noted that unnamed code got past its bound, so only an open lease counts.
    if (state.made_by[federate] == unknown_code && !(at_end && tables.lease.in_force())) continue;
    const auto parked = state.parked.find(federate);
    if (member.type->logs_state ? !order::has_code_of(state, federate)
                                : parked != state.parked.end() && !parked->second.failure)
      return state.made_by[federate];
  }
  return std::nullopt;
}

void settle_code(order::State& state, Tables& tables, Time started, history::Writer& batch) {
  if (state.codes == nullptr) return;
  const Time until = remake_until(tables, true);
  if (std::exchange(tables.remake.until, until) != until) batch.note(tables.remake);
  const auto give_later_tags_to_own = [&](std::uint32_t federate) {
    if (state.made_by[federate] == unknown_code) return;
    const Time from = order::is_stood_in_for(state, federate) || has_fix_from_start(state, federate)
                          ? history::at_once
                          : std::min(started, after_stop(state, started));
    if (const auto note = order::give_tags_to(state, federate, order::own_code(state, federate), from))
      batch.note(*note);
  };
  for (std::uint32_t federate = 0; federate < state.members.size(); ++federate) {
    const order::Member& member = state.members[federate];
    if (member.type->logs_state) {
      if (!runs_code(member) || member.quarantined || order::keeps_logged_code(state, federate)) continue;
      give_later_tags_to_own(federate);
      if (const auto note = order::name_own_code(state, federate)) batch.note(*note);
      continue;
    }
    if (!runs_code(member) || (member.instance && !order::is_stood_in_for(state, federate))) continue;
    const CodeId code = state.made_by[federate];
    const bool stands_in = order::may_stand_in(state, federate);
    if (!stands_in && member.floor.time < until) {
      if (!member.instance) order::require_instance(state, federate);
      if (member.instance && !order::is_stood_in_for(state, federate)) continue;
      state.mark_broken(
          federate, member.floor,
          {fmt::format("it has steps to make again that only the code {} may make", code_name(code))});
      continue;
    }
    give_later_tags_to_own(federate);
    if (const order::Handover handover = order::hand_to_own_code(state, federate); handover.refusal) {
      state.mark_broken(federate, member.floor, *handover.refusal);
    } else {
      batch.note(handover.note);
      // Until its next snapshot, a node that is not a stand-in needs the earlier code.
      if (stands_in && code != unknown_code) tables.moved_at[federate] = tables.last_snapshots[federate];
    }
  }
}

CodeKeeper::CodeKeeper(const LeaderParts& parts, order::State& state, order::Engine& engine,
                       std::map<std::uint32_t, Index>& moved_at, LeaseBound& lease, const CodeRoll& roll)
    : parts_(parts),
      state_(state),
      engine_(engine),
      moved_at_(moved_at),
      lease_(lease),
      roll_(roll),
      after_stop_(after_stop(state, parts.copy.clock.started())),
      agreed_(roll.is_agreed(parts.copy.monotonic())) {
  if (state.codes == nullptr) return;
  find_those_behind();
  engine.before_each_step(std::bind_front(&CodeKeeper::prepare, this));
}

bool CodeKeeper::can_take(const history::AppliedCode& code) {
  awaited_for_settings_ = order::find_applied(state_, code).lacking;
  return !awaited_for_settings_;
}

void CodeKeeper::take(const history::AppliedCode& code, const std::optional<history::SettingsHold>& hold,
                      const std::set<std::uint32_t>& renewed) {
  if (state_.codes == nullptr) return;
  take_back_trial(std::exchange(state_.applied, order::find_applied(state_, code)));
  refusal_.clear();
  // One that is in quarantine needs this at its release.
  const auto gets_other_code = [&](std::uint32_t federate) {
    const order::AppliedType* applied = order::applied_to(state_, federate);
    return applied != nullptr && state_.members[federate].type->kind == abi::Kind::federate &&
           order::latest_code(state_, federate) != applied->code;
  };
  // Later versions may have followed, but no other can have changed these federates.
  for (const std::uint32_t federate : hold ? hold->federates : std::vector<std::uint32_t>{}) {
    if (!gets_other_code(federate)) continue;
    history::CodeSpans note =
        order::give_tags_to(state_, federate, order::own_code(state_, federate), hold->from).value();
    for (history::CodeSpan& span : note.spans)
      span.is_withdrawn |= hold->withdraws && span.until == hold->from;
    order::set_spans(state_, note);
    parts_.note(note);
  }
  for (std::uint32_t federate = 0; federate < state_.members.size(); ++federate) {
    const order::Member& member = state_.members[federate];
    if (const auto spans = state_.code_spans.find(federate);
        spans != state_.code_spans.end() && spans->second.size() > 1 && renewed.contains(federate) &&
        state_.applied.tried.contains(federate) && gets_other_code(federate))
      before_trial_[federate] = {federate, spans->second};
    if ((renewed.contains(federate) && gets_other_code(federate)) ||
        (member.type->kind == abi::Kind::federate && std::ranges::binary_search(code.for_backlog, member.id)))
      give_tags_to(federate, order::own_code(state_, federate), history::at_once);
  }
  for (const auto& [federate, its] : std::exchange(awaited_, {})) engine_.set_awaits_code(federate, false);
  find_those_behind();
}

// Nothing needs code that has not passed its trial, so a member that is behind never runs it.
void CodeKeeper::take_back_trial(const order::Applied& before) {
  for (const auto& [federate, tried] : before.tried) {
    const CodeId own = order::own_code(state_, federate);
    if (tried.type == nullptr || tried.code == own || order::latest_code(state_, federate) != tried.code ||
        state_.members[federate].type->kind != abi::Kind::federate)
      continue;
    if (const auto earlier = before_trial_.find(federate); earlier != before_trial_.end())
      order::set_spans(state_, earlier->second);
    parts_.note(order::replace_latest_code(state_, federate, own));
  }
  std::erase_if(before_trial_,
                [this](const auto& each) { return !state_.applied.tried.contains(each.first); });
}

void CodeKeeper::give_backlog_to_latest(std::uint32_t federate) {
  if (state_.codes == nullptr || state_.members[federate].type->kind != abi::Kind::federate) return;
  before_trial_.erase(federate);
  // One that is busy with a backlog may have no span of the applied code yet.
  const bool is_due = behind_.contains(federate) && order::applied_to(state_, federate) != nullptr;
  give_tags_to(federate, is_due ? order::own_code(state_, federate) : order::latest_code(state_, federate),
               history::at_once);
}

bool CodeKeeper::may_move(std::uint32_t federate) const {
  return agreed_ || order::applied_to(state_, federate) != nullptr;
}

void CodeKeeper::find_those_behind() {
  order::State& state = state_;
  for (std::uint32_t federate = 0; federate < state.members.size(); ++federate) {
    order::Member& member = state.members[federate];
    if (!runs_code(member) || (member.type->logs_state && member.quarantined)) continue;
    const CodeId own = order::own_code(state, federate);
    if (state.made_by[federate] != own || order::latest_code(state, federate) != own) behind_[federate];
    if (!behind_.contains(federate)) state.released.erase(federate);
    member.may_change_code = order::drop_past_spans(state, federate) || behind_.contains(federate);
  }
}

void CodeKeeper::give_tags_to(std::uint32_t federate, CodeId code, Time from) {
  if (const auto note = order::give_tags_to(state_, federate, code, from)) parts_.note(*note);
}

void CodeKeeper::give_later_tags_to_own(std::uint32_t federate) {
  if (has_fix_from_start(state_, federate))
    return give_tags_to(federate, order::own_code(state_, federate), history::at_once);
  const bool has_run_since = state_.members[federate].floor.time > after_stop_;
  give_tags_to(federate, order::own_code(state_, federate),
               has_run_since ? engine_.now() : std::min(engine_.now(), after_stop_));
}

void CodeKeeper::look_for_fix(std::uint32_t federate, Tag tag) {
  engine_.states().save(federate);
  if (!runs_code(state_.members[federate])) return;
  try {
    const order::Rehearsal rehearsal = order::rehearse(state_, federate, tag);
    if (rehearsal.harm) parts_.quarantine(federate, tag, *rehearsal.harm);
    if (!rehearsal.fix) return;
    order::set_spans(state_, *rehearsal.fix);
    parts_.note(*rehearsal.fix);
  } catch (const order::SaveFailed& failure) {
    parts_.quarantine(federate, tag, failure.failure());
  }
}

void CodeKeeper::prepare(std::uint32_t federate, Tag tag) {
  if (tag.time < parts_.tables.remake.until) return;
  // The earlier code may be what failed. Otherwise the moves are spread out.
  const bool is_urgent =
      state_.released.contains(federate) || (agreed_at_first_ && state_.applied.types.empty());
  if (is_urgent && may_move(federate) && behind_.contains(federate)) give_later_tags_to_own(federate);
  state_.released.erase(federate);
  if (order::is_retrying(state_, federate)) {
    look_for_fix(federate, tag);
    if (state_.members[federate].quarantined) return;
  }
  const CodeId code = order::code_at(state_, federate, tag.time);
  if (code != state_.made_by[federate]) move(federate, code);
  if (const order::Member& member = state_.members[federate];
      !member.quarantined && !member.awaits_code &&
      order::code_at(state_, federate, tag.time) != state_.made_by[federate]) {
    return parts_.quarantine(
        federate, tag,
        {fmt::format("its params came with the code {}, which cannot take it over", code_name(code))});
  }
  if (state_.made_by[federate] != order::latest_code(state_, federate))
    behind_[federate] = parts_.copy.monotonic() + backlog_pause;
  else if (state_.made_by[federate] == order::own_code(state_, federate))
    behind_.erase(federate);
  state_.members[federate].may_change_code =
      order::drop_past_spans(state_, federate) || behind_.contains(federate);
}

Duration CodeKeeper::poll(Duration now) {
  if (behind_.empty() && awaited_.empty() && !lease_.is_remaking()) return forever;
  if (now < next_look_) return next_look_;
  if (lease_.is_remaking()) lease_.review_remake();
  if (const auto code = awaited(); code && state_.codes->find_for_new_steps(*code) != nullptr) {
    for (const auto& [federate, its] : std::exchange(awaited_, {})) engine_.set_awaits_code(federate, false);
  }
  agreed_ = roll_.is_agreed(now);
  int left = agreed_ || !state_.applied.types.empty() ? portion_federates : 0;
  for (auto next = behind_.begin(); left > 0 && next != behind_.end() && parts_.engine.has_room();) {
    const std::uint32_t federate = next->first;
    if (now < next++->second || !may_move(federate) || !lease_.has_remade(federate)) continue;
    behind_.erase(federate);
    if (!runs_code(state_.members[federate])) continue;
    give_later_tags_to_own(federate);
    // That shows whether the own code can take it over, and a replaced disk then needs no other.
    if (const CodeId own = order::own_code(state_, federate); own != state_.made_by[federate])
      parts_.long_work.save([&] { move(federate, own); });
    left = parts_.copy.monotonic() - now < portion_time ? left - 1 : 0;
  }
  return next_look_ = now + between_portions;
}

void CodeKeeper::move(std::uint32_t federate, CodeId code) {
  const order::Member& member = state_.members[federate];
  const bool is_own = code == order::own_code(state_, federate);
  if (!is_own && state_.codes->find_for_new_steps(code) == nullptr) return do_without(federate, code);
  engine_.states().save(federate);
  if (!runs_code(member)) return;
  try {
    const order::Handover handover =
        is_own ? order::hand_to_own_code(state_, federate) : order::hand_to_kept_code(state_, federate, code);
    if (!handover.refusal) return log_move(handover);
    if (!is_own) return parts_.quarantine(federate, member.floor, *handover.refusal);
    behind_.erase(federate);
    if (const auto note = order::take_tags_from(state_, federate, code)) parts_.note(*note);
    if (!refusal_.empty()) return;
    refusal_ =
        fmt::format("{} keeps the code {}, since with the code {} {}", parts_.spec.federates[federate].name,
                    code_name(state_.made_by[federate]), code_name(code), handover.refusal->describe());
    parts_.observer.warn(parts_.spec, refusal_);
  } catch (const order::SaveFailed& failure) {
    parts_.quarantine(federate, member.floor, failure.failure());
  }
}

void CodeKeeper::log_move(const order::Handover& handover) {
  const std::uint32_t federate = handover.note.federate;
  if (!state_.members[federate].type->logs_state) {
    moved_at_[federate] = parts_.gate.open_index();
    parts_.after_commit([this, federate] { moved_at_.erase(federate); });
    if (handover.state) parts_.note(order::saved_whole(state_, federate, *handover.state));
  }
  history::NewCode note = handover.note;
  if (state_.members[federate].type->logs_state && note.code == order::own_code(state_, federate))
    note.state_facts = order::name_own_code(state_, federate).value_or(note).state_facts;
  parts_.note(note);
}

// Only for a `complete` federate is a standstill known to be better than other code.
bool CodeKeeper::would_wait_for_code(std::uint32_t federate) const {
  const FederateSpec& spec = parts_.spec.federates[federate];
  const bool may_time_out = state_.maxwait_of(federate).least != forever && !spec.inputs.empty();
  return !may_time_out && parts_.copy.options.feeds_complete(spec.id);
}

std::vector<CodeId> CodeKeeper::of_backlogs() const {
  std::vector<CodeId> codes;
  for (const auto& [federate, spans] : state_.code_spans) {
    for (const history::CodeSpan& span : spans) {
      if (span.until != forever && span.code != unknown_code && std::ranges::count(codes, span.code) == 0 &&
          would_wait_for_code(federate) && may_get_work_before(state_.members[federate], Tag{span.until}))
        codes.push_back(span.code);
    }
  }
  return codes;
}

void CodeKeeper::do_without(std::uint32_t federate, CodeId code) {
  if (would_wait_for_code(federate)) {
    awaited_[federate] = code;
    return engine_.set_awaits_code(federate, true);
  }
  give_tags_to(federate, state_.made_by[federate], history::at_once);
}

std::vector<CodeId> CodeKeeper::wanted() const {
  std::vector<CodeId> codes;
  for (std::size_t type = 0; state_.codes != nullptr && type < parts_.spec.types.size(); ++type) {
    const CodeId applied = state_.applied.types.empty() ? unknown_code : state_.applied.types[type].code;
    codes.push_back(applied != unknown_code ? applied : state_.codes->own(parts_.spec.types[type].name));
  }
  return codes;
}

std::optional<CodeId> CodeKeeper::awaited() const {
  return awaited_.empty() ? awaited_for_settings_ : std::optional{awaited_.begin()->second};
}

std::optional<std::uint32_t> CodeKeeper::moving() const {
  const auto is_sound = [this](std::uint32_t federate) { return runs_code(state_.members[federate]); };
  // Without agreement nothing moves, and each other copy says itself if it lacks the code that runs.
  for (const auto& [federate, not_before] : behind_) {
    if (may_move(federate) && is_sound(federate)) return federate;
  }
  for (const auto& [federate, index] : moved_at_) {
    if (is_sound(federate)) return federate;
  }
  return std::nullopt;
}

std::vector<CodeId> CodeKeeper::running(bool only_needed) const {
  const order::State& state = state_;
  std::vector<CodeId> codes;
  const auto add = [&codes](CodeId code) {
    if (code != unknown_code && std::ranges::count(codes, code) == 0) codes.push_back(code);
  };
  for (std::uint32_t federate = 0; federate < state.made_by.size(); ++federate) {
    // Each ping comes here, and the members are not in the cache.
    if (state.made_by[federate] == unknown_code ||
        (!codes.empty() && state.made_by[federate] == codes.back()))
      continue;
    const order::Member& member = state.members[federate];
    const bool any_code_will_do = member.type->logs_state && !behind_.contains(federate) &&
                                  order::applied_to(state, federate) == nullptr;
    if (!member.quarantined && !(only_needed && any_code_will_do)) add(state.made_by[federate]);
  }
  for (const auto& [federate, code] : awaited_) {
    if (only_needed) add(code);
  }
  return codes;
}

}  // namespace tw::shard
