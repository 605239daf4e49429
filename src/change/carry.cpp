#include "change/carry.hpp"

#include <set>

#include "change/compare.hpp"
#include "change/crossing.hpp"
#include "change/moved_rows.hpp"
#include "config/select.hpp"
#include "folder/pack.hpp"

namespace tw::change {
namespace {

std::set<std::string> expand(const Atlas& before, const std::vector<std::string>& patterns,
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

/// The plan's own may be from before new code, or from a release that had none.
Plan with_facts_of_last_code(Plan plan, const std::vector<SavedShard>& copies) {
  for (const SavedShard& copy : copies) {
    ShardSpec& shard = plan.shards.at(copy.id);
    shard.facts.resize(shard.types.size());
    for (std::size_t type = 0; type < copy.facts.size(); ++type) {
      Facts& facts = shard.facts.at(type);
      if (shard.types[type].kind != abi::Kind::federate) {
        facts = with_other_subjects(facts, copy.facts[type]);  // A node may have missed a version.
      } else if (!copy.facts[type].empty()) {
        facts = copy.facts[type];
      }
    }
  }
  return plan;
}

}  // namespace

Carried carry(const Plan& stored, std::vector<SavedShard> copies, const Plan& after, const abi::Catalog& code,
              const Drops& drops, Shelf& shelf) {
  const Plan before = with_facts_of_last_code(stored, copies);
  const Atlas old_atlas{before};
  const Atlas new_atlas{after};
  const std::set<std::string> states = expand(old_atlas, drops.state, false);
  const std::set<std::string> messages = expand(old_atlas, drops.messages, true);
  Carried carried;
  Review& review = carried.review;
  const Lineage lineage{old_atlas, new_atlas};
  review.obstacles = find_moved_rows(lineage);
  if (review.refused()) return carried;
  review.edits = compare(lineage, Purpose::change);
  if (review.edits.empty() && folder::fingerprint(before) == folder::fingerprint(after)) return carried;
  if (review.edits.empty())
    review.edits.push_back({"settings changed", "the federation", "its order or its shards"});

  Standstill still = settle(old_atlas, std::move(copies));
  review.stop = still.stop;
  review.unclean = std::move(still.obstacles);
  if (!review.unclean.empty()) return carried;

  std::vector<Inheritance> heirs(after.shards.size());
  const Crossing crossing{
      old_atlas, new_atlas, still, heirs, review, lineage, expand(old_atlas, drops.slots, false)};
  carry_federates(crossing, code, shelf);
  carry_inputs(crossing);
  carry_clients(crossing);
  guard_complete_federates(crossing);
  for (Loss& loss : review.losses)
    loss.allowed = (loss.what == Saved::state ? states : messages).contains(loss.name);
  if (review.refused()) return carried;
  for (const ShardSpec& shard : after.shards)
    carried.seeds.push_back(make_seed(shard, std::move(heirs[shard.id]), still.stop));
  return carried;
}

}  // namespace tw::change
