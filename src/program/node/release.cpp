#include "node/release.hpp"

#include "folder/kept_code.hpp"
#include "module/source.hpp"
#include "node/code_receiver.hpp"
#include "node/identity.hpp"

namespace tw::node {

bool Release::replaces(const abi::Catalog& catalog) const {
  return std::ranges::any_of(modules_of(catalog), [this](const LastStart::Module& own) {
    return std::ranges::count(replaced, own.id) > 0 &&
           std::ranges::count(modules, own.id, &change::Order::Module::id) == 0;
  });
}

std::optional<Release> release_in(const folder::FolderView& folder) {
  const std::filesystem::path file = folder.path() / folder::release_file;
  if (!std::filesystem::exists(file)) return std::nullopt;
  auto release = folder::load<Release>(file, 0);
  return release.generation == folder.identity().generation ? std::optional{std::move(release)}
                                                            : std::nullopt;
}

void store_release(const std::filesystem::path& folder, const Release& release) {
  folder::store(OfferedFiles{folder}.path_of(folder::release_file), release, 0);
  folder::store(folder / folder::release_file, release, 0);
}

void take_over_release(const Options& options,
                       const std::function<std::optional<Bytes>(const std::string&)>& offered) try {
  const std::optional<Bytes> file = offered(folder::release_file);
  if (!file) return;
  const auto release = folder::unpack<Release>(*file, 0, "another node's release");
  const folder::DataFolder folder{options.data / options.name};
  if (release.generation != folder.identity().generation) return;
  net::Station station;
  station.credentials = load_credentials(options);
  identify(station, folder.identity());
  for (const change::Order::Module& module : release.modules) {
    const std::optional<Bytes> bundle = offered(folder::bundle_name(module.id));
    if (!bundle) throw Error("the code {} is no longer offered", code_name(module.id));
    folder::keep_code(folder, module.id, open_bundle(station, *bundle));
    folder::write_file(OfferedFiles{folder.path()}.path_of(folder::bundle_name(module.id)), *bundle);
  }
  store_release(folder.path(), release);
} catch (const std::runtime_error& error) {
  fmt::print(stderr,
             "{} needs the files of the last `apply --stop`, whose modules it could not take over: {}\n",
             options.name, error.what());
}

abi::Catalog load_release(std::span<const change::Order::Module> modules, const std::filesystem::path& folder,
                          const std::filesystem::path& home, bool with_python) {
  std::vector<LastStart::Module> all;
  for (const change::Order::Module& each : modules) {
    const module::Source kept = module::read_kept(folder / folder::code_directory / code_name(each.id));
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
