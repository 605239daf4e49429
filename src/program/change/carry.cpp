#include "change/carry.hpp"

#include <set>

#include "change/carry_context.hpp"
#include "change/compare.hpp"
#include "change/moved_rows.hpp"
#include "config/select.hpp"
#include "folder/pack.hpp"

namespace tw::change {
namespace {

std::set<std::string> expand(const PlanLookup& before, const std::vector<std::string>& patterns,
                             bool subscribers_too) {
  std::set<std::string> subscribers;
  for (const ShardSpec& shard : before.plan().shards) {
    for (const SubscriberSpec& subscriber : shard.subscribers) subscribers.insert(subscriber.name);
  }
  std::vector<std::string> federates;
  for (FederateId id = 0; id < before.size() && !patterns.empty(); ++id)
    federates.push_back(before.federate(id).name);
  std::set<std::string> names;
  for (const std::string& pattern : patterns) {
    if (pattern == "*") throw Error("what is to be dropped must be named: \"*\" will not do");
    if (subscribers_too && subscribers.contains(pattern)) {
      names.insert(pattern);
      continue;
    }
    for (const std::uint32_t id : config::select(federates, pattern)) names.insert(federates[id]);
  }
  return names;
}

}  // namespace

Carried carry(const Plan& before, std::vector<SavedShard> copies, const Plan& after, const abi::Catalog& code,
              const Drops& drops, Shelf& shelf) {
  const PlanLookup old_lookup{before};
  const PlanLookup new_lookup{after};
  const std::set<std::string> states = expand(old_lookup, drops.state, false);
  const std::set<std::string> messages = expand(old_lookup, drops.messages, true);
  Carried carried;
  Review& review = carried.review;
  const Lineage lineage{old_lookup, new_lookup};
  review.obstacles = find_moved_rows(lineage);
  if (review.refused() || folder::fingerprint(before) == folder::fingerprint(after)) return carried;
  review.edits = compare(lineage, Purpose::change);
  if (review.edits.empty())
    review.edits.push_back({"settings changed", "the federation", "its order or its shards"});

  Settled settled = settle(old_lookup, std::move(copies));
  review.stop = settled.stop;
  review.unclean = std::move(settled.obstacles);
  if (!review.unclean.empty()) return carried;

  std::vector<NewShard> new_shards(after.shards.size());
  const CarryContext context{
      old_lookup, new_lookup, settled, new_shards, review, lineage, expand(old_lookup, drops.slots, false)};
  carry_federates(context, code, shelf);
  carry_inputs(context);
  carry_clients(context);
  guard_complete_federates(context);
  for (Loss& loss : review.losses)
    loss.allowed = (loss.what == Saved::state ? states : messages).contains(loss.name);
  if (review.refused()) return carried;
  for (const ShardSpec& shard : after.shards)
    carried.seeds.push_back(make_seed(shard, std::move(new_shards[shard.id]), settled.stop));
  return carried;
}

}  // namespace tw::change
