#pragma once

#include "courier/packet.hpp"

namespace tw::net {

/// Finds out whether datagrams get to the peer and back, and how large they may be: it tries a small one,
/// then the largest that the first hop takes. Until the small one is echoed, packets go over TCP.
class RouteFinder {
 public:
  /// `limit` is the largest packet that the first hop takes, or zero if there is no socket.
  void set_limit(std::size_t limit, Duration now) {
    limit_ = limit;
    start_from(std::min(proven_, limit), now);
  }

  /// The size of the trial to send now, if one is due.
  std::optional<std::size_t> take_trial(Duration now) {
    using namespace std::chrono_literals;
    if (now < due()) return std::nullopt;
    trial_at_ = now + std::clamp<Duration>((now - since_) / 8, 10ms, 5s);
    if (proven_ == 0) unanswered_since_ = std::min(unanswered_since_, now);
    return proven_ == 0 ? std::min(limit_, small_packet_bytes) : limit_;
  }

  void on_echo(std::size_t size, Duration now) {
    size = std::min(size, limit_);
    if (size > proven_ && size >= small_packet_bytes) start_from(size, now);
  }
  /// A trial counts as ignored once a later packet has been there and back, so a cut or a pause counts
  /// nothing.
  void on_acknowledged(Duration sent_at) {
    if (sent_at < unanswered_since_) return;
    unanswered_since_ = forever;
    ++ignored_trials_;
  }
  void give_up(Duration now) {
    if (proven_ > 0) start_from(0, now);
  }

  [[nodiscard]] Route route() const { return proven_ > 0 ? Route::datagram : Route::stream; }
  [[nodiscard]] std::size_t packet_bytes() const { return proven_ > 0 ? proven_ : stream_packet_bytes; }
  [[nodiscard]] Duration due() const { return proven_ < limit_ ? trial_at_ : forever; }
  /// TCP gets to the peer and back, and yet no trial comes back.
  [[nodiscard]] bool is_obstructed() const { return ignored_trials_ >= 20; }

 private:
  static constexpr std::size_t stream_packet_bytes = 16'000;

  void start_from(std::size_t proven, Duration now) {
    proven_ = proven;
    since_ = trial_at_ = now;
    unanswered_since_ = forever;
    ignored_trials_ = 0;
  }

  std::size_t limit_ = 0;
  std::size_t proven_ = 0;
  Duration since_{};
  Duration trial_at_{};
  Duration unanswered_since_ = forever;  // The first trial that has not been counted.
  unsigned ignored_trials_ = 0;
};

}  // namespace tw::net
