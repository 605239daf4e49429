#include "plan/partition.hpp"

#include <metis.h>

#include <algorithm>
#include <array>
#include <boost/pending/disjoint_sets.hpp>
#include <mutex>
#include <numeric>

#include "base/error.hpp"
#include "base/ids.hpp"
#include "plan/digraph.hpp"

namespace tw::plan {
namespace {

// METIS adds weights up in 32 bits, so they are scaled to about this sum.
constexpr double weight_sum = 1e8;
constexpr double most_of_a_share = 1.1;

idx_t scaled(double weight, double sum) { return 1 + static_cast<idx_t>(weight / sum * weight_sum); }

/// A vertex heavier than a part's share would make METIS leave other parts empty, so it counts as one share.
std::vector<idx_t> vertex_weights(std::span<const double> weights, std::uint32_t parts) {
  std::vector<double> ascending(weights.begin(), weights.end());
  std::ranges::sort(ascending);
  std::vector<double> sums(ascending.size());
  std::partial_sum(ascending.begin(), ascending.end(), sums.begin());
  std::size_t last = ascending.size() - 1;
  std::uint32_t shared_parts = parts;
  for (; shared_parts > 1 && ascending[last] > sums[last] / shared_parts; --shared_parts) --last;
  const double share = sums[last] / shared_parts;

  std::vector<idx_t> result;
  result.reserve(weights.size());
  for (const double weight : weights) result.push_back(scaled(std::min(weight, share), share * parts));
  return result;
}

struct Adjacency {
  std::vector<idx_t> starts;
  std::vector<idx_t> neighbours;
  std::vector<idx_t> weights;
};

Adjacency adjacency(std::size_t vertices, std::span<const Tie> ties) {
  std::vector<Tie> arcs;
  arcs.reserve(2 * ties.size());
  double sum = 0;
  for (const Tie& tie : ties) {
    if (tie.a == tie.b) continue;
    arcs.push_back(tie);
    arcs.push_back({tie.b, tie.a, tie.weight});
    sum += tie.weight;
  }
  std::ranges::sort(arcs, {}, [](const Tie& arc) { return Pair{arc.a, arc.b}; });

  Adjacency graph{.starts = std::vector<idx_t>(vertices + 1)};
  for (std::size_t arc = 0; arc < arcs.size(); ++arc) {
    if (arc == 0 || arcs[arc].a != arcs[arc - 1].a || arcs[arc].b != arcs[arc - 1].b) {
      ++graph.starts[arcs[arc].a + 1];
      graph.neighbours.push_back(static_cast<idx_t>(arcs[arc].b));
      graph.weights.push_back(0);
    }
    graph.weights.back() += scaled(arcs[arc].weight, sum);
  }
  std::partial_sum(graph.starts.begin(), graph.starts.end(), graph.starts.begin());
  return graph;
}

/// Around a heavy vertex METIS may leave a part far over its share. Whatever has no tie to the rest of that
/// part can go to the lightest at no cost. Each part keeps its heaviest such island.
void even_out(std::span<const double> weights, std::span<const Tie> ties, std::uint32_t parts,
              std::vector<std::uint32_t>& part_of) {
  boost::disjoint_sets_with_storage<> islands{weights.size()};
  for (const Tie& tie : ties) {
    if (part_of[tie.a] == part_of[tie.b]) islands.union_set(tie.a, tie.b);
  }
  std::vector<double> of_parts(parts);
  std::vector<double> of_islands(weights.size());
  for (std::size_t vertex = 0; vertex < weights.size(); ++vertex) {
    of_parts[part_of[vertex]] += weights[vertex];
    of_islands[islands.find_set(vertex)] += weights[vertex];
  }
  const double too_much = most_of_a_share * std::accumulate(weights.begin(), weights.end(), 0.0) / parts;
  std::vector<std::size_t> order(weights.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater{}, [&](std::size_t island) { return of_islands[island]; });
  std::vector<std::size_t> seen(parts);
  for (const std::size_t island : order) {
    if (seen[part_of[island]]++ == 0) continue;
    double& own = of_parts[part_of[island]];
    if (own <= too_much || of_islands[island] == 0) continue;
    const auto lightest = std::ranges::min_element(of_parts);
    if (*lightest + of_islands[island] >= own) continue;
    own -= of_islands[island];
    *lightest += of_islands[island];
    part_of[island] = static_cast<std::uint32_t>(lightest - of_parts.begin());
  }
  for (std::size_t vertex = 0; vertex < weights.size(); ++vertex)
    part_of[vertex] = part_of[islands.find_set(vertex)];
}

}  // namespace

std::vector<std::uint32_t> partition(std::span<const double> weights, std::span<const Tie> ties,
                                     std::uint32_t parts) {
  // With hardly more vertices than parts METIS gives up, and says so on standard output.
  parts = std::min(parts, static_cast<std::uint32_t>(weights.size() / 2));
  if (parts <= 1) return std::vector<std::uint32_t>(weights.size());

  Adjacency graph = adjacency(weights.size(), ties);
  std::vector<idx_t> loads = vertex_weights(weights, parts);
  std::array<idx_t, METIS_NOPTIONS> options{};
  METIS_SetDefaultOptions(options.data());
  options[METIS_OPTION_SEED] = 1;
  options[METIS_OPTION_UFACTOR] = 30;  // A part may be 3% over its share.
  auto vertices = static_cast<idx_t>(weights.size());
  auto count = static_cast<idx_t>(parts);
  idx_t constraints = 1;
  idx_t cut = 0;
  std::vector<idx_t> result(weights.size());

  static std::mutex random_state;  // METIS has one for the whole process.
  const std::scoped_lock lock{random_state};
  const int status = METIS_PartGraphKway(&vertices, &constraints, graph.starts.data(),
                                         graph.neighbours.data(), loads.data(), nullptr, graph.weights.data(),
                                         &count, nullptr, nullptr, options.data(), &cut, result.data());
  if (status != METIS_OK)
    throw Error("METIS could not cut {} vertices into {} parts (code {})", vertices, parts, status);
  std::vector<std::uint32_t> part_of(result.begin(), result.end());
  even_out(weights, ties, parts, part_of);
  return part_of;
}

std::vector<std::uint32_t> partition_each(std::span<const double> weights, std::span<const Tie> ties,
                                          std::span<const std::uint32_t> group_of,
                                          std::span<const std::uint32_t> parts) {
  struct Subgraph {
    std::vector<std::uint32_t> vertices;
    std::vector<double> weights;
    std::vector<Tie> ties;
  };
  std::vector<Subgraph> subgraphs(parts.size());
  std::vector<std::uint32_t> position(weights.size(), none);
  for (std::uint32_t vertex = 0; vertex < weights.size(); ++vertex) {
    if (group_of[vertex] == none || parts[group_of[vertex]] <= 1) continue;
    Subgraph& subgraph = subgraphs[group_of[vertex]];
    position[vertex] = static_cast<std::uint32_t>(subgraph.vertices.size());
    subgraph.vertices.push_back(vertex);
    subgraph.weights.push_back(weights[vertex]);
  }
  for (const Tie& tie : ties) {
    if (group_of[tie.a] == group_of[tie.b] && position[tie.a] != none)
      subgraphs[group_of[tie.a]].ties.push_back({position[tie.a], position[tie.b], tie.weight});
  }
  std::vector<std::uint32_t> part_of(weights.size());
  for (std::size_t group = 0; group < parts.size(); ++group) {
    const Subgraph& subgraph = subgraphs[group];
    const std::vector<std::uint32_t> found = partition(subgraph.weights, subgraph.ties, parts[group]);
    for (std::size_t each = 0; each < found.size(); ++each) part_of[subgraph.vertices[each]] = found[each];
  }
  return part_of;
}

}  // namespace tw::plan
