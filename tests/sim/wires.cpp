#include "sim/wires.hpp"

#include "net/flow.hpp"

namespace tw::sim {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t buffer_bytes = std::size_t{208} << 10U;
/// About when a real node's TCP connection breaks, if the peer's host is out of reach.
constexpr Duration longest_silence = 1s;

}  // namespace

struct Wires::End : std::enable_shared_from_this<End> {
  WorkerAddress self;
  WorkerAddress peer;
  std::weak_ptr<End> other;
  net::Courier courier{shard::max_peer_frame_bytes, buffer_bytes};
  Time pump_at = forever;
};

std::shared_ptr<Wires::End> Wires::connect(WorkerAddress self, WorkerAddress peer) {
  const auto end = ends_[{self, peer}] = std::make_shared<End>();
  end->self = self;
  end->peer = peer;
  end->courier.set_datagram_limit(timeline_.chance(0.75) ? 1456 : 65'471, now());
  return end;
}

void Wires::send(WorkerAddress from, WorkerAddress to, const Bytes& frame) {
  if (!ends_.contains({from, to})) {
    if (!host_(to.node).running()) return;
    const std::shared_ptr<End> ours = connect(from, to);
    const std::shared_ptr<End> theirs = connect(to, from);
    ours->other = theirs;
    theirs->other = ours;
  }
  End& end = *ends_.at({from, to});
  end.courier.send(net::flow_of(frame), frame, nullptr);
  wake(end, timeline_.now());
}

void Wires::hang_up(NodeId node) {
  std::erase_if(
      ends_, [&](const auto& end) { return end.first.first.node == node || end.first.second.node == node; });
}

/// So a paused node's couriers stand still with it.
void Wires::on_thread(const std::weak_ptr<End>& end, std::function<void(End&, shard::Worker&)> job) {
  if (end.expired()) return;
  const WorkerAddress self = end.lock()->self;
  host_(self.node).post(self.worker, [end, job = std::move(job)](shard::Worker& worker) {
    if (const std::shared_ptr<End> alive = end.lock()) job(*alive, worker);
  });
}

void Wires::wake(End& end, Time time) {
  if (time >= end.pump_at) return;
  end.pump_at = time;
  timeline_.at(time, [this, time, weak = end.weak_from_this()] {
    if (weak.expired() || weak.lock()->pump_at != time) return;
    on_thread(weak, std::bind_front(&Wires::pump, this));
  });
}

void Wires::pump(End& end, shard::Worker& worker) {
  const bool apart =
      !fabric_.reaches(end.self.node, end.peer.node) || !fabric_.reaches(end.peer.node, end.self.node);
  if (apart && now() >= later_by(end.courier.unanswered_since(), longest_silence)) {
    ++tally.given_up;
    ends_.erase({end.self, end.peer});
    ends_.erase({end.peer, end.self});
    return worker.on_peer_lost(end.peer);
  }
  end.courier.expire(now());
  Bytes packet;
  while (const std::optional<net::Route> route = end.courier.write(packet, now()))
    launch(end, *route, std::exchange(packet, {}));
  end.pump_at = forever;
  if (end.courier.due() != forever) wake(end, std::max(end.courier.due(), now()) - uptime);
}

/// The stream is no more reliable than datagrams here, which only makes it harder.
void Wires::launch(const End& from, net::Route route, Bytes packet) {
  ++tally.packets;
  tally.by_stream += route == net::Route::stream ? 1 : 0;
  const auto receive = [this, route, packet = std::make_shared<const Bytes>(std::move(packet))](
                           End& end, shard::Worker& worker) {
    end.courier.receive(*packet, route, now(), [&](ByteView frame) { deliver_(worker, end.peer, frame); });
    wake(end, timeline_.now());
  };
  fabric_.carry(from.self.node, from.peer.node, [this, to = from.other, receive] { on_thread(to, receive); });
}

}  // namespace tw::sim
