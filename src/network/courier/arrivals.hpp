#pragma once

#include "courier/packet.hpp"

namespace tw::net {

/// Which of the peer's packets have come, and when to tell it.
class Arrivals {
 public:
  /// False for a number that has come before, or is too old to tell.
  [[nodiscard]] bool is_fresh(PacketNumber number) const {
    return number >= forgotten_ && !numbers_.covers({number, number + 1});
  }

  void add(const PacketHead& head, Duration now, Duration unread) {
    numbers_.add({head.number, head.number + 1});
    // The peer has long given up the packets that are missing there.
    const std::span<const Range> all = numbers_.all();
    const bool is_old = all.size() > usual_ranges && all.front().end + reordered_packets < peer_floor_;
    forgotten_ = std::max(forgotten_, numbers_.keep_highest(is_old ? all.size() - 1 : remembered_ranges));
    if (head.number + 1 == numbers_.all().back().end) {
      highest_at_ = now;
      highest_unread_ = unread;
    }
    peer_floor_ = std::max(peer_floor_, head.floor);
    if (head.urgency == AckUrgency::never) return;
    due_ = std::min(due_, now + ack_delay(head.urgency));
    prompted_ = prompted_ || head.urgency != AckUrgency::lazily;
    repeats_ = 2;
  }

  /// Whether a packet has gone missing since the last call. The peer then hears of it at once.
  bool take_new_gap(Duration now) {
    if (numbers_.all().empty() || numbers_.all().back().begin <= last_gap_end_) return false;
    last_gap_end_ = numbers_.all().back().begin;
    due_ = now;
    repeats_ = 2;
    return true;
  }

  /// Each acknowledgement rides on two packets, if there are that many, since one may be lost.
  std::optional<Acknowledgement> take_ack(Duration now) {
    if (repeats_ == 0) return std::nullopt;
    --repeats_;
    due_ = forever;
    prompted_ = false;
    Acknowledgement ack{.delay = now - highest_at_, .unread = highest_unread_};
    for (auto range = numbers_.all().rbegin(); range != numbers_.all().rend(); ++range) {
      if (ack.ranges.size() == max_ack_ranges || (!ack.ranges.empty() && range->end <= peer_floor_)) break;
      ack.ranges.push_back(*range);
    }
    return ack;
  }

  [[nodiscard]] Duration due() const { return due_; }
  /// Whether the peer will soon probe unless the next packet reaches it.
  [[nodiscard]] bool is_prompted() const { return prompted_; }

 private:
  static constexpr std::size_t remembered_ranges = 128;
  static constexpr std::size_t usual_ranges = 3;
  static constexpr PacketNumber reordered_packets = 64;

  Ranges<usual_ranges + 1> numbers_;
  PacketNumber forgotten_ = 0;
  PacketNumber peer_floor_ = 0;
  PacketNumber last_gap_end_ = 0;
  Duration highest_at_{};
  Duration highest_unread_{};
  Duration due_ = forever;
  unsigned repeats_ = 0;
  bool prompted_ = false;
};

}  // namespace tw::net
