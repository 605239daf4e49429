#include "net/datagram/path_gauge.hpp"

#include <algorithm>
#include <utility>

#include "base/units.hpp"
#include "net/datagram/lane.hpp"

namespace tw::net {
namespace {

using namespace std::chrono_literals;

constexpr Duration first_answer_time = 10ms;
constexpr Duration least_margin = 1ms;

/// Large enough that 5% of scattered loss seldom passes for a tenth.
constexpr unsigned sample_packets = 256;
constexpr unsigned congestion_losses = sample_packets / 10 + 1;
/// After a cut, the window grows slowly for this long.
constexpr Duration cautious_for = 200ms;

constexpr Duration tolerable_queue = 2 * least_margin;
/// A queue that outlasts so many cuts may be a longer route. The path is then let run empty, to measure it.
constexpr unsigned rounds_before_emptying = 16;

}  // namespace

void PathGauge::on_round_trip(Duration sample, Duration unread, std::size_t ahead, Duration now) {
  if (unread <= sample) {
    const Duration in_path = sample - unread;
    if (ahead <= least_window || !empty_round_trip_ || in_path < *empty_round_trip_) {
      empty_round_trip_ = in_path;
      rounds_with_queue_ = 0;
    }
    least_round_trip_ = std::min(least_round_trip_, in_path);
    in_path_ = (in_path_.value_or(in_path) * 7 + in_path) / 8;
    if (now - judged_at_ >= std::max(2 * tolerable_queue, round_trip_.value_or(sample))) judge_queue(now);
  }
  if (!round_trip_) round_trip_ = sample;
  // A peer that was paused says nothing about the path.
  sample = std::min(sample, 2 * *round_trip_ + tolerable_queue);
  deviation_ += (std::chrono::abs(sample - *round_trip_) - deviation_) / 4;
  *round_trip_ += (sample - *round_trip_) / 8;
}

void PathGauge::judge_queue(Duration now) {
  const double delivered_per_second =
      static_cast<double>(std::exchange(delivered_, 0)) / in_seconds(now - std::exchange(judged_at_, now));
  const Duration least = std::exchange(least_round_trip_, forever);
  // The path had one round to run empty, and one to be measured.
  if (rounds_with_queue_ > rounds_before_emptying) empty_round_trip_ = least;
  const Duration empty = *empty_round_trip_;
  const bool was_full = std::exchange(was_full_, false);
  if (was_full && least - empty > std::max(tolerable_queue, empty / 4)) {
    ++rounds_with_queue_;
    bytes_per_second_ *= in_seconds(empty) / in_seconds(least);
    lane_queue_ = std::max(least_lane_queue, lane_queue_ * 3 / 4);
  } else {
    rounds_with_queue_ = 0;
    const auto in_path = static_cast<std::size_t>(delivered_per_second * in_seconds(empty));
    if (was_full) lane_queue_ = std::min(most_queued(), std::max(lane_queue_ * 9 / 8, in_path));
  }
  bytes_per_second_ = std::max(bytes_per_second_, delivered_per_second);
}

void PathGauge::on_sent(std::size_t bytes, Duration now) {
  const Duration per_window = empty_round_trip_.value_or(Duration{});
  const auto time_for = [&, window = window()](std::size_t size) {
    return per_window * static_cast<Duration::rep>(size) / static_cast<Duration::rep>(window);
  };
  may_send_at_ = std::max(may_send_at_, now - time_for(most_queued())) + time_for(bytes);
}

void PathGauge::on_acknowledged(std::size_t bytes, Duration sent_at, std::size_t in_flight, Duration now) {
  delivered_ += bytes;
  if (window_for_loss_ && sent_at > cut_at_)
    *window_for_loss_ += bytes / (now - cautious_for < cut_at_ ? 64 : 16);
  count(sent_at, false, in_flight, now);
}

void PathGauge::on_lost(Duration sent_at, std::size_t in_flight, Duration now) {
  reordering_ -= reordering_ / 32;
  count(sent_at, true, in_flight, now);
}

void PathGauge::count(Duration sent_at, bool lost, std::size_t in_flight, Duration now) {
  if (sent_at <= cut_at_) return;
  most_in_flight_ = std::max(most_in_flight_, in_flight);
  losses_ += lost ? 1 : 0;
  if (++packets_ < sample_packets && losses_ < congestion_losses) return;
  congested_ = losses_ >= congestion_losses;
  if (congested_) {
    window_for_loss_ = std::max(least_window, std::min(window(), most_in_flight_) * 7 / 10);
    cut_at_ = now;
  }
  packets_ = losses_ = 0;
  most_in_flight_ = 0;
}

void PathGauge::on_reordered() {
  const Duration most = std::max(least_margin, round_trip_.value_or(least_margin));
  reordering_ = std::min(most, reordering_ + most / 4);
  if (losses_ > 0) --losses_;
}

void PathGauge::set_peer_buffer(std::size_t bytes) { peer_buffer_ = std::max(bytes, least_window); }

std::size_t PathGauge::path_bytes() const {
  const double bytes = bytes_per_second_ * in_seconds(empty_round_trip_.value_or(Duration{}));
  return static_cast<std::size_t>(std::min(bytes, double{lane_span}));
}

/// Either worker may be busy for a while, and a path that is fast or long needs more to bridge that.
std::size_t PathGauge::most_queued() const {
  return std::min(peer_buffer_, std::max(usual_queue, path_bytes()));
}

std::size_t PathGauge::window() const {
  const std::size_t most = path_bytes() + most_queued();
  return std::min(most, window_for_loss_.value_or(most));
}

/// The lanes share what the path holds, and each has a queue of its own. The rest of the link's window is for
/// lanes that send little.
std::size_t PathGauge::lane_window(std::size_t in_flight) const {
  if (rounds_with_queue_ >= rounds_before_emptying) return least_window;
  const std::size_t link = window();
  const std::size_t most = link - std::min(link, most_queued()) / 4;
  return in_flight < std::min(most, path_bytes() + lane_queue_) ? lane_span : std::min(most, lane_queue_);
}

Duration PathGauge::answer_time() const {
  return round_trip_ ? *round_trip_ + std::max(least_margin, 4 * deviation_) : first_answer_time;
}

}  // namespace tw::net
