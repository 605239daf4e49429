#include "plan/digraph.hpp"

#include <boost/graph/compressed_sparse_row_graph.hpp>
#include <boost/graph/strong_components.hpp>

namespace tw::plan {

Lists::Lists(std::size_t keys, std::span<const Pair> pairs) : starts_(keys + 1), values_(pairs.size()) {
  for (const auto& [key, value] : pairs) ++starts_[key + 1];
  std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
  std::vector<std::uint32_t> next = starts_;
  for (const auto& [key, value] : pairs) values_[next[key]++] = value;
}

Lists Lists::positions(std::size_t keys, std::span<const std::uint32_t> key_of) {
  std::vector<Pair> pairs;
  pairs.reserve(key_of.size());
  for (std::uint32_t position = 0; position < key_of.size(); ++position)
    pairs.emplace_back(key_of[position], position);
  return {keys, pairs};
}

Components strong_components(std::size_t vertices, std::span<const Pair> edges) {
  if (vertices == 0) return {};
  const boost::compressed_sparse_row_graph<> graph(boost::edges_are_unsorted_multi_pass, edges.begin(),
                                                   edges.end(), vertices);
  Components components{.of = std::vector<std::uint32_t>(vertices)};
  components.count = boost::strong_components(
      graph, boost::make_iterator_property_map(components.of.begin(), get(boost::vertex_index, graph)));
  return components;
}

}  // namespace tw::plan
