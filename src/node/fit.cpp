#include "node/fit.hpp"

#include <fmt/format.h>

#include "base/error.hpp"
#include "base/facts.hpp"
#include "change/misfits.hpp"
#include "config/load.hpp"
#include "folder/grown_facts.hpp"
#include "folder/kept_code.hpp"
#include "module/load.hpp"

namespace tw::node {
namespace {

/// A type that only other nodes run.
class PlannedType final : public abi::Type {
 public:
  explicit PlannedType(abi::TypeInfo info) : info_(std::move(info)) {}

  [[nodiscard]] const abi::TypeInfo& info() const override { return info_; }
  [[nodiscard]] std::unique_ptr<abi::Instance> create(const abi::Identity& /*identity*/) const override {
    throw Error("this node has not loaded {}", info_.name);
  }

 private:
  abi::TypeInfo info_;
};

abi::Catalog planned_python_types(const Plan& plan) {
  abi::Catalog catalog;
  for (const ShardSpec& shard : plan.shards) {
    for (const abi::TypeInfo& type : shard.types) {
      if (type.python && catalog.find(type.name) == nullptr)
        catalog.types.push_back(std::make_shared<PlannedType>(type));
    }
  }
  return catalog;
}

void require_none(std::span<const std::string> misfits, const std::string& what) {
  constexpr std::size_t most = 10;
  if (misfits.empty()) return;
  throw Error(
      "{} no longer fits the stored federation:\n  {}\nUndo the change, or carry the saved data over with "
      "`tagwarden change`.",
      what, fmt::join(misfits.first(std::min(most, misfits.size())), "\n  "));
}

}  // namespace

void require_fit(const Cluster& cluster, const Cluster& before) {
  require_none(change::misfits(before, cluster), "the cluster");
}

abi::Catalog load_fitting_module(std::span<const std::filesystem::path> files,
                                 std::span<const ShardSpec> shards) {
  abi::Catalog catalog = module::load_all(files);
  require_none(change::misfits(shards, catalog), files.size() == 1 ? files[0].string() : "the modules' code");
  return catalog;
}

void require_fit_with_kept(const abi::Catalog& catalog, std::span<const ShardSpec> shards,
                           const std::filesystem::path& folder) {
  folder::KeptCode kept{catalog, {.folders = {folder}}};
  std::vector<std::string> misfits;
  std::set<const abi::Type*> compared;
  for (const ShardSpec& shard : shards) {
    for (std::uint32_t position = 0; position < shard.types.size(); ++position) {
      const abi::TypeInfo& info = shard.types[position];
      const abi::Type* type = catalog.find(info.name);
      if (info.kind == abi::Kind::federate || type == nullptr || !compared.insert(type).second) continue;
      const Facts& planned = shard.planned_facts(position);
      // Earlier code is not loaded without need. What is kept was compared at its first start.
      if (with_other_subjects(planned, facts_of(*type)) == planned || folder::is_kept(folder, *type))
        continue;
      const Facts earlier = folder::grown_facts(folder, kept, info, planned);
      if (const auto found = contradiction_in_ports(earlier, facts_of(*type)))
        misfits.push_back(fmt::format("type changed: {} ({})", info.name, *found));
    }
  }
  require_none(misfits, "the modules' code");
}

Code load_fitting(const std::filesystem::path& file, const Cluster& cluster, const Plan& plan,
                  bool runs_python) {
  require_fit(cluster, plan.cluster);
  const abi::Catalog planned = planned_python_types(plan);
  config::LoadedFederation loaded =
      config::load_federation(file, cluster, &plan, runs_python ? nullptr : &planned);
  if (!loaded.federation) throw Error("{}", config::describe(loaded.problems));
  Code code{std::move(loaded.catalog)};
  for (const FederateDecl& federate : loaded.federation->federates)
    code.time_limits.push_back(federate.time_limit_or_default());
  require_none(change::misfits(plan, std::move(*loaded.federation)), file.string() + " or its module");
  return code;
}

}  // namespace tw::node
