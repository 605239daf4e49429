#pragma once

#include <functional>
#include <map>

#include "directory/directory.hpp"
#include "protocol/permit.hpp"
#include "trust/credentials.hpp"

namespace tw::node {

using SharedPermit = std::shared_ptr<const protocol::Permit>;
/// One caller's, on any shard. Any thread may call it.
using PermitOf = std::function<SharedPermit(ShardId)>;

/// The permit of a caller whose grants name no port, so that it needs no plan. Otherwise null.
/// `peer` is null on a node without certificates.
SharedPermit simple_permit(const trust::Peer* peer);

/// Turns the patterns in certificates into the numbers that shards go by. Use it from one thread.
class Permits {
 public:
  /// `warn` hears of each pattern that names nothing. Such a pattern allows nothing.
  Permits(directory::Directory& directory, std::function<void(const std::string&)> warn)
      : directory_(directory), warn_(std::move(warn)) {}

  PermitOf find(const trust::Peer& peer);

 private:
  using ByShard = std::map<ShardId, protocol::Permit>;

  ByShard resolve(const trust::Peer& peer);
  std::vector<protocol::PortEntry> ports_named(const std::vector<std::string>& patterns,
                                               const trust::Peer& peer);

  directory::Directory& directory_;
  std::function<void(const std::string&)> warn_;
  std::map<std::string, std::shared_ptr<const ByShard>> known_;  // By the certificate's fingerprint.
};

}  // namespace tw::node
