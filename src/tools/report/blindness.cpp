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

/// Neighbours in a bank mostly time out together.
std::vector<SharedSpans> share(std::vector<Spans> own) {
  std::vector<SharedSpans> shared;
  shared.reserve(own.size());
  for (Spans& spans : own) {
    const bool repeats = !shared.empty() && *shared.back() == spans;
    shared.push_back(repeats ? shared.back() : std::make_shared<Spans>(std::move(spans)));
  }
  return shared;
}

/// `carry` gives the tags at which a sender's blind ones blind the receiver of one of its connections.
template <class Carry>
std::vector<SharedSpans> spread(const audit::Graph& graph, std::vector<SharedSpans> blind, Duration reach,
                                const Carry& carry) {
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
  const auto sweep = [&] {
    for (const FederateId id : order) {
      for (const audit::Source& source : graph.sources(id)) {
        if (source.delay.after <= reach && !closes_loop(id, source))
          absorb(blind[id], carry(id, source, blind[source.sender]));
      }
    }
  };
  sweep();
  std::vector<std::pair<FederateId, SharedSpans>> fed_back;
  for (const FederateId id : order) {
    for (const audit::Source& source : graph.sources(id)) {
      if (source.delay.after <= reach && closes_loop(id, source))
        fed_back.emplace_back(id, carry(id, source, blind[source.sender]));
    }
  }
  for (const auto& [id, spans] : fed_back) absorb(blind[id], spans);
  sweep();
  return blind;
}

constexpr Span all_time{Time::min(), forever};

std::vector<Time> times_in(const Trail& trail) {
  std::vector<Time> times;
  trail.list({}, all_time, times);
  return times;
}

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
      for (const Time time : times_in(trail)) {
        const auto next = std::ranges::upper_bound(sent, time - source.delay.after);
        const Time end = end_of_hold(graph.federate(id), time,
                                     next == sent.end() ? forever : later_by(*next, source.delay.after));
        own[id].add({time.count(), end.count()});
      }
    }
  }
}

/// `own` has further tags at which each federate is taken to be blind.
std::vector<SharedSpans> blindness_with(const audit::Graph& graph, const std::vector<Tally>& tallies,
                                        std::vector<Spans> own, Duration reach = forever) {
  for (const Tally& tally : tallies) {
    for (const auto& [id, spans] : tally.timed_out) own[id] = spans + own[id];
  }
  std::vector<SharedSpans> blind = spread_timeouts(graph, own, reach);
  add_missed(graph, tallies, own);
  std::vector<SharedSpans> behind = share(std::move(own));
  behind =
      spread(graph, std::move(behind), reach,
             [&](FederateId id, const audit::Source& source, const SharedSpans& senders) {
               if (senders->empty() || !is_held(graph, id, source))
                 return delayed(senders, source.delay.after);
               return held(graph.federate(id), sent_on(graph, tallies, source), source.delay.after, *senders);
             });
  for (FederateId id = 0; id < graph.size(); ++id) absorb(blind[id], behind[id]);
  return blind;
}

/// Takes each tardy message from another shard to have blinded its receiver for as long as any can.
std::vector<SharedSpans> most_blindness(const audit::Graph& graph, const std::vector<Tally>& tallies) {
  std::vector<Spans> own(graph.size());
  for (const Tally& tally : tallies) {
    for (const auto& [input, trail] : tally.footprints.tardy) {
      const auto [id, place] = input;
      if (graph.shard(graph.sources(id)[place].sender).id == graph.shard(id).id) continue;
      for (const Time time : times_in(trail))
        own[id].add({time.count(), later_by(time, longest_hold).count()});
    }
  }
  return blindness_with(graph, tallies, std::move(own));
}

