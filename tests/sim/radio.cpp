#include "sim/radio.hpp"

#include "protocol/seat_frames.hpp"

namespace tw::sim {

using namespace std::chrono_literals;

std::shared_ptr<Radio> Radio::call(Cluster& cluster, Fabric& air, ShardId shard, NodeId called,
                                   FrameHandler handler) {
  const auto radio = std::make_shared<Radio>(cluster, air, std::move(handler));
  radio->client_ = cluster.connect_for_frames(shard, called, std::bind_front(&Radio::on_worker_frame, radio));
  return radio;
}

void Radio::send(ByteView frame) {
  const bool is_steady = protocol::is_of_kind(frame, protocol::readings_kind);
  ends_[vehicle].line.send(frame, is_steady ? forever : net::as_soon_as_may_be);
  pump(vehicle);
}

void Radio::hang_up(Duration unnoticed) {
  ends_[vehicle].is_open = false;
  cluster_.timeline.after(unnoticed, [self = shared_from_this()] {
    self->ends_[node].is_open = false;
    self->cluster_.disconnect(self->client_);
  });
}

void Radio::on_worker_frame(const std::optional<ByteView>& frame) {
  net::Line& line = ends_[node].line;
  if (!frame) {
    ends_[node].is_open = false;
    if (ends_[vehicle].is_open) handler_(std::nullopt);
  } else if (protocol::is_of_kind(*frame, protocol::receipt_kind)) {
    line.set_receipt(protocol::saved_in(*frame), now() + 50ms);
  } else if (protocol::is_of_kind(*frame,
                                  boost::mp11::mp_find<protocol::Reply, protocol::Leadership>::value)) {
    line.send_with_tick(*frame);
  } else {
    line.send(*frame,
              protocol::is_of_kind(*frame, protocol::commands_kind) ? now() + 30ms : net::as_soon_as_may_be);
  }
  pump(node);
}

void Radio::on_tick(NodeId at, ByteView tick) {
  if (!ends_.at(at).is_open) return;
  ends_.at(at).line.receive(tick, now(), [&](ByteView frame) {
    if (at == node) return cluster_.send_frame(client_, copy_of(frame));
    pass_on_receipt();
    if (ends_[vehicle].is_open) handler_(frame);
  });
  pass_on_receipt();
  pump(at);
}

void Radio::pass_on_receipt() {
  const std::uint64_t receipt = ends_[vehicle].line.receipt();
  if (std::exchange(receipt_, receipt) != receipt && ends_[vehicle].is_open)
    handler_(protocol::receipt_frame(receipt));
}

void Radio::pump(NodeId at) {
  End& end = ends_.at(at);
  if (!end.is_open) return;
  const NodeId other = at == vehicle ? node : vehicle;
  for (Bytes tick; end.line.write(tick, now()); tick.clear())
    air_.carry(at, other, [self = shared_from_this(), other, tick] { self->on_tick(other, tick); });
  if (end.line.due() == forever || end.line.due() - uptime >= end.pump_at) return;
  end.pump_at = end.line.due() - uptime;
  cluster_.timeline.at(end.pump_at, [self = shared_from_this(), at, time = end.pump_at] {
    if (self->ends_.at(at).pump_at != time) return;
    self->ends_.at(at).pump_at = forever;
    self->pump(at);
  });
}

}  // namespace tw::sim
