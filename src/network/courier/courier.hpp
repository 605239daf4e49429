#pragma once

#include <boost/circular_buffer.hpp>
#include <functional>

#include "courier/arrivals.hpp"
#include "courier/beat.hpp"
#include "courier/outbox.hpp"
#include "courier/pace.hpp"
#include "courier/path_gauge.hpp"
#include "courier/route_finder.hpp"

namespace tw::net {

/// For a frame that nobody waits for. It is enough to meet what goes back a hundred times a second.
inline constexpr Duration wait_of_relaxed_ack = std::chrono::milliseconds{12};

/// One end of the protocol between two workers, or in a tunnel: it carries frames in packets that may be
/// lost, doubled or reordered, and delivers each once, in the order of its flow. It does no I/O and reads no
/// clock.
///
/// A packet is resent as soon as a later one is acknowledged, or when its own acknowledgement is overdue.
/// Acknowledgements wait for a packet that goes back anyway, unless there has lately been loss or the link
/// speaks seldom. Even then a packet that answers a hurried one asks for no hurry: if it is lost, the peer's
/// probe fetches it as soon.
///
/// A frame that need only arrive by some time is spared those hurried acknowledgements, while there is little
/// to send. On a path with loss each packet then repeats all that is unacknowledged. A packet of its own
/// repeats it only as that time comes near, or when the peer has missed it and asks.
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

  void send(Flow flow, ByteView head, const SharedBytes& body, Duration arrive_by = as_soon_as_may_be) {
    outbox_.push(flow, head, body);
    arrive_by_ = std::min(arrive_by_, arrive_by);
  }
  /// The `arrive_by` that lets an acknowledgement wait that long for a packet that goes anyway.
  [[nodiscard]] Duration arrival_allowing(Duration ack_wait, Duration now) const;

  /// The packet that is being received is one of a steady series. On a path with loss, the peer is asked for
  /// the next if that is overdue, which the peer itself could tell only much later.
  void note_beat(Duration now) { ask_at_ = may_lose(now) ? beat_.hear(now) : forever; }

  /// While packets leave at short intervals, the next shows a loss as soon as a hurried acknowledgement
  /// would. After this call, frames with time to spare then rely on that even if they are too large to
  /// repeat.
  void trust_dense_traffic() { trusts_dense_traffic_ = true; }

  /// After this call a path counts as one with loss, until it has carried enough to show that it is not.
  void expect_loss() { expects_loss_ = true; }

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
  /// The last of those was the last that could bring a frame in time.
  [[nodiscard]] bool was_last_chance() const { return was_last_chance_; }
  /// And there had been time for an acknowledgement, so something has most likely been lost.
  [[nodiscard]] bool was_answer_due() const { return was_answer_due_; }
  /// Whether a repair hangs on the packet just written: it asks or answers a question, or is the first to
  /// tell of a loss.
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
    Duration lost_at = forever;      // Set once a later packet is acknowledged.
    Duration last_chance = forever;  // To repeat its frames in time.
    std::size_t bytes = 0;           // Zero once it is acknowledged or given up.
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

  [[nodiscard]] bool fits_in_one_packet() const;
  [[nodiscard]] Duration next_last_chance() const;
  /// For the unsent frames, or `forever` if they are to be repaired as soon as may be.
  [[nodiscard]] Duration plan_last_chance(Duration now);

  PacketHead next_head();
  Route write_loads(Bytes& out, Duration now);
  AckUrgency urgency_for(std::size_t bytes, bool may_wait, Duration now);
  void be_wary(Duration now);
  [[nodiscard]] bool may_lose(Duration now) const;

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
  Duration arrive_by_ = forever;  // The earliest of the unsent frames.
  PacketNumber timed_end_ = 0;    // No flight from this one on has a last chance.
  bool was_last_chance_ = false;
  bool was_answer_due_ = false;
  bool trusts_dense_traffic_ = false;
  bool expects_loss_ = false;
  Duration dense_since_{};

  Arrivals arrivals_;
  Beat beat_;
  Duration ask_at_ = forever;
  /// A peer that is late again and again is busy, and questions would make it busier.
  Pace asking_{4, std::chrono::milliseconds{150}};
  bool asks_ = false;
  bool has_urgent_news_ = false;
  boost::container::small_vector<InboundLane, 3> inbound_;  // By lane.
  std::uint32_t trial_to_echo_ = 0;
  bool answer_by_stream_ = false;
};

}  // namespace tw::net
