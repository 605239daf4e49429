#include "apply/edit.hpp"

#include <fmt/format.h>

#include <cmath>
#include <numeric>
#include <ranges>
#include <set>

#include "apply/stages.hpp"
#include "base/error.hpp"
#include "base/text.hpp"
#include "change/params.hpp"
#include "config/select.hpp"
#include "model/member_name.hpp"
#include "order/settings.hpp"
#include "plan/lookup.hpp"
#include "tagwarden/codec.hpp"

namespace tw::apply {
namespace {

std::string maxwait_text(const Maxwait& maxwait) {
  if (maxwait.is_derived()) return fmt::format("auto ({})", to_text(maxwait.initial));
  if (maxwait.least == maxwait.most) return to_text(maxwait.initial);
  return fmt::format("{} ({} to {})", to_text(maxwait.initial), to_text(maxwait.least),
                     to_text(maxwait.most));
}

std::string shortened(const std::string& text) {
  constexpr std::size_t most = 60;
  return text.size() <= most ? text : text.substr(0, most) + "...";
}

}  // namespace

Edit::Edit(const Plan& stored, const history::Edition& in_force, const Plan& wanted,
           const std::vector<std::string>& backlog)
    : based_on_(in_force.version),
      last_common_tag_(in_force.last_common_tag),
      shared_(order::shared_settings_of(wanted)),
      takes_backlog_(with_later_stages(stored, config::select_any(plan::federate_names(stored), backlog))),
      takes_common_tags_(find_takers_of_common_tags(stored)) {
  shared_.code = in_force.shared.code;
  compare(wanted, based_on_ == 0 ? order::shared_settings_of(stored) : in_force.shared);
  const bool concerns_all = !differences_.empty();
  for (const history::EditionPart& part : in_force.parts) {
    for (history::NewSettings& each : order::unpack_settings(stored.shards.at(part.shard), part.packed))
      settings_[part.shard][each.federate] = std::move(each);
  }
  for (const auto [shard, federate] : stored.placements) {
    const FederateSpec& planned = stored.shards[shard].federates[federate];
    const auto part = settings_.find(shard);
    const bool has_own = part != settings_.end() && part->second.contains(federate);
    // Only its shard knows of the common tags that a change has carried over, and `forever` leaves those.
    compare(stored.shards[shard],
            has_own ? part->second[federate]
                    : history::NewSettings{federate, 0, planned.maxwait, planned.params, forever,
                                           planned.latest_start},
            wanted.shards[shard].federates[federate], takes_common_tags_[planned.id],
            takes_backlog_[planned.id]);
  }
  for (const ShardSpec& shard : stored.shards) {
    if (concerns_all || settings_.contains(shard.id)) shards_.push_back(shard.id);
  }
  common_ = common_params_;
  const std::size_t on_trial = shared_.code.tried_on.size();
  if (on_trial > 0)
    differences_.push_back({"an earlier apply", "trial", fmt::format("in {} members", on_trial), "ended"});
  shared_.code.end_trial();
  if (on_trial > 0 || !backlog.empty()) set_code(stored, shared_.code, {});
  std::ignore = edition(0, forever);
}

void Edit::set_code(const Plan& stored, history::AppliedCode code, const std::vector<FederateId>& changing) {
  for (const FederateId id : changing) {
    const auto [shard, federate] = stored.placements[id];
    if (!takes_backlog_[id] && takes_common_tags_[id]) common_[shard].push_back(federate);
  }
  code.for_backlog.clear();
  for (FederateId id = 0; id < takes_backlog_.size(); ++id) {
    if (takes_backlog_[id]) code.for_backlog.push_back(id);
  }
  shared_.code = std::move(code);
  sets_code_ = true;
  shards_.resize(stored.shards.size());
  std::iota(shards_.begin(), shards_.end(), 0);
}

void Edit::compare(const ShardSpec& shard, history::NewSettings now, const FederateSpec& wanted,
                   bool takes_common_tags, bool takes_backlog) {
  const std::size_t earlier = differences_.size();
  const bool is_idle = shard.federates[now.federate].is_spare() && now.in_use_since == 0;
  if (is_idle && !wanted.is_spare()) {
    differences_.push_back({wanted.name, "spare", "true", "false"});
    now.in_use_since = based_on_ + 1;
  }
  if (now.params != wanted.params) {
    const bool is_common = takes_common_tags && !is_idle && !takes_backlog &&
                           shard.types[wanted.type].kind == abi::Kind::federate;
    for (auto& [setting, before, after] :
         change::params_differences(shard.types[wanted.type].params, now.params, wanted.params))
      differences_.push_back(
          {wanted.name, std::move(setting), std::move(before), std::move(after), is_common});
    // Making a sink would open it.
    if (shard.types[wanted.type].kind == abi::Kind::federate)
      renewed_.push_back(wanted.id);
    else if (!takes_backlog)
      renewed_sinks_.insert(wanted.id);
    if (is_common) common_params_[shard.id].push_back(now.federate);
    now.params = wanted.params;
    now.from = history::at_once;
  } else if (takes_backlog && shard.types[wanted.type].kind == abi::Kind::federate) {
    const bool is_known = now.from != history::at_once && now.from != forever;
    differences_.push_back({wanted.name, "params",
                            "from " + (is_known ? to_text(now.from) : "any common tag"), "for all its work"});
    now.from = history::at_once;
  }
  if (to_bytes(now.maxwait) != to_bytes(wanted.maxwait)) {
    differences_.push_back({wanted.name, "maxwait", maxwait_text(now.maxwait), maxwait_text(wanted.maxwait)});
    now.maxwait = wanted.maxwait;
  }
  // The planner's own figure, by which a shard paces itself. It goes along with other edits, unlisted.
  if (std::exchange(now.latest_start, wanted.latest_start) == wanted.latest_start &&
      differences_.size() == earlier)
    return;
  now.version = based_on_ + 1;
  settings_[shard.id][now.federate] = now;
}

void Edit::compare(const Plan& wanted, const history::SharedSettings& before) {
  const auto note = [this](std::string name, const char* setting, std::string old, std::string now) {
    if (old != now) differences_.push_back({std::move(name), setting, std::move(old), std::move(now)});
  };
  const auto size_text = [](std::uint64_t bytes) { return fmt::format("{}MiB", std::ldexp(bytes, -20)); };
  const auto window_of = [](const history::SharedSettings& settings) {
    return (settings.least_window < settings.replay_window ? "up to " : "") + to_text(settings.replay_window);
  };
  note("retention", "replay_window", window_of(before), window_of(shared_));
  note("retention", "incidents", to_text(before.incidents), to_text(shared_.incidents));
  note("retention", "quota", size_text(before.quota_bytes), size_text(shared_.quota_bytes));
  const BlackBoxSpec& old = before.black_box;
  const BlackBoxSpec& now = shared_.black_box;
  const auto chosen_by = [](const BlackBoxSpec& box) {
    return box.federates.empty() ? "none" : fmt::to_string(fmt::join(box.federates, ", "));
  };
  note("black_box", "federates", chosen_by(old), chosen_by(now));
  note("black_box", "folder", old.folder, now.folder);
  note("black_box", "size", size_text(old.size_bytes), size_text(now.size_bytes));
  note("black_box", "keep_for", to_text(old.keep_for), to_text(now.keep_for));
  note("black_box", "around", to_text(old.around), to_text(now.around));
  for (std::size_t at = 0; at < wanted.budgets.size(); ++at) {
    note("budget." + wanted.budgets[at].name, "within", to_text(before.budgets.at(at)),
         to_text(shared_.budgets[at]));
  }
}

std::vector<FederateId> Edit::sinks_ahead_of_billing(const Plan& stored,
                                                     const std::vector<FederateId>& with_new_code) const {
  if (renewed_sinks_.empty()) return {};
  std::vector<FederateId> altered = renewed_;
  altered.insert(altered.end(), with_new_code.begin(), with_new_code.end());
  std::erase_if(altered, [&](FederateId id) { return takes_backlog_[id] || !takes_common_tags_[id]; });
  std::vector<FederateId> sinks = find_sinks_after(stored, std::move(altered));
  std::erase_if(sinks, [&](FederateId id) { return !renewed_sinks_.contains(id); });
  return sinks;
}

std::optional<std::pair<FederateId, FederateId>> Edit::find_stage_behind(
    const Plan& stored, const std::vector<FederateId>& senders) const {
  if (senders.empty() || common_params_.empty()) return std::nullopt;
  const change::Atlas atlas{stored};
  for (const FederateId sender : senders) {
    if (takes_backlog_[sender]) continue;
    const std::vector<bool> is_after = atlas.descendants(atlas.receivers(sender));
    for (const auto& [shard, federates] : common_params_) {
      for (const std::uint32_t federate : federates) {
        if (const FederateId id = stored.shards[shard].federates[federate].id; is_after[id])
          return std::pair{sender, id};
      }
    }
  }
  return std::nullopt;
}

history::Edition Edit::edition(std::uint64_t author, Time from) const {
  history::Edition edition{based_on_ + 1, author, {}, shared_, common_.empty() ? last_common_tag_ : from};
  if (sets_code_) edition.shared.code.from = from;
  std::size_t bytes = 0;
  for (auto [shard, settings] : settings_) {
    if (const auto common = common_params_.find(shard); common != common_params_.end()) {
      for (const std::uint32_t federate : common->second) settings[federate].from = from;
    }
    const auto all = std::views::values(settings);
    edition.parts.push_back({shard, order::pack_settings({all.begin(), all.end()})});
    bytes += edition.parts.back().packed.size();
  }
  if (bytes > history::most_edition_bytes) {
    throw Error(
        "the settings that differ from the stored plan would take {} bytes when compressed, and the limit is "
        "{} "
        "MiB. `tagwarden change` stores a new plan",
        bytes, history::most_edition_bytes >> 20U);
  }
  return edition;
}

std::vector<std::string> try_params(const Edit& edit, const Plan& wanted, const abi::Catalog& code) {
  std::vector<std::string> failures;
  std::set<std::string_view> failed;
  for (const FederateId id : edit.renewed()) {
    const Placement place = wanted.placements[id];
    const ShardSpec& shard = wanted.shards[place.shard];
    const FederateSpec& federate = shard.federates[place.federate];
    const std::string& type = shard.types[federate.type].name;
    if (failed.contains(type)) continue;
    const auto failure =
        order::attempt(id, [&] { order::instantiate(shard, place.federate, *code.find(type)); });
    if (!failure) continue;
    failed.insert(type);
    failures.push_back(
        fmt::format("{} does not start with those params: {}", federate.name, failure->reason));
  }
  return failures;
}

std::vector<std::string> summarize(const std::vector<Difference>& differences) {
  using Key = std::tuple<std::string_view, std::string_view, std::string_view, std::string_view, bool>;
  std::map<Key, std::size_t> places;
  std::vector<std::pair<const Difference*, std::size_t>> groups;
  for (const Difference& each : differences) {
    const Key key{bank_of(each.name), each.setting, each.before, each.after, each.at_common_tag};
    const auto [place, is_new] = places.try_emplace(key, groups.size());
    if (is_new) groups.emplace_back(&each, 0);
    ++groups[place->second].second;
  }
  std::vector<std::string> lines;
  lines.reserve(groups.size());
  for (const auto& [first, count] : groups) {
    lines.push_back(fmt::format("{}{}: {} {} -> {}{}", first->name,
                                count == 1 ? "" : fmt::format(" and {} more", count - 1), first->setting,
                                shortened(first->before), shortened(first->after),
                                first->at_common_tag ? ", at one tag" : ""));
  }
  return lines;
}

}  // namespace tw::apply
