#include "health/informed.hpp"

#include <map>

#include "health/limits.hpp"

namespace tw::health {

Informed::Informed(const Legend& legend, const ShardSpec& shard) : shard_(&shard) {
  std::map<std::uint32_t, std::vector<std::uint32_t>> members;
  for (std::uint32_t federate = 0; federate < shard.federates.size(); ++federate) {
    const FederateSpec& spec = shard.federates[federate];
    if (!spec.inputs.empty()) members[legend.class_of(shard, spec)].push_back(federate);
  }
  for (auto& [id, federates] : members) classes_.push_back({legend.classes[id], std::move(federates)});
}

void Informed::review(Time now, std::span<const protocol::Decisions> so_far) {
  if (turned_at_) {
    if (std::chrono::abs(now - *turned_at_) < std::chrono::milliseconds{900}) return;
    const Time began = *turned_at_;
    for (Class& kept : classes_) turn_page(kept, began, now, so_far);
  }
  turned_at_ = now;
  earlier_.assign(so_far.begin(), so_far.end());
}

void Informed::turn_page(Class& kept, Time began, Time now,
                         std::span<const protocol::Decisions> so_far) const {
  protocol::Decisions sum;
  std::uint64_t most = 0;
  for (const std::uint32_t federate : kept.federates) {
    const std::uint64_t uninformed = so_far[federate].uninformed - earlier_[federate].uninformed;
    sum.made += so_far[federate].made - earlier_[federate].made;
    sum.uninformed += uninformed;
    if (uninformed > most) std::tie(most, kept.worst) = std::pair{uninformed, federate};
  }
  std::erase_if(kept.past,
                [&](const Second& old) { return std::chrono::abs(now - old.began) > recent_span; });
  // A second with no step says nothing, so a slow timer is judged too.
  if (sum.made == 0 && !kept.past.empty()) return;
  if (sum.made > 0) kept.past.push_back({began, sum});
  const bool is_blind =
      static_cast<double>(sum.uninformed) > (1 - least_informed_share) * static_cast<double>(sum.made);
  kept.blind_since = is_blind ? std::min(kept.blind_since, began) : forever;
  kept.keeps_blind = later_by(kept.blind_since, lasting) <= now;
}

std::vector<protocol::InformedStanding> Informed::standings() const {
  std::vector<protocol::InformedStanding> all;
  for (const Class& kept : classes_) {
    protocol::Decisions sum;
    for (const Second& second : kept.past) {
      sum.made += second.decisions.made;
      sum.uninformed += second.decisions.uninformed;
    }
    if (sum.made == 0) continue;
    all.push_back({kept.name, sum.made, sum.made - std::min(sum.made, sum.uninformed),
                   sum.uninformed > 0 ? shard_->federates[kept.worst].name : "", kept.keeps_blind});
  }
  return all;
}

}  // namespace tw::health
