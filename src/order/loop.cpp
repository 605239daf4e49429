#include "order/loop.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

namespace tw::order {

Loop::Loop(const LoopSpec& spec, ShardId own)
    : spec_(&spec), shards_(spec.other_shards.begin(), spec.other_shards.end()) {
  shards_.push_back(own);
  std::sort(shards_.begin(), shards_.end());
  self_ = position_of(own);
  reports_.resize(shards_.size());
  const Few<std::uint64_t> zeros(shards_.size());
  reports_[self_] = {spec.id, {}, zeros, zeros};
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
    if (const std::size_t shard = loop.position_of(peer); shard < loop.shards_.size())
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

std::size_t Loop::position_of(ShardId shard) const {
  return static_cast<std::size_t>(std::find(shards_.begin(), shards_.end(), shard) - shards_.begin());
}

bool Loop::update_own_report(const State& state, Tag earliest) {
  LoopReport& report = *reports_[self_];
  // Counts only grow, so they have changed exactly if their sum has.
  const auto recount = [&](Few<std::uint64_t>& counts, const Few<Crossing>& crossings) {
    const std::uint64_t before = std::reduce(counts.begin(), counts.end());
    std::ranges::fill(counts, 0);
    for (const Crossing& crossing : crossings)
      counts[crossing.shard] += state.channels[crossing.channel].messages;
    return std::reduce(counts.begin(), counts.end()) != before;
  };
  const bool sent = recount(report.sent, outgoing_);
  const bool received = recount(report.received, incoming_);
  return std::exchange(report.earliest, earliest) != earliest || sent || received;
}

void Loop::hear(ShardId from, const LoopReport& report) {
  const std::size_t count = shards_.size();
  const std::size_t shard = position_of(from);
  if (shard < count && report.sent.size() == count && report.received.size() == count)
    reports_[shard] = report;
}

bool Loop::solve() {
  Tag earliest = Tag::never();
  for (std::size_t from = 0; from < reports_.size(); ++from) {
    for (std::size_t to = 0; to < reports_.size(); ++to) {
      if (!reports_[from] || !reports_[to] || reports_[from]->sent[to] != reports_[to]->received[from])
        return false;
    }
    earliest = std::min(earliest, reports_[from]->earliest);
  }
  if (earliest <= bound_) return false;
  bound_ = earliest;
  return true;
}

}  // namespace tw::order
