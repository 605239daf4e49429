#include "link/exports.hpp"

#include <algorithm>
#include <numeric>

#include "base/error.hpp"

namespace tw::link {
namespace {

constexpr std::size_t backlog_bytes_per_poll = 512 * std::size_t{1024};

}  // namespace

Exports::Exports(const ShardSpec& shard, Epoch epoch, std::vector<history::Receipt>& receipts, Wire& wire)
    : shard_(shard), first_route_(shard.own_channels() + 1), released_(epoch - 1) {
  links_.reserve(shard.outbound.size());
  for (std::size_t link = 0; link < shard.outbound.size(); ++link) {
    links_.emplace_back(shard.outbound[link], epoch, receipts[link], wire);
    for (const Channel channel : shard.outbound[link].channels) ++first_route_[channel];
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

void Exports::release(Index index, ByteView batch) {
  released_ = index;
  if (links_.empty()) return;
  history::scan_batch(batch, [&](const history::Emit& emit) {
    for (const Route route : routes(emit.channel)) {
      Outbound& link = links_[route.link];
      link.note_message(index);
      if (link.live()) link.add_message(route.position, emit.tag, emit.payload);
    }
  });
  for (Outbound& link : links_) {
    if (link.live()) link.finish_entry(index);
  }
}

void Exports::release(const order::News& news) {
  for (const auto& [channel, frontier] : news.frontiers) {
    for (const Route route : routes(channel)) {
      if (links_[route.link].live()) links_[route.link].add_frontier(route.position, frontier);
    }
  }
  for (const order::LoopReport& report : news.loop_reports) {
    const auto loop = std::ranges::find(shard_.loops, report.loop, &LoopSpec::id);
    for (const ShardId shard : loop->other_shards) {
      if (Outbound* link = find(shard); link != nullptr && link->live()) link->add_loop_report(report);
    }
  }
}

bool Exports::serve_backlog(std::uint32_t position, storage::Log& log) {
  Outbound& link = links_[position];
  std::size_t bytes = 0;
  while (const std::optional<Index> index = link.wanted(released_)) {
    if (bytes >= backlog_bytes_per_poll) return true;
    invariant(*index >= log.first(), "an entry that a receiver needs was trimmed");
    const std::optional<storage::Entry> entry = log.read(*index);
    if (!entry) break;
    ByteView records = *entry->payload;
    const Time sealed = history::take_header(records).sealed;
    bool dated = false;
    history::scan_records(records, [&](const history::Emit& emit) {
      for (const Route route : routes(emit.channel)) {
        if (route.link != position) continue;
        if (!std::exchange(dated, true)) link.backdate(*index, sealed);
        link.add_message(route.position, emit.tag, emit.payload);
      }
    });
    link.finish_entry(*index);
    bytes += entry->payload->size();
  }
  return false;
}

Duration Exports::poll(storage::Log& log, order::Frontiers& frontiers, Duration now) {
  Duration wake = forever;
  for (std::uint32_t position = 0; position < links_.size(); ++position) {
    Outbound& link = links_[position];
    if (serve_backlog(position, log)) wake = now;
    wake = std::min(wake, link.flush(released_, now));
    if (link.check_caught_up(released_)) {
      frontiers.repeat_for(link.spec());
      wake = now;
    }
  }
  return wake;
}

bool Exports::has_absent_receiver(Duration now) const {
  return std::ranges::any_of(links_, [now](const Outbound& link) { return link.is_abandoned(now); });
}

bool Exports::delivered(Index index) const {
  return std::ranges::all_of(links_, [index](const Outbound& link) { return link.delivered(index); });
}

}  // namespace tw::link
