#include "audit/digest.hpp"

#include "audit/fingerprint.hpp"
#include "audit/wiring.hpp"
#include "base/error.hpp"
#include "history/batch.hpp"

namespace tw::audit {

Digester::Digester(const Plan& plan, Time through) : plan_(plan), through_(through) {
  for (const ShardSpec& shard : plan.shards)
    shards_.push_back({0, std::vector<OutputDigest>(shard.own_channels())});
}

void Digester::feed(ShardId id, const storage::Entry& entry) {
  Shard& shard = shards_[id];
  if (entry.thin || entry.index != ++shard.last)
    throw Error("a digest needs the whole history, and shard {}'s has been trimmed", id);
  history::scan_batch(*entry.payload, [&](const history::Emit& emit) {
    if (emit.tag.time > through_) return;
    OutputDigest& output = shard.channels[Wiring::known(emit.channel, shard.channels.size())];
    ++output.messages;
    output.digest = fingerprint(fingerprint(emit.payload), emit.tag, output.digest);
  });
}

std::vector<OutputDigest> Digester::outputs() const {
  std::vector<OutputDigest> all;
  for (const Placement& place : plan_.placements) {
    const ShardSpec& spec = plan_.shards[place.shard];
    if (shards_[place.shard].last == 0)
      throw Error("a digest needs the whole history, and these folders have none of shard {}", place.shard);
    for (const OutputSpec& output : spec.federates[place.federate].outputs) {
      for (Channel channel = output.first_channel; channel < output.first_channel + output.width; ++channel) {
        all.push_back(shards_[place.shard].channels[channel]);
        all.back().name = spec.channel_name(channel);
      }
    }
  }
  return all;
}

OutputDigest combine(const std::vector<OutputDigest>& outputs) {
  OutputDigest total{"all"};
  for (const OutputDigest& output : outputs) {
    total.messages += output.messages;
    total.digest = fingerprint(output.digest, {}, total.digest);
  }
  return total;
}

}  // namespace tw::audit
