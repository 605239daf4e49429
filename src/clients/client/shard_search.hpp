#pragma once

#include "client/alarm.hpp"
#include "client/connection.hpp"

namespace tw::client {

/// Looks for a shard none of whose known copies leads, since all of them may have moved. It asks one node at
/// a time, outward from where they were, and puts what it hears in the topology.
class ShardSearch {
 public:
  ShardSearch(boost::asio::io_context& io, const Topology& topology, ShardId shard)
      : io_(io), topology_(topology), shard_(shard) {}

  /// Call it often while the shard has no leader.
  void go_on();
  void end() {
    connection_.reset();
    asked_ = 0;
  }

 private:
  boost::asio::io_context& io_;
  const Topology& topology_;
  ShardId shard_;
  std::unique_ptr<Connection> connection_;
  std::size_t asked_ = 0;
  Instant next_at_{};
};

}  // namespace tw::client
