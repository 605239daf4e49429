#include "link/exports.hpp"

#include <algorithm>
#include <numeric>

#include "base/error.hpp"

namespace tw::link {
namespace {

/// They are a long outage apart, so these cover some seconds.
constexpr std::size_t most_marks = 256;

/// Nothing if there is no such entry, or it has to be fetched first.
std::optional<storage::Entry> read(storage::Log& log, std::optional<Index> index) {
  if (!index) return std::nullopt;
  invariant(*index >= log.first(), "an entry that a receiver needs was trimmed");
  return log.read(*index);
}

/// Serves the links that follow `turn`, an entry at a time, until none has more or the quantum is over.
/// Returns whether it served any.
template <class Serve>
bool take_turns(std::size_t links, std::size_t& turn, const Quantum& quantum, Serve serve) {
  bool served = false;
  for (std::size_t left = links; left > 0; --left) {
    for (const auto link = static_cast<std::uint32_t>(++turn % links); serve(link); served = true) {
      if (quantum.is_over()) return true;
    }
  }
  return served;
}

}  // namespace

Exports::Exports(const ShardSpec& shard, Term term, Epoch epoch, Time newest,
                 std::vector<history::Receipt>& receipts, Wire& wire)
    : sender_{term},
      first_route_(shard.own_channels() + 1),
      frontiers_(shard.own_channels()),
      released_(epoch - 1),
      newest_(newest),
      marks_{{released_, newest}} {
  links_.reserve(shard.outbound.size());
  for (std::size_t link = 0; link < shard.outbound.size(); ++link) {
    links_.emplace_back(shard.outbound[link], shard.hop, epoch, sender_, receipts[link],
                        Retry{shard.heartbeat()}, wire);
    for (const Channel channel : shard.outbound[link].channels) ++first_route_[channel];
  }
  loop_links_.reserve(shard.loops.size());
  for (const LoopSpec& loop : shard.loops) {
    auto& links = loop_links_.emplace_back();
    for (const ShardId other : loop.other_shards) {
      if (const Outbound* link = find(other))
        links.push_back(static_cast<std::uint32_t>(link - links_.data()));
    }
  }
  std::partial_sum(first_route_.begin(), first_route_.end(), first_route_.begin());
  routes_.resize(first_route_.back());
  for (std::uint32_t link = 0; link < links_.size(); ++link) {
    const std::vector<Channel>& channels = shard.outbound[link].channels;
    for (std::uint32_t position = 0; position < channels.size(); ++position) {
      routes_[--first_route_[channels[position]]] = {link, position};
    }
  }
}

Outbound* Exports::find(ShardId to) {
  const auto found =
      std::ranges::find_if(links_, [to](const Outbound& link) { return link.spec().to == to; });
  return found == links_.end() ? nullptr : &*found;
}

void Exports::add_message(Index index, ByteView batch, std::optional<Time>& newest, Route route,
                          const history::Emit& emit) {
  Outbound& link = links_[route.link];
  if (link.is_stale(route.position, emit.tag) && index <= sender_.committed) [[unlikely]] {
    if (!newest) newest = newest_in(batch);
    if (link.is_stale(route.position, {*newest})) link.defer(index, index);
  }
  link.add_message(index, route.position, emit.tag, emit.payload);
}

void Exports::add_item(Index index, const Item& item, const Outbound* only) {
  if (!item.payload) frontiers_[item.channel] = std::max(frontiers_[item.channel], item.tag);
  for (const Route route : routes(item.channel)) {
    Outbound& link = links_[route.link];
    if (!link.live() || (only != nullptr && only != &link)) continue;
    item.payload ? link.add_ahead(index, route.position, item.tag, *item.payload)
                 : link.add_frontier(route.position, item.tag);
  }
}

void Exports::add_partial_entries(Outbound& link) {
  for (const Partial& partial : partials_) {
    for (const Item& item : partial.items) {
      if (item.needs <= sender_.committed) add_item(partial.index, item, &link);
    }
  }
  for (std::uint32_t position = 0; const Channel channel : link.spec().channels)
    link.add_frontier(position++, frontiers_[channel]);
}

void Exports::finish_entry(Index index) {
  released_ = index;
  for (Outbound& link : links_) {
    if (link.live()) link.finish_entry(index);
  }
}

void Exports::set_committed(Index index) {
  const Index before = std::exchange(sender_.committed, index);
  if (index == before) return;
  for (const Partial& partial : partials_) {
    for (const Item& item : partial.items) {
      if (before < item.needs && item.needs <= index) add_item(partial.index, item);
    }
  }
  for (; !partials_.empty() && partials_.front().needs <= index; partials_.pop_front())
    finish_entry(partials_.front().index);
}

void Exports::release(Index index, const SharedBytes& batch, const order::Dependence& dependence) {
  if (links_.empty()) return;
  const bool whole = dependence.latest() <= sender_.committed;
  if (!whole) partials_.push_back({index, dependence.latest(), batch});
  std::optional<Time> newest;
  history::scan_batch(*batch, [&](const history::Emit& emit) {
    for (const Route route : routes(emit.channel)) {
      Outbound& link = links_[route.link];
      link.note_message(index);
      newest_ = std::max(newest_, emit.tag.time);
      if (whole && link.live()) add_message(index, *batch, newest, route, emit);
    }
    if (whole || routes(emit.channel).empty()) return;
    const Item& item = partials_.back().items.emplace_back(
        Item{dependence.of_channel(emit.channel), emit.channel, emit.tag, emit.payload});
    if (item.needs <= sender_.committed) add_item(index, item);
  });
  if (newest_ - long_outage >= marks_.back().newest) marks_.push_back({index, newest_});
  if (marks_.size() > most_marks) marks_.pop_front();
  if (whole) finish_entry(index);
}

void Exports::release(const order::News& news, const order::Dependence& dependence) {
  for (const auto& [channel, frontier] : news.frontiers) {
    const Item item{partials_.empty() ? 0 : dependence.of_channel(channel), channel, frontier};
    item.needs <= sender_.committed ? add_item(released_, item) : partials_.back().items.push_back(item);
  }
  // A shard that shares a loop has no lease, so these follow only committed entries.
  for (std::size_t report = 0; report < news.loops.size(); ++report) {
    for (const std::uint32_t link : loop_links_[news.loops[report]]) {
      if (links_[link].live()) links_[link].add_loop_report(news.loop_reports[report]);
    }
  }
}

Time Exports::newest_in(ByteView batch) const {
  Time newest = Time::min();
  history::scan_batch(batch, [&](const history::Emit& emit) {
    if (!routes(emit.channel).empty()) newest = std::max(newest, emit.tag.time);
  });
  return newest;
}

void Exports::skip_stale_entries(Outbound& link, Index index) {
  const OvertakenEntries& overtaken = link.overtaken();
  if (!overtaken.defers(index) || !overtaken.covers_all()) return;
  const auto fresh = std::ranges::lower_bound(marks_, overtaken.closed_before(), {}, &Mark::newest);
  if (fresh == marks_.begin()) return;
  const Index through = std::min(std::prev(fresh)->index, sender_.committed);
  if (through <= index) return;
  link.defer(index, through);
  link.finish_entry(through);
}

bool Exports::serve_backlog(std::uint32_t position, storage::Log& log, Time sealed_from) {
  Outbound& link = links_[position];
  const std::optional<storage::Entry> entry = read(log, link.wanted(released_));
  if (!entry) return false;
  const Time sealed = history::header_of(*entry->payload).sealed;
  if (sealed < sealed_from) return false;
  bool dated = false;
  std::optional<Time> newest;
  history::scan_batch(*entry->payload, [&](const history::Emit& emit) {
    for (const Route route : routes(emit.channel)) {
      if (route.link != position) continue;
      if (!std::exchange(dated, true)) link.backdate(entry->index, sealed);
      add_message(entry->index, *entry->payload, newest, route, emit);
    }
  });
  link.finish_entry(entry->index);
  skip_stale_entries(link, entry->index);
  return true;
}

bool Exports::serve_overtaken(std::uint32_t position, storage::Log& log, Duration now) {
  Outbound& link = links_[position];
  const std::optional<storage::Entry> entry = read(log, link.owed());
  if (!entry) return false;
  const Time sealed = history::header_of(*entry->payload).sealed;
  history::scan_batch(*entry->payload, [&](const history::Emit& emit) {
    for (const Route route : routes(emit.channel)) {
      if (route.link == position)
        link.repay_message(entry->index, sealed, route.position, emit.tag, emit.payload);
    }
  });
  link.finish_repaying(entry->index, now);
  return true;
}

bool Exports::catch_up(storage::Log& log, const Quantum& quantum, Time sealed_from) {
  return take_turns(links_.size(), backlog_turn_, quantum,
                    [&](std::uint32_t link) { return serve_backlog(link, log, sealed_from); });
}

bool Exports::repay(storage::Log& log, const Quantum& quantum, Duration now) {
  return take_turns(links_.size(), repayment_turn_, quantum,
                    [&](std::uint32_t link) { return serve_overtaken(link, log, now); });
}

Duration Exports::call(Duration now) {
  Duration wake = forever;
  for (Outbound& link : links_) wake = std::min(wake, link.call(now));
  return wake;
}

Duration Exports::flush(order::Frontiers& frontiers, Duration now) {
  frontiers.take_announcements([this](Channel channel, Tag frontier) {
    for (const Route route : routes(channel)) {
      if (links_[route.link].live()) links_[route.link].announce(route.position, frontier);
    }
  });
  Duration wake = forever;
  for (Outbound& link : links_) {
    if (link.check_caught_up(released_)) {
      add_partial_entries(link);
      frontiers.repeat_reports_for(link.spec().to);
    }
    wake = std::min(wake, link.flush(released_, now));
  }
  return wake;
}

bool Exports::delivered(Index index) const {
  return std::ranges::all_of(links_, [index](const Outbound& link) { return link.delivered(index); });
}

std::optional<Time> Exports::held_back_for(Index index, Duration now) const {
  Time earliest = forever;
  for (const Outbound& link : links_) {
    if (link.delivered(index)) continue;
    const std::optional<Grant> grant = link.grant(now);
    if (!grant || grant->bytes > 0 || !grant->limit) return std::nullopt;
    earliest = std::min(earliest, grant->limit->through);
  }
  return earliest;
}

}  // namespace tw::link
