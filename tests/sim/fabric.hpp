#pragma once

#include <map>
#include <set>

#include "base/ids.hpp"
#include "sim/timeline.hpp"

namespace tw::sim {

struct Weather {
  Duration delay = std::chrono::microseconds{100};
  Duration jitter = std::chrono::microseconds{50};
  double loss = 0;
  double duplication = 0;
  double reordering = 0;  // The share of frames that are held back while others pass.
};

/// The network between nodes.
class Fabric {
 public:
  explicit Fabric(Timeline& timeline) : timeline_(timeline) {}

  Weather weather;
  void set_weather(NodeId from, NodeId to, const Weather& local) { local_weather_[{from, to}] = local; }
  void clear_local_weather() { local_weather_.clear(); }

  /// In one direction.
  void cut(NodeId from, NodeId to) { cuts_.insert({from, to}); }
  void heal() { cuts_.clear(); }
  [[nodiscard]] bool reaches(NodeId from, NodeId to) const { return !cuts_.contains({from, to}); }

  /// Calls `arrive` once, twice or never.
  void carry(NodeId from, NodeId to, const std::function<void()>& arrive);

 private:
  using Pair = std::pair<NodeId, NodeId>;

  Timeline& timeline_;
  std::map<Pair, Weather> local_weather_;
  std::set<Pair> cuts_;
  std::map<Pair, Time> last_arrival_;
};

}  // namespace tw::sim
