#pragma once

#include "client/connection.hpp"
#include "client/delay_line.hpp"
#include "client/io_thread.hpp"

namespace tw::client {

/// A client's end of its tunnel to one node, with the sockets. Use it on its thread.
class NodeTunnel final : public IoThread::Member, public std::enable_shared_from_this<NodeTunnel> {
 public:
  /// How soon a call needs its tunnel, the least first: whether it can wait, and which copy it is for.
  using Rank = std::pair<bool, std::size_t>;

  /// The thread and the topology outlive it and its calls.
  NodeTunnel(IoThread& thread, const Topology& topology, Address address, const BadRadio& radio);
  ~NodeTunnel() override;
  NodeTunnel(const NodeTunnel&) = delete;
  NodeTunnel& operator=(const NodeTunnel&) = delete;

  /// Calls wait until it has been dialled.
  void dial();
  /// Only if it has not ended. The call keeps it alive.
  std::unique_ptr<Call> call(ShardId shard, Call::Handlers handlers, Carrier carrier, Rank rank);

  [[nodiscard]] const Address& address() const { return address_; }
  [[nodiscard]] bool has_ended() const { return ended_; }
  [[nodiscard]] bool was_set_up() const { return is_set_up_; }
  [[nodiscard]] bool awaits_dialling() const { return !connection_ && !ended_ && !calls_.empty(); }
  /// The least of its calls'.
  [[nodiscard]] Rank rank() const;
  /// It has been dialled, and its first answer may well come soon.
  [[nodiscard]] bool is_shaking_hands() const;
  /// It has waited so long for any sign of the node's host that a new one may get through sooner. That may be
  /// because its thread is behind.
  [[nodiscard]] bool is_stuck() const;

 private:
  class TunnelledCall;

  struct CallState {
    Call::Handlers handlers;
    Instant heard_at = steady_now();
    bool is_open = true;
    std::uint64_t receipt = 0;  // The last of its line that the handler has had.
    std::optional<net::Line> line;
    Rank rank;
  };

  void send(net::CallHead head, ByteView body = {});
  [[nodiscard]] Duration unanswered_since() const;
  [[nodiscard]] Duration dead_air() const;

  void on_connection_frame(ByteView frame);
  void set_up(const net::TunnelOffer& offer);
  void open_socket();
  void close_socket();
  bool read_datagrams();
  void on_packet(std::span<std::uint8_t> packet, net::Route route);
  void receive(std::span<std::uint8_t> packet, net::Route route);
  void on_tick(std::uint32_t number, ByteView tick, Duration now);
  void pass_on(std::uint32_t number, CallState& call, ByteView frame);
  void on_word(net::CallHead head, ByteView body);
  void close_call(std::uint32_t number, const std::string& cause);

  void pump_soon();
  [[nodiscard]] bool fetch_ahead(unsigned depth, Duration now) const override;
  void take_turn(bool has_datagrams) override;
  void write_packets(Duration now);
  void write_ticks(Duration now);
  [[nodiscard]] bool has_lapsed() const { return node_ && node_->lapsed.load(std::memory_order_relaxed); }
  void launch(std::size_t start, net::Route route, Duration now);
  void transmit(ByteView packet, net::Route route);
  void note_send_error(int error);
  void on_connection_closed(const std::string& cause);
  void end(const std::string& cause);

  // What each packet needs comes first, since the thread fetches that ahead.
  IoThread& thread_;
  int socket_ = -1;
  bool is_set_up_ = false;
  bool has_news_ = false;  // Since the tunnel last wrote.
  bool has_stream_packets_ = false;
  bool has_had_datagram_ = false;
  bool has_had_frame_ = false;
  bool ended_ = false;
  Duration writes_at_ = forever;
  Duration ticks_at_ = forever;
  IoThread::Work next_work_ = IoThread::Work::writing;  // When the alarm rings.
  Alarm alarm_{thread_.io, [this] { thread_.stir(*this, next_work_); }};
  DelayLine leaving_;
  DelayLine arriving_;
  BadRadio radio_;
  // And then what each tick needs.
  Instant heard_at_ = steady_now();
  Instant progress_at_ = steady_now();  // Of the handshake, or of a frame that takes many packets.
  std::shared_ptr<const trust::Peer> node_;
  boost::container::small_flat_map<std::uint32_t, std::shared_ptr<CallState>, 3> calls_;
  std::optional<net::Tunnel> tunnel_;

  const Topology& topology_;
  Address address_;
  Duration longest_silence_;
  std::optional<Connection> connection_;
  bool said_it_can_wait_ = false;
  net::Udp::endpoint node_address_;
  std::size_t buffer_bytes_ = 0;
  Instant reopen_after_{};
  std::vector<std::pair<net::CallHead, Bytes>> early_;  // Until there is a tunnel.
  std::uint32_t last_call_ = 0;
};

}  // namespace tw::client
