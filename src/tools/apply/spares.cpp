#include "apply/spares.hpp"

#include <fmt/format.h>

#include "change/live_settings.hpp"
#include "order/settings.hpp"

namespace tw::apply {
namespace {

auto& spec_in(auto& plan, FederateId id) {
  return plan.shards[plan.placements[id].shard].federates[plan.placements[id].federate];
}

}  // namespace

SpareEdit::SpareEdit(const Plan& stored, history::Edition in_force, const Plan& wanted)
    : stored_(stored), wanted_(wanted), edition_(std::move(in_force)) {
  std::set<FederateId> in_use;
  for (const history::EditionPart& part : edition_.parts) {
    const ShardSpec& shard = stored.shards.at(part.shard);
    for (const history::NewSettings& each : order::unpack_settings(shard, part.packed)) {
      if (each.in_use_since != 0) in_use.insert(shard.federates[each.federate].id);
    }
  }
  for (FederateId id = 0; id < stored.placements.size(); ++id) {
    const FederateSpec& member = spec_in(wanted, id);
    if (member.is_spare() && in_use.contains(id)) {
      obstacles_.push_back(
          member.name + " is in use, and cannot be a spare again. To remove it, delete it and give --stop");
    }
    if (spec_in(stored, id).is_spare() && !member.is_spare() && !in_use.contains(id)) beginning_.insert(id);
  }
  if (!beginning_.empty()) put_in_order(beginning_);
}

std::optional<Plan> SpareEdit::settings_before_them(const std::vector<FederateId>& with_new_code) const {
  if (beginning_.empty()) return std::nullopt;
  const Plan earlier = change::with_edition(stored_, edition_);
  const auto gets_both = [&](FederateId id) {
    return beginning_.contains(id) && spec_in(earlier, id).params != spec_in(wanted_, id).params;
  };
  if (std::ranges::none_of(with_new_code, gets_both)) return std::nullopt;
  Plan settings = wanted_;
  for (const FederateId id : beginning_) spec_in(settings, id).seat = spec_in(stored_, id).seat;
  return settings;
}

std::optional<std::string> SpareEdit::objection_to_waiting(
    const std::vector<FederateId>& with_new_code) const {
  const Plan earlier = change::with_edition(stored_, edition_);
  std::vector<FederateId> renewed;
  for (FederateId id = 0; id < stored_.placements.size(); ++id) {
    const FederateSpec& wanted = spec_in(wanted_, id);
    if (!beginning_.contains(id) && !wanted.is_spare() &&
        (spec_in(earlier, id).params != wanted.params || std::ranges::binary_search(with_new_code, id)))
      renewed.push_back(id);
  }
  const std::vector<bool> may_hear_of_it = change::Atlas{stored_}.descendants(std::move(renewed));
  for (const FederateId id : beginning_) {
    if (!may_hear_of_it[id]) continue;
    return fmt::format(
        "the spare {} gets both code and params, so it could begin only after the trial, and would miss "
        "what its senders' new code or params send it until then. Put it in use first, or give --stop",
        spec_in(wanted_, id).name);
  }
  return std::nullopt;
}

// Those of one version and one shard begin at one tag.
void SpareEdit::put_in_order(std::set<FederateId> left) {
  const change::Atlas atlas{stored_};
  while (!left.empty()) {
    std::set<FederateId> later;
    std::vector<FederateId> unvisited;
    for (const FederateId id : left) {
      const auto begins_elsewhere = [&](FederateId reader) {
        return left.contains(reader) && atlas.shard(reader).id != atlas.shard(id).id;
      };
      if (std::ranges::any_of(atlas.receivers(id), begins_elsewhere)) unvisited.push_back(id);
    }
    while (!unvisited.empty()) {
      const FederateId id = unvisited.back();
      unvisited.pop_back();
      if (left.erase(id) == 0) continue;
      later.insert(id);
      for (const audit::Source& source : atlas.sources(id)) unvisited.push_back(source.sender);
    }
    if (left.empty()) {
      return obstacles_.push_back(fmt::format(
          "{} sends into a cycle of spares that spans shards, so none of them can begin first. Give --stop",
          atlas.federate(*later.begin()).name));
    }
    groups_.emplace_back(left.begin(), left.end());
    left = std::move(later);
  }
}

std::vector<ShardId> SpareEdit::beginning_shards() const {
  std::vector<ShardId> shards;
  for (const history::EditionPart& part : edition_.parts) {
    if (std::ranges::count(order::unpack_settings(stored_.shards.at(part.shard), part.packed),
                           edition_.version, &history::NewSettings::in_use_since) > 0)
      shards.push_back(part.shard);
  }
  return shards;
}

Outcome SpareEdit::make(Coordinator& coordinator, std::uint64_t author) {
  for (auto group = groups_.begin();; ++group) {
    // The first time, this is for an earlier `apply` that has died.
    if (std::vector<ShardId> behind = coordinator.await_spares(beginning_shards(), edition_.version);
        !behind.empty()) {
      return {Outcome::Kind::unavailable,
              fmt::format("the new members in shard {} have yet to begin. Apply the file again",
                          fmt::join(behind, ", ")),
              edition_.version, std::nullopt, behind};
    }
    if (group == groups_.end()) return {.version = edition_.version};
    Plan next = change::with_edition(stored_, edition_);
    for (const FederateId id : *group) spec_in(next, id) = spec_in(wanted_, id);
    Outcome outcome = coordinator.apply({stored_, edition_, next}, author);
    if (outcome.kind > Outcome::Kind::decided) return outcome;
    std::optional<history::Edition> read = coordinator.read_edition();
    if (!read)
      return {Outcome::Kind::unknown, "the shard that decides settings fell silent", outcome.version};
    edition_ = std::move(*read);
    if (edition_.version != outcome.version)
      return {Outcome::Kind::refused, "another apply has come in between", edition_.version};
  }
}

}  // namespace tw::apply
