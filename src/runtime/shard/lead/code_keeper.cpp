#include "shard/lead/code_keeper.hpp"

#include "order/code.hpp"
#include "order/snapshot.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

// While deadlines are being kept, a portion of moves ends at the first of these.
constexpr int portion_federates = 256;
constexpr Duration portion_time = 250us;
constexpr Duration between_portions = 10ms;

bool runs_code(const order::Member& member) {
  return member.type->kind == abi::Kind::federate && member.health == order::Health::sound;
}

}  // namespace

std::optional<CodeId> lacking_code(const order::State& state, const Tables& tables, bool at_end) {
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

void settle_code(order::State& state, Tables& tables, history::Writer& batch) {
  if (state.codes == nullptr) return;
  const Time until = remake_until(tables, true);
  if (std::exchange(tables.remake.until, until) != until) batch.note(tables.remake);
  for (std::uint32_t federate = 0; federate < state.members.size(); ++federate) {
    const order::Member& member = state.members[federate];
    if (member.type->logs_state) {
      if (!runs_code(member) || member.quarantined) continue;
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
    } else if (const order::Handover handover = order::hand_to_own_code(state, federate); handover.refusal) {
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
      agreed_(roll.is_agreed(parts.copy.monotonic())) {
  if (state.codes == nullptr) return;
  for (std::uint32_t federate = 0; federate < state.members.size(); ++federate) {
    const order::Member& member = state.members[federate];
    if (runs_code(member) && !member.type->logs_state &&
        state.made_by[federate] != order::own_code(state, federate))
      behind_.insert(behind_.end(), federate);
  }
  if (!agreed_ || behind_.empty()) return;
  // The earlier code may be what failed, so it makes no more steps than it must.
  engine.before_each_step([this](std::uint32_t federate, Tag tag) {
    if (agreed_ && tag.time >= parts_.tables.remake.until && behind_.erase(federate) > 0) move_on(federate);
  });
}

Duration CodeKeeper::poll(Duration now) {
  if (behind_.empty() && !lease_.is_remaking()) return forever;
  if (now < next_look_) return next_look_;
  if (lease_.is_remaking()) lease_.review_remake();
  agreed_ = roll_.is_agreed(now);
  int left = agreed_ ? portion_federates : 0;
  for (auto next = behind_.begin(); left > 0 && next != behind_.end() && parts_.engine.has_room();) {
    const std::uint32_t federate = *next++;
    if (!lease_.has_remade(federate)) continue;
    behind_.erase(federate);
    parts_.long_work.save([&] { move_on(federate); });
    left = parts_.copy.monotonic() - now < portion_time ? left - 1 : 0;
  }
  if (behind_.empty()) engine_.before_each_step(nullptr);
  return next_look_ = now + between_portions;
}

void CodeKeeper::move_on(std::uint32_t federate) {
  const order::Member& member = state_.members[federate];
  if (!runs_code(member)) return;
  try {
    const order::Handover handover = order::hand_to_own_code(state_, federate);
    if (!handover.refusal) {
      moved_at_[federate] = parts_.gate.open_index();
      parts_.after_commit([this, federate] { moved_at_.erase(federate); });
      if (handover.state) parts_.note(order::saved_whole(state_, federate, *handover.state));
      return parts_.note(handover.note);
    }
    if (!refusal_.empty()) return;
    refusal_ = fmt::format("{} keeps the code {}, since with the code {} {}",
                           parts_.spec.federates[federate].name, code_name(state_.made_by[federate]),
                           code_name(handover.note.code), handover.refusal->describe());
    parts_.observer.warn(parts_.spec, refusal_);
  } catch (const order::SaveFailed& failure) {
    parts_.quarantine(federate, member.floor, failure.failure());
  }
}

std::optional<std::uint32_t> CodeKeeper::moving() const {
  const auto is_sound = [this](std::uint32_t federate) { return runs_code(state_.members[federate]); };
  // Without agreement nothing moves, and each other copy says itself if it lacks the code that runs.
  if (const auto next = std::ranges::find_if(behind_, is_sound); agreed_ && next != behind_.end())
    return *next;
  for (const auto& [federate, index] : moved_at_) {
    if (is_sound(federate)) return federate;
  }
  return std::nullopt;
}

std::vector<CodeId> CodeKeeper::running(bool only_needed) const {
  const order::State& state = state_;
  std::vector<CodeId> codes;
  for (std::uint32_t federate = 0; federate < state.made_by.size(); ++federate) {
    if (only_needed && state.members[federate].type->logs_state) continue;
    const CodeId code = state.made_by[federate];
    if (code != unknown_code && std::ranges::count(codes, code) == 0 && !state.members[federate].quarantined)
      codes.push_back(code);
  }
  return codes;
}

}  // namespace tw::shard
