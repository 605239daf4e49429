#include "node/release.hpp"

#include "change/misfits.hpp"
#include "folder/kept_code.hpp"
#include "module/source.hpp"
#include "node/code_receiver.hpp"
#include "node/identity.hpp"
#include "node/logging.hpp"
#include "node/offered_files.hpp"
#include "protocol/unused_modules.hpp"

namespace tw::node {

void offer_unused_modules(const std::filesystem::path& folder, const std::vector<CodeId>& modules) {
  try {
    if (modules.empty())
      std::filesystem::remove(folder / folder::offered_directory / protocol::unused_modules_file);
    else
      folder::write_file(OfferedFiles{folder}.path_of(protocol::unused_modules_file), to_bytes(modules));
  } catch (const std::runtime_error& error) {
    spdlog::warn("`restart` may not learn which modules of this host are unused: {}", error.what());
  }
}

std::optional<Code> load_unless_replaced(change::Release& release, const std::filesystem::path& folder,
                                         std::span<const ShardSpec> shards,
                                         const std::function<Code()>& load_files) {
  using HostFiles = change::Release::HostFiles;
  Code code;
  std::string refusal;
  try {
    code = load_files();
  } catch (const Misfit& misfit) {
    code.catalog = *misfit.catalog;
    refusal = misfit.what();
  } catch (const Error& error) {
    refusal = error.what();
  }
  std::vector<CodeId> hosts;
  for (const LastStart::Module& module : modules_of(code.catalog)) hosts.push_back(module.id);
  const bool is_unusable = code.catalog.types.empty() && !refusal.empty();
  if (release.host_files == HostFiles::unseen) {
    std::ranges::copy(hosts, std::back_inserter(release.replaced));
    release.host_files = is_unusable ? HostFiles::unusable : HostFiles::known;
    release.replaced_time_limits = code.time_limits;
    change::store_release(folder, release);
  }
  if (code.time_limits == release.replaced_time_limits) code.time_limits.clear();
  if (is_unusable && release.host_files != HostFiles::unusable) throw Error("{}", refusal);
  const bool has_older = std::ranges::any_of(hosts, [&](CodeId each) { return release.replaces(each); });
  if (refusal.empty() && !has_older) return code;
  if (!refusal.empty()) spdlog::info("{}", refusal);
  const auto newer = std::ranges::find_if(
      hosts, [&](CodeId each) { return !release.replaces(each) && !release.brings(each); });
  if (newer == hosts.end()) {
    std::erase_if(hosts, [&](CodeId each) { return release.brings(each); });
    offer_unused_modules(folder, hosts);
    return std::nullopt;
  }
  if (has_older) {
    throw Error(
        "the module with the code {} is new, but another is from before an `apply` or a restore. Give this "
        "host all the "
        "present modules",
        code_name(*newer));
  }
  // Only the federation file is from before.
  require_fit(code.catalog, shards, "the new module");
  return code;
}

void take_over_release(const Options& options,
                       const std::function<std::optional<Bytes>(const std::string&)>& offered) {
  const std::optional<Bytes> file = offered(folder::release_file);
  if (!file) return;
  const auto release = folder::unpack<change::Release>(*file, 0, "another node's release");
  const folder::DataFolder folder{options.data / options.name};
  if (release.generation != folder.identity().generation) return;
  change::store_release(folder.path(), release);
  try {
    net::Station station;
    station.credentials = load_credentials(options);
    identify(station, folder.identity());
    for (const change::Release::Module& module : release.modules) {
      const std::optional<Bytes> bundle = offered(folder::bundle_name(module.id));
      if (!bundle)
        throw Error("no node offers the code {} as an operator has signed it", code_name(module.id));
      folder::keep_code(folder, module.id, open_bundle(station, *bundle));
      folder::write_file(OfferedFiles{folder.path()}.path_of(folder::bundle_name(module.id)), *bundle);
    }
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "{} needs the present modules on its host, since it could not take them over: {}\n",
               options.name, error.what());
  }
}

abi::Catalog load_release(std::span<const change::Release::Module> modules,
                          const std::filesystem::path& folder, const std::filesystem::path& home,
                          bool with_python) {
  std::vector<LastStart::Module> all;
  for (const change::Release::Module& each : modules) {
    const std::filesystem::path copy = folder / folder::code_directory / code_name(each.id);
    if (!std::filesystem::exists(copy)) {
      throw Error(
          "an `apply` or a restore has replaced its files, and it lacks that code. Give this host the "
          "present files, or copy {} from another node",
          copy.string());
    }
    const module::Source kept = module::read_kept(copy);
    if (kept.is_python() && !with_python) continue;
    const std::filesystem::path main = (home / each.path).lexically_normal();
    LastStart::Module& added = all.emplace_back(LastStart::Module{each.id});
    for (const auto& [name, path] : kept.files) {
      added.files.push_back({name, name.starts_with(module::companions)
                                       ? main.parent_path() / name.substr(module::companions.size())
                                       : main});
    }
  }
  return load_again(all, folder);
}

}  // namespace tw::node
