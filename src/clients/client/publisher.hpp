#pragma once

#include "client/hub.hpp"
#include "client/relay.hpp"

namespace tw::client {

std::string unique_session_name();

/// Throws ClientError if there is no such pool.
ShardId shard_of_pool(const std::vector<protocol::ShardEntry>& shards, const std::string& pool);

std::unique_ptr<Publisher> make_publisher(std::shared_ptr<Hub> hub, PublisherOptions options);
std::unique_ptr<Relay> make_relay(std::shared_ptr<Hub> hub, ShardId shard, PublisherOptions options);

}  // namespace tw::client
