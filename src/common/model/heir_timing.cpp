#include "model/heir_timing.hpp"

namespace tw {

HeirTiming heir_timing(const ShardSpec& shard) {
  using namespace std::chrono_literals;
  using Lack = HeirTiming::Lack;
  constexpr Duration election_and_replay = 100ms;
  constexpr Duration longest_wait = 30ms;  // An election follows soon after.
  constexpr Duration takeover_per_thousand = 750us;

  Duration slack = forever;
  for (const FederateSpec& federate : shard.federates) slack = std::min(slack, federate.latest_start);
  if (!shard.realtime || slack >= election_and_replay) return {Lack::not_needed, slack};
  if (shard.pinned) return {Lack::pinned, slack};
  if (shard.copies.size() < 3) return {Lack::too_few_copies, slack};
  Duration wait = std::min(slack - takeover_time(shard), longest_wait);
  if (wait < shortest_heir_wait) return {Lack::too_little_slack, slack};
  // Clients take as long again to follow. An heir that leaves them less is still far better than none.
  if (std::ranges::count(shard.types, abi::Kind::ingress, &abi::TypeInfo::kind) > 0)
    wait = std::clamp(slack - 2 * takeover_time(shard), shortest_heir_wait, wait);
  // The new leader has to get ready, and to run the oldest tick, which both take longer in a large shard.
  wait = std::max(wait - std::ssize(shard.federates) / 1000 * takeover_per_thousand, shortest_heir_wait);
  return {Lack::none, slack, wait, std::min(wait / 2, shortest_heir_wait)};
}

}  // namespace tw
