#pragma once

#include "net/call_batch.hpp"

namespace tw::net {

/// The pings of one edge thread's clients to one shard. A worker is asked one question for many of them. Each
/// gets the answer to one that was asked after it came, so a hung worker is still silent, and the time in the
/// answer lies within the client's round trip.
class SharedPing {
 public:
  static ByteView request() {
    static const Bytes bytes = to_bytes(protocol::Request{protocol::Ping{}});
    return bytes;
  }

  /// After this, a call's pings are for another node.
  static ByteView detour() {
    static const Bytes bytes = to_bytes(protocol::Request{protocol::PassOn{}});
    return bytes;
  }

  void add(shard::ClientId call) { waiting_.push_back(call); }

  /// When the next question is to be asked, if they are to be that far apart.
  [[nodiscard]] Duration due(Duration spacing) const {
    return waiting_.empty() || !asking_.empty() ? forever : asked_at_ + spacing;
  }
  void asked(Duration now) {
    asked_at_ = now;
    std::swap(waiting_, asking_);
  }
  /// Returns the calls that get this answer.
  std::vector<shard::ClientId> answered() { return std::exchange(asking_, {}); }

 private:
  std::vector<shard::ClientId> waiting_;
  std::vector<shard::ClientId> asking_;
  Duration asked_at_{};
};

}  // namespace tw::net
