#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>

#include "net/client_table.hpp"
#include "net/mailbox.hpp"

namespace tw::net {

/// A worker's side of the calls that come through tunnels. It makes no system call for any one of them, and
/// keeps each certificate's holder to its ration of the thread.
class TunnelDesk {
 public:
  TunnelDesk(EventLoop& loop, Receiver& receiver, Rations& rations)
      : mailbox_(loop), receiver_(receiver), rations_(rations), retry_(loop.io()) {}

  Mailbox& mailbox() { return mailbox_; }
  /// Serves all that the edge has left there.
  void receive();

  /// As for a ClientTable.
  void send(shard::ClientId client, ByteView frame);
  [[nodiscard]] std::size_t unsent(shard::ClientId client) const;
  /// Ends the round.
  void flush() { leaving_.hand_over(); }

 private:
  struct Waiting {
    CallWord word = CallWord::frame;
    std::size_t counted = 0;
    Bytes body;
  };

  struct Call {
    std::shared_ptr<SharedCall> shared;
    BatchTaker* edge = nullptr;  // As in `shared`, which is seldom in the cache.
    std::shared_ptr<Ration> ration;
    std::list<Waiting> waiting;  // For its ration.
    Uncounted sent;
    /// Nothing was waiting at the last look, and little has been sent since. That spares three cache misses.
    mutable bool keeps_up = false;
  };

  void on_word(const CallBatch::Word& word, ByteView body, Duration& now);
  void open(shard::ClientId client, const std::shared_ptr<SharedCall>& shared);
  /// Charges the time since `now`, and moves that on. The call is gone after a `close`.
  void handle(shard::ClientId client, Call& call, CallWord word, std::size_t counted, ByteView body,
              Duration& now);
  void put_off(shard::ClientId client, const Call& call);
  void retry();

  Mailbox mailbox_;
  Receiver& receiver_;
  Rations& rations_;
  boost::unordered_flat_map<shard::ClientId, Call> calls_;
  std::vector<shard::ClientId> put_off_;
  asio::steady_timer retry_;
  Duration retry_at_ = forever;
  OpenBatches leaving_;
};

}  // namespace tw::net
