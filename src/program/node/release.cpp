#include "node/release.hpp"

#include "module/source.hpp"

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
