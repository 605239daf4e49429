#include "order/loop.hpp"

#include <algorithm>
#include <utility>

namespace tw::order {

Loop::Loop(const LoopSpec& spec, ShardId own)
    : id_(spec.id), stride_(spec.stride), shards_(spec.other_shards.begin(), spec.other_shards.end()) {
  shards_.push_back(own);
  std::sort(shards_.begin(), shards_.end());
  self_ = position_of(own);
  earliest_.resize(shards_.size());
  exchanges_.resize(shards_.size() * shards_.size());
  next_latest_.resize(exchanges_.size());
}

std::vector<Loop> Loop::all_of(const State& state) {
  std::vector<Loop> loops;
  loops.reserve(state.spec.loops.size());
  for (const LoopSpec& spec : state.spec.loops) loops.push_back({spec, state.spec.id});
  for (std::uint32_t federate = 0; federate < state.members.size(); ++federate) {
    const std::span<Output> outputs = state.members[federate].outputs;
    for (std::uint32_t output = 0; output < outputs.size(); ++output) {
      if (outputs[output].loop != none) loops[outputs[output].loop].ports_.push_back({federate, output});
    }
  }
  const auto add = [&](Few<Crossing> Loop::*crossings, Channel channel, ShardId peer) {
    if (state.channels[channel].loop == none) return;
    Loop& loop = loops[state.channels[channel].loop];
    if (const std::uint32_t shard = loop.position_of(peer); shard < loop.shards_.size())
      (loop.*crossings).push_back({channel, shard});
  };
  for (const OutboundLinkSpec& link : state.spec.outbound) {
    for (const Channel channel : link.channels) add(&Loop::outgoing_, channel, link.to);
  }
  for (const InboundLinkSpec& link : state.spec.inbound) {
    for (Channel i = 0; i < link.imports.size(); ++i)
      add(&Loop::incoming_, link.first_channel + i, link.from);
  }
  for (Loop& loop : loops) loop.update_own_report(state, {});
  return loops;
}

std::uint32_t Loop::position_of(ShardId shard) const {
  return static_cast<std::uint32_t>(std::find(shards_.begin(), shards_.end(), shard) - shards_.begin());
}

void Loop::write_own_report(LoopReport& report) const {
  report.loop = id_;
  report.earliest = earliest_[self_];
  for (std::size_t shard = 0; shard < shards_.size(); ++shard)
    report.exchanges.push_back(exchanges_[row_of(self_) + shard]);
}

std::optional<Tag> Loop::closed_to(const State& state, std::uint32_t shard) const {
  Tag closed = Tag::never();
  for (const Crossing& crossing : incoming_) {
    if (crossing.shard != shard) continue;
    for (const Reader& reader : state.channels[crossing.channel].readers) {
      if (state.members[reader.federate].is_from_outside(*reader.input)) continue;
      // With a frontier that still moves, two shards would raise each other's bounds without end.
      if (!reader.input->is_silent_since_timeout()) return std::nullopt;
      closed = std::min(closed, reader.input->known);
    }
  }
  return closed;
}

bool Loop::update_own_report(const State& state, Tag earliest) {
  Few<Exchange> own(shards_.size());
  for (const Crossing& crossing : outgoing_)
    own[crossing.shard].sent += state.channels[crossing.channel].messages;
  for (const Crossing& crossing : incoming_)
    own[crossing.shard].received += state.channels[crossing.channel].messages;
  bool changed = std::exchange(earliest_[self_], earliest) != earliest;
  const Tag least = std::exchange(least_unreported_, Tag::never());
  for (std::uint32_t shard = 0; shard < shards_.size(); ++shard) {
    Exchange& reported = exchanges_[row_of(self_) + shard];
    if (own[shard].sent != reported.sent) extend_latest(self_, shard, least);
    own[shard].closed = closed_to(state, shard);
    own[shard].latest = reported.latest;
    changed |= std::exchange(reported, own[shard]) != own[shard];
  }
  return changed;
}

void Loop::hear(ShardId from, const LoopReport& report) {
  const std::size_t shard = position_of(from);
  if (shard == shards_.size() || report.exchanges.size() != shards_.size()) return;
  earliest_[shard] = report.earliest;
  for (std::size_t to = 0; to < shards_.size(); ++to) hear_exchange(shard, to, report.exchanges[to]);
  // This is no news by itself: it matters only while messages flow, and each of those brings a report.
  narrow_latest(self_, shard, {exchanges_[row_of(self_) + shard].sent, Tag::never()});
}

// The receiver's reports may come by a slower line, and never reach the count of the sender's last one.
void Loop::hear_exchange(std::size_t from, std::size_t to, const Exchange& heard) {
  Exchange& known = exchanges_[row_of(from) + to];
  const bool leaves_gap = heard.latest.count > known.sent;
  const SentAfter earlier = std::exchange(known, heard).latest;
  if (leaves_gap || has_received(from, to, heard.latest)) {
    next_latest_[row_of(from) + to] = heard.latest;
    return;
  }
  known.latest = earlier;
  extend_latest(from, to, heard.latest.least);
  narrow_latest(from, to, heard.latest);
}

bool Loop::has_received(std::size_t from, std::size_t to, SentAfter latest) const {
  return exchanges_[row_of(to) + from].received >= latest.count;
}

void Loop::extend_latest(std::size_t from, std::size_t to, Tag least) {
  for (SentAfter* each : {&exchanges_[row_of(from) + to].latest, &next_latest_[row_of(from) + to]})
    each->least = std::min(each->least, least);
}

void Loop::narrow_latest(std::size_t from, std::size_t to, SentAfter newest) {
  SentAfter& next = next_latest_[row_of(from) + to];
  if (has_received(from, to, next)) exchanges_[row_of(from) + to].latest = std::exchange(next, newest);
}

bool Loop::solve() {
  Tag earliest = Tag::never();
  Few<std::uint32_t> awaited{self_};  // By this shard, or by one that it awaits.
  for (std::size_t next = 0; next < awaited.size() && earliest > bound_; ++next) {
    const std::uint32_t to = awaited[next];
    earliest = std::min(earliest, earliest_[to]);
    for (std::uint32_t from = 0; from < shards_.size(); ++from) {
      const Exchange& exchange = exchanges_[row_of(to) + from];
      if (exchange.closed) {
        earliest = std::min(earliest, *exchange.closed);
        continue;
      }
      if (const Exchange& sender = exchanges_[row_of(from) + to]; sender.sent != exchange.received) {
        if (!has_received(from, to, sender.latest)) return false;
        earliest = std::min(earliest, sender.latest.least);
      }
      if (std::ranges::find(awaited, from) == awaited.end()) awaited.push_back(from);
    }
  }
  if (earliest <= bound_) return false;
  bound_ = earliest;
  return true;
}

}  // namespace tw::order
