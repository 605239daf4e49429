#include <fmt/format.h>

#include <random>

#include "folder/data_folder.hpp"
#include "storage/sealed.hpp"

namespace tw::folder {

std::string Identity::text() const { return fmt::format("{:02x}", fmt::join(id, "")); }

std::uint64_t fingerprint(const Plan& plan) {
  Cluster cluster = plan.cluster;
  for (NodeSpec& node : cluster.nodes) node = {.name = node.name, .threads = node.threads};
  std::vector<Budget> budgets = plan.budgets;
  for (Budget& budget : budgets) budget.location = {};

  std::uint64_t sum = 0;
  const auto cover = [&](const auto& part) { sum = storage::checksum(to_bytes(part), sum); };
  cover(plan.name);
  cover(cluster);
  for (const ShardSpec& shard : plan.shards) cover(shard);
  cover(plan.placements);
  cover(budgets);
  return sum;
}

Identity new_identity(const Plan& plan, std::int64_t origin_ns) {
  Identity identity{.origin_ns = origin_ns, .plan_fingerprint = fingerprint(plan)};
  std::random_device random;
  for (std::uint8_t& byte : identity.id) byte = static_cast<std::uint8_t>(random());
  return identity;
}

}  // namespace tw::folder
