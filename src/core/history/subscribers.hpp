#pragma once

// A shard's durable subscribers are those of its plan, as its logged settings have edited them. The log
// numbers their outputs by the list that was in force at each record.

#include "history/settings.hpp"
#include "model/shard_spec.hpp"

namespace tw::history {

/// The plan's come first, and then the added ones.
inline std::vector<SubscriberSpec> edited_subscribers(const ShardSpec& shard,
                                                      const std::vector<SubscriberEdit>& edits) {
  std::vector<SubscriberSpec> all = shard.subscribers;
  for (const SubscriberEdit& edit : edits) {
    if (edit.is_removed || !edit.outputs.empty())
      std::erase_if(all, [&](const SubscriberSpec& each) { return each.name == edit.name; });
    if (edit.is_removed) continue;
    for (SubscriberSpec& each : all) {
      if (each.name == edit.name) each.allowance = edit.allowance;
    }
    for (const SubscriberEdit::Output& output : edit.outputs) {
      if (output.shard == shard.id && output.channel < shard.own_channels())
        all.push_back({edit.name, output.channel, edit.allowance});
    }
  }
  return all;
}

inline std::vector<SubscriberSpec> subscribers_in(const ShardSpec& shard, const ShardSettings& settings) {
  return settings.shared ? edited_subscribers(shard, settings.shared->subscribers) : shard.subscribers;
}

}  // namespace tw::history
