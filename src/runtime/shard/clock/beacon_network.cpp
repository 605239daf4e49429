#include "shard/clock/beacon_network.hpp"

#include "shard/worker/envelope.hpp"

namespace tw::shard {

void BeaconNetwork::send(WorkerAddress to, ByteView head, const SharedBytes& body) {
  has_sent_ = true;
  const std::optional<skew::Beacon> beacon = clock_.beacon_for(to);
  if (!beacon) {
    if (!head.empty()) network_.send(to, head, body);
    return;
  }
  frame_.clear();
  encode(frame_, Envelope::Kind::beacon);
  skew::pack(frame_, *beacon);
  const auto kind = head.empty() ? Envelope::Kind::beacon : Envelope::Kind{head.front()};
  const bool to_copy = kind == Envelope::Kind::consensus || kind == Envelope::Kind::sign_of_life;
  (to_copy ? counters_.copy_bytes : counters_.progress_bytes) += frame_.size();
  append(frame_, head);
  network_.send(to, frame_, body);
}

void BeaconNetwork::send_bare_beacons() {
  for (const WorkerAddress peer : clock_.watch().peers()) send(peer, {}, nullptr);
}

}  // namespace tw::shard
