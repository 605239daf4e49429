#pragma once

#include <boost/circular_buffer.hpp>
#include <functional>

#include "courier/arrivals.hpp"
#include "courier/outbox.hpp"
#include "courier/path_gauge.hpp"
#include "courier/route_finder.hpp"

namespace tw::net {

/// One end of the protocol between two workers, or in a tunnel: it carries frames in packets that may be
/// lost, doubled or reordered, and delivers each once, in the order of its flow. It does no I/O and reads no
/// clock.
///
/// A packet is resent as soon as a later one is acknowledged, or when its own acknowledgement is overdue.
/// Acknowledgements wait for a packet that goes back anyway, unless there has lately been loss or the link
/// speaks seldom. Even then a packet that answers a hurried one asks for no hurry: if it is lost, the peer's
/// probe fetches it as soon.
///
/// The owner passes in what has arrived, calls `expire`, then calls `write` until it gives nothing, and does
/// so again by the time that is `due`.
class Courier {
 public:
  using Deliver = std::function<void(ByteView frame)>;

  /// `buffer_bytes` is what our socket holds while nobody reads it. The peer sends no more than that ahead.
  /// Each end has `lanes` flows at most, if that is below `max_lanes`.
  Courier(std::size_t max_frame_bytes, std::size_t buffer_bytes, std::size_t lanes = max_lanes)
      : max_frame_bytes_(max_frame_bytes), buffer_bytes_(buffer_bytes), lanes_(lanes) {}

  /// The largest packet that may go as a datagram, from `small_packet_bytes` to 65,535. At first none may.
  void set_datagram_limit(std::size_t bytes, Duration now) { route_.set_limit(bytes, now); }

  void send(Flow flow, ByteView head, const SharedBytes& body) { outbox_.push(flow, head, body); }

  /// Whether `receive` would look at the packet with this number.
  [[nodiscard]] bool is_fresh(PacketNumber number) const { return arrivals_.is_fresh(number); }
  /// The packet lay `unread` in the socket. `deliver` may call `send`. Throws DecodeError, after which the
  /// courier is of no more use.
  void receive(ByteView packet, Route route, Duration now, const Deliver& deliver, Duration unread = {});

  /// Gives up the packets that are overdue. All that arrived before `heard` has been received.
  void expire(Duration heard);
  /// Appends the next packet to `out`, and says how it is to travel. Those of a burst are equal in size.
  std::optional<Route> write(Bytes& out, Duration now);
  [[nodiscard]] Duration due() const;

  /// Bytes that are not yet acknowledged.
  [[nodiscard]] std::uint64_t held() const { return outbox_.held(); }
  /// Since when packets have been on their way and none acknowledged, or `forever`.
  [[nodiscard]] Duration unanswered_since() const { return flights_.empty() ? forever : answered_at_; }
  /// How often it has resent a packet since one was last acknowledged.
  [[nodiscard]] unsigned probes() const { return probes_; }
  /// Whether a repair hangs on the packet just written, which is the first to tell of a loss.
  bool take_urgency() { return std::exchange(has_urgent_news_, false); }
  /// Whether part of a frame has come.
  [[nodiscard]] bool is_in_mid_frame() const {
    return std::ranges::any_of(inbound_, &InboundLane::is_in_mid_frame);
  }
  [[nodiscard]] Duration answer_time() const { return gauge_.answer_time(); }
  [[nodiscard]] const RouteFinder& route() const { return route_; }

 private:
  /// A packet that awaits its acknowledgement.
  struct Flight {
    PacketNumber number = 0;
    Duration sent_at{};
    Duration lost_at = forever;  // Set once a later packet is acknowledged.
    std::size_t bytes = 0;       // Zero once it is acknowledged or given up.
    AckUrgency urgency = AckUrgency::lazily;
    bool wary = false;  // There had lately been loss, or silence.
    Loads loads;

    [[nodiscard]] bool is_hurried() const { return bytes > 0 && wary && urgency != AckUrgency::lazily; }
  };

  void on_ack(const Acknowledgement& ack, Duration now, Duration unread);
  void resend_lost_answer(Duration now);
  void on_echo(const Echo& echo, Duration now);
  void give_up_overtaken(Duration now);
  bool resend(Flight& flight, Duration now);
  void settle(Flight& flight);
  void drop_settled();
  void probe(Duration now);
  [[nodiscard]] Duration probe_at() const;

  PacketHead next_head();
  Route write_loads(Bytes& out, Duration now);
  AckUrgency urgency_for(std::size_t bytes, bool may_wait, Duration now);
  void be_wary(Duration now);

  std::size_t max_frame_bytes_;
  std::size_t buffer_bytes_;
  std::size_t lanes_;
  RouteFinder route_;
  PathGauge gauge_;

  Outbox outbox_;
  PacketNumber next_number_ = 0;
  FlatQueue<boost::container::small_vector<Flight, 4>> flights_;  // By number. The first is not settled.
  std::size_t in_flight_ = 0;
  std::size_t unprompted_bytes_ = 0;  // Sent since an acknowledgement was last asked for at once.
  boost::circular_buffer<PacketNumber> given_up_{16};
  Duration given_up_at_{};
  Duration answered_at_{};
  Duration probed_at_{};
  unsigned probes_ = 0;  // Since the last acknowledgement.
  bool probe_due_ = false;
  Duration first_heard_at_ = forever;
  Duration wary_until_ = Duration::min();
  Duration hurry_until_ = Duration::min();
  Duration loads_sent_at_{};

  Arrivals arrivals_;
  bool has_urgent_news_ = false;
  boost::container::small_vector<InboundLane, 3> inbound_;  // By lane.
  std::uint32_t trial_to_echo_ = 0;
  bool answer_by_stream_ = false;
};

}  // namespace tw::net
