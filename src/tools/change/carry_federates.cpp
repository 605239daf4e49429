#include <algorithm>

#include "change/crossing.hpp"
#include "change/owed_ticks.hpp"
#include "change/widths.hpp"
#include "model/pools.hpp"
#include "order/snapshot.hpp"
#include "protocol/client_messages.hpp"
#include "tagwarden/codec.hpp"

namespace tw::change {
namespace {

/// A periodic timer keeps to its grid. One that ticks once, and is too late for that, does so on resuming.
Time first_tick_after(Time stop, const TimerSpec& timer, Time began = {}) {
  const Time first = timer.period == Duration{} ? later_by(began, timer.offset) : timer.offset;
  if (first > stop) return first;
  if (timer.period == Duration{}) return history::Gap{stop}.deferred();
  return later_by(stop - (stop - timer.offset) % timer.period, timer.period);
}

template <class Item>
bool same_names(const std::vector<Item>& a, const std::vector<Item>& b) {
  return std::ranges::equal(a, b, {}, &Item::name, &Item::name);
}

template <class Note>
const Note* note_on(const std::vector<Note>& notes, std::uint32_t federate) {
  const auto found = std::ranges::lower_bound(notes, federate, {}, &Note::federate);
  return found != notes.end() && found->federate == federate ? &*found : nullptr;
}

/// For each federate as it was, whether a named session has saved anything on it.
std::vector<bool> ports_with_sessions(const Crossing& crossing) {
  std::vector<bool> found(crossing.before.size());
  for (const ShardSpec& shard : crossing.before.plan().shards) {
    for (const history::Session& session : crossing.still.shards[shard.id].tables.sessions) {
      if (protocol::is_of_spool(session.name)) continue;  // Its count outlasts the port.
      for (const history::PortCount& port : session.ports) found[shard.federates.at(port.federate).id] = true;
    }
  }
  return found;
}

/// For each federate as it was, whether it is vacant, and no epilogue can need its last holder's state.
std::vector<bool> find_done_seats(const Crossing& crossing) {
  std::vector<bool> done(crossing.before.size());
  for (const ShardSpec& shard : crossing.before.plan().shards) {
    const Pools pools{shard};
    const SavedShard& saved = crossing.still.shards[shard.id];
    const auto is_vacant = [&](std::uint32_t federate) { return saved.federates[federate].is_vacant(); };
    const auto holds_tardy = [&](std::uint32_t federate) {
      const history::Snapshot& own = saved.federates[federate];
      return std::ranges::any_of(own.inputs, [&](const history::InputSnapshot& input) {
        const Channel channel = shard.federates[federate].inputs[input.input].channel;
        return !input.queue.empty() && input.queue.front().tag <= own.tenure.value().last &&
               channel < shard.own_channels() && pools.is_seat_mate(shard.writer_of(channel), federate);
      });
    };
    for (std::uint32_t federate = 0; federate < shard.federates.size(); ++federate) {
      const SeatMembers* seat = pools.seat_of(federate);
      done[shard.federates[federate].id] =
          is_vacant(federate) && (seat == nullptr || (std::ranges::all_of(seat->federates, is_vacant) &&
                                                      std::ranges::none_of(seat->federates, holds_tardy)));
    }
  }
  return done;
}

/// Lists what goes with a federate that is removed or starts afresh, unless a new one would be no different.
class Forfeits {
 public:
  explicit Forfeits(const Crossing& crossing)
      : crossing_(crossing), sessions_(ports_with_sessions(crossing)), done_(find_done_seats(crossing)) {}

  [[nodiscard]] bool is_done(FederateId was) const { return done_[was]; }

  void add(FederateId was, std::string reason) const {
    const FederateSpec& spec = crossing_.before.federate(was);
    const Placement place = crossing_.before.plan().placements[was];
    const SavedShard& shard = crossing_.still.shards[place.shard];
    const history::Snapshot& saved = shard.federates[place.federate];
    const Tag stop = crossing_.still.stop;
    if (!sessions_[was] && spec.seat && done_[was]) return;
    if (sessions_[was]) {
      reason += ", and without its sessions' counts a publisher that replays would save its messages again";
    } else if (saved.ended) {
      reason += ", and its end of stream would be forgotten";
    } else if (spec.ingress.client_tags && saved.floor > stop.next()) {
      reason += ", and its progress beyond the stop would be forgotten";
    } else if (std::ranges::any_of(saved.next_ticks, [&](Time tick) { return tick <= stop.time; })) {
      reason += ", and it owes ticks from before the stop";
    } else if (saved.state.empty() && saved.actions.empty() && !saved.open_tag &&
               note_on(shard.unreadable, place.federate) == nullptr) {
      return;
    }
    crossing_.lose_state(spec.name, std::move(reason));
  }