/// By id: whether a federate of another shard is upstream that has inputs, and so may be blind.
std::vector<bool> find_fed_from_outside(const audit::Graph& graph) {
  std::vector<std::vector<FederateId>> readers(graph.size());
  std::vector<FederateId> open;
  for (FederateId id = 0; id < graph.size(); ++id) {
    for (const audit::Source& source : graph.sources(id)) {
      if (graph.sources(source.sender).empty()) continue;
      (graph.shard(source.sender).id == graph.shard(id).id ? readers[source.sender] : open).push_back(id);
    }
  }
  std::vector<bool> fed(graph.size());
  while (!open.empty()) {
    const FederateId id = open.back();
    open.pop_back();
    if (!fed[id]) open.insert(open.end(), readers[id].begin(), readers[id].end());
    fed[id] = true;
  }
  return fed;
}

Trail steps_at_ticks(const FederateSpec& federate, const Trail& steps) {
  Trail ticks;
  for (const Time time : times_in(steps)) {
    if (ticks_at(federate, time)) ticks.add(time);
  }
  return ticks;
}

/// The messages that `held` and `add_missed` look at.
Trail messages_that_matter(const std::vector<Time>& sent, const Spans& blind,
                           const std::vector<Time>& missed) {
  std::vector<bool> kept(sent.size() + 1);
  for (const Time time : missed) kept[std::ranges::upper_bound(sent, time) - sent.begin()] = true;
  Trail trail;
  for (std::size_t place = 0; place < sent.size(); ++place) {
    if (boost::icl::contains(blind, sent[place].count())) kept[place] = kept[place + 1] = true;
    if (kept[place]) trail.add(sent[place]);
  }
  return trail;
}

}  // namespace

std::vector<SharedSpans> spread_timeouts(const audit::Graph& graph, std::vector<Spans> timed_out,
                                         Duration reach) {
  std::vector<SharedSpans> own = share(std::move(timed_out));
  return spread(graph, std::move(own), reach,
                [](FederateId /*receiver*/, const audit::Source& source, const SharedSpans& blind) {
                  return delayed(blind, source.delay.after);
                });
}

std::vector<SharedSpans> find_blindness(const audit::Graph& graph, const std::vector<Tally>& tallies,
                                        Duration reach) {
  return blindness_with(graph, tallies, std::vector<Spans>(graph.size()), reach);
}

void forget_needless_tags(const Plan& plan, const audit::Graph& graph, const Paths& paths,
                          std::vector<Tally>& tallies) {
  const std::vector<SharedSpans> blind = most_blindness(graph, tallies);
  const std::vector<bool> fed_from_outside = find_fed_from_outside(graph);
  for (const ShardSpec& shard : plan.shards) {
    Footprints& footprints = tallies[shard.id].footprints;
    for (auto& [id, steps] : footprints.steps) {
      if (!paths.every_step[id]) steps = steps_at_ticks(graph.federate(id), steps);
    }
    std::vector<bool> stays_whole = paths.owing[shard.id];
    // Any of these messages may have been tardy at the other end.
    for (const OutboundLinkSpec& link : shard.outbound) {
      for (const Channel channel : link.channels) stays_whole[channel] = true;
    }
    std::map<Channel, FederateId> senders;
    std::map<Channel, std::vector<Time>> missed;
    for (const FederateSpec& reader : shard.federates) {
      for (std::uint32_t input = 0; const audit::Source& source : graph.sources(reader.id)) {
        const auto tardy = footprints.tardy.find({reader.id, input++});
        if (graph.shard(source.sender).id != shard.id) continue;
        senders[source.channel] = source.sender;
        if (tardy == footprints.tardy.end()) continue;
        for (const Time time : times_in(tardy->second))
          missed[source.channel].push_back(time - source.delay.after);
      }
    }
    for (const auto& [channel, sender] : senders) {
      const auto trail = footprints.messages.find(channel);
      if (trail == footprints.messages.end() || stays_whole[channel] || fed_from_outside[sender]) continue;
      Trail rest = messages_that_matter(times_in(trail->second), *blind[sender], missed[channel]);
      if (rest.runs.size() < trail->second.runs.size()) trail->second = std::move(rest);
    }
  }
}

}  // namespace tw::report
