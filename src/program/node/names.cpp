#include "node/names.hpp"

#include "folder/kept_names.hpp"
#include "node/fit.hpp"
#include "node/logging.hpp"

namespace tw::node {
namespace {

std::string describe_objections(std::span<const std::string> objections) {
  return describe_misfits(objections, "beside the code that has run in it, the modules' code");
}

}  // namespace

Names::Names(const folder::DataFolder& folder)
    : folder_(folder), claimant_(folder::load_claims(folder.path(), folder.identity())) {}

void Names::claim(const abi::Catalog& catalog, std::span<const ShardSpec* const> leadable) {
  const shard::Claims noted = folder::format_3_names(folder_.path(), folder_.identity());
  shard::Claims code;
  shard::Claims earlier;
  bool is_planned = true;
  for (const ShardSpec* each : leadable) {
    const ShardSpec& shard = *each;
    for (std::uint32_t position = 0; position < shard.types.size(); ++position) {
      const std::string& name = shard.types[position].name;
      const abi::Type* type = catalog.find(name);
      if (type == nullptr || std::ranges::count(code, name, &TypeFacts::type) > 0) continue;
      code.push_back({name, facts_of(*type)});
      earlier.push_back({name, facts_of(noted, name)});
      is_planned = is_planned && std::ranges::includes(shard.planned_facts(position), code.back().facts) &&
                   std::ranges::includes(shard.planned_facts(position), earlier.back().facts);
    }
  }
  if (is_planned && claimant_.may_run_all()) return;  // The whole plan is slow to load.
  const Plan plan = folder_.load_plan();
  NameTable table{plan};
  // Under an earlier plan, nothing had compared them.
  if (!plan.shards.front().facts.empty()) table.tolerate(noted);
  const auto objections = claimant_.claim(std::move(table), std::move(code), std::move(earlier));
  if (!objections.empty()) throw Error("{}", describe_objections(objections));
}

std::optional<std::string> Names::poll() {
  if (const auto committed = claimant_.committed(); std::exchange(stored_, committed) != committed) {
    try {
      folder::store_claims(folder_, *committed);
    } catch (const std::exception& error) {
      spdlog::warn("its next start must ask for the federation's enumerators again: {}", error.what());
    }
  }
  const std::vector<std::string> objections = claimant_.objections();
  return objections.empty() ? std::nullopt : std::optional{describe_objections(objections)};
}

}  // namespace tw::node
