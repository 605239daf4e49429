#include "node/fault_shim.hpp"

#include <utility>

namespace tw::node {

std::set<WorkerAddress> FaultShim::set_cut(bool cut) {
  cut_ = cut;
  if (cut) return {};
  return std::exchange(cut_off_, {});
}

bool FaultShim::admits(WorkerAddress from) {
  if (!cut_ || from.node == node_) return true;
  cut_off_.insert(from);
  return false;
}

void FaultShim::send(WorkerAddress to, ByteView head, const SharedBytes& body) {
  if (admits(to)) transport_.send(to, head, body);
}

}  // namespace tw::node
