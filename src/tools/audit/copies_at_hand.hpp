#pragma once

// Whether the folders that a check was given can show all that was committed.

#include <filesystem>

#include "audit/findings.hpp"
#include "model/plan.hpp"

namespace tw::audit {

struct CopiesAtHand {
  std::set<ShardId> open_ended;  // These may have committed more than will be read.
  std::vector<std::string> caveats;
  Violations lost;
};

/// What one node's folder has of its shards.
struct Holding {
  NodeId node = 0;
  bool runs = false;
  std::vector<ShardId> shards;
  std::vector<ShardId> lacking;  // Those of them that it has no log of.
};

CopiesAtHand take_stock(const Plan& plan, const std::vector<Holding>& holdings);

/// Call it before the logs are read. Each path is a node's folder, or holds nodes' folders. Throws Error.
CopiesAtHand take_stock(const Plan& plan, const std::vector<std::filesystem::path>& paths);

/// The directory has neither a log nor the mark of a new federation's that is yet to be opened.
bool lacks_log(const std::filesystem::path& directory);

}  // namespace tw::audit
