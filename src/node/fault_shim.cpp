#include "node/fault_shim.hpp"

#include <utility>

namespace tw::node {
namespace {

constexpr std::size_t most_delayed_bytes = std::size_t{256} << 20U;

}  // namespace

std::set<WorkerAddress> FaultShim::set_conditions(const Conditions& conditions) {
  conditions_ = conditions;
  if (conditions.cut) return {};
  return std::exchange(cut_off_, {});
}

Time FaultShim::advance(Time now) {
  for (; unstamped_ > 0; --unstamped_) delayed_[delayed_.size() - unstamped_].due += now;
  for (; !delayed_.empty() && delayed_.front().due <= now; delayed_.pop_front()) {
    const Delayed& frame = delayed_.front();
    delayed_bytes_ -= frame.size();
    transport_.send(frame.to, frame.head, frame.body);
  }
  return delayed_.empty() ? forever : delayed_.front().due;
}

bool FaultShim::admits(WorkerAddress from) {
  if (!conditions_.cut || from.node == node_) return true;
  cut_off_.insert(from);
  return false;
}

void FaultShim::send(WorkerAddress to, ByteView head, const SharedBytes& body) {
  if (to.node == node_) return transport_.send(to, head, body);
  if (!admits(to)) return;
  if (conditions_.loss > 0 && std::bernoulli_distribution{conditions_.loss}(random_)) return;
  if (conditions_.delay == Duration{} && delayed_.empty()) return transport_.send(to, head, body);
  if (delayed_bytes_ > most_delayed_bytes) return;
  delayed_.push_back({conditions_.delay, to, copy_of(head), body});
  delayed_bytes_ += delayed_.back().size();
  ++unstamped_;
}

}  // namespace tw::node
