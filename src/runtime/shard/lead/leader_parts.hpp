#pragma once

#include "order/engine.hpp"
#include "protocol/client_messages.hpp"
#include "shard/lead/commit_gate.hpp"
#include "shard/recover/tables.hpp"
#include "shard/worker/environment.hpp"
#include "shard/worker/long_work.hpp"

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
  LongWork& long_work;

  /// Runs `action` once an entry that is written after this call is committed, even if the shard is idle.
  void after_fresh_commit(std::function<void()> action) const {
    engine.note(tables.stops);  // Any record that changes nothing would do.
    gate.after_commit(std::move(action));
  }

  void reply_after_commit(ClientId client, protocol::Reply answer) const {
    gate.after_commit(
        [&network = network, client, answer = std::move(answer)] { reply(network, client, answer); });
  }
};

}  // namespace tw::shard
