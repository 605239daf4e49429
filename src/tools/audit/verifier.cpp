#include "audit/verifier.hpp"

#include <algorithm>

#include "audit/graph.hpp"
#include "audit/shard_check.hpp"

namespace tw::audit {

Verifier::Verifier(const Plan& plan) : plan_(plan) {
  const std::vector<bool> marked = need_the_whole_picture(Graph{plan});
  for (const ShardSpec& shard : plan.shards) {
    std::vector<LinkCheck*> inbound(shard.inbound.size());
    std::ranges::transform(shard.inbound, inbound.begin(), [&](auto& in) { return link(in.from, shard.id); });
    std::vector<LinkCheck*> outbound(shard.outbound.size());
    std::ranges::transform(shard.outbound, outbound.begin(),
                           [&](auto& out) { return link(shard.id, out.to); });
    std::vector<bool> never_times_out;
    never_times_out.reserve(shard.federates.size());
    for (const FederateSpec& federate : shard.federates) never_times_out.push_back(marked[federate.id]);
    shards_.push_back(std::make_unique<ShardCheck>(shard, inbound, outbound, std::move(never_times_out)));
  }
}

Verifier::~Verifier() = default;

LinkCheck* Verifier::link(ShardId from, ShardId to) {
  std::unique_ptr<LinkCheck>& link = links_[{from, to}];
  if (!link) link = std::make_unique<LinkCheck>(from, to);
  return link.get();
}

void Verifier::feed(ShardId shard, const storage::Entry& entry) { shards_[shard]->feed(entry); }

void Verifier::excuse_waits_for_clients() {
  const std::vector<bool> marked = may_wait_for_clients(Graph{plan_});
  for (FederateId id = 0; id < marked.size(); ++id) {
    if (marked[id]) shards_[plan_.placements[id].shard]->excuse(plan_.placements[id].federate);
  }
}

Findings Verifier::finish(bool stop_completed) {
  if (std::ranges::any_of(shards_, &ShardCheck::stop_awaits_clients)) excuse_waits_for_clients();
  Findings findings;
  findings.shards.resize(shards_.size());
  for (const auto& shard : shards_) shard->finish(stop_completed, findings);
  for (const ShardSpec& shard : plan_.shards) {
    if (findings.shards[shard.id].last == 0) continue;
    for (const InboundLinkSpec& inbound : shard.inbound)
      finish_link(shard, inbound, stop_completed, findings);
  }
  return findings;
}

Findings Verifier::finish_alone(ShardId shard, bool stop_completed) {
  Findings findings{.shards = std::vector<Coverage>(shards_.size())};
  shards_[shard]->finish(stop_completed, findings);
  return findings;
}

void Verifier::finish_link(const ShardSpec& receiver, const InboundLinkSpec& inbound, bool stop_completed,
                           Findings& findings) {
  const std::uint64_t on_the_way = link(inbound.from, receiver.id)->finish(findings);
  if (on_the_way == 0) return;
  findings.pending += on_the_way;
  Channel import = inbound.first_channel;
  for (const Channel channel : exports(plan_, inbound.from, receiver.id)) {
    if (const std::optional<Tag> sent = shards_[inbound.from]->last_message(channel))
      shards_[receiver.id]->expect(import, *sent, stop_completed, findings);
    ++import;
  }
}

}  // namespace tw::audit
