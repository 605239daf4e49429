#include "node/device_faults.hpp"

#include "tagwarden/client_age.hpp"

namespace tw::node {
namespace {

constexpr std::size_t most_in_full = 8;
constexpr std::size_t most_text_bytes = 1000;

}  // namespace

void DeviceFaults::raise(const ShardSpec& shard, std::uint32_t federate, std::string text, Duration lasts) {
  keep(shard.id, federate, {{shard.federates[federate].name, std::move(text)}, later_by(boot_time(), lasts)});
}

void DeviceFaults::raise_for_fail_safe(const ShardSpec& shard, std::uint32_t federate, std::string text) {
  keep(shard.id, federate, {{shard.federates[federate].name, std::move(text), true}, forever});
}

void DeviceFaults::keep(ShardId shard, std::uint32_t federate, Raised raised) {
  raised.fault.text.resize(std::min(raised.fault.text.size(), most_text_bytes));
  const std::scoped_lock lock{mutex_};
  raised_[{shard, federate}] = std::move(raised);
}

void DeviceFaults::clear(const ShardSpec& shard, std::uint32_t federate) {
  const std::scoped_lock lock{mutex_};
  raised_.erase({shard.id, federate});
}

std::vector<protocol::DeviceFault> DeviceFaults::in(ShardId shard) const {
  std::vector<protocol::DeviceFault> faults;
  std::size_t texts = 0;
  const std::scoped_lock lock{mutex_};
  for (auto each = raised_.lower_bound({shard, 0}); each != raised_.end() && each->first.first == shard;
       ++each) {
    if (boot_time() >= each->second.until) continue;
    const protocol::DeviceFault& fault = each->second.fault;
    const bool in_full = fault.text.empty() || ++texts <= most_in_full;  // An empty one marks a past fault.
    faults.push_back({fault.federate, in_full ? fault.text : fault.federate, fault.of_fail_safe});
  }
  return faults;
}

}  // namespace tw::node
