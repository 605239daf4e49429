#include "plan/spare.hpp"

#include <algorithm>

#include "plan/loops.hpp"
#include "plan/paths.hpp"

namespace tw::plan {
namespace {

/// The margins took that much from each derived maxwait. A federate with a range is in charge of its own.
void grant_grace(const Topology& topology, const Slack& bare, Plan& plan) {
  for (ShardSpec& shard : plan.shards) {
    for (FederateSpec& spec : shard.federates) {
      const FederateDecl& federate = topology.federate(spec.id);
      if (federate.auto_maxwait && federate.maxwait.least == forever)
        spec.grace = std::max(bare.latest(bare.waiting_phase(spec.id)) - spec.maxwait.initial, Duration{});
    }
  }
}

}  // namespace

void share_spare_time(const Slack& slack, Plan& plan) {
  const Topology& topology = slack.precedence().topology;
  grant_grace(topology, slack, plan);
  Paths paths{slack};
  Duration spare = forever;
  for (PhaseId phase = 0; phase < topology.phases(); ++phase) {
    if (slack.budget(phase) == none) continue;
    spare = std::min(spare, std::max(slack.latest(phase), Duration{}) / (paths.from(phase).hops + 1));
  }
  // Nothing says how late the senders of such a federate may be.
  for (FederateId id = 0; id < topology.size(); ++id) {
    if (topology.federate(id).maxwait.least != forever && slack.budget(slack.waiting_phase(id)) == none)
      return;
  }
  for (ShardSpec& shard : plan.shards) {
    // Nor how often a loop goes round, and each round would spend it again.
    shard.spare = shard.realtime && spare != forever && !shares_loop(shard) ? spare : Duration{};
  }
}

}  // namespace tw::plan
