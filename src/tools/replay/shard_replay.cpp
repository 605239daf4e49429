#include "replay/shard_replay.hpp"

#include <algorithm>

namespace tw::replay {

void Outcome::add(const Outcome& more) {
  steps += more.steps;
  messages += more.messages;
  federates.resize(std::max(federates.size(), more.federates.size()));
  for (FederateId id = 0; id < more.federates.size(); ++id)
    federates[id] = std::max(federates[id], more.federates[id]);
  for (const CodeId code : more.python_codes) {
    if (std::ranges::count(python_codes, code) == 0) python_codes.push_back(code);
  }
  cut_short.insert(cut_short.end(), more.cut_short.begin(), more.cut_short.end());
  differences.insert(differences.end(), more.differences.begin(), more.differences.end());
  std::ranges::sort(differences, {}, [](const Difference& it) { return std::pair{it.tag, it.federate}; });
  std::set<FederateId> seen;
  std::erase_if(differences, [&](const Difference& it) { return !seen.insert(it.federate).second; });
}

ShardReplay::ShardReplay(const ShardSpec& spec, const abi::Catalog& catalog, const std::vector<bool>& chosen,
                         CodeStore* codes, std::optional<CodeId> python)
    : spec_(spec), catalog_(catalog), codes_(codes), python_(python) {
  for (const FederateSpec& federate : spec.federates) {
    const abi::TypeInfo& type = spec.types[federate.type];
    chosen_.push_back(chosen[federate.id] && type.kind == abi::Kind::federate && (type.python || !python));
  }
  wanted_ = std::ranges::count(chosen_, true) > 0;
}

void ShardReplay::feed(const storage::Entry& entry) {
  if (decisions_ != nullptr) decisions_->begin_batch(entry, chosen_);
  if (entry.thin || !wanted()) return;
  if (!replayer_ || entry.index != replayer_->next()) {
    retire_replayer();
    first_ = entry.index;
    replayer_.emplace(spec_, catalog_, *shelf_, chosen_, first_, codes_);
    if (decisions_ != nullptr) replayer_->show_to(*this);
    for (const std::uint32_t federate : left_out_)
      replayer_->state().members[federate].health = order::Health::dormant;
  }
  replayer_->feed(entry);
  // A Release later in the log clears a federate's mark, so note it now.
  const order::State& state = replayer_->state();
  for (const auto& [federate, mark] : state.broken) {
    const auto lacking = state.lacking.find(federate);
    if (lacking != state.lacking.end() && state.members[federate].type->logs_state &&
        lacking->second != python_)
      continue;
    const bool is_first = broken_.try_emplace(federate, mark).second;
    if (is_first && lacking != state.lacking.end()) without_code_.insert(federate);
  }
}

void ShardReplay::leave_out(const std::vector<std::uint32_t>& federates) {
  const auto has_missed_steps = [&](std::uint32_t federate) {
    return replayer_ && replayer_->state().members[federate].health != order::Health::dormant &&
           !std::ranges::binary_search(federates, federate);
  };
  if (std::ranges::any_of(left_out_, has_missed_steps)) retire_replayer();
  left_out_ = federates;
}

void ShardReplay::stepped(const history::Step& step, const order::Stepper& stepper) {
  decisions_->stepped(replayer_.value().state(), step, stepper);
}

bool ShardReplay::tolerates(std::uint32_t federate, Tag tag, const std::string& difference) {
  if (codes_ != nullptr) return false;
  if (decisions_->is_wanted(replayer_.value().state(), federate))
    tolerated_.try_emplace(federate, history::Quarantine{federate, tag, difference});
  return true;
}

void ShardReplay::retire_replayer() {
  if (!replayer_) return;
  for (std::uint32_t federate = 0; federate < chosen_.size(); ++federate) {
    if (replayer_->state().members[federate].health != order::Health::dormant) rerun_.insert(federate);
  }
  outcome_.steps += replayer_->replay().steps_rerun();
  outcome_.messages += replayer_->replay().messages_compared();
  std::ranges::copy(replayer_->replay().python_codes(), std::back_inserter(outcome_.python_codes));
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
    outcome_.federates[spec.id] = !ran          ? Rerun::not_at_all
                                  : first_ == 1 ? Rerun::from_start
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
