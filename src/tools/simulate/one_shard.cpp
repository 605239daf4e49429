#include "simulate/one_shard.hpp"

#include <numeric>

#include "model/answers.hpp"
#include "plan/completeness.hpp"
#include "plan/lookup.hpp"
#include "plan/ranks.hpp"
#include "plan/wiring.hpp"

namespace tw::simulate {

Plan in_one_shard(const Federation& federation, const Plan& planned) {
  const plan::Topology topology{federation};
  plan::Findings findings{federation};
  const std::vector<std::uint32_t> ranks = plan::rank_phases(topology, findings);
  std::vector<FederateId> by_rank(topology.size());
  std::iota(by_rank.begin(), by_rank.end(), 0);
  std::ranges::sort(by_rank, {}, [&](FederateId id) { return ranks[id]; });

  Plan whole{.name = planned.name, .cluster = planned.cluster, .budgets = planned.budgets};
  ShardSpec& shard =
      whole.shards.emplace_back(ShardSpec{.copies = {WorkerAddress{}},
                                          .federates = std::vector<FederateSpec>(by_rank.size()),
                                          .retention = federation.retention,
                                          .hop = planned.cluster.hop,
                                          .max_skew = planned.cluster.max_skew});
  whole.placements.resize(by_rank.size());
  std::vector<Maxwait> maxwaits(by_rank.size());
  for (std::uint32_t position = 0; const FederateId id : by_rank) {
    whole.placements[id].federate = position++;
    maxwaits[id] = plan::spec_of(planned, id).maxwait;
  }
  plan::wire_shards(topology, plan::find_loops(topology), ranks, maxwaits, whole);
  for (FederateSpec& federate : shard.federates)
    federate.latest_start = plan::spec_of(planned, federate.id).latest_start;
  plan::mark_awaited_presence(whole);
  mark_answers(whole);
  return whole;
}

}  // namespace tw::simulate