 private:
  const Crossing& crossing_;
  std::vector<bool> sessions_;
  std::vector<bool> done_;
};

/// One federate that is there before and after.
class Survivor {
 public:
  Survivor(const Crossing& crossing, FederateId was, FederateId is)
      : crossing_(crossing),
        old_shard_(crossing.still.shards[crossing.before.shard(was).id]),
        old_position_(crossing.before.plan().placements[was].federate),
        old_spec_(crossing.before.federate(was)),
        spec_(crossing.after.federate(is)),
        old_type_(crossing.before.type(was)),
        type_(crossing.after.type(is)),
        saved_(old_shard_.federates[old_position_]),
        heir_(crossing.heir(is)) {}

  /// `heir_` is as a new federate's would be, and so is `member`. Whatever happens it repeats no tag.
  void carry(order::State& state, const abi::Catalog& code, Inheritance& shard, const Forfeits& forfeits) {
    heir_.floor = std::max(heir_.floor, saved_.floor);
    heir_.missed = saved_.missed;
    // A spare that has been put in use goes on passing over what was sent before it began.
    const bool is_idle = old_spec_.seat && saved_.is_vacant();
    if (spec_.seat ? old_spec_.seat.has_value() : !is_idle && old_type_.kind == type_.kind)
      heir_.tenure = saved_.tenure;
    // Later changes count its single ticks from here.
    if (is_idle && old_spec_.is_spare() && !spec_.seat && type_.kind == abi::Kind::federate)
      heir_.tenure = {.first = crossing_.still.stop.next()};
    if (heir_.tenure) {
      heir_.tenure->federate = heir_.federate;
      heir_.tenure->taken_from = std::min<Index>(heir_.tenure->taken_from, 1);
    }
    for (std::size_t timer = 0; timer < spec_.timers.size() && (heir_.tenure || is_idle); ++timer) {
      const Time stop = crossing_.still.stop.time;
      heir_.next_ticks[timer] =
          first_tick_after(stop, spec_.timers[timer], is_idle ? stop : heir_.tenure->first.time);
    }
    // Its last holder's state is of no more use.
    if ((spec_.seat || old_spec_.seat) && forfeits.is_done(old_spec_.id) && type_.kind != abi::Kind::ingress)
      return;
    if (old_type_.kind == abi::Kind::ingress && type_.kind == abi::Kind::ingress) return carry_port();
    const Unreadable* unreadable = note_on(old_shard_.unreadable, old_position_);
    std::optional<std::string> objection = objection_to_state(unreadable);
    if (!objection) objection = load_state(state, *code.find(type_.name));
    if (objection) return forfeits.add(old_spec_.id, std::move(*objection));
    heir_.ended = saved_.ended;
    heir_.open_tag = saved_.open_tag;
    carry_dropped_names(shard.tables.state_facts, state.spec.types.size());
    carry_maxwait();
    carry_timers();
    carry_actions();
    if (const history::Quarantine* note = note_on(old_shard_.tables.quarantined, old_position_)) {
      shard.tables.quarantined.push_back({heir_.federate, note->tag, note->reason, note->occasion});
      ++crossing_.review.kept.quarantined;
    }
  }

 private:
  void carry_port() {
    heir_.ended = saved_.ended;
    // A client that is behind the stop may still catch up.
    heir_.floor =
        old_spec_.ingress.client_tags ? saved_.floor : std::max(heir_.floor, Tag{old_shard_.tables.ceiling});
  }

