#include "model/complete_readers.hpp"

namespace tw {

std::vector<const FederateSpec*> find_complete_readers(const Plan& plan) {
  std::vector<const FederateSpec*> readers(plan.placements.size());
  std::vector<std::vector<FederateId>> senders;  // By shard.
  std::vector<FederateId> unexplored;
  for (const ShardSpec& shard : plan.shards) {
    senders.push_back(shard.senders_by_channel());
    for (const FederateSpec& federate : shard.federates) {
      if (!federate.complete) continue;
      readers[federate.id] = &federate;
      unexplored.push_back(federate.id);
    }
  }
  while (!unexplored.empty()) {
    const FederateId id = unexplored.back();
    unexplored.pop_back();
    const auto [shard, position] = plan.placements[id];
    for (const InputSpec& input : plan.shards[shard].federates[position].inputs) {
      const FederateId sender = senders[shard][input.channel];
      if (readers[sender] != nullptr) continue;
      readers[sender] = readers[id];
      unexplored.push_back(sender);
    }
  }
  return readers;
}

}  // namespace tw
