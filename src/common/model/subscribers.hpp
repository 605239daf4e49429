#pragma once

// A durable subscriber has a SubscriberSpec for each output that it reads, and those stand together. They
// share one place in the log, which counts the messages of all of them.

#include <boost/range/irange.hpp>

#include "model/shard_spec.hpp"

namespace tw {

/// Positions in a shard's list of them.
using SubscriberOutputs = boost::integer_range<std::uint32_t>;

/// Those that have the name of `one`.
inline SubscriberOutputs outputs_with(const std::vector<SubscriberSpec>& all, std::uint32_t one) {
  std::uint32_t first = one;
  std::uint32_t end = one + 1;
  while (first > 0 && all[first - 1].name == all[one].name) --first;
  while (end < all.size() && all[end].name == all[one].name) ++end;
  return {first, end};
}

/// `none` if there is no such subscriber.
inline std::uint32_t first_output_of(const std::vector<SubscriberSpec>& all, std::string_view name) {
  const auto found = std::ranges::find(all, name, &SubscriberSpec::name);
  return found == all.end() ? none : static_cast<std::uint32_t>(found - all.begin());
}

inline std::vector<SubscriberOutputs> durable_subscribers(const std::vector<SubscriberSpec>& all) {
  std::vector<SubscriberOutputs> each;
  for (std::uint32_t next = 0; next < all.size(); next = each.back().back() + 1)
    each.push_back(outputs_with(all, next));
  return each;
}

}  // namespace tw
