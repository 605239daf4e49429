#include "config/this_host.hpp"

#include "config/limits.hpp"
#include "config/load.hpp"
#include "os/machine.hpp"

namespace tw::config {
namespace {

constexpr std::uint64_t memory_bytes_per_second = 10'000'000'000;

}  // namespace

Cluster cluster_on_this_host(std::uint32_t nodes, const std::filesystem::path& data) {
  const os::Space space = os::space_at(data);
  const Machine machine{.cores = std::min(os::usable_cores(), limits::threads),
                        .disk_bytes = space.free_bytes,
                        .disk_bytes_per_second = space.is_memory ? memory_bytes_per_second : 0};
  Cluster cluster = local_cluster(nodes);
  for (NodeSpec& node : cluster.nodes) {
    node.threads = 0;
    node.machine = machine;
  }
  return cluster;
}

}  // namespace tw::config
