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

SpareEdit::SpareEdit(const Plan& stored, InForce in_force, const Plan& wanted)
    : stored_(stored), wanted_(wanted), in_force_(std::move(in_force)) {
  std::set<FederateId> in_use;
  for (const history::EditionPart& part : in_force_.edition.parts) {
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

bool SpareEdit::gets_other_params(FederateId id) const {
  return in_force_.bindings[id].params_or(spec_in(stored_, id).params) != spec_in(wanted_, id).params;
}

std::optional<Plan> SpareEdit::settings_before_them(const std::vector<FederateId>& with_new_code) const {
  if (beginning_.empty()) return std::nullopt;
  const auto gets_both = [&](FederateId id) { return beginning_.contains(id) && gets_other_params(id); };
  if (std::ranges::none_of(with_new_code, gets_both)) return std::nullopt;
  Plan settings = wanted_;
  for (const FederateId id : beginning_) spec_in(settings, id).seat = spec_in(stored_, id).seat;
  return settings;
}

std::optional<std::string> SpareEdit::objection_to_waiting(
    const std::vector<FederateId>& with_new_code) const {
  std::vector<FederateId> renewed;
  for (FederateId id = 0; id < stored_.placements.size(); ++id) {
    const FederateSpec& wanted = spec_in(wanted_, id);
    if (!beginning_.contains(id) && !wanted.is_spare() &&
        (gets_other_params(id) || std::ranges::binary_search(with_new_code, id)))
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
  for (const history::EditionPart& part : in_force_.edition.parts) {
    if (std::ranges::count(order::unpack_settings(stored_.shards.at(part.shard), part.packed),
                           in_force_.edition.version, &history::NewSettings::in_use_since) > 0)
      shards.push_back(part.shard);
  }
  return shards;
}

Outcome SpareEdit::make(Coordinator& coordinator, std::uint64_t author) {
  for (auto group = groups_.begin();; ++group) {
    // The first time, this is for an earlier `apply` that has died.
    if (std::vector<ShardId> behind = coordinator.await_spares(beginning_shards(), in_force_.edition.version);
        !behind.empty()) {
      return {Outcome::Kind::unavailable,
              fmt::format("the new members in shard {} have yet to begin. Apply the file again",
                          fmt::join(behind, ", ")),
              in_force_.edition.version, std::nullopt, behind};
    }
    if (group == groups_.end()) return {.version = in_force_.edition.version};
    Plan next = change::with_edition(stored_, in_force_.edition);
    for (FederateId id = 0; id < stored_.placements.size(); ++id)
      spec_in(next, id).params = in_force_.bindings[id].params_or(spec_in(stored_, id).params);
    for (const FederateId id : *group) spec_in(next, id) = spec_in(wanted_, id);
    Outcome outcome = coordinator.apply(Edit{stored_, in_force_, next}.confirmation(), author);
    if (!outcome.is_decided()) return outcome;
    in_force_.edition = coordinator.decided();
    for (const FederateId id : *group) {
      history::Binding& binding = in_force_.bindings[id];
      binding =
          history::Binding::of(binding.module, spec_in(wanted_, id).params, spec_in(stored_, id).params);
    }
  }
}

}  // namespace tw::apply
