#pragma once

#include <map>

#include "base/enumerators.hpp"
#include "client/relay.hpp"
#include "tagwarden/client.hpp"

namespace tw::client {

/// A subscription that begins on each shard by itself, so that one which is down holds up no other.
class PiecemealSubscription : public Subscription {
 public:
  /// By generation and shard.
  using Places = std::map<std::pair<std::uint32_t, ShardId>, history::Cursor>;

  /// Whether it has begun on every shard. Throws ClientError if one has refused to begin.
  [[nodiscard]] virtual bool has_begun() const = 0;
  /// It rises once the subscription has found that a change leaves its types as they were.
  [[nodiscard]] virtual std::uint32_t generation() const = 0;
  /// Where the shards have had it begin, so far.
  [[nodiscard]] virtual Places first_places() const = 0;
  /// They ask the directory again for what they lack, as those of a Relay do.
  /// For the last message taken.
  virtual std::shared_ptr<Enumerators> enumerators_of(const Source& source) = 0;
};

/// An output or an ingress port, as the directory knows it. It has no handle.
struct FoundPort {
  RawPort port;
  ShardId shard = 0;
  std::uint32_t federate = 0;
  bool is_ingress = false;
  std::string complete_reader;  // As in protocol::PortEntry.
  std::shared_ptr<PortType> type;
  std::shared_ptr<Enumerators> enumerators;
};

/// For a client that serves each shard whether or not the others run.
class Piecemeal {
 public:
  /// Ports and relays are those of the generation that a client first met. This gives one that has met the
  /// latest.
  static Client current(const Client& client);
  static bool is_outdated(const Client& client);

  /// Returns once it has begun on any shard.
  static std::unique_ptr<PiecemealSubscription> subscribe(Client& client, const SubscriptionOptions& options);
  static std::unique_ptr<Relay> relay(Client& client, ShardId shard, PublisherOptions options);

  // These wait for no shard.
  static std::vector<FoundPort> find_ports(Client& client, const std::string& pattern);
  /// Those of the first port that matches.
  static Facts facts_of(Client& client, const std::string& pattern);
  /// Those that a durable subscriber reads.
  static std::vector<FoundPort> find_source(Client& client, const std::string& durable);
};

}  // namespace tw::client