  [[nodiscard]] std::optional<std::string> objection_to_state(const Unreadable* unreadable) const {
    if (old_type_.name != type_.name || old_type_.kind != type_.kind)
      return fmt::format("it was a {}, and is now a {}", old_type_.name, type_.name);
    if (unreadable != nullptr)
      return unreadable->reason + ". --old-module names the code that can run them again";
    const auto replies = [](const abi::PortInfo& port) { return std::pair{port.name, port.reply}; };
    if (saved_.open_tag &&
        !(std::ranges::equal(old_type_.inputs, type_.inputs, {}, replies, replies) &&
          same_names(old_type_.timers, type_.timers) && same_names(old_type_.actions, type_.actions)))
      return "it is in the middle of a tag, and its ports have changed";
    const bool migrates = old_type_.state_version != type_.state_version;
    const auto misread = contradiction(about_state(crossing_.before.facts(old_spec_.id)),
                                       about_state(crossing_.after.facts(spec_.id)));
    if (misread && !migrates && saved_.state_version != never_ran && !saved_.state.empty())
      return fmt::format("the new code cannot load it: {}. Raise its state_version, and migrate", *misread);
    // A migration sees no actions.
    const bool holds = (!saved_.state.empty() && !migrates) || !saved_.actions.empty() || saved_.open_tag;
    if (crossing_.lineage.shifted_slots(spec_.id) > 0 && holds &&
        !crossing_.may_shift.contains(old_spec_.name)) {
      return fmt::format(
          "its slots shift, so what it holds for one connection would pass to another, now or in a later "
          "change. If it holds nothing "
          "by slot, keep it with --shift-slots '{}'",
          old_spec_.name);
    }
    return std::nullopt;
  }

  /// Through the new code, so that a migration that fails does so now, and is made once for all copies.
  std::optional<std::string> load_state(order::State& state, const abi::Type& code) {
    const std::unique_ptr<abi::Instance>& instance = state.members[heir_.federate].instance;
    if (!instance || saved_.state_version == never_ran) return std::nullopt;
    const Widths widths{crossing_.before, old_spec_.id, crossing_.after, spec_.id};
    if (!saved_.state.empty()) {
      if (auto objection = widths.objection(state, heir_.federate, code)) return objection;
    }
    Bytes converted;
    const auto failure = state.attempt(heir_.federate, [&] {
      instance->load(saved_.state, saved_.state_version);
      widths.follow(*instance);
      instance->save(converted);
    });
    if (failure) return "the new code cannot load it: " + failure->reason;
    heir_.state = std::move(converted);
    ++crossing_.review.kept.states;
    if (saved_.state_version != heir_.state_version) ++crossing_.review.kept.migrated;
    return std::nullopt;
  }

  /// Unless it was migrated, the state may hold an enumerator that the new code has no name for.
  void carry_dropped_names(std::vector<Facts>& by_type, std::size_t types) const {
    if (saved_.state_version != type_.state_version) return;
    const std::span<const Fact> old = about_state(crossing_.before.facts(old_spec_.id));
    const std::span<const Fact> now = about_state(crossing_.after.facts(spec_.id));
    if (std::ranges::includes(now, old) || contradiction(old, now)) return;
    by_type.resize(types);
    const Facts both = with_other_subjects({now.begin(), now.end()}, {old.begin(), old.end()});
    by_type[spec_.type] = with_other_subjects(by_type[spec_.type], both);
  }

  /// One that the federate chose for itself stands, as far as the file still allows.
  void carry_maxwait() {
    if (heir_.open_tag && heir_.open_tag->maxwait)
      heir_.open_tag->maxwait = std::clamp(*heir_.open_tag->maxwait, spec_.maxwait.least, spec_.maxwait.most);
    const Maxwait& old = saved_.settings ? saved_.settings->maxwait : old_spec_.maxwait;
    heir_.maxwait = spec_.maxwait.in_place_of(old, saved_.maxwait);
  }

  void carry_timers() {
    if (saved_.ended) {
      std::ranges::fill(heir_.next_ticks, forever);
      return;
    }
    const Time stop = crossing_.still.stop.time;
    for (std::size_t old = 0; old < old_spec_.timers.size(); ++old) {
      const TimerSpec& was = old_spec_.timers[old];
      const Time tick = saved_.next_ticks[old];
      const std::uint32_t timer = position_named(type_.timers, old_type_.timers[old].name);
      if (timer != none && spec_.timers[timer].period == was.period) {
        const Time began = heir_.tenure ? heir_.tenure->first.time : Time{};
        const bool spent =
            tick == forever && (spec_.is_in_pool() || later_by(began, spec_.timers[timer].offset) <= stop);
        if (spent || spec_.timers[timer].offset == was.offset) {
          heir_.next_ticks[timer] = tick;
          continue;
        }
      }
      crossing_.lose_messages(
          old_spec_.name, count_ticks(tick, was.period, stop, old_shard_.tables.gaps),
          fmt::format("they are ticks that it owes from before the stop, and its timer {} is gone or changed",
                      old_type_.timers[old].name));
    }
  }

