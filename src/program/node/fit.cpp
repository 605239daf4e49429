#include "node/fit.hpp"

#include <fmt/format.h>

#include "base/error.hpp"
#include "change/misfits.hpp"

namespace tw::node {

std::string describe_misfits(std::span<const std::string> misfits, const std::string& what) {
  constexpr std::size_t most = 10;
  return fmt::format(
      "{} no longer fits the stored federation:\n  {}\nUndo the change, or carry the saved data over with "
      "`tagwarden change`.",
      what, fmt::join(misfits.first(std::min(most, misfits.size())), "\n  "));
}

void require_fit(const Cluster& cluster, const Cluster& before) {
  const std::vector<std::string> misfits = change::misfits(before, cluster);
  if (!misfits.empty()) throw Error("{}", describe_misfits(misfits, "the cluster"));
}

void require_fit(const abi::Catalog& catalog, std::span<const ShardSpec> shards, const std::string& what) {
  const std::vector<std::string> misfits = change::misfits(shards, catalog);
  if (!misfits.empty()) throw Error("{}", describe_misfits(misfits, what));
}

}  // namespace tw::node
