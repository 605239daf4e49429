#include "link/exports.hpp"

#include <algorithm>
#include <numeric>

#include "base/error.hpp"
#include "model/loop_position.hpp"

namespace tw::link {
namespace {

constexpr std::size_t backlog_bytes_per_poll = 512 * std::size_t{1024};
/// A link that is no more entries behind than this, as after a failover, is served like live work.
constexpr Index short_backlog = 256;
constexpr Duration mark_spacing = std::chrono::milliseconds{20};
constexpr std::size_t most_marks = 256;

/// Adds its size to `bytes`. Nothing if those are already `most`, or the entry has to be fetched first.
std::optional<storage::Entry> read(storage::Log& log, std::optional<Index> index, std::size_t& bytes,
                                   std::size_t most) {
  if (!index || bytes >= most) return std::nullopt;
  invariant(*index >= log.first(), "an entry that a receiver needs was trimmed");
  std::optional<storage::Entry> entry = log.read(*index);
  if (entry) bytes += entry->payload->size();
  return entry;
}

/// Serves the links that follow `turn` until enough bytes are read. Returns whether any were.
template <class Serve>
bool take_turns(std::size_t links, std::size_t& turn, Serve serve) {
  std::size_t bytes = 0;
  for (std::size_t left = links; left > 0 && bytes < backlog_bytes_per_poll; --left)
    bytes += serve(static_cast<std::uint32_t>(++turn % links));
  return bytes > 0;
}

Time sealed_at(ByteView batch) { return history::take_header(batch).sealed; }

}  // namespace

Exports::Exports(const ShardSpec& shard, Term term, Epoch epoch, Time newest,
                 std::vector<history::Receipt>& receipts, Wire& wire)
    : shard_(shard),
      tenure_{term},
      taking_(shard.outbound.size()),
      first_route_(shard.own_channels() + 1),
      is_exported_(shard.own_channels()),
      released_(epoch - 1),
      newest_(newest),
      marks_{{released_, newest}} {
  links_.reserve(shard.outbound.size());
  for (std::size_t link = 0; link < shard.outbound.size(); ++link) {
    links_.emplace_back(shard.outbound[link], epoch, tenure_, receipts[link], wire);
    for (const Channel channel : shard.outbound[link].channels) ++first_route_[channel];
  }
  std::partial_sum(first_route_.begin(), first_route_.end(), first_route_.begin());
  routes_.resize(first_route_.back());
  for (std::uint32_t link = 0; link < links_.size(); ++link) {
    const std::vector<Channel>& channels = shard.outbound[link].channels;
    for (std::uint32_t position = 0; position < channels.size(); ++position) {
      routes_[--first_route_[channels[position]]] = {link, position};
      is_exported_[channels[position]] = true;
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
  if (link.is_stale(route.position, emit.tag)) [[unlikely]] {
    if (!newest) newest = newest_in(batch);
    if (link.is_stale(route.position, {*newest})) link.defer(index, index);
  }
  link.add_message(index, route.position, emit.tag, emit.payload);
}

void Exports::release(Index index, ByteView batch, Time now) {
  released_ = index;
  if (links_.empty()) return;
  commit_times_.add(index, now - sealed_at(batch));
  std::optional<Time> newest;
  history::scan_batch(batch, [&](const history::Emit& emit) {
    for (const Route route : routes(emit.channel)) {
      Outbound& link = links_[route.link];
      link.note_message(index);
      newest_ = std::max(newest_, emit.tag.time);
      if (link.live()) add_message(index, batch, newest, route, emit);
    }
  });
  if (newest_ - mark_spacing >= marks_.back().newest) marks_.push_back({index, newest_});
  if (marks_.size() > most_marks) marks_.pop_front();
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
    for (const ShardId shard : shard_.loops[loop_position(shard_, report.loop)].other_shards) {
      if (Outbound* link = find(shard); link != nullptr && link->live()) link->add_loop_report(report);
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

bool Exports::has_message_for(std::uint32_t link, ByteView batch) const {
  bool found = false;
  history::scan_batch(batch, [&](const history::Emit& emit) {
    found |= std::ranges::count(routes(emit.channel), link, &Route::link) > 0;
  });
  return found;
}

void Exports::leap(Outbound& link, Index index) {
  const Arrears& arrears = link.arrears();
  if (!arrears.defers(index) || !arrears.covers_all()) return;
  const auto fresh = std::ranges::lower_bound(marks_, arrears.closed_before(), {}, &Mark::newest);
  if (fresh == marks_.begin()) return;
  const Index through = std::prev(fresh)->index;
  if (through <= index) return;
  link.defer(index, through);
  link.finish_entry(through);
}

void Exports::serve_entry(const storage::Entry& entry) {
  for (std::uint32_t position = 0; position < links_.size(); ++position) {
    Outbound& link = links_[position];
    if (link.wanted(released_) != entry.index) continue;
    if (link.is_held() && has_message_for(position, *entry.payload)) {
      link.hold_at_message();
    } else {
      taking_[position] = Taking::yes;
    }
  }
  std::optional<Time> newest;
  history::scan_batch(*entry.payload, [&](const history::Emit& emit) {
    for (const Route route : routes(emit.channel)) {
      if (taking_[route.link] == Taking::no) continue;
      if (std::exchange(taking_[route.link], Taking::dated) == Taking::yes)
        links_[route.link].backdate(entry.index, commit_times_.ready(entry.index, sealed_at(*entry.payload)));
      add_message(entry.index, *entry.payload, newest, route, emit);
    }
  });
  for (std::uint32_t position = 0; position < links_.size(); ++position) {
    if (std::exchange(taking_[position], Taking::no) == Taking::no) continue;
    links_[position].finish_entry(entry.index);
    leap(links_[position], entry.index);
  }
}

std::size_t Exports::serve_backlog(std::uint32_t position, storage::Log& log, std::size_t most) {
  std::size_t bytes = 0;
  while (const auto entry = read(log, links_[position].wanted(released_), bytes, most)) serve_entry(*entry);
  return bytes;
}

std::size_t Exports::repay(std::uint32_t position, storage::Log& log, std::size_t most, Duration now) {
  Outbound& link = links_[position];
  std::size_t bytes = 0;
  while (const std::optional<storage::Entry> entry = read(log, link.owed(), bytes, most)) {
    const Time ready = commit_times_.ready(entry->index, sealed_at(*entry->payload));
    history::scan_batch(*entry->payload, [&](const history::Emit& emit) {
      for (const Route route : routes(emit.channel)) {
        if (route.link == position)
          link.repay_message(entry->index, ready, route.position, emit.tag, emit.payload);
      }
    });
    link.finish_repaying(entry->index, now);
  }
  return bytes;
}

bool Exports::has_backlog() const { return std::ranges::any_of(links_, &Outbound::is_catching_up); }

Duration Exports::surge_paused_until() const {
  Duration until = Duration::min();
  for (const Outbound& link : links_) until = std::max(until, link.surge_paused_until());
  return until;
}

bool Exports::catch_up(storage::Log& log) {
  return take_turns(links_.size(), backlog_turn_,
                    [&](std::uint32_t link) { return serve_backlog(link, log, backlog_bytes_per_poll); });
}

bool Exports::repay(storage::Log& log, Duration now) {
  return take_turns(links_.size(), repayment_turn_,
                    [&](std::uint32_t link) { return repay(link, log, backlog_bytes_per_poll, now); });
}

Duration Exports::poll(storage::Log& log, order::Frontiers& frontiers, Duration now) {
  Duration wake = forever;
  for (std::uint32_t position = 0; position < links_.size(); ++position) {
    Outbound& link = links_[position];
    const bool is_short = link.wanted(released_).value_or(0) + short_backlog > released_;
    if (is_short && serve_backlog(position, log, backlog_bytes_per_poll) >= backlog_bytes_per_poll)
      wake = now;
    wake = std::min(wake, link.flush(released_, now));
    if (link.check_caught_up(released_)) {
      frontiers.repeat_for(link.spec());
      wake = now;
    }
  }
  return wake;
}

bool Exports::delivered(Index index) const {
  return std::ranges::all_of(links_, [index](const Outbound& link) { return link.delivered(index); });
}

}  // namespace tw::link
