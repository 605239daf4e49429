#include "plan/bundles.hpp"

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <queue>

#include "base/units.hpp"
#include "plan/merger.hpp"

namespace tw::plan {
namespace {

/// So a thread can take a second bundle, or a neighbour's after a failover.
constexpr double most_bundle_load = thread_load / 2;
/// Two bundles join only if the stake between them is over this share of the highest inside one of them.
constexpr double least_share_of_stake = 0.5;

/// The stakes between bundles, added up as they merge. A bundle goes by the number of one of its units.
class StakeGraph {
 public:
  explicit StakeGraph(const Units& units) : neighbours_(units.all.size()), inside_(units.all.size()) {
    for (const Tie& stake : units.stakes) add(stake.a, stake.b, stake.weight);
  }

  /// The two bundles with the highest stake between them. A pair comes again only if its stake grows.
  std::optional<Tie> take_highest() {
    for (; !queue_.empty(); queue_.pop()) {
      const auto [weight, a, b] = queue_.top();
      const auto now = neighbours_[a].find(b);
      if (now == neighbours_[a].end() || now->second != weight) continue;
      queue_.pop();
      return Tie{a, b, weight};
    }
    return std::nullopt;
  }

  [[nodiscard]] bool is_strong(const Tie& stake) const {
    return stake.weight > least_share_of_stake * std::min(inside_[stake.a], inside_[stake.b]);
  }

  void merge(const Tie& stake) {
    const auto [gone, kept] = neighbours_[stake.a].size() < neighbours_[stake.b].size()
                                  ? Pair{stake.a, stake.b}
                                  : Pair{stake.b, stake.a};
    inside_[kept] = std::max({inside_[kept], inside_[gone], stake.weight});
    for (const auto& [other, weight] : std::exchange(neighbours_[gone], {})) {
      neighbours_[other].erase(gone);
      if (other != kept) add(kept, other, weight);
    }
  }

 private:
  void add(UnitId a, UnitId b, double weight) {
    neighbours_[b][a] = neighbours_[a][b] += weight;
    queue_.emplace(neighbours_[a][b], std::min(a, b), std::max(a, b));
  }

  std::vector<boost::unordered_flat_map<UnitId, double>> neighbours_;
  std::vector<double> inside_;  // The highest stake that each bundle has taken in.
  std::priority_queue<std::tuple<double, UnitId, UnitId>> queue_;
};

}  // namespace

Units form_bundles(const Units& units, const Cluster& cluster) {
  Merger merger{units.all};
  StakeGraph graph{units};
  while (const std::optional<Tie> stake = graph.take_highest()) {
    if (!graph.is_strong(*stake)) continue;
    Merger::Merge merge = merger.consider(std::array{stake->a, stake->b});
    // One thread runs a bundle's federates in turn, which must not take longer than the hop that it saves.
    const bool fits = merge.unit.load <= most_bundle_load && merge.unit.burst <= in_seconds(cluster.hop);
    if (!fits || merge.pins_differ || (merge.has_apart_pair && cluster.nodes.size() > 1)) continue;
    merger.commit(std::move(merge));
    graph.merge(*stake);
  }
  return merger.finish(units);
}

}  // namespace tw::plan
