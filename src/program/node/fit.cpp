#include "node/fit.hpp"

#include <fmt/format.h>

#include "base/error.hpp"
#include "change/misfits.hpp"
#include "config/load.hpp"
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

}  // namespace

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
  if (!misfits.empty()) throw Misfit{describe_misfits(misfits, what), catalog};
}

abi::Catalog load_fitting_module(std::span<const std::filesystem::path> files,
                                 std::span<const ShardSpec> shards) {
  abi::Catalog catalog = module::load_all(config::declared_modules(files));
  require_fit(catalog, shards, files.size() == 1 ? files[0].string() : "the modules' code");
  return catalog;
}

Code load_fitting(const std::filesystem::path& file, Plan plan, bool runs_python) {
  const abi::Catalog planned = planned_python_types(plan);
  config::LoadedFederation loaded = config::load_federation(
      file, plan.cluster, &plan, runs_python ? nullptr : &planned, config::Purpose::start);
  if (!loaded.federation) throw Misfit{config::describe(loaded.problems), loaded.catalog};
  Code code{std::move(loaded.catalog)};
  for (const FederateDecl& federate : loaded.federation->federates)
    code.time_limits.push_back(federate.time_limit_or_default());
  change::Fit fit = change::fit_of(std::move(plan), std::move(*loaded.federation));
  if (!fit.fixed_misfits.empty())
    throw Misfit{describe_misfits(fit.fixed_misfits, file.string() + " or its module"), code.catalog};
  code.live_edits = std::move(fit.misfits);
  return code;
}

}  // namespace tw::node
