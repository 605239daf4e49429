#pragma once

#include <boost/container/flat_map.hpp>

#include "courier/lane.hpp"
#include "courier/lane_gauge.hpp"

namespace tw::net {

/// Frames with the same flow arrive in the order in which they were sent.
using Flow = std::uint64_t;

/// Bytes that datagrams have failed to carry this often go over TCP, and their count starts again.
inline constexpr unsigned most_tries = 7;

/// What a packet carried of one lane.
struct Load {
  Range range;
  Lane lane = 0;
  std::uint8_t tries = 0;  // Before this one.
  bool spare = false;      // Another packet answers for these bytes, so losing this one costs nothing.
};
using Loads = boost::container::small_vector<Load, 2>;

/// The lanes to one peer. It chooses what goes in the next packet: first what was lost, then the lane with
/// the least to send, so that live frames pass bulk ones. Every fourth choice goes round, so that none
/// starves.
class Outbox {
 public:
  void push(Flow flow, ByteView head, const SharedBytes& body);
  /// Appends chunks until `out` has `size` bytes. With `twice`, what is resent goes in the next packet too.
  Loads fill(Bytes& out, std::size_t size, const LaneLimits& limits, bool twice);

  /// Call it before each `fill`.
  void watch_lanes(Duration now);

  void acknowledge(const Load& load);
  /// Returns whether there is anything of it to resend.
  bool resend(Load load);

  /// Whether `fill` would add anything.
  [[nodiscard]] bool has_ready(const LaneLimits& limits);
  [[nodiscard]] bool has_lost();
  [[nodiscard]] bool has_unsent() const { return unsent_ > 0; }
  /// Bytes that are not yet acknowledged.
  [[nodiscard]] std::uint64_t held() const { return held_; }

 private:
  struct GaugedLane : OutboundLane {
    LaneGauge gauge;

    [[nodiscard]] bool may_send(const LaneLimits& limits) const {
      return unsent() > 0 && outstanding() < std::min<std::uint64_t>(gauge.window(limits), lane_span);
    }
  };

  Loads fill_with_lost(Bytes& out, std::size_t size, bool twice);
  std::optional<Lane> choose(const LaneLimits& limits);
  void put(Bytes& out, const Load& load) const;

  boost::container::small_flat_map<Flow, Lane, 3> lane_of_;
  FlatQueue<Loads> lost_;
  std::uint64_t unsent_ = 0;
  std::uint64_t held_ = 0;
  unsigned choices_ = 0;
  std::size_t turn_ = 0;
  Duration span_began_at_{};
  boost::container::small_vector<GaugedLane, 3> lanes_;
};

}  // namespace tw::net
