#include "replay/shard_replay.hpp"

#include <algorithm>

#include "base/overloaded.hpp"
#include "order/code.hpp"

namespace tw::replay {

void Outcome::add(const Outcome& more) {
  steps += more.steps;
  messages += more.messages;
  not_compared += more.not_compared;
  federates.resize(std::max(federates.size(), more.federates.size()));
  for (FederateId id = 0; id < more.federates.size(); ++id)
    federates[id] = std::max(federates[id], more.federates[id]);
  cut_short.insert(cut_short.end(), more.cut_short.begin(), more.cut_short.end());
  differences.insert(differences.end(), more.differences.begin(), more.differences.end());
  std::ranges::sort(differences, {}, [](const Difference& it) { return std::pair{it.tag, it.federate}; });
  std::set<FederateId> seen;
  std::erase_if(differences, [&](const Difference& it) { return !seen.insert(it.federate).second; });
}

ShardReplay::ShardReplay(const ShardSpec& spec, const abi::Catalog& catalog, const std::vector<bool>& chosen,
                         Scope scope, CodeStore* codes)
    : spec_(spec), catalog_(catalog), scope_(std::move(scope)), codes_(codes) {
  for (const FederateSpec& federate : spec.federates) {
    const abi::TypeInfo& type = spec.types[federate.type];
    chosen_.push_back(chosen[federate.id] && type.kind == abi::Kind::federate);
  }
  was_in_scope_.assign(chosen_.size(), scope_.holder.empty());
  wanted_ = std::ranges::count(chosen_, true) > 0;
}

void ShardReplay::feed(const storage::Entry& entry) {
  if (decisions_ != nullptr) decisions_->begin_batch(entry, chosen_);
  if (entry.thin || !wanted()) return;
  // An entry is sealed after its steps, so the first that is too late may still have some in time.
  ByteView records = *entry.payload;
  const bool is_late = history::take_header(records).sealed > scope_.to;
  // The state that a federate's last step in scope left is judged at its next snapshot.
  const auto awaits_snapshot = [&] {
    for (std::uint32_t federate = 0; federate < chosen_.size(); ++federate) {
      if (chosen_[federate] && was_in_scope_[federate]) return true;
    }
    return false;
  };
  if (std::exchange(has_passed_scope_, is_late) && is_late &&
      (!replayer_ || entry.index != replayer_->next() || !awaits_snapshot()))
    return;
  if (!replayer_ || entry.index != replayer_->next()) {
    retire_replayer();
    replayer_.emplace(spec_, catalog_, *shelf_, chosen_, entry.index, codes_);
    replayer_->show_to(*this);
    from_start_.assign(chosen_.size(), entry.index == 1);
    for (const std::uint32_t federate : left_out_) {
      replayer_->state().members[federate].health = order::Health::dormant;
      from_start_[federate] = false;
    }
  }
  list_steps(*entry.payload);
  replayer_->feed(entry);
  count_messages();
  if (is_late) {
    history::scan_records(records, Overloaded{[&](const history::Snapshot& snapshot) {
                            was_in_scope_.at(snapshot.federate) = false;
                          }});
  }
  // A Release later in the log clears a federate's mark, so note it now.
  for (const auto& [federate, mark] : replayer_->state().broken) note_failure(mark);
}

bool ShardReplay::has_failed_for_another(std::uint32_t federate) {
  const order::State& state = replayer_->state();
  return state.broken.contains(federate) && !state.lacking.contains(federate) &&
         !scope_.has_federate(state, federate);
}

// No failure of an earlier holder's keeps the next from being judged.
void ShardReplay::signs_on(std::uint32_t federate) {
  order::State& state = replayer_->state();
  if (has_failed_for_another(federate)) {
    state.broken.erase(federate);
    state.members[federate].health = order::Health::sound;
  } else if (const auto mark = state.broken.find(federate); mark != state.broken.end()) {
    note_failure(mark->second);
  }
}

void ShardReplay::note_failure(const history::Quarantine& mark) {
  const std::uint32_t federate = mark.federate;
  const order::State& state = replayer_->state();
  if (has_failed_for_another(federate)) return;
  if (const auto late = first_after_scope_.find(federate);
      late != first_after_scope_.end() && mark.tag >= late->second)
    return;
  const auto lacking = state.lacking.find(federate);
  const bool is_first = broken_.try_emplace(federate, mark).second;
  if (is_first && lacking != state.lacking.end()) without_code_.insert(federate);
}

void ShardReplay::leave_out(const std::vector<std::uint32_t>& federates) {
  const auto has_missed_steps = [&](std::uint32_t federate) {
    return replayer_ && replayer_->state().members[federate].health != order::Health::dormant &&
           !std::ranges::binary_search(federates, federate);
  };
  if (std::ranges::any_of(left_out_, has_missed_steps)) retire_replayer();
  left_out_ = federates;
}

void ShardReplay::list_steps(ByteView batch) {
  steps_ahead_.clear();
  Time clock = history::take_header(batch).sealed;
  const auto list = [&](const history::Step& step) {
    if (!chosen_.at(step.federate)) return;
    const bool is_in_time = scope_.from <= clock && clock <= scope_.to;
    steps_ahead_.push_back({step, is_in_time});
    if (clock > scope_.to) first_after_scope_.try_emplace(step.federate, step.tag);
    if (!is_in_time) return;
    first_after_scope_.erase(step.federate);  // A new leader's clock may be behind.
    ++outcome_.not_compared;                  // Until the replay makes it.
  };
  history::scan_records(batch,
                        Overloaded{[&](const history::ClockReading& reading) { clock = reading.now; }, list});
}

void ShardReplay::count_messages() {
  const std::uint64_t before = std::exchange(messages_seen_, replayer_->replay().messages_compared());
  if (is_step_in_scope_) outcome_.messages += messages_seen_ - before;
}

void ShardReplay::stepped(const history::Step& step, const order::Stepper& stepper) {
  count_messages();
  const auto listed = std::ranges::find_if(steps_ahead_, [&](const TimedStep& each) {
    return each.step.federate == step.federate && each.step.tag == step.tag &&
           each.step.second_phase == step.second_phase;
  });
  if (listed == steps_ahead_.end()) return;
  if (listed->is_in_time) --outcome_.not_compared;
  is_step_in_scope_ = listed->is_in_time && scope_.has_federate(replayer_->state(), step.federate);
  was_in_scope_[step.federate] = is_step_in_scope_;
  steps_ahead_.erase(steps_ahead_.begin(), std::next(listed));
  const std::uint64_t before = std::exchange(steps_seen_, replayer_->replay().steps_rerun());
  if (is_step_in_scope_) outcome_.steps += steps_seen_ - before;
  // A Python step whose module is missing is passed over, and breaks nothing.
  if (is_step_in_scope_ && steps_seen_ == before && !order::has_code_of(replayer_->state(), step.federate))
    without_code_.insert(step.federate);
  if (decisions_ != nullptr) decisions_->stepped(replayer_->state(), step, stepper);
}

bool ShardReplay::tolerates(std::uint32_t federate, Tag tag, const std::string& difference) {
  if (codes_ != nullptr || decisions_ == nullptr) return false;
  if (was_in_scope_[federate])
    tolerated_.try_emplace(federate, history::Quarantine{federate, tag, difference});
  return true;
}

void ShardReplay::retire_replayer() {
  if (!replayer_) return;
  for (std::uint32_t federate = 0; federate < chosen_.size(); ++federate) {
    if (replayer_->state().members[federate].health != order::Health::dormant) rerun_.insert(federate);
  }
  steps_seen_ = messages_seen_ = 0;
  replayer_.reset();
}

Outcome ShardReplay::finish() {
  retire_replayer();
  for (std::uint32_t federate = 0; federate < chosen_.size(); ++federate) {
    if (!chosen_[federate]) continue;
    const FederateSpec& spec = spec_.federates[federate];
    outcome_.federates.resize(std::max<std::size_t>(outcome_.federates.size(), spec.id + 1));
    if (without_code_.contains(federate)) {
      outcome_.federates[spec.id] = Rerun::without_code;
      continue;
    }
    const bool ran = rerun_.contains(federate);
    outcome_.federates[spec.id] = !ran                    ? Rerun::not_at_all
                                  : from_start_[federate] ? Rerun::from_start
                                                          : Rerun::from_snapshot;
    const auto note = [&](const auto& marks, std::vector<Difference>& list) {
      if (const auto mark = marks.find(federate); mark != marks.end())
        list.push_back({spec.id, spec.name, mark->second.tag, mark->second.reason});
    };
    note(tolerated_, outcome_.differences);
    note(broken_, tolerated_.contains(federate) ? outcome_.cut_short : outcome_.differences);
  }
  return outcome_;
}

}  // namespace tw::replay
