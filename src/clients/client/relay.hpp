#pragma once

#include "client/port_type.hpp"
#include "protocol/client_messages.hpp"
#include "tagwarden/client_publisher.hpp"

namespace tw::client {

/// What a port takes.
struct PortRange {
  Tag first;
  Time latest{};
  std::vector<std::uint32_t> dicts;  // Where in its schema it refuses one key twice.
  std::uint32_t known_ids = 0;
  std::vector<history::Sequence> jumped;
};

/// A publisher that passes another system's messages to one shard. That shard is the home of its session, so
/// it needs no other, and relays of one name to different shards do not evict each other.
class Relay : public Publisher {
 public:
  struct LeftOut {
    std::uint64_t expired = 0;
    std::uint64_t repeated = 0;
  };

  /// Handles count from 0, in the order of these calls.
  virtual void add_port(const RawPort& port, std::uint32_t federate, std::shared_ptr<PortType> type) = 0;
  /// A change that gives any of those names another number fails the publisher.
  virtual std::shared_ptr<Enumerators> enumerators_of(const RawPort& port) = 0;
  /// Lets it finish its work after a change, with no session, on whichever shards then have its ports. It
  /// counts as made at the boot time `since`, so that its successor evicts no later relay.
  virtual void outlast_changes(Duration since) = 0;
  virtual std::vector<PortRange> ranges_of(std::span<const RawPort> ports) = 0;

  /// A message that the shard leaves out for those terms counts as saved.
  virtual std::uint64_t relay(const RawPort& port, const Outgoing& message,
                              const protocol::Relayed& terms) = 0;
  /// Since the last call. It misses those whose answer was lost with a connection.
  virtual LeftOut take_left_out() = 0;

  /// What earlier relays of the session saved here, on whichever ports.
  virtual history::PortCount all_saved_earlier() = 0;
  /// What an earlier relay of the session gave to `save_queues`.
  virtual std::vector<history::BrokerQueue> earlier_queues() = 0;
  virtual void save_queues(const std::vector<history::BrokerQueue>& queues) = 0;
  virtual std::optional<history::Bookmark> bookmark_on(const RawPort& port) = 0;
};

}  // namespace tw::client
