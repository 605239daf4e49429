#include "net/detours.hpp"

namespace tw::net {
namespace {

/// No envelope begins with it.
constexpr std::uint8_t detour_mark = 0xFF;
constexpr Duration shut_for = std::chrono::seconds{1};

/// A frame follows it, except on a refusal.
struct Label {
  enum class Leg : std::uint8_t { first, second, refusal };

  std::uint8_t mark = detour_mark;
  Leg leg = Leg::first;
  WorkerAddress far;  // Who sent it on the second leg, and otherwise whom it is for.
};

Bytes labelled(Label::Leg leg, WorkerAddress far, ByteView head = {}) {
  Bytes bytes = to_bytes(Label{.leg = leg, .far = far});
  append(bytes, head);
  return bytes;
}

}  // namespace

void Detours::send(WorkerAddress to, Flow flow, ByteView head, const SharedBytes& body) {
  if (PeerLink* via = choose(to)) via->send(flow, labelled(Label::Leg::first, to, head), body);
}

PeerLink* Detours::choose(WorkerAddress to) {
  Way& way = ways_[to];
  if (way.via && links_.at(*way.via).is_connected()) return &links_.at(*way.via);
  const Duration now = monotonic();
  for (auto& [peer, link] : links_) {
    if (peer.node == to.node || !link.is_connected() || way.shut_until[peer.node] > now) continue;
    way.via = peer;
    return &link;
  }
  return nullptr;
}

void Detours::on_peer_frame(WorkerAddress from, ByteView frame) {
  if (frame.empty() || frame.front() != detour_mark) return receiver_.on_peer_frame(from, frame);
  Label label;
  decode(frame, label);
  if (label.far.node == station_.node) throw DecodeError("a detour names the node that it was sent to");
  if (!station_.nodes.get()->has(label.far)) {
    if (label.leg == Label::Leg::first) refuse(from, label.far, flow_of_(frame));
    return station_.met_unknown_node();
  }
  if (label.leg == Label::Leg::first) return pass_on(from, label.far, frame);
  if (label.leg == Label::Leg::second) return receiver_.on_peer_frame(label.far, frame);
  Way& way = ways_[label.far];
  way.shut_until[from.node] = monotonic() + shut_for;
  if (way.via == from) way.via.reset();
}

void Detours::pass_on(WorkerAddress from, WorkerAddress to, ByteView frame) {
  const Flow flow = flow_of_(frame);
  PeerLink& onward = link_to_(to);
  onward.send(flow, labelled(Label::Leg::second, from), std::make_shared<const Bytes>(copy_of(frame)));
  if (onward.is_failing()) refuse(from, to, flow);
}

void Detours::refuse(WorkerAddress from, WorkerAddress to, Flow flow) {
  link_to_(from).send(flow, labelled(Label::Leg::refusal, to), nullptr);
}

void Detours::on_peer_connected(WorkerAddress peer) {
  ways_.erase(peer);
  receiver_.on_peer_connected(peer);
}

}  // namespace tw::net
