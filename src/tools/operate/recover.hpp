#pragma once

#include <map>

#include "client/operator.hpp"

namespace tw::operate {

/// What it takes for the shards that wait for some nodes to go on without them.
struct Rescue {
  /// By node, the copies whose disks must be vouched for.
  std::map<NodeId, std::vector<ShardId>> vouches;
  /// Why each other shard that has a copy there, and no leader, would still wait.
  std::vector<std::string> beyond_help;
};

/// Throws Error if one of them is no node, or answers.
Rescue plan_rescue(const client::Survey& survey, const std::vector<std::string>& without);

/// Vouches for them, and returns which of those shards have no leader after `limit`. Throws ClientError.
std::vector<std::string> carry_out(const Rescue& rescue, client::Operator& federation, client::Survey survey,
                                   Duration limit);

}  // namespace tw::operate
