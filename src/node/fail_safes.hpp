#pragma once

// A shard makes a sink when it first has a message for it, and drops it with its leadership. A fail-safe must
// work when there is neither. So the node makes such sinks itself before it opens any log, keeps them until
// it exits, and lends them to the shard through the catalog.

#include <map>
#include <optional>
#include <vector>

#include "model/shard_spec.hpp"
#include "node/side_trap.hpp"
#include "tagwarden/client_watchdog.hpp"

namespace tw::node {

/// Watches the sinks that are pinned to this node and have a command period.
class FailSafes {
 public:
  /// Throws Error if one of them cannot be opened.
  FailSafes(const std::vector<ShardSpec>& shards, abi::Catalog catalog, NodeId self, bool realtime,
            containment::Legacy& legacy, Overseer& overseer);
  /// Fires every fail-safe, since no more commands will come.
  ~FailSafes();
  FailSafes(const FailSafes&) = delete;
  FailSafes& operator=(const FailSafes&) = delete;

  /// The catalog for the node's workers.
  [[nodiscard]] const abi::Catalog& catalog() const { return catalog_; }

 private:
  class LentSink;
  class LendingType;

  struct Watched {
    std::string name;
    FederateId id = 0;
    std::unique_ptr<abi::Instance> sink;
  };

  void fire(std::size_t device);

  abi::Catalog catalog_;
  std::vector<Watched> watched_;
  std::map<std::string, std::size_t, std::less<>> devices_;  // Positions in `watched_`, by name.
  std::optional<Watchdog> watchdog_;
};

}  // namespace tw::node
