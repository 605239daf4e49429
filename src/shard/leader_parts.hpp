#pragma once

#include "order/engine.hpp"
#include "protocol/client_messages.hpp"
#include "shard/commit_gate.hpp"
#include "shard/environment.hpp"
#include "shard/tables.hpp"

namespace tw::shard {

inline void reply(Network& network, ClientId client, const protocol::Reply& reply) {
  network.send(client, to_bytes(reply));
}

/// What the parts of a leader share.
struct LeaderParts {
  const ShardSpec& spec;
  order::State& state;
  Tables& tables;
  order::Engine& engine;
  CommitGate& gate;
  storage::Log& log;
  Network& network;
  Observer& observer;

  void reply_after_commit(ClientId client, protocol::Reply answer) const {
    gate.after_commit(
        [&network = network, client, answer = std::move(answer)] { reply(network, client, answer); });
  }
};

}  // namespace tw::shard
