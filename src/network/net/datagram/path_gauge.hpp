#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>

#include "tagwarden/time.hpp"

namespace tw::net {

/// What acknowledgements say about the path to one peer, and how much may be on it.
///
/// Each window is what the path itself holds, by its rate and its least round trip, and some more that may
/// wait in a queue. A queue that stands in the path shrinks that part of the lanes' window, so that one lane
/// cannot delay the rest. Scattered loss is no sign of congestion, so the link's window shrinks only when
/// about a tenth of the packets go.
class PathGauge {
 public:
  /// The packet had `ahead` bytes in flight before it. For `unread` of the sample, it or its answer waited
  /// for a busy worker. That is no queue in the path.
  void on_round_trip(Duration sample, Duration unread, std::size_t ahead, Duration now);
  void on_sent(std::size_t bytes, Duration now);
  /// `in_flight` includes the packet.
  void on_acknowledged(std::size_t bytes, Duration sent_at, std::size_t in_flight, Duration now);
  void on_lost(Duration sent_at, std::size_t in_flight, Duration now);
  /// A packet that was given up has arrived after all.
  void on_reordered();
  /// There is more to send than a window allows.
  void on_full() { was_full_ = true; }
  void set_peer_buffer(std::size_t bytes);

  [[nodiscard]] std::size_t window() const;
  /// How far one lane may run ahead, while the link has that much in flight.
  [[nodiscard]] std::size_t lane_window(std::size_t in_flight) const;
  /// With an acknowledgement for so many bytes, no window closes for lack of one.
  [[nodiscard]] std::size_t bytes_between_answers() const {
    return std::min(least_lane_queue / 2, window() / 4);
  }
  /// A window that is larger than the peer's buffer is spread over the round trip.
  [[nodiscard]] Duration may_send_at() const { return may_send_at_; }
  [[nodiscard]] bool is_congested() const { return congested_; }
  /// Lately, without the time that packets waited for a worker.
  [[nodiscard]] std::optional<Duration> round_trip() const { return in_path_; }
  /// How long an acknowledgement that is sent at once may take.
  [[nodiscard]] Duration answer_time() const;
  /// How long a packet that another has overtaken is waited for.
  [[nodiscard]] Duration reordering() const { return reordering_; }

 private:
  static constexpr std::size_t least_window = std::size_t{32} << 10U;
  /// What a worker reads in a moment.
  static constexpr std::size_t usual_queue = std::size_t{2} << 20U;
  static constexpr std::size_t least_lane_queue = usual_queue / 8;

  void count(Duration sent_at, bool lost, std::size_t in_flight, Duration now);
  void judge_queue(Duration now);
  [[nodiscard]] std::size_t path_bytes() const;
  [[nodiscard]] std::size_t most_queued() const;

  std::optional<Duration> round_trip_;
  Duration deviation_{};
  Duration reordering_{};
  std::optional<Duration> in_path_;

  std::optional<Duration> empty_round_trip_;  // With no queue of ours in the path.
  double bytes_per_second_ = 125e6;           // A gigabit, until the path shows more or less.
  std::size_t peer_buffer_ = usual_queue;
  std::size_t lane_queue_ = least_lane_queue;
  Duration may_send_at_ = Duration::min();
  unsigned rounds_with_queue_ = 0;  // In a row.
  // Since the queue was last judged.
  Duration judged_at_{};
  Duration least_round_trip_ = forever;
  std::size_t delivered_ = 0;
  bool was_full_ = false;

  std::optional<std::size_t> window_for_loss_;
  Duration cut_at_ = Duration::min();
  bool congested_ = false;
  // Since the losses were last judged.
  unsigned packets_ = 0;
  unsigned losses_ = 0;
  std::size_t most_in_flight_ = 0;
};

}  // namespace tw::net
