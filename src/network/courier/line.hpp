#pragma once

#include "courier/beat.hpp"
#include "courier/lane.hpp"
#include "courier/round_trip.hpp"
#include "courier/tick.hpp"
#include "trust/session.hpp"

namespace tw::net {

inline constexpr Duration as_soon_as_may_be = Duration::min();

/// One end of a call that has a steady beat, such as a vehicle's. It carries the call's frames, once and in
/// order, in one packet each way for each beat: a *tick*. It does no I/O and reads no clock.
///
/// A courier repairs a loss quickly by having each packet acknowledged at once, and works harder the later
/// things are. Here each tick acknowledges what has come, and repeats what has not been acknowledged as far
/// as that fits. Any other packet comes out of an allowance that the ticks earn, unless it replaces one that
/// is known to be lost. So trouble makes frames late, and does not make them dearer.
///
/// The owner passes in what has arrived, and calls `write` until it gives nothing, by the time that is `due`.
class Line {
 public:
  Line(trust::Session::Side side, std::size_t max_frame_bytes)
      : is_at_node_(side == trust::Session::Side::node), inbound_(max_frame_bytes) {}

  /// The frame is not empty. After `arrive_by`, or if that is `forever`, nothing is spent on hurrying it.
  void send(ByteView frame, Duration arrive_by = as_soon_as_may_be);
  /// While the line is ticking, this frame waits for the next tick.
  void send_with_tick(ByteView frame);
  /// A count that only grows, so that only the latest need be told. It goes ahead of the next frame, or in
  /// the next tick, or else by itself at `send_by`.
  void set_receipt(std::uint64_t through, Duration send_by);
  /// The latest from the other end.
  [[nodiscard]] std::uint64_t receipt() const { return receipt_; }
  /// For a takeover, which leaves no time to repair a loss.
  void double_next_ticks() { left_to_double_ = ticks_of_takeover; }

  /// `deliver` gets each frame, and may call `send`. Throws DecodeError, after which the line is of no use.
  template <class Deliver>
  void receive(ByteView tick, Duration now, Deliver deliver) {
    const TickHead head = unpack_tick_head(tick);
    take_head(head, now);
    if (tick.empty()) return;
    const std::uint64_t before = inbound_.received();
    while (!tick.empty()) {
      inbound_.take(unpack_piece(tick), [&](ByteView frame) {
        if (!take_receipt(frame)) deliver(frame);
      });
    }
    plan_answer(head, inbound_.received() > before, now);
  }

  /// Appends the next tick to `out`, if there is one.
  bool write(Bytes& out, Duration now);
  [[nodiscard]] Duration due() const { return due_; }

  /// Bytes that are not yet acknowledged.
  [[nodiscard]] std::size_t held() const { return outbound_.held(); }
  /// Since when it has waited for the first of those to be acknowledged, or `forever`.
  [[nodiscard]] Duration unanswered_since() const { return pieces_.empty() ? forever : answered_at_; }
  /// Bytes that have come and cannot be delivered yet, at most.
  [[nodiscard]] std::size_t unread() const { return inbound_.unread(); }
  /// Whether part of a frame has come.
  [[nodiscard]] bool is_in_mid_frame() const { return inbound_.is_in_mid_frame(); }
  [[nodiscard]] Duration answer_time() const { return round_trip_.answer_time(); }
  /// Starts fetching the memory that it has elsewhere.
  void fetch_ahead() const {
    outbound_.fetch_ahead();
    prefetch<3>(pieces_.data());
  }

 private:
  static constexpr std::uint8_t ticks_of_takeover = 12;

  /// Bytes that first went in one tick, and are not yet acknowledged.
  struct Piece {
    Range bytes;
    Duration first_stamp{};
    Duration stamp{};                // Of the last tick that had it.
    Duration last_chance = forever;  // To repeat it in time.
    std::uint8_t tries = 0;
    std::uint8_t owed = 0;  // It is worth that many more ticks, even of its own.
    bool is_chosen = false;
  };

  /// Packets that a line may send besides its ticks.
  template <unsigned TicksForOne>
  class Allowance {
   public:
    void earn() { credit_ = std::min(credit_ + 1, most); }
    [[nodiscard]] bool is_ample() const { return credit_ > most / 2; }
    bool take() {
      if (credit_ < TicksForOne) return false;
      credit_ -= TicksForOne;
      return true;
    }

   private:
    static constexpr unsigned most = 24 * TicksForOne;
    unsigned credit_ = most;
  };

  void take_head(const TickHead& head, Duration now);
  void settle(const TickHead& head, Duration now);
  void find_losses(const TickHead& head, Duration now);
  bool take_receipt(ByteView frame);
  void plan_answer(const TickHead& head, bool has_news, Duration now);
  void earn();

  void push(ByteView frame, Duration send_by);
  void send_receipt();
  void expire(Duration now);
  void take_last_chance(Duration now);
  [[nodiscard]] bool has_fresh() const;
  [[nodiscard]] Duration fresh_due() const { return has_fresh() ? send_by_ : forever; }
  [[nodiscard]] bool is_hurried() const { return outbound_.under_way().begin < hurried_end_; }
  [[nodiscard]] Duration probe_at() const;
  [[nodiscard]] Duration next_due() const;
  void halve_owed_pieces_over(std::size_t room);
  void cut_fresh_piece(std::size_t room, Duration now);
  void write_pieces(Bytes& out, std::size_t room, Duration now);

  Duration due_ = forever;
  bool is_at_node_;
  bool receipt_is_next_ = false;
  bool receipt_is_new_ = false;
  std::uint8_t left_to_double_ = 0;
  std::uint8_t probes_ = 0;  // Since the last acknowledgement.
  std::uint8_t asks_owed_ = 0;
  std::uint8_t ticks_unanswered_ = 0;  // The other end's.
  Allowance<32> repairs_;              // For signs of a loss.
  Allowance<12> guesses_;              // For what is running out of time, and has most likely arrived.
  RoundTrip round_trip_;

  OutboundLane outbound_;
  boost::container::small_vector<Piece, 4, DenseAllocator<Piece>> pieces_;  // In order.
  Duration stamp_{};
  Duration answered_at_{};
  Duration pieces_sent_at_{};
  Duration fresh_sent_at_{};
  Duration send_by_ = forever;  // These two are the earliest of the unsent frames.
  Duration arrive_by_ = forever;
  std::uint64_t hurried_end_ = 0;  // Of the last frame that is to arrive as soon as may be.
  std::uint64_t own_receipt_ = 0;
  Duration receipt_due_ = forever;

  InboundLane inbound_;
  std::uint64_t receipt_ = 0;
  Duration heard_{};  // A stamp.
  Duration heard_at_{};
  Duration ack_due_ = forever;
  Duration ask_at_ = forever;
  Beat beat_;
};

}  // namespace tw::net
