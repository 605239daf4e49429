#pragma once

#include <set>

#include "tagwarden/client.hpp"

namespace tw::client {

/// A subscription that begins on each shard by itself, so that one which is down holds up no other.
class PiecemealSubscription : public Subscription {
 public:
  /// Whether it has begun on every shard. Throws ClientError if one has refused to begin.
  [[nodiscard]] virtual bool has_begun() const = 0;
};

class Piecemeal {
 public:
  /// Returns once it has begun on any shard.
  static std::unique_ptr<PiecemealSubscription> subscribe(Client& client, const std::string& pattern);
  /// The sources whose messages come once they are saved, which may be long before their tags.
  static std::set<std::string> tagged_by_clients(Client& client, const std::string& pattern);
  /// The ports as a publisher finds them, but with no handles. It opens no session, and waits for no shard.
  static std::vector<RawPort> ingress_ports(Client& client, const std::string& pattern);
  /// The earliest that the nodes' time can be.
  static Time earliest_time(Client& client);
};

}  // namespace tw::client
