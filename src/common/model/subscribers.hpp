#pragma once

// A durable subscriber has a SubscriberSpec for each output that it reads, and those stand together. They
// share one place in the log, which counts the messages of all of them.

#include <boost/range/irange.hpp>

#include "model/shard_spec.hpp"

namespace tw {

/// Positions in ShardSpec::subscribers.
using SubscriberOutputs = boost::integer_range<std::uint32_t>;

/// Those that have the name of `one`.
inline SubscriberOutputs outputs_with(const ShardSpec& shard, std::uint32_t one) {
  const std::vector<SubscriberSpec>& all = shard.subscribers;
  std::uint32_t first = one;
  std::uint32_t end = one + 1;
  while (first > 0 && all[first - 1].name == all[one].name) --first;
  while (end < all.size() && all[end].name == all[one].name) ++end;
  return {first, end};
}

inline std::vector<SubscriberOutputs> durable_subscribers(const ShardSpec& shard) {
  std::vector<SubscriberOutputs> each;
  for (std::uint32_t next = 0; next < shard.subscribers.size(); next = each.back().back() + 1)
    each.push_back(outputs_with(shard, next));
  return each;
}

}  // namespace tw
