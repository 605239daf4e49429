#pragma once

#include <map>

#include "courier/courier.hpp"
#include "sim/host.hpp"

namespace tw::sim {

/// Carries workers' frames to other nodes as a real node does, through a net::Courier at each end. It is then
/// packets that the fabric loses, doubles and reorders.
class Wires {
 public:
  struct Tally {
    std::uint64_t packets = 0;
    std::uint64_t by_stream = 0;
    std::uint64_t given_up = 0;  // Connections that were replaced because nothing came back.
  };

  using Deliver = std::function<void(shard::Worker& to, WorkerAddress from, ByteView frame)>;

  Wires(Timeline& timeline, Fabric& fabric, std::function<Host&(NodeId)> host, Deliver deliver)
      : timeline_(timeline), fabric_(fabric), host_(std::move(host)), deliver_(std::move(deliver)) {}

  void send(WorkerAddress from, WorkerAddress to, const Bytes& frame);
  /// Ends that node's connections, with whatever is on them.
  void hang_up(NodeId node);

  Tally tally;

 private:
  struct End;
  using Pair = std::pair<WorkerAddress, WorkerAddress>;

  std::shared_ptr<End> connect(WorkerAddress self, WorkerAddress peer);
  void on_thread(const std::weak_ptr<End>& end, std::function<void(End&, shard::Worker&)> job);
  void wake(End& end, Time time);
  void pump(End& end, shard::Worker& worker);
  void launch(const End& from, net::Route route, Bytes packet);
  /// A courier's clock, which is never negative.
  [[nodiscard]] Duration now() const { return timeline_.now() + uptime; }

  static constexpr Duration uptime = std::chrono::hours{1};

  Timeline& timeline_;
  Fabric& fabric_;
  std::function<Host&(NodeId)> host_;
  Deliver deliver_;
  std::map<Pair, std::shared_ptr<End>> ends_;  // By its own address and its peer's.
};

}  // namespace tw::sim
