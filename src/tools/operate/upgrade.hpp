#pragma once

// Nodes go to another version of Tagwarden one at a time, and can come back the same way while the level
// stays. Raising the level ends that.

#include "operate/drain.hpp"

namespace tw::operate {

struct UpgradePlan {
  struct Step {
    std::string node;
    Build from;
    Build to;
  };

  std::vector<Step> steps;          // For the nodes whose program has been replaced.
  std::vector<std::string> pauses;  // Of shards that stand still while one of those is away.
  std::vector<std::string> obstacles;
};

/// For those nodes, or for all. It changes nothing. Throws Error.
UpgradePlan plan_upgrade(client::Operator& federation, const std::vector<std::string>& nodes);

struct FinishResult {
  std::uint32_t level = 0;
  bool has_begun = false;  // Some node may have promised that level.
  std::vector<std::string> obstacles;
};

/// Has every node promise the highest level that they all have, and then raises the federation to it. It may
/// die at any moment, and be called again. `limit` is for the shards to log the level. Throws ClientError.
FinishResult finish_upgrade(client::Operator& federation, Duration limit, bool is_dry_run);

}  // namespace tw::operate
