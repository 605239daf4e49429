#include "sim/fabric.hpp"

namespace tw::sim {

void Fabric::carry(NodeId from, NodeId to, const std::function<void()>& arrive) {
  constexpr Duration within_a_node = std::chrono::microseconds{5};
  constexpr Duration longest_detour = std::chrono::milliseconds{30};
  if (from == to) return timeline_.after(within_a_node, arrive);
  const auto local = local_weather_.find({from, to});
  const Weather& now = local == local_weather_.end() ? weather : local->second;
  if (!reaches(from, to) || timeline_.chance(now.loss)) return;

  const Time due = timeline_.now() + timeline_.between(now.delay, now.delay + now.jitter);
  const auto detour = [&] { return due + timeline_.between({}, longest_detour); };
  if (timeline_.chance(now.duplication)) timeline_.at(detour(), arrive);
  if (timeline_.chance(now.reordering)) return timeline_.at(detour(), arrive);
  Time& last = last_arrival_.try_emplace({from, to}, due).first->second;
  last = std::max(last, due);
  timeline_.at(last, arrive);
}

}  // namespace tw::sim
