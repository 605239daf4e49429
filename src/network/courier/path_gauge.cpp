#include "courier/path_gauge.hpp"

#include <algorithm>
#include <utility>

namespace tw::net {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t least_window = std::size_t{32} << 10U;
/// Large enough that 5% of scattered loss seldom passes for a tenth.
constexpr unsigned sample_packets = 256;
constexpr unsigned congestion_losses = 26;
/// After a cut, the window grows slowly for this long.
constexpr Duration cautious_for = 200ms;

constexpr std::size_t least_lane_window = std::size_t{256} << 10U;
constexpr Duration tolerable_queue = 2ms;
/// The least round trip is forgotten after two of these, since the route may have changed.
constexpr Duration era = 10s;
constexpr Duration worst_kept_for = 1s;

}  // namespace

void PathGauge::on_round_trip(Duration sample, Duration unread, Duration now) {
  round_trip_.add(sample);
  if (sample >= worst_round_trip_ || now > worst_at_ + worst_kept_for) {
    worst_round_trip_ = sample;
    worst_at_ = now;
  }
  if (unread <= sample) watch_queue(sample - unread, now);
}

void PathGauge::watch_queue(Duration sample, Duration now) {
  if (now >= era_ends_at_) {
    least_last_era_ = std::exchange(least_this_era_, forever);
    era_ends_at_ = now + era;
  }
  least_this_era_ = std::min(least_this_era_, sample);
  least_lately_ = std::min(least_lately_, sample);
  if (now < judge_queue_at_) return;
  judge_queue_at_ = now + std::max<Duration>(5ms, round_trip_.usual());
  const Duration queue = std::exchange(least_lately_, forever) - std::min(least_this_era_, least_last_era_);
  if (!std::exchange(lane_was_full_, false)) return;
  lane_window_ = std::clamp(lane_window_ * (queue > tolerable_queue ? 6 : 9) / 8, least_lane_window,
                            std::max(least_lane_window, window_));
}

void PathGauge::on_acknowledged(std::size_t bytes, Duration sent_at, std::size_t in_flight, Duration now) {
  const std::size_t growth = bytes / (now - cautious_for < cut_at_ ? 64 : 16);
  if (sent_at > cut_at_) window_ = std::min(most_window_, window_ + growth);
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
    window_ = std::max(least_window, std::min(window_, most_in_flight_) * 7 / 10);
    cut_at_ = now;
  }
  packets_ = losses_ = 0;
  most_in_flight_ = 0;
}

void PathGauge::on_reordered() {
  const Duration most = std::max<Duration>(1ms, round_trip_.usual());
  reordering_ = std::min(most, reordering_ + most / 4);
  if (losses_ > 0) --losses_;
}

void PathGauge::set_peer_buffer(std::size_t bytes) {
  most_window_ = std::max(least_window, bytes);
  window_ = std::min(window_, most_window_);
}

LaneLimits PathGauge::lane_limits() const {
  const std::size_t most = window_ * 3 / 4;
  return {most, std::min(lane_window_, most), worst_round_trip_};
}

}  // namespace tw::net
