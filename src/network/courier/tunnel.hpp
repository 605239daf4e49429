#pragma once

// A tunnel carries all of one client's calls to the shards of one node. TCP and TLS set it up and give it a
// secret. A Courier then carries the frames, in datagrams where those get through. A call with a steady beat
// has a Line of its own instead. docs/internals/formats.md has the layout.

#include "courier/courier.hpp"
#include "courier/line.hpp"
#include "courier/replay_window.hpp"
#include "trust/packet_cipher.hpp"

namespace tw::net {

/// The node's first frame after its Welcome. Each later frame on the connection is a packet.
struct TunnelOffer {
  std::uint64_t id = 0;  // Starts each datagram, so that the client's address may change.
  Bytes secret;
};

/// What one end says about a call.
enum class CallWord : std::uint8_t {
  open,   // From the client, with a ShardId.
  frame,  // With a Request or a Reply.
  close,  // From the node, it comes with the reason as text.
  pause,  // What the client is sent from now on counts as unread.
  resume,
  open_line,  // Like `open`, for a call whose frames all go on a Line.
  tick,       // With one of that line's ticks, where datagrams may not get through.
  deadline,   // With a Duration: each message is of use for that long after its tag.
};

struct CallHead {
  std::uint32_t call = 0;  // The client numbers them, and uses no number twice.
  CallWord word = CallWord::frame;
};

/// One end of a tunnel. It does no I/O and reads no clock.
class Tunnel {
 public:
  using Deliver = std::function<void(CallHead head, ByteView body)>;

  static constexpr std::size_t max_datagram_bytes = std::size_t{32} << 10U;
  static constexpr std::size_t max_stream_packet_bytes = 65'535;

  enum class Arrival : std::uint8_t {
    refused,  // Forged, damaged or replayed. Nothing has changed.
    overtaken,
    newest,  // So it shows where the other end is now.
  };

  struct Tick {
    std::uint32_t call = 0;
    ByteView body;           // For its line.
    bool is_newest = false;  // So it shows where the other end is now.
  };
  /// A tick touches only so much of the start of a tunnel, while datagrams get through.
  static constexpr std::size_t tick_bytes = 40 + sizeof(trust::PacketCipher);

  Tunnel(const TunnelOffer& offer, trust::Session::Side side, std::size_t max_body_bytes,
         std::size_t buffer_bytes);

  /// Zero for one that is too short to have an id.
  static std::uint64_t id_in(ByteView datagram);

  /// Until this is called, all goes over TCP. The route to the other end may take that many bytes whole.
  void try_datagrams(std::size_t largest, Duration now);

  void send(CallHead head, ByteView body = {});
  /// For a takeover, which leaves no time to repair a loss.
  void double_next_datagrams() { left_to_double_ = datagrams_of_takeover; }

  /// These two throw DecodeError if the other end has broken the protocol, and the tunnel is then of no more
  /// use. `deliver` may call `send`.
  Arrival on_datagram(std::span<std::uint8_t> datagram, Duration now, const Deliver& deliver);
  void on_stream_packet(ByteView packet, Duration now, const Deliver& deliver);

  /// As for a Courier. A datagram comes out sealed.
  void expire(Duration heard);
  std::optional<Route> write(Bytes& out, Duration now);
  [[nodiscard]] const Courier& courier() const { return courier_; }

  /// Such a datagram is for `open_tick`, and not for `on_datagram`.
  static bool is_tick(ByteView datagram);
  /// Gives nothing, and changes nothing, for one that is forged, damaged or replayed.
  std::optional<Tick> open_tick(std::span<std::uint8_t> datagram);
  /// Appends the line's next tick as a sealed datagram, if there is one. Where that may not get through, the
  /// courier gets a copy, and `take_news` then says that `write` has something to give.
  bool write_tick(Bytes& out, std::uint32_t call, Line& line, Duration now);
  bool take_news() { return std::exchange(has_news_, false); }

 private:
  static constexpr unsigned datagrams_of_takeover = 12;

  void receive(ByteView packet, Route route, Duration now, const Deliver& deliver);

  std::uint64_t id_;
  PacketNumber next_tick_;
  ReplayWindow ticks_;
  bool is_on_stream_ = true;  // As the courier says.
  bool has_news_ = false;
  trust::PacketCipher tick_cipher_;
  trust::PacketCipher cipher_;
  Courier courier_;
  PacketNumber newest_ = 0;
  std::size_t untried_limit_ = 0;
  bool doubles_next_ = false;
  Bytes double_;  // The last datagram, if it is to go again.
  unsigned left_to_double_ = 0;
};

}  // namespace tw::net
