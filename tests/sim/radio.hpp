#pragma once

#include "courier/line.hpp"
#include "protocol/handshake.hpp"
#include "sim/cluster.hpp"

namespace tw::sim {

/// One call of a roamer, with a net::Line at each end. It stands in for a node's edge, and it is ticks that
/// the air loses, doubles and reorders.
class Radio : public std::enable_shared_from_this<Radio> {
 public:
  /// The ends of `air`.
  static constexpr NodeId vehicle = 0;
  static constexpr NodeId node = 1;

  /// `handler` gets each new receipt as a frame too.
  static std::shared_ptr<Radio> call(Cluster& cluster, Fabric& air, ShardId shard, NodeId called,
                                     FrameHandler handler);

  Radio(Cluster& cluster, Fabric& air, FrameHandler handler)
      : cluster_(cluster), air_(air), handler_(std::move(handler)) {}

  void send(ByteView frame);
  /// The node hears of it only that much later, and meanwhile takes what is still in the air.
  void hang_up(Duration unnoticed);

 private:
  struct End {
    net::Line line;
    Time pump_at = forever;
    bool is_open = true;
  };

  void on_worker_frame(const std::optional<ByteView>& frame);
  void on_tick(NodeId at, ByteView tick);
  void pass_on_receipt();
  void pump(NodeId at);
  /// A line's clock, which is never negative.
  [[nodiscard]] Duration now() const { return cluster_.now() + uptime; }

  static constexpr Duration uptime = std::chrono::hours{1};

  Cluster& cluster_;
  Fabric& air_;
  FrameHandler handler_;
  shard::ClientId client_ = 0;
  std::uint64_t receipt_ = 0;  // The last that the handler has had.
  std::array<End, 2> ends_{End{{trust::Session::Side::caller, protocol::max_request_bytes}},
                           End{{trust::Session::Side::node, protocol::max_request_bytes}}};
};

}  // namespace tw::sim
