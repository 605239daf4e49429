#pragma once

// What an edge thread and a worker hand each other, once in each turn.

#include <atomic>

#include "courier/tunnel.hpp"
#include "protocol/permit.hpp"
#include "protocol/seat_frames.hpp"
#include "shard/worker/environment.hpp"

namespace tw::net {

class CallBatch;

/// Takes batches from any thread.
class BatchTaker {
 public:
  virtual ~BatchTaker() = default;
  /// It leaves an empty one in its place, which may have memory to use again.
  virtual void take(CallBatch& batch) = 0;
};

using SharedCount = std::shared_ptr<std::atomic<std::size_t>>;

/// What both threads know of one call.
struct SharedCall {
  BatchTaker* edge = nullptr;
  ShardId shard = 0;
  std::shared_ptr<const protocol::Permit> permit;
  std::string holder;          // Of its certificate. Empty if there is none.
  SharedCount unhandled;       // What that holder has sent and no worker has handled, by `cost_of`.
  SharedCount unacknowledged;  // The bytes that its tunnel holds for the client, roughly.
  /// Those that are on their way from the worker to the tunnel, or have been sent since the client paused.
  std::atomic<std::size_t> handed_over = 0;
};

/// The memory that a word takes while it waits.
inline std::size_t cost_of(ByteView body) { return body.size() + 64; }

/// Two threads that changed a shared count for each word would pass its cache line to and fro. So one call's
/// bytes are counted a few thousand at a time, and the word that completes them carries the sum.
class Uncounted {
 public:
  static constexpr std::size_t most = 4096;

  std::size_t add(std::size_t bytes) { return (bytes_ += bytes) < most ? 0 : std::exchange(bytes_, 0); }

 private:
  std::size_t bytes_ = 0;
};

/// The ids of calls through tunnels have this bit, and those of plain connections do not.
inline constexpr shard::ClientId tunnelled = shard::ClientId{1} << 63U;

class CallBatch {
 public:
  struct Word {
    shard::ClientId call = 0;
    CallWord word = CallWord::frame;
    std::size_t size = 0;
    std::size_t counted = 0;  // What its taker is to take off the shared count.
    std::shared_ptr<SharedCall> opened;
  };

  void add(shard::ClientId call, CallWord word, ByteView body = {}, std::size_t counted = 0,
           std::shared_ptr<SharedCall> opened = {}) {
    words_.push_back({call, word, body.size(), counted, std::move(opened)});
    append(bodies_, body);
    is_awaited_ = is_awaited_ || word != CallWord::frame || !can_wait(body);
  }

  /// Whether it has anything but readings, reports and pings, which can wait for the next cycle of a zone.
  [[nodiscard]] bool is_awaited() const { return is_awaited_; }
  [[nodiscard]] std::span<const Word> words() const { return words_; }

  /// It keeps its memory, unless that is much.
  void clear() {
    constexpr std::size_t most_kept_bytes = std::size_t{256} << 10U;
    if (bodies_.capacity() + words_.capacity() * sizeof(Word) > most_kept_bytes) *this = {};
    words_.clear();
    bodies_.clear();
    is_awaited_ = false;
  }

  /// `visit` gets each word and its body, in order.
  template <class Visit>
  void for_each(Visit visit) const {
    ByteView rest = bodies_;
    for (const Word& word : words_) visit(word, tw::take(rest, word.size));
  }

 private:
  static bool can_wait(ByteView frame) {
    using boost::mp11::mp_find;
    return protocol::is_of_kind(frame, protocol::readings_kind) ||
           protocol::is_of_kind(frame, mp_find<protocol::Request, protocol::TellCommands>::value) ||
           protocol::is_of_kind(frame, mp_find<protocol::Request, protocol::Ping>::value);
  }

  std::vector<Word> words_;
  Bytes bodies_;
  bool is_awaited_ = false;
};

/// The batches that one thread is gathering, by their takers.
class OpenBatches {
 public:
  CallBatch& to(BatchTaker* taker) { return batches_[taker].open; }
  /// Returns whether there was anything.
  bool hand_over() {
    bool any = false;
    for (auto& [taker, each] : batches_) {
      if (each.open.words().empty()) continue;
      // One copy costs less than growing a batch in memory that another thread used last.
      each.leaving = each.open;
      each.open.clear();
      taker->take(each.leaving);
      any = true;
    }
    return any;
  }

 private:
  struct ForTaker {
    CallBatch open;
    CallBatch leaving;
  };

  boost::container::flat_map<BatchTaker*, ForTaker> batches_;
};

}  // namespace tw::net
