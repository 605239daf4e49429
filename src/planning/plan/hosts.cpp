#include "plan/hosts.hpp"

#include <algorithm>
#include <map>

namespace tw::plan {

std::vector<Host> hosts_of(const Cluster& cluster) {
  std::vector<Host> hosts;
  std::map<std::string_view, std::size_t> positions;
  for (NodeId id = 0; id < cluster.nodes.size(); ++id) {
    const NodeSpec& node = cluster.nodes[id];
    const auto [position, is_new] = positions.try_emplace(node.host, hosts.size());
    Host& host = is_new ? hosts.emplace_back() : hosts[position->second];
    host.nodes.push_back(id);
    const auto take = [&](auto field) {
      host.stated.*field = std::max(host.stated.*field, node.machine.*field);
      host.machine.*field = host.stated.*field > 0 ? host.stated.*field : assumed_machine.*field;
    };
    take(&Machine::cores);
    take(&Machine::disk_bytes);
    take(&Machine::disk_bytes_per_second);
  }
  return hosts;
}

}  // namespace tw::plan
