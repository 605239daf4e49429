#include "net/transport.hpp"

#include "net/flow.hpp"

namespace tw::net {

Transport::Transport(EventLoop& loop, const Station& station, std::uint32_t worker, Receiver& receiver,
                     FlowOf flow_of)
    : loop_(loop),
      station_(station),
      self_{station.node, worker},
      receiver_(receiver),
      flow_of_(flow_of),
      clients_(loop, station, ClientTable::Tells::own_time),
      detours_(station, receiver, links_, std::bind_front(&Transport::link_to, this), flow_of) {}

void Transport::add_neighbour(Transport& neighbour) {
  neighbours_[neighbour.self_.worker].transport = &neighbour;
}

void Transport::keep_connected(WorkerAddress peer) {
  if (station_.nodes.get()->has(peer) && !station_.spec_of(peer.node).retired) link_to(peer).keep_connected();
}

void Transport::keep_open(WorkerAddress peer) {
  if (peer.node != self_.node && station_.nodes.get()->has(peer)) link_to(peer).keep_open();
}

void Transport::close_idle_links() {
  links_reviewed_at_ = monotonic();
  for (auto& [peer, link] : links_) link.review_use();
}

void Transport::keep_none_connected() {
  for (auto& [peer, link] : links_) link.stop_keeping();
}

void Transport::answer_peer(const protocol::PeerPurpose& caller, Stream stream) {
  loop_.post([this, caller, stream = std::move(stream)]() mutable {
    stream.seat = {};  // From here on it is among the node's own descriptors.
    link_to(caller.from).answer(std::move(stream));
  });
}

void Transport::answer_client(ShardId shard, Stream stream, std::shared_ptr<const protocol::Permit> permit) {
  loop_.post([this, shard, stream = std::move(stream), permit = std::move(permit)]() mutable {
    clients_.add(
        std::move(stream),
        [this, shard, permit](shard::ClientId client, ByteView frame) {
          receiver_.on_client_frame(client, shard, frame, *permit);
        },
        [this, shard](shard::ClientId client) { receiver_.on_client_closed(client, shard); });
  });
}

void Transport::send(WorkerAddress to, ByteView head, const SharedBytes& body) {
  const auto lock = deputy_.hold_off();
  if (to.node != self_.node) {
    const auto known = links_.find(to);
    if (known == links_.end() && !station_.nodes.get()->has(to)) return;
    const Flow flow = flow_of_(head);
    PeerLink& link = known == links_.end() ? link_to(to) : known->second;
    link.send(flow, head, body);
    if (link.is_cut_off() && may_take_detour(flow)) detours_.send(to, flow, head, body);
    return;
  }
  const auto neighbour = neighbours_.find(to.worker);
  if (neighbour == neighbours_.end()) return;
  Bytes& frames = neighbour->second.frames;
  encode(frames, static_cast<std::uint32_t>(head.size() + (body ? body->size() : 0)));
  append(frames, head);
  if (body) append(frames, *body);
}

void Transport::send(shard::ClientId to, ByteView frame) {
  const auto lock = deputy_.hold_off();
  if ((to & tunnelled) != 0) return desk_.send(to, frame);
  clients_.send(to, frame);
}

void Transport::send_signs(const std::vector<shard::Sign>& signs) {
  const auto lock = deputy_.hold_off();
  for (const shard::Sign& sign : signs) send_sign(sign);
}

void Transport::send_sign(const shard::Sign& sign) {
  if (const auto link = links_.find(sign.to); link != links_.end())
    link->second.send_at_once(flow_of_(sign.frame), sign.frame);
}

Duration Transport::flush() {
  desk_.flush();
  for (auto& [worker, neighbour] : neighbours_) {
    if (!neighbour.frames.empty())
      neighbour.transport->post_frames(self_, std::exchange(neighbour.frames, {}));
  }
  const Duration now = monotonic();
  constexpr Duration longest_idle = std::chrono::seconds{15};
  if (now - links_reviewed_at_ > longest_idle) close_idle_links();
  Duration due = forever;
  for (Conduit* conduit : exchange_.conduits) due = std::min(due, conduit->pump(now));
  loop_.flush();
  return due == forever ? forever : std::max(due, now) - now;
}

void Transport::impair(const Impairment& impairment) {
  exchange_.impairment = impairment;
  for (Conduit* conduit : exchange_.conduits) conduit->review_limit();
}

PeerLink& Transport::link_to(WorkerAddress peer) {
  return links_.try_emplace(peer, loop_, exchange_, station_, detours_, self_, peer).first->second;
}

void Transport::post_frames(WorkerAddress from, Bytes frames) {
  if (posted_bytes_ > max_unsent_bytes) return;
  posted_bytes_ += frames.size();
  loop_.post([this, from, frames = std::move(frames)] {
    for (ByteView rest = frames; !rest.empty();) {
      const auto size = from_bytes<std::uint32_t>(take(rest, framing::frame_prefix_bytes));
      deliver(station_, receiver_, from, take(rest, size));
    }
    posted_bytes_ -= frames.size();
  });
}

}  // namespace tw::net
