#include "apply/draft.hpp"

#include <set>

#include "base/error.hpp"
#include "order/settings.hpp"

namespace tw::apply {
namespace {

// A shard may skip versions, so a federate keeps the last stretch of each of three kinds: the confirmed one,
// one that gives a trial back, and a trial. They stay in the order in which they were decided.
using history::Stretch;

bool is_confirmed(const Stretch& stretch) { return stretch.binding && stretch.until == forever; }
bool is_given_back(const Stretch& stretch) { return !stretch.binding; }

std::optional<Stretch> take_trial(std::vector<Stretch>& stretches) {
  if (stretches.empty() || is_confirmed(stretches.back()) || is_given_back(stretches.back()))
    return std::nullopt;
  Stretch trial = std::move(stretches.back());
  stretches.pop_back();
  return trial;
}

void add_confirmed(std::vector<Stretch>& stretches, Stretch confirmed) {
  if (const std::optional<Stretch> trial = take_trial(stretches))
    confirmed.from = std::min(confirmed.from, trial->until);
  std::erase_if(stretches, is_confirmed);
  stretches.push_back(std::move(confirmed));
}

void add_trial(std::vector<Stretch>& stretches, Stretch trial) {
  if (const std::optional<Stretch> earlier = take_trial(stretches)) trial.from = earlier->from;
  stretches.push_back(std::move(trial));
}

void add_given_back(std::vector<Stretch>& stretches, Stretch span) {
  if (!stretches.empty() && is_given_back(stretches.back())) {
    span.from = std::min(span.from, stretches.back().from);
    span.until = std::max(span.until, stretches.back().until);
  }
  std::erase_if(stretches, is_given_back);
  stretches.push_back(std::move(span));
}

}  // namespace

Draft::Draft(const Plan& stored, const history::Edition& in_force)
    : stored_(&stored),
      based_on_(in_force.version),
      last_common_tag_(in_force.last_common_tag),
      shared_(based_on_ == 0 ? order::shared_settings_of(stored) : in_force.shared) {
  for (const history::EditionPart& part : in_force.parts) {
    const ShardSpec& shard = stored.shards.at(part.shard);
    for (history::NewSettings& each : order::unpack_settings(shard, part.packed))
      settings_[shard.federates[each.federate].id] = std::move(each);
  }
}

std::vector<ShardId> Draft::shards() const {
  std::set<ShardId> shards;
  for (const auto& [id, settings] : settings_) shards.insert(stored_->placements[id].shard);
  for (const ShardSpec& shard : stored_->shards) {
    if (concerns_all_) shards.insert(shard.id);
  }
  return {shards.begin(), shards.end()};
}

history::NewSettings Draft::settings_of(FederateId id) const {
  if (const auto own = settings_.find(id); own != settings_.end()) return own->second;
  const auto [shard, federate] = stored_->placements[id];
  const FederateSpec& planned = stored_->shards[shard].federates[federate];
  return {.federate = federate, .maxwait = planned.maxwait, .latest_start = planned.latest_start};
}

history::NewSettings& Draft::alter(FederateId id) {
  changes_anything_ = true;
  history::NewSettings& settings = settings_.emplace(id, settings_of(id)).first->second;
  settings.version = based_on_ + 1;
  return settings;
}

void Draft::share(history::SharedSettings shared, bool concerns_all) {
  shared.digests = std::move(shared_.digests);
  shared_ = std::move(shared);
  changes_anything_ = true;
  concerns_all_ = concerns_all;
}

void Draft::add_digests(const std::vector<CodeDigest>& digests) {
  for (const CodeDigest& digest : digests) {
    if (std::ranges::count(shared_.digests, digest.code, &CodeDigest::code) == 0)
      shared_.digests.push_back(digest);
  }
}

void Draft::confirm(FederateId id, history::Binding binding, bool is_billing) {
  if (is_billing) holders_[stored_->placements[id].shard].push_back(stored_->placements[id].federate);
  alter(id);
  rebinds_[id] = std::move(binding);
}

void Draft::bind_spare(FederateId id, history::Binding binding) {
  alter(id).stretches = {{based_on_ + 1, history::at_once, forever, std::move(binding)}};
}

void Draft::try_out(FederateId id, history::Binding binding, Duration length) {
  constexpr Duration longest = std::chrono::days{365};  // A span with no end would be a confirmation.
  trial_ = std::min(length, longest) + lead_time;
  alter(id);
  rebinds_[id] = std::move(binding);
}

std::size_t Draft::end_trials() {
  shared_.trial_until = history::at_once;
  std::size_t count = 0;
  for (auto& [id, settings] : settings_) {
    const std::optional<Stretch> trial = take_trial(settings.stretches);
    if (!trial) continue;
    add_given_back(alter(id).stretches, {based_on_ + 1, trial->from, trial->until, std::nullopt});
    ++count;
  }
  return count;
}

history::Edition Draft::edition(std::uint64_t author, Time from) const {
  history::Edition edition{
      based_on_ + 1, author, {}, shared_, needs_tag() && !trial_ ? from : last_common_tag_};
  // A clock may have gone back since the trial that this one follows on from, whose end is in the logs.
  edition.shared.trial_until = trial_ ? std::max(from + *trial_, shared_.trial_until) : history::at_once;
  std::set<CodeId> named;
  for (const TypeCode& each : shared_.modules) named.insert(each.code);
  std::map<ShardId, std::vector<history::NewSettings>> parts;
  for (const auto& [id, settings] : settings_) {
    std::vector<Stretch>& stretches = parts[stored_->placements[id].shard].emplace_back(settings).stretches;
    if (const auto rebind = rebinds_.find(id); rebind != rebinds_.end() && trial_) {
      add_trial(stretches, {edition.version, from, edition.shared.trial_until, rebind->second});
    } else if (rebind != rebinds_.end()) {
      add_confirmed(stretches, {edition.version, from, forever, rebind->second});
    }
    for (const Stretch& stretch : stretches) {
      if (stretch.binding) named.insert(stretch.binding->module);
    }
  }
  std::erase_if(edition.shared.digests, [&](const CodeDigest& each) { return !named.contains(each.code); });
  std::size_t bytes = 0;
  for (auto& [shard, settings] : parts) {
    std::ranges::sort(settings, {}, &history::NewSettings::federate);
    bytes += edition.parts.emplace_back(shard, order::pack_settings(settings)).packed.size();
  }
  if (bytes > history::most_edition_bytes) {
    throw Error(
        "the settings that differ from the stored plan would take {} bytes when compressed, and the limit is "
        "{} MiB. `tagwarden change` stores a new plan",
        bytes, history::most_edition_bytes >> 20U);
  }
  return edition;
}

}  // namespace tw::apply
