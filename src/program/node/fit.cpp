#include "node/fit.hpp"

#include <fmt/format.h>

#include "base/ends.hpp"
#include "base/error.hpp"
#include "base/facts.hpp"
#include "change/atlas.hpp"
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

/// The facts that a type's code has and the plan has not.
struct Gain {
  const abi::TypeInfo* type = nullptr;
  const Facts* planned = nullptr;
  Facts facts;
};
using Gains = std::map<std::string, Gain>;

bool tells_of_ports(const Facts& facts) { return facts.size() > about_state(facts).size(); }

Gains find_gains(const abi::Catalog& catalog, std::span<const ShardSpec> shards,
                 const folder::DataFolder& folder) {
  Gains gains;
  std::set<const abi::Type*> seen;
  for (const ShardSpec& shard : shards) {
    for (std::uint32_t position = 0; position < shard.types.size(); ++position) {
      const abi::TypeInfo& info = shard.types[position];
      const abi::Type* type = catalog.find(info.name);
      if (type == nullptr || !seen.insert(type).second) continue;
      // A release that planned no facts also kept versions that disagree.
      if (shard.facts.empty() && folder::is_kept(folder.path(), *type)) continue;
      Facts gained = beyond(shard.planned_facts(position), facts_of(*type));
      if (tells_of_ports(gained))
        gains[info.name] = {&info, &shard.planned_facts(position), std::move(gained)};
    }
  }
  return gains;
}

/// The facts of each version of a type that counts, given those in the plan.
using Versions = std::function<std::vector<Facts>(const abi::TypeInfo& type, const Facts& planned)>;

std::vector<Facts> versions_among(std::span<const TypeFacts> all, const abi::TypeInfo& type,
                                  const Facts& planned) {
  std::vector<Facts> versions;
  for (const auto& [name, facts] : all) {
    if (name == type.name && !contradiction_in_ports(planned, facts)) versions.push_back(facts);
  }
  return versions;
}

/// An edit of such a release's code gains only what the node has not had, or on a new disk the other nodes.
void excuse_inherited(Gains& gains, const Plan& plan, const Versions& had, const Versions& told) {
  std::set<std::string_view> unplanned;
  for (const ShardSpec& shard : plan.shards) {
    if (!shard.facts.empty()) continue;
    for (const abi::TypeInfo& type : shard.types) unplanned.insert(type.name);
  }
  for (auto& [name, gain] : gains) {
    if (!unplanned.contains(name)) continue;
    std::vector<Facts> versions = had(*gain.type, *gain.planned);
    if (versions.empty()) versions = told(*gain.type, *gain.planned);
    if (versions.empty()) gain.facts.clear();  // Nothing tells what is an edit.
    for (const Facts& version : versions)
      std::erase_if(gain.facts, [&](const Fact& fact) { return std::ranges::binary_search(version, fact); });
  }
}

/// The two ends of a connection may be in different modules, and either may go on with its earlier code.
std::vector<std::string> misfits_with_other_ends(const Gains& gains, const abi::Catalog& catalog,
                                                 const Plan& plan, const Versions& versions_of) {
  const change::Atlas atlas{plan};
  std::vector<std::string> misfits;
  std::set<std::array<std::string_view, 4>> compared;
  const auto compare = [&](FederateId id, const std::string& port, FederateId other_id,
                           const std::string& other_port) {
    const abi::TypeInfo& other = atlas.type(other_id);
    const auto gain = gains.find(atlas.type(id).name);
    if (gain == gains.end() || !compared.insert({gain->first, port, other.name, other_port}).second) return;
    const std::span<const Fact> gained = about(gain->second.facts, port);
    if (gained.empty()) return;
    std::vector<Facts> versions = versions_of(other, atlas.facts(other_id));
    if (const abi::Type* present = catalog.find(other.name)) versions.push_back(facts_of(*present));
    versions.push_back(atlas.facts(other_id));
    const std::span<const Fact> whole = about(facts_of(*catalog.find(gain->first)), port);
    for (const Facts& version : versions) {
      const auto found = disagreements(about(version, other_port), whole);
      if (found.empty()) continue;
      misfits.push_back(
          fmt::format("type changed: {}, at its connection with {} ({}{} was {}, and is now {})", gain->first,
                      other.name, other_port, found[0].subject, found[0].one, found[0].other));
      return;
    }
  };
  // What clients send has no code to speak for it, so its readers must agree with each other.
  using Readers = std::map<std::pair<std::string_view, std::string>, FederateId>;  // By type and input.
  std::map<std::string_view, Readers> readers_of_clients;
  for (FederateId receiver = 0; receiver < atlas.size(); ++receiver) {
    for (const audit::Source& source : atlas.sources(receiver)) {
      const std::string& input = atlas.type(receiver).inputs[source.port].name;
      const std::string& output = atlas.type(source.sender).outputs[source.output].name;
      compare(receiver, input, source.sender, output);
      compare(source.sender, output, receiver, input);
      if (const std::string& sender = atlas.type(source.sender).name; sender.starts_with("ingress "))
        readers_of_clients[sender].try_emplace({atlas.type(receiver).name, input}, receiver);
    }
  }
  for (const auto& [port, readers] : readers_of_clients) {
    for (const auto& [one, id] : readers) {
      for (const auto& [other, other_id] : readers) {
        if (one != other) compare(id, one.second, other_id, other.second);
      }
    }
  }
  return misfits;
}