  void carry_actions() {
    std::map<std::string, std::size_t> lost;
    for (history::ScheduledAction& action : saved_.actions) {
      const abi::PortInfo& old = old_type_.actions[action.action];
      const std::uint32_t position = position_named(type_.actions, old.name);
      if (position == none || !crossing_.reads_alike(old_spec_.id, old, spec_.id, type_.actions[position])) {
        ++lost[old.name];
        continue;
      }
      heir_.actions.push_back(
          {action.tag, static_cast<std::uint16_t>(position), std::move(action.payload), action.by});
    }
    crossing_.review.kept.actions += heir_.actions.size();
    for (const auto& [name, count] : lost)
      crossing_.lose_messages(old_spec_.name, count,
                              fmt::format("its action {} is gone, or has another type", name));
  }

  const Crossing& crossing_;
  SavedShard& old_shard_;
  std::uint32_t old_position_;
  const FederateSpec& old_spec_;
  const FederateSpec& spec_;
  const abi::TypeInfo& old_type_;
  const abi::TypeInfo& type_;
  history::Snapshot& saved_;
  history::Snapshot& heir_;
};

/// It has no state, since it could not start before either, with the same params.
bool has_never_started(const Crossing& crossing, const FederateSpec& spec) {
  const FederateId was = crossing.lineage.predecessor(spec.id);
  if (was == none || crossing.before.type(was).name != crossing.after.type(spec.id).name ||
      crossing.before.federate(was).params != spec.params)
    return false;
  const Placement place = crossing.before.plan().placements[was];
  const SavedShard& shard = crossing.still.shards[place.shard];
  return shard.federates[place.federate].state_version == never_ran &&
         note_on(shard.tables.quarantined, place.federate) != nullptr;
}

history::Snapshot newcomer(const Crossing& crossing, order::State& state, std::uint32_t federate) {
  const FederateSpec& spec = state.spec.federates[federate];
  history::Snapshot snapshot{.federate = federate};
  try {
    if (state.broken.contains(federate)) throw order::SaveFailed(state.broken.at(federate).reason);
    snapshot = order::take_snapshot(state, federate);
  } catch (const order::SaveFailed& failure) {
    snapshot.state_version = never_ran;
    if (!has_never_started(crossing, spec)) {
      crossing.review.obstacles.push_back(
          fmt::format("the new code fails for {}: {}", spec.name, failure.what()));
    }
  }
  snapshot.next_ticks.clear();
  for (const TimerSpec& timer : spec.timers)
    snapshot.next_ticks.push_back(first_tick_after(crossing.still.stop.time, timer));
  // Any other federate has no floor, so that nothing is tardy for it that a slow sender has yet to send.
  if (crossing.after.type(spec.id).kind == abi::Kind::ingress) snapshot.floor = crossing.still.stop.next();
  return snapshot;
}

}  // namespace

void carry_federates(const Crossing& crossing, const abi::Catalog& code, Shelf& shelf) {
  const Forfeits forfeits{crossing};
  for (const ShardSpec& shard : crossing.after.plan().shards) {
    order::State state{shard, code, shelf};
    Inheritance& heir = crossing.heirs[shard.id];
    order::save_tables(state, heir.tables);
    heir.tables.ceiling = crossing.still.stop.time + Duration{1};
    for (std::uint32_t federate = 0; federate < shard.federates.size(); ++federate) {
      heir.federates.push_back(newcomer(crossing, state, federate));
      const FederateSpec& spec = shard.federates[federate];
      if (const FederateId was = crossing.lineage.predecessor(spec.id); was != none)
        Survivor{crossing, was, spec.id}.carry(state, code, heir, forfeits);
      if (heir.federates.back().is_vacant()) std::ranges::fill(heir.federates.back().next_ticks, forever);
    }
  }
  for (FederateId was = 0; was < crossing.before.size(); ++was) {
    if (crossing.successor(was) == none) forfeits.add(was, "it is removed");
  }
  carry_gaps(crossing);
  guard_seats(crossing);
}

}  // namespace tw::change
