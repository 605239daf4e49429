#include "replay/shard_replay.hpp"

#include <algorithm>

namespace tw::replay {

void Outcome::add(const Outcome& more) {
  steps += more.steps;
  messages += more.messages;
  from_start += more.from_start;
  from_snapshot += more.from_snapshot;
  not_rerun += more.not_rerun;
  without_code += more.without_code;
  differences.insert(differences.end(), more.differences.begin(), more.differences.end());
  std::ranges::sort(differences, {}, [](const Difference& it) { return std::pair{it.tag, it.federate}; });
}

ShardReplay::ShardReplay(const ShardSpec& spec, const abi::Catalog& catalog, const std::vector<bool>& chosen,
                         CodeStore* codes)
    : spec_(spec), catalog_(catalog), codes_(codes) {
  for (const FederateSpec& federate : spec.federates)
    chosen_.push_back(chosen[federate.id] && spec.types[federate.type].kind == abi::Kind::federate);
  wanted_ = std::ranges::count(chosen_, true) > 0;
}

void ShardReplay::feed(const storage::Entry& entry) {
  if (entry.thin || !wanted()) return;
  if (!replayer_ || entry.index != replayer_->next()) {
    retire_replayer();
    first_ = entry.index;
    replayer_.emplace(spec_, catalog_, *shelf_, chosen_, first_, codes_);
  }
  replayer_->feed(entry);
  // A Release later in the log clears a federate's mark, so note it now.
  const order::State& state = replayer_->state();
  for (const auto& [federate, mark] : state.broken) {
    const bool is_first = broken_.try_emplace(federate, mark).second;
    if (is_first && state.lacking.contains(federate)) without_code_.insert(federate);
  }
}

void ShardReplay::retire_replayer() {
  if (!replayer_) return;
  outcome_.steps += replayer_->replay().steps_rerun();
  outcome_.messages += replayer_->replay().messages_compared();
  replayer_.reset();
}

Outcome ShardReplay::finish() {
  for (std::uint32_t federate = 0; federate < chosen_.size(); ++federate) {
    if (!chosen_[federate]) continue;
    if (without_code_.contains(federate)) {
      ++outcome_.without_code;
      continue;
    }
    const bool ran = replayer_ && replayer_->state().members[federate].health != order::Health::dormant;
    ++(!ran ? outcome_.not_rerun : first_ == 1 ? outcome_.from_start : outcome_.from_snapshot);
    if (const auto broken = broken_.find(federate); broken != broken_.end()) {
      const FederateSpec& spec = spec_.federates[federate];
      outcome_.differences.push_back({spec.id, spec.name, broken->second.tag, broken->second.reason});
    }
  }
  retire_replayer();
  return outcome_;
}

}  // namespace tw::replay
