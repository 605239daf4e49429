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

SharedSpans shifted(const SharedSpans& spans, Duration delay) {
  if (delay == Duration{} || spans->empty()) return spans;
  auto later = std::make_shared<Spans>();
  for (const auto& span : *spans)
    later->add({later_by(Time{span.lower()}, delay).count(), later_by(Time{span.upper()}, delay).count()});
  return later;
}

void absorb(SharedSpans& into, const SharedSpans& more) {
  if (into == more || boost::icl::contains(*into, *more)) return;
  if (boost::icl::contains(*more, *into)) {
    into = more;
    return;
  }
  if (into.use_count() > 1) into = std::make_shared<Spans>(*into);
  *into += *more;
}

}  // namespace

std::vector<SharedSpans> spread_timeouts(const audit::Graph& graph, std::vector<Spans> timed_out) {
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
  std::vector<SharedSpans> blind(graph.size());
  for (const FederateId id : order) blind[id] = std::make_shared<Spans>(std::move(timed_out[id]));
  const auto sweep = [&] {
    for (const FederateId id : order) {
      for (const audit::Source& source : graph.sources(id)) {
        if (!closes_loop(id, source)) absorb(blind[id], shifted(blind[source.sender], source.delay.after));
      }
    }
  };
  sweep();
  std::vector<std::pair<FederateId, SharedSpans>> fed_back;
  for (const FederateId id : order) {
    for (const audit::Source& source : graph.sources(id)) {
      if (closes_loop(id, source))
        fed_back.emplace_back(id, shifted(blind[source.sender], source.delay.after));
    }
  }
  for (const auto& [id, spans] : fed_back) absorb(blind[id], spans);
  sweep();
  return blind;
}

}  // namespace tw::report
