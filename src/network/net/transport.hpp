#pragma once

#include <map>

#include "net/client_table.hpp"
#include "net/deputy.hpp"
#include "net/detours.hpp"
#include "net/tunnel_desk.hpp"
#include "shard/worker/environment.hpp"

namespace tw::net {

/// All of one worker's traffic: with other nodes, with the workers of its own node, and with clients.
/// Calls come from the loop's thread, or before it starts, unless they say otherwise.
class Transport final : public shard::Network {
 public:
  /// Says which frames to another node must keep their order, from a frame's head.
  using FlowOf = Detours::FlowOf;

  Transport(EventLoop& loop, const Station& station, std::uint32_t worker, Receiver& receiver,
            FlowOf flow_of);

  /// Makes a worker of the same node reachable, through memory. That may be this one.
  void add_neighbour(Transport& neighbour);
  /// Stays connected to a worker of another node, so that the first frame to it waits for no handshake.
  void keep_connected(WorkerAddress peer);
  /// Makes no connection to that worker, but never closes one for being idle.
  void keep_open(WorkerAddress peer);
  /// Undoes those two. Links that are up stay so while they are in use.
  void keep_none_connected();
  /// Ends the connections that neither end keeps, and that have carried nothing since the last call. `flush`
  /// calls it now and then.
  void close_idle_links();

  /// These two take a call whose Hello has been checked. Any thread may call them.
  void answer_peer(const protocol::PeerPurpose& caller, Stream stream);
  void answer_client(ShardId shard, Stream stream, std::shared_ptr<const protocol::Permit> permit);
  BatchTaker& tunnel_desk() { return desk_.mailbox(); }

  /// Follows the loop's `receive`, for the clients that come through tunnels.
  void receive() { desk_.receive(); }
  /// Comes before the loop's `sleep`, and returns false if a client is waiting already. `ends_by_next_cycle`:
  /// seats' readings lose nothing if they wait for the end of that sleep.
  bool may_sleep(bool ends_by_next_cycle) {
    return desk_.mailbox().may_sleep(ends_by_next_cycle ? Mailbox::WakesFor::awaited
                                                        : Mailbox::WakesFor::anything);
  }

  void send(WorkerAddress to, ByteView head, const SharedBytes& body) override;
  void send(shard::ClientId to, ByteView frame) override;
  [[nodiscard]] std::size_t unsent(shard::ClientId to) const override {
    return (to & tunnelled) != 0 ? desk_.unsent(to) : clients_.unsent(to);
  }

  void send_signs(const std::vector<shard::Sign>& signs) override;
  void repeat_signs(const std::vector<shard::Sign>& signs) override { deputy_.begin(signs); }
  void stop_repeating() override { deputy_.end(); }

  /// Ends the round: everything sent in it leaves. Returns how soon there must be another.
  Duration flush();

  void impair(const Impairment& impairment);

 private:
  struct Neighbour {
    Transport* transport = nullptr;
    Bytes frames;  // Sent to it in this round.
  };

  PeerLink& link_to(WorkerAddress peer);
  void send_sign(const shard::Sign& sign);
  void post_frames(WorkerAddress from, Bytes frames);

  EventLoop& loop_;
  const Station& station_;
  WorkerAddress self_;
  Receiver& receiver_;
  FlowOf flow_of_;
  Exchange exchange_;
  ClientTable clients_;
  TunnelDesk desk_{loop_, receiver_, clients_.rations()};
  std::map<WorkerAddress, PeerLink> links_;
  Duration links_reviewed_at_ = monotonic();
  Detours detours_;
  std::map<std::uint32_t, Neighbour> neighbours_;
  std::atomic<std::size_t> posted_bytes_ = 0;  // From neighbours, and not yet delivered.
  Deputy deputy_{std::bind_front(&Transport::send_sign, this)};
};

}  // namespace tw::net
