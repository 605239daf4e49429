#pragma once

#include <list>
#include <map>

#include "protocol/directory.hpp"
#include "tagwarden/client_subscription.hpp"

namespace tw::client {

/// The outputs that a subscription reads. Each keeps its index and its address through any change.
class SourceList {
 public:
  /// Their indexes, by shard and channel.
  using Places = std::map<ShardId, std::map<std::uint32_t, std::uint32_t>>;

  /// Adds those that are new.
  void add(const protocol::Ports& found);
  /// Leaves out any that it does not have. Throws ClientError if one has another type than it had.
  [[nodiscard]] Places places_of(const protocol::Ports& found) const;

  [[nodiscard]] const std::vector<Source>& all() const { return versions_.back(); }

 private:
  std::list<std::vector<Source>> versions_{1};
  std::map<std::string, std::uint32_t> indexes_;
};

}  // namespace tw::client
