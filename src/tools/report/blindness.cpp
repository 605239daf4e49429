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

SharedSpans delayed(const SharedSpans& spans, Duration delay) {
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

/// `carry` gives the tags at which a sender's blind ones blind the receiver of one of its connections.
template <class Carry>
std::vector<SharedSpans> spread(const audit::Graph& graph, std::vector<Spans> own, const Carry& carry) {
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
  for (const FederateId id : order) blind[id] = std::make_shared<Spans>(std::move(own[id]));
  const auto sweep = [&] {
    for (const FederateId id : order) {
      for (const audit::Source& source : graph.sources(id)) {
        if (!closes_loop(id, source)) absorb(blind[id], carry(id, source, blind[source.sender]));
      }
    }
  };
  sweep();
  std::vector<std::pair<FederateId, SharedSpans>> fed_back;
  for (const FederateId id : order) {
    for (const audit::Source& source : graph.sources(id)) {
      if (closes_loop(id, source)) fed_back.emplace_back(id, carry(id, source, blind[source.sender]));
    }
  }
  for (const auto& [id, spans] : fed_back) absorb(blind[id], spans);
  sweep();
  return blind;
}

constexpr Span all_time{Time::min(), forever};

/// The tags of a connection's messages, without its delay.
std::vector<Time> sent_on(const audit::Graph& graph, const std::vector<Tally>& tallies,
                          const audit::Source& source) {
  std::vector<Time> times;
  const auto& messages = tallies[graph.shard(source.sender).id].footprints.messages;
  if (const auto found = messages.find(source.channel); found != messages.end())
    found->second.list({}, all_time, times);
  return times;
}

/// When a message that its receiver gets at `time` is no longer the one that it goes by.
Time end_of_hold(const FederateSpec& receiver, Time time, Time next) {
  return ticks_at(receiver, time) ? later_by(time, Duration{1})
                                  : std::min(next, later_by(time, longest_hold));
}

/// The tags at which the receiver goes by a message that the sender wrote blind.
SharedSpans held(const FederateSpec& receiver, const std::vector<Time>& sent, Duration delay,
                 const Spans& blind) {
  auto spans = std::make_shared<Spans>();
  auto hint = spans->end();
  auto message = sent.begin();
  for (const auto& span : blind) {
    message = std::lower_bound(message, sent.end(), Time{span.lower()});
    for (; message != sent.end() && message->count() < span.upper(); ++message) {
      const Time time = later_by(*message, delay);
      const Time next = message + 1 == sent.end() ? forever : later_by(message[1], delay);
      const Time end = end_of_hold(receiver, time, next);
      if (time < end) hint = spans->add(hint, {time.count(), end.count()});
    }
  }
  return spans;
}

/// Adds the tags at which a held input lacked its newest message.
void add_missed(const audit::Graph& graph, const std::vector<Tally>& tallies, std::vector<Spans>& own) {
  for (const Tally& tally : tallies) {
    for (const auto& [input, trail] : tally.footprints.tardy) {
      const auto [id, place] = input;
      const audit::Source& source = graph.sources(id)[place];
      if (!is_held(graph, id, source)) continue;
      const std::vector<Time> sent = sent_on(graph, tallies, source);
      std::vector<Time> missed;
      trail.list({}, all_time, missed);
      for (const Time time : missed) {
        const auto next = std::ranges::upper_bound(sent, time - source.delay.after);
        const Time end = end_of_hold(graph.federate(id), time,
                                     next == sent.end() ? forever : later_by(*next, source.delay.after));
        own[id].add({time.count(), end.count()});
      }
    }
  }
}

}  // namespace

std::vector<SharedSpans> spread_timeouts(const audit::Graph& graph, std::vector<Spans> timed_out) {
  return spread(graph, std::move(timed_out),
                [](FederateId /*receiver*/, const audit::Source& source, const SharedSpans& blind) {
                  return delayed(blind, source.delay.after);
                });
}

std::vector<SharedSpans> find_blindness(const audit::Graph& graph, const std::vector<Tally>& tallies) {
  std::vector<Spans> own(graph.size());
  for (const Tally& tally : tallies) {
    for (const auto& [id, spans] : tally.timed_out) own[id] = spans;
  }
  std::vector<SharedSpans> blind = spread_timeouts(graph, own);
  add_missed(graph, tallies, own);
  const std::vector<SharedSpans> behind = spread(
      graph, std::move(own), [&](FederateId id, const audit::Source& source, const SharedSpans& senders) {
        if (senders->empty() || !is_held(graph, id, source)) return delayed(senders, source.delay.after);
        return held(graph.federate(id), sent_on(graph, tallies, source), source.delay.after, *senders);
      });
  for (FederateId id = 0; id < graph.size(); ++id) absorb(blind[id], behind[id]);
  return blind;
}

}  // namespace tw::report
