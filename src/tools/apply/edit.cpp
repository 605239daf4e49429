#include "apply/edit.hpp"

#include <fmt/format.h>

#include <cmath>
#include <ranges>

#include "apply/billing.hpp"
#include "apply/subscribers.hpp"
#include "base/text.hpp"
#include "change/params.hpp"
#include "model/member_name.hpp"
#include "order/settings.hpp"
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

Edit::Edit(const Plan& stored, const InForce& in_force, const Plan& wanted, Code code)
    : stored_(&stored), in_force_(in_force.edition), code_(std::move(code)), billing_(find_billing(stored)) {
  Draft draft{stored, in_force_};
  compare(wanted, draft.shared());
  for (const auto [shard, position] : stored.placements) {
    const FederateSpec& federate = wanted.shards[shard].federates[position];
    compare(draft.settings_of(federate.id), in_force.bindings.at(federate.id), federate);
  }
  if (std::ranges::none_of(triable_,
                           [&](FederateId id) { return std::ranges::binary_search(with_new_code_, id); }))
    triable_.clear();
  if (const std::size_t on_trial = draft.end_trials(); on_trial > 0)
    differences_.push_back({"an earlier apply", "trial", fmt::format("in {} members", on_trial), "ended"});
  std::ignore = confirmation().edition(0, {});
}

void Edit::compare(const history::NewSettings& now, const history::Binding& binding,
                   const FederateSpec& wanted) {
  const FederateId id = wanted.id;
  const ShardSpec& shard = stored_->shards[stored_->placements[id].shard];
  const FederateSpec& planned = shard.federates[now.federate];
  const abi::TypeInfo& type = shard.types[planned.type];
  const std::size_t earlier = differences_.size();
  const bool is_idle = planned.is_spare() && now.in_use_since == 0;
  Change change{wanted.maxwait, wanted.latest_start, is_idle && !wanted.is_spare()};
  if (change.begins) differences_.push_back({wanted.name, "spare", "true", "false"});

  const Bytes& params = binding.params_or(planned.params);
  if (params != wanted.params) {
    for (auto& [setting, before, after] : change::params_differences(type.params, params, wanted.params)) {
      differences_.push_back({wanted.name, std::move(setting), std::move(before), std::move(after),
                              billing_[id] && !change.begins});
    }
  }
  const CodeId filed = module_of(code_.modules, type.name);
  const CodeId module = filed == unknown_code ? binding.module : filed;
  if (module != binding.module) replacements_.emplace(binding.module, module);
  if (module != binding.module || params != wanted.params) {
    altered_.push_back(id);
    if (order::has_schedule(shard, planned)) {
      change.binding = history::Binding::of(module, wanted.params, planned.params);
      if (module != binding.module) with_new_code_.push_back(id);
      if (!billing_[id] && !is_idle) triable_.push_back(id);
    }
  }

  if (to_bytes(now.maxwait) != to_bytes(wanted.maxwait))
    differences_.push_back({wanted.name, "maxwait", maxwait_text(now.maxwait), maxwait_text(wanted.maxwait)});
  // The last is the planner's own figure, by which a shard paces itself. It goes along with other edits.
  if (change.binding || differences_.size() > earlier || now.latest_start != wanted.latest_start)
    changes_[id] = std::move(change);
}

void Edit::compare(const Plan& wanted, const history::SharedSettings& before) {
  history::SharedSettings shared = order::shared_settings_of(wanted);
  const auto note = [this](std::string name, const char* setting, std::string old, std::string now) {
    if (old != now) differences_.push_back({std::move(name), setting, std::move(old), std::move(now)});
  };
  const auto size_text = [](std::uint64_t bytes) { return fmt::format("{}MiB", std::ldexp(bytes, -20)); };
  const auto window_of = [](const history::SharedSettings& settings) {
    return (settings.least_window < settings.replay_window ? "up to " : "") + to_text(settings.replay_window);
  };
  note("retention", "replay_window", window_of(before), window_of(shared));
  note("retention", "incidents", to_text(before.incidents), to_text(shared.incidents));
  note("retention", "quota", size_text(before.quota_bytes), size_text(shared.quota_bytes));
  const BlackBoxSpec& old = before.black_box;
  const BlackBoxSpec& now = shared.black_box;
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
         to_text(shared.budgets[at]));
  }
  SubscriberEdits subscribers = edit_subscribers(*stored_, before.subscribers, wanted);
  shared.subscribers = std::move(subscribers.edits);
  std::ranges::move(subscribers.differences, std::back_inserter(differences_));
  shared.modules = code_.modules.empty() ? before.modules : code_.modules;
  shared_ = std::move(shared);
  concerns_all_ = !differences_.empty();
}