std::vector<std::string> misfits_of(const Gains& gains, const abi::Catalog& catalog, const Plan& plan,
                                    const Versions& versions_of) {
  std::vector<std::string> misfits = misfits_with_other_ends(gains, catalog, plan, versions_of);
  for (const auto& [name, gain] : gains) {
    for (const Facts& version : versions_of(*gain.type, *gain.planned)) {
      const auto found = contradiction_in_ports(version, gain.facts);
      if (!found) continue;
      misfits.push_back(fmt::format("type changed: {} ({})", name, *found));
      break;
    }
  }
  return misfits;
}

/// No log names the code of a sink or a driver. So where the plan has no facts, those that the node first
/// noted stand in for them, whatever an earlier release has kept.
std::vector<std::string> misfits_with_noted(const abi::Catalog& catalog, std::span<const ShardSpec> shards,
                                            std::span<const TypeFacts> noted) {
  std::set<std::string> misfits;
  for (const ShardSpec& shard : shards) {
    if (!shard.facts.empty()) continue;
    for (const abi::TypeInfo& info : shard.types) {
      const abi::Type* type = catalog.find(info.name);
      if (type == nullptr || info.kind == abi::Kind::federate) continue;
      if (const auto found = contradiction_in_ports(facts_of(noted, info.name), facts_of(*type)))
        misfits.insert(fmt::format("type changed: {} ({})", info.name, *found));
    }
  }
  return {misfits.begin(), misfits.end()};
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
                           const folder::DataFolder& folder,
                           const std::function<std::vector<TypeFacts>()>& ask_others) {
  const std::vector<TypeFacts> noted = folder::noted_facts(folder.path(), folder.identity());
  require_none(misfits_with_noted(catalog, shards, noted), "the modules' code");
  // New code is about to be kept, and then speaks for the types of other nodes' shards too.
  const auto is_news = [&](const auto& type) {
    return tells_of_ports(facts_of(*type)) && !folder::is_kept(folder.path(), *type);
  };
  if (std::ranges::none_of(catalog.types, is_news) && find_gains(catalog, shards, folder).empty()) return;
  const Plan plan = folder.load_plan();
  Gains gains = find_gains(catalog, plan.shards, folder);
  if (gains.empty()) return;
  folder::KeptCode kept{catalog, {.folders = {folder.path()}}};
  const Versions kept_versions = [&](const abi::TypeInfo& type, const Facts& planned) {
    return folder::kept_facts(folder.path(), kept, type, planned);
  };
  // The note comes first, since a module that an earlier release kept may import files as they are now.
  const Versions had_versions = [&](const abi::TypeInfo& type, const Facts& planned) {
    const std::vector<Facts> versions = versions_among(noted, type, planned);
    return versions.empty() ? kept_versions(type, planned) : versions;
  };
  std::optional<std::vector<TypeFacts>> told;
  const Versions told_versions = [&](const abi::TypeInfo& type, const Facts& planned) {
    if (!told) told = ask_others();
    return versions_among(*told, type, planned);
  };
  excuse_inherited(gains, plan, had_versions, told_versions);
  // Kept code is compared again, since a change may have brought a version that it never met.
  // The note outlives that code, and is what clients and other nodes are told.
  const Versions own_versions = [&](const abi::TypeInfo& type, const Facts& planned) {
    std::vector<Facts> versions = kept_versions(type, planned);
    std::ranges::move(versions_among(noted, type, planned), std::back_inserter(versions));
    return versions;
  };
  require_none(misfits_of(gains, catalog, plan, own_versions), "the modules' code");
  // What it has had stays out of this, or one node with a wrong version would bar the others' next start.
  for (auto& [name, gain] : gains) {
    for (const Facts& version : had_versions(*gain.type, *gain.planned))
      gain.facts = beyond(version, gain.facts);
  }
  std::erase_if(gains, [](const auto& gain) { return !tells_of_ports(gain.second.facts); });
  require_none(misfits_of(gains, catalog, plan, told_versions),
               "beside what other nodes have run, the modules' code");
}

Code load_fitting(const std::filesystem::path& file, const Cluster& cluster, const Plan& plan,
                  bool runs_python) {
  require_fit(cluster, plan.cluster);
  const abi::Catalog planned = planned_python_types(plan);
  config::LoadedFederation loaded =
      config::load_federation(file, cluster, &plan, runs_python ? nullptr : &planned, config::Purpose::start);
  if (!loaded.federation) throw Error("{}", config::describe(loaded.problems));
  Code code{std::move(loaded.catalog)};
  for (const FederateDecl& federate : loaded.federation->federates)
    code.time_limits.push_back(federate.time_limit_or_default());
  require_none(change::misfits(plan, std::move(*loaded.federation)), file.string() + " or its module");
  return code;
}

}  // namespace tw::node
