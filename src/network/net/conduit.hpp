#pragma once

#include <random>

#include "courier/courier.hpp"
#include "net/datagram_socket.hpp"
#include "trust/local_user.hpp"
#include "trust/packet_cipher.hpp"

namespace tw::net {

class Conduit;

/// A bad network to rehearse. It acts on each packet that a worker sends to another node.
struct Impairment {
  Duration delay{};
  double loss = 0;  // From 0 to 1. While there is any, packets are no larger than Ethernet's.
};

/// What the conduits of one thread share.
struct Exchange {
  std::vector<Conduit*> conduits;  // Those that have started and are not closed.
  Impairment impairment;
  std::mt19937_64 random{std::random_device{}()};
  Bytes arriving;
  Bytes leaving;
};

/// One connection between two workers. TCP and TLS set it up, give it keys and notice its end. A Courier
/// carries the frames, in datagrams where those get through.
class Conduit : public EventLoop::Member, public std::enable_shared_from_this<Conduit> {
 public:
  struct Handlers {
    std::function<void(ByteView frame)> greeting;  // Before `start`.
    Courier::Deliver frame;
    std::function<void(const std::string& reason, bool fault)> closed;  // As for a Connection.
    std::function<void(bool tried)> obstructed;  // It has to do without datagrams. Called once at most.
  };

  /// It is given up when the peer's host takes nothing for `silence`. The owner ends it with `close`.
  Conduit(EventLoop& loop, Exchange& exchange, Stream stream, Duration silence, Handlers handlers);

  /// Sends a frame of the handshake.
  void greet(ByteView frame) { connection_->send(frame); }
  /// Ends the handshake. The caller's last frame in it is a secret, which keys the datagrams if TLS has not.
  void start(ByteView secret, trust::Session::Side side);
  /// Queues a frame for the end of the round, unless too much is waiting already.
  void send(Flow flow, ByteView head, const SharedBytes& body);
  /// For the middle of a round. It calls no handler, and gives nothing up, since answers may lie unread.
  void send_at_once(Flow flow, ByteView frame);
  /// Writes what is to be written, and returns when it next has to be called.
  Duration pump(Duration now);
  /// After a change to the exchange's impairment.
  void review_limit();

  [[nodiscard]] trust::LocalUser far_user() const { return trust::user_behind(ends_); }
  [[nodiscard]] bool has_socket() const { return socket_.is_open(); }
  [[nodiscard]] bool needs_renewal() const { return connection_->needs_renewal(); }
  /// No handler is called after this.
  void close();

  void flush() override;
  void resume() override;

 private:
  /// Packets that are held back, by a rehearsed delay or a full socket.
  struct Held {
    Duration due{};
    Route route = Route::datagram;
    Bytes burst;
    std::size_t each = 0;
  };

  void on_stream_frame(ByteView frame);
  bool read();
  void on_datagram(std::span<std::uint8_t> datagram, Duration now, Duration unread);
  void receive(ByteView packet, Route route, Duration now, Duration unread);
  void end(const std::string& reason, bool fault);

  void review_settings(Duration now);
  void write_packets(Duration now);
  void dispatch(Route route, ByteView burst, std::size_t each, Duration now);
  bool transmit(Route route, ByteView burst, std::size_t each);
  void release_held(Duration now);

  EventLoop& loop_;
  Exchange& exchange_;
  Duration silence_;
  Handlers handlers_;
  trust::Ends ends_;
  DatagramSocket socket_;
  std::optional<trust::PacketCipher> cipher_;  // There is one from `start` on.
  std::shared_ptr<Connection> connection_;
  Courier courier_;
  std::deque<Held> held_;
  std::size_t limit_ = 0;
  std::size_t best_limit_ = 0;
  Duration review_at_{};
  std::optional<Duration> strict_until_;  // While TCP is to give up after `silence_`.
  Duration due_ = Duration::min();
  std::uint64_t round_ = 0;
  int reads_in_round_ = 0;
  bool socket_full_ = false;
  bool started_ = false;
  bool closed_ = false;
};

}  // namespace tw::net
