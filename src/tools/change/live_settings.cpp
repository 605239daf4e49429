#include "change/live_settings.hpp"

#include <map>
#include <set>

#include "base/error.hpp"
#include "order/settings.hpp"

namespace tw::change {

namespace {

/// The planner chose each federate's thread by the budgets, and the metrics file it under its tightest.
bool may_take_budgets(const Lineage& lineage) {
  for (FederateId is = 0; is < lineage.after.size(); ++is) {
    const FederateId was = lineage.predecessor(is);
    if (was == none || lineage.before.federate(was).budget != lineage.after.federate(is).budget ||
        (lineage.after.shard(is).realtime && !lineage.before.shard(was).realtime))
      return false;
  }
  return std::ranges::equal(lineage.before.plan().budgets, lineage.after.plan().budgets, {}, &Budget::name,
                            &Budget::name);
}

using Outputs = std::set<std::pair<ShardId, Channel>>;

/// None unless the earlier plan has that output too.
std::optional<Outputs::value_type> earlier_output(const Lineage& lineage, Outlet outlet) {
  const FederateId was = lineage.predecessor(outlet.federate);
  if (was == none) return std::nullopt;
  const std::vector<OutputSpec>& outputs = lineage.before.federate(was).outputs;
  if (outlet.output >= outputs.size() || outlet.slot >= outputs[outlet.output].width) return std::nullopt;
  return {{lineage.before.shard(was).id, outputs[outlet.output].first_channel + outlet.slot}};
}

/// Durable subscribers come, go and get other allowances. One that stays keeps its outputs.
void take_subscribers(const Lineage& lineage, Plan& plan) {
  std::map<std::string, std::pair<Allowance, Outputs>> wanted;
  for (const ShardSpec& shard : lineage.after.plan().shards) {
    for (const SubscriberSpec& each : shard.subscribers) {
      const auto output = earlier_output(lineage, lineage.after.outlet(shard.id, each.channel));
      if (!output) return;
      wanted[each.name].first = each.allowance;
      wanted[each.name].second.insert(*output);
    }
  }
  std::set<std::string> staying;
  for (ShardSpec& shard : plan.shards) {
    std::erase_if(shard.subscribers, [&](const SubscriberSpec& each) { return !wanted.contains(each.name); });
    for (SubscriberSpec& each : shard.subscribers)
      each.allowance = wanted[*staying.insert(each.name).first].first;
  }
  for (const auto& [name, subscriber] : wanted) {
    if (staying.contains(name)) continue;
    for (const auto& [shard, channel] : subscriber.second)
      plan.shards[shard].subscribers.push_back({name, channel, subscriber.first});
  }
}

}  // namespace

void take_live_settings(const Lineage& lineage, Plan& plan) {
  const Plan& after = lineage.after.plan();
  take_subscribers(lineage, plan);
  if (may_take_budgets(lineage)) {
    for (std::size_t budget = 0; budget < plan.budgets.size(); ++budget)
      plan.budgets[budget].within = after.budgets[budget].within;
  }
  for (ShardSpec& shard : plan.shards) {
    shard.retention.replay_window = after.shards.front().retention.replay_window;
    shard.retention.least_window = after.shards.front().retention.least_window;
    shard.retention.incidents = after.shards.front().retention.incidents;
    shard.retention.black_box = after.shards.front().retention.black_box;
    shard.retention.quota_bytes = after.shards.front().retention.quota_bytes;
    for (FederateSpec& federate : shard.federates) {
      const FederateId is = lineage.successor(federate.id);
      if (is == none) continue;
      const FederateSpec& wanted = lineage.after.federate(is);
      if (order::has_schedule(shard, federate)) federate.params = wanted.params;
      if (federate.seat && !federate.is_in_pool()) federate.seat->is_spare = wanted.is_spare();
      federate.latest_start = wanted.latest_start;
      if (order::may_replace_live(federate.maxwait, wanted.maxwait)) federate.maxwait = wanted.maxwait;
    }
  }
}

Plan with_edition(Plan plan, const history::Edition& edition) {
  order::take_edition(plan, edition);
  return plan;
}

history::Edition latest_edition(std::span<const SavedShard> copies) {
  const auto rank = [](const SavedShard& copy) { return std::pair{copy.tables.edition.version, copy.term}; };
  return copies.empty() ? history::Edition{} : std::ranges::max_element(copies, {}, rank)->tables.edition;
}

history::Edition latest_edition(const Plan& plan, std::span<const folder::FolderView> folders) {
  const ShardId decider = decider_among(plan.shards);
  std::vector<SavedShard> copies;
  for (const folder::FolderView& folder : folders) {
    if (std::ranges::count(folder.shard_ids(), decider) == 0) continue;
    try {
      storage::LogReader log = folder.read_log(decider);
      SavedShard copy{decider, log.last_term()};
      copy.tables.edition = read_edition(std::move(log));
      copies.push_back(std::move(copy));
    } catch (const std::exception&) {
      continue;  // A copy that is damaged or behind is mended from the others.
    }
  }
  return latest_edition(copies);
}

}  // namespace tw::change
