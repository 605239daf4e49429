#include "node/fault_shim.hpp"

#include <utility>

namespace tw::node {

std::set<WorkerAddress> FaultShim::set_cut(Cut cut) {
  cut_ = cut;
  if (cut != Cut{}) return {};
  return std::exchange(cut_off_, {});
}

bool FaultShim::passes(WorkerAddress peer, bool is_cut) {
  if (!is_cut || peer.node == node_) return true;
  cut_off_.insert(peer);
  return false;
}

void FaultShim::send(WorkerAddress to, ByteView head, const SharedBytes& body) {
  if (passes(to, cut_.outgoing)) transport_.send(to, head, body);
}

}  // namespace tw::node
