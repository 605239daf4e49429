#pragma once

#include <cstddef>

#include "courier/lane_gauge.hpp"
#include "courier/round_trip.hpp"

namespace tw::net {

/// What acknowledgements say about the path to one peer, and how much may be on it.
///
/// Scattered loss is no sign of congestion, so the window shrinks only when about a tenth of the packets go.
/// A queue that stands in the path shrinks the window of backlogs first, so that they cannot delay the rest.
class PathGauge {
 public:
  /// For `unread` of it, the packet or its answer waited for a busy worker. That is no queue in the path.
  void on_round_trip(Duration sample, Duration unread, Duration now);
  /// `in_flight` includes the packet.
  void on_acknowledged(std::size_t bytes, Duration sent_at, std::size_t in_flight, Duration now);
  void on_lost(Duration sent_at, std::size_t in_flight, Duration now);
  /// A packet that was given up has arrived after all.
  void on_reordered();
  void on_lane_full() { lane_was_full_ = true; }
  void set_peer_buffer(std::size_t bytes);

  [[nodiscard]] std::size_t window() const { return window_; }
  [[nodiscard]] LaneLimits lane_limits() const;
  [[nodiscard]] bool is_congested() const { return congested_; }
  [[nodiscard]] Duration answer_time() const { return round_trip_.answer_time(); }
  /// How long a packet that another has overtaken is waited for.
  [[nodiscard]] Duration reordering() const { return reordering_; }

 private:
  static constexpr std::size_t kibibyte = 1024;

  void count(Duration sent_at, bool lost, std::size_t in_flight, Duration now);
  void watch_queue(Duration sample, Duration now);

  RoundTrip round_trip_;
  Duration reordering_{};

  std::size_t most_window_ = 2048 * kibibyte;
  std::size_t window_ = 1024 * kibibyte;
  Duration cut_at_ = Duration::min();
  bool congested_ = false;
  // Since the window was last judged.
  unsigned packets_ = 0;
  unsigned losses_ = 0;
  std::size_t most_in_flight_ = 0;

  std::size_t lane_window_ = 512 * kibibyte;
  bool lane_was_full_ = false;
  Duration least_lately_ = forever;  // Of the round trips since the lanes' window was last judged.
  Duration judge_queue_at_ = Duration::min();
  Duration least_this_era_ = forever;
  Duration least_last_era_ = forever;
  Duration era_ends_at_ = Duration::min();
  Duration worst_round_trip_{};  // Of the last second or so.
  Duration worst_at_{};
};

}  // namespace tw::net
