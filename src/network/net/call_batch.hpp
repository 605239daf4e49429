#pragma once

// What an edge thread and a worker hand each other, once in each turn.

#include <atomic>

#include "courier/tunnel.hpp"
#include "protocol/permit.hpp"
#include "shard/worker/environment.hpp"

namespace tw::net {

class CallBatch;

/// Takes batches from any thread.
class BatchTaker {
 public:
  virtual ~BatchTaker() = default;
  virtual void take(CallBatch batch) = 0;
};

using SharedCount = std::shared_ptr<std::atomic<std::size_t>>;

/// What both threads know of one call.
struct SharedCall {
  BatchTaker* edge = nullptr;
  ShardId shard = 0;
  std::shared_ptr<const protocol::Permit> permit;
  std::string holder;          // Of its certificate. Empty if there is none.
  SharedCount unhandled;       // What that holder has sent and no worker has handled, by `cost_of`.
  SharedCount unacknowledged;  // The bytes that its tunnel holds for the client.
  /// Those that are on their way from the worker to the tunnel, or have been sent since the client paused.
  std::atomic<std::size_t> handed_over = 0;
};

/// The memory that a word takes while it waits.
inline std::size_t cost_of(ByteView body) { return body.size() + 64; }

/// The ids of calls through tunnels have this bit, and those of plain connections do not.
inline constexpr shard::ClientId tunnelled = shard::ClientId{1} << 63U;

class CallBatch {
 public:
  struct Word {
    shard::ClientId call = 0;
    CallWord word = CallWord::frame;
    std::size_t size = 0;
    std::shared_ptr<SharedCall> opened;
  };

  void add(shard::ClientId call, CallWord word, ByteView body = {}, std::shared_ptr<SharedCall> opened = {}) {
    words_.push_back({call, word, body.size(), std::move(opened)});
    append(bodies_, body);
  }

  /// `visit` gets each word and its body, in order.
  template <class Visit>
  void for_each(Visit visit) const {
    ByteView rest = bodies_;
    for (const Word& word : words_) visit(word, tw::take(rest, word.size));
  }

 private:
  std::vector<Word> words_;
  Bytes bodies_;
};

/// The batches that one thread is gathering, by their takers.
class OpenBatches {
 public:
  CallBatch& to(BatchTaker* taker) { return batches_[taker]; }
  void hand_over() {
    for (auto& [taker, batch] : batches_) taker->take(std::move(batch));
    batches_.clear();
  }

 private:
  boost::container::flat_map<BatchTaker*, CallBatch> batches_;
};

}  // namespace tw::net
