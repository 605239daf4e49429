#include "report/blindness.hpp"

#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/strong_components.hpp>
#include <numeric>

namespace tw::report {
namespace {

/// Numbers the loops so that a sender's is never higher than its receiver's.
std::vector<std::size_t> number_loops(const audit::Graph& graph) {
  boost::adjacency_list<> upstream{graph.size()};
  for (FederateId id = 0; id < graph.size(); ++id) {
    for (const audit::Source& source : graph.sources(id)) boost::add_edge(id, source.sender, upstream);
  }
  std::vector<std::size_t> loops(graph.size());
  boost::strong_components(upstream, loops.data());
  return loops;
}

void add_shifted(Spans& to, const Spans& from, Duration delay) {
  auto hint = to.end();
  for (const auto& span : from) {
    hint = to.add(hint,
                  {later_by(Time{span.lower()}, delay).count(), later_by(Time{span.upper()}, delay).count()});
  }
}

}  // namespace

std::vector<Spans> spread_timeouts(const audit::Graph& graph, std::vector<Spans> timed_out) {
  const std::vector<std::size_t> loops = number_loops(graph);
  std::vector<FederateId> order(graph.size());
  std::iota(order.begin(), order.end(), 0);
  const auto place = [&](FederateId id) { return std::pair{loops[id], graph.federate(id).rank}; };
  std::ranges::sort(order, {}, place);
  const auto closes_loop = [&](FederateId id, const audit::Source& source) {
    return loops[source.sender] == loops[id] &&
           (source.delay.after > Duration{} || place(source.sender) >= place(id));
  };

  // One sweep along the connections that close no loop, one step along those that do, and the sweep again.
  std::vector<Spans>& blind = timed_out;
  const auto sweep = [&] {
    for (const FederateId id : order) {
      for (const audit::Source& source : graph.sources(id)) {
        if (!closes_loop(id, source)) add_shifted(blind[id], blind[source.sender], source.delay.after);
      }
    }
  };
  sweep();
  std::vector<Spans> fed_back(graph.size());
  for (const FederateId id : order) {
    for (const audit::Source& source : graph.sources(id)) {
      if (closes_loop(id, source)) add_shifted(fed_back[id], blind[source.sender], source.delay.after);
    }
  }
  for (const FederateId id : order) blind[id] += fed_back[id];
  sweep();
  return timed_out;
}

}  // namespace tw::report