Draft Edit::draft_on(const history::Edition& last) const {
  Draft draft{*stored_, last};
  if (last.version == in_force_.version) draft.end_trials();
  draft.add_digests(code_.digests);
  return draft;
}

Draft Edit::trial(const history::Edition& last, const std::vector<FederateId>& members,
                  Duration length) const {
  Draft draft = draft_on(last);
  for (const FederateId id : members) draft.try_out(id, *changes_.at(id).binding, length);
  return draft;
}

Draft Edit::confirmation(const history::Edition& last) const {
  Draft draft = draft_on(last);
  if (differences_.empty() && replacements_.empty()) return draft;
  draft.share(shared_, concerns_all_ || !replacements_.empty());
  for (const auto& [id, change] : changes_) {
    history::NewSettings& settings = draft.alter(id);
    settings.maxwait = change.maxwait;
    settings.latest_start = change.latest_start;
    if (change.begins) settings.in_use_since = settings.version;
    if (!change.binding) continue;
    change.begins ? draft.bind_spare(id, *change.binding) : draft.confirm(id, *change.binding, billing_[id]);
  }
  return draft;
}

Draft Edit::way_back(const history::Edition& last) const {
  Draft draft{*stored_, last};
  draft.end_trials();
  return draft;
}

std::vector<std::string> try_params(const Edit& edit, const Plan& wanted, const abi::Catalog& code) {
  std::vector<std::string> failures;
  std::set<std::string_view> failed;
  for (const FederateId id : edit.altered()) {
    const Placement place = wanted.placements[id];
    const ShardSpec& shard = wanted.shards[place.shard];
    const FederateSpec& federate = shard.federates[place.federate];
    const std::string& type = shard.types[federate.type].name;
    // Making a sink would open it.
    if (shard.types[federate.type].kind != abi::Kind::federate || failed.contains(type)) continue;
    const auto failure =
        order::attempt(id, [&] { order::instantiate(shard, place.federate, *code.find(type)); });
    if (!failure) continue;
    failed.insert(type);
    failures.push_back(
        fmt::format("{} does not start with those params: {}", federate.name, failure->reason));
  }
  return failures;
}

std::vector<std::string> find_unfit_states(const Edit& edit, const Plan& stored, const InForce& in_force,
                                           const abi::Catalog& code, bool has_trials) {
  std::map<std::string, bool> is_tried;  // By type.
  for (const FederateId id : edit.with_new_code())
    is_tried[type_of(stored, id).name] |= has_trials && std::ranges::binary_search(edit.triable(), id);
  std::map<std::string, std::string> obstacles;
  for (const auto& [type, earlier] : in_force.state_facts) {
    if (!is_tried.contains(type) || about_state(earlier).empty()) continue;
    const Facts& next = facts_of(*code.find(type));
    if (const auto found = contradiction(about_state(earlier), about_state(next))) {
      obstacles[type] = fmt::format(
          "the new code of {} cannot take its state over: {}. Raise its state_version, write a migration, "
          "and "
          "give --stop",
          type, *found);
      continue;
    }
    const Facts added = beyond(earlier, next);
    for (const Fact& fact : about_state(added)) {
      if (!is_tried[type] || !fact.subject.ends_with('>')) continue;
      obstacles[type] = fmt::format(
          "a variant in the state of {} gains the alternative {}, which the earlier code could not take back "
          "from a trial. Give --trial 0s",
          type, fact.subject);
    }
  }
  const auto all = std::views::values(obstacles);
  return {all.begin(), all.end()};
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
    const std::string values =
        first->before.empty() && first->after.empty()
            ? ""
            : fmt::format(" {} -> {}", shortened(first->before), shortened(first->after));
    lines.push_back(fmt::format("{}{}: {}{}{}", first->name,
                                count == 1 ? "" : fmt::format(" and {} more", count - 1), first->setting,
                                values, first->at_common_tag ? ", at one tag" : ""));
  }
  return lines;
}

}  // namespace tw::apply
