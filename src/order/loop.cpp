#include "order/loop.hpp"

#include <algorithm>

namespace tw::order {

Loop::Loop(const State& state, std::uint32_t position)
    : spec_(&state.spec.loops[position]), shards_(spec_->other_shards) {
  shards_.push_back(state.spec.id);
  std::sort(shards_.begin(), shards_.end());
  self_ = position_of(state.spec.id);
  reports_.resize(shards_.size());
  for (std::uint32_t federate = 0; federate < state.members.size(); ++federate) {
    const std::span<Output> outputs = state.members[federate].outputs;
    for (std::uint32_t output = 0; output < outputs.size(); ++output) {
      if (outputs[output].loop == position) ports_.push_back({federate, output});
    }
  }
  const auto add = [&](std::vector<Crossing>& crossings, Channel channel, ShardId peer) {
    if (state.channels[channel].loop != position) return;
    if (const std::size_t shard = position_of(peer); shard < shards_.size())
      crossings.push_back({channel, shard});
  };
  for (const OutboundLinkSpec& link : state.spec.outbound) {
    for (const Channel channel : link.channels) add(outgoing_, channel, link.to);
  }
  for (const InboundLinkSpec& link : state.spec.inbound) {
    for (Channel i = 0; i < link.imports.size(); ++i) add(incoming_, link.first_channel + i, link.from);
  }
  update_own_report(state, {});
}

std::size_t Loop::position_of(ShardId shard) const {
  return static_cast<std::size_t>(std::find(shards_.begin(), shards_.end(), shard) - shards_.begin());
}

bool Loop::update_own_report(const State& state, Tag earliest) {
  const std::vector<std::uint64_t> zeros(shards_.size());
  LoopReport report{spec_->id, earliest, zeros, zeros};
  for (const Crossing& out : outgoing_) report.sent[out.shard] += state.channels[out.channel].messages;
  for (const Crossing& in : incoming_) report.received[in.shard] += state.channels[in.channel].messages;
  if (report == reports_[self_]) return false;
  reports_[self_] = std::move(report);
  return true;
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
