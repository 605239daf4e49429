#pragma once

#include "order/engine.hpp"
#include "protocol/client_messages.hpp"
#include "shard/lead/commit_gate.hpp"
#include "shard/recover/tables.hpp"
#include "shard/worker/copy_context.hpp"

namespace tw::shard {

inline void reply(Network& network, ClientId client, const protocol::Reply& reply) {
  network.send(client, to_bytes(reply));
}

/// Zero if `at` has passed.
inline Duration time_until(Duration at, Duration now) {
  return at == forever ? forever : std::max(at, now) - now;
}

/// What every part of a leader may do: read the shard, add a record, quarantine a federate, and wait for a
/// commit. A part that changes anything else is given that by itself, in Leader's constructor.
class LeaderParts {
 public:
  LeaderParts(const CopyContext& context, const Tables& all_tables, order::Engine& own_engine,
              CommitGate& own_gate)
      : copy(context),
        spec(context.spec),
        log(context.log),
        network(context.network),
        observer(context.observer),
        long_work(context.long_work),
        state(own_engine.state()),
        tables(all_tables),
        engine(own_engine),
        gate(own_gate),
        engine_(own_engine),
        gate_(own_gate) {}

  const CopyContext& copy;
  const ShardSpec& spec;
  storage::Log& log;
  Network& network;
  Observer& observer;
  LongWork& long_work;

  const order::State& state;
  const Tables& tables;
  const order::Engine& engine;
  const CommitGate& gate;

  template <class Note>
  void note(const Note& record) const {
    engine_.note(record);
  }
  void quarantine(std::uint32_t federate, Tag tag, const order::Failure& failure) const {
    engine_.quarantine(federate, tag, failure);
  }
  void after_commit(std::function<void()> action) const { gate_.after_commit(std::move(action)); }
  void after_unawaited_commit(std::function<void()> action) const {
    gate_.after_unawaited_commit(std::move(action));
  }

  /// Runs `action` once an entry that is written after this call is committed, even if the shard is idle.
  void after_fresh_commit(std::function<void()> action) const {
    note(tables.stops);  // Any record that changes nothing would do.
    after_commit(std::move(action));
  }

  void reply_after_commit(ClientId client, protocol::Reply answer) const {
    after_commit(
        [&network = network, client, answer = std::move(answer)] { reply(network, client, answer); });
  }

 private:
  order::Engine& engine_;
  CommitGate& gate_;
};

}  // namespace tw::shard
