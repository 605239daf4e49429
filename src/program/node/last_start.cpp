#include "node/last_start.hpp"

#include "folder/files.hpp"
#include "module/load.hpp"

namespace tw::node {
namespace {

std::optional<abi::Catalog> load_if_unchanged(const module::Files& files, CodeId id) {
  try {
    const module::Source source{files};
    if (source.id != id) return std::nullopt;
    abi::Catalog catalog = module::load(source.main());
    // It may have been given other libraries.
    if (module::source_of(*catalog.types.at(0))->id == id) return catalog;
    return std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

abi::Catalog load_copy(module::Files files, CodeId id, const std::filesystem::path& copy) {
  const module::Source kept = module::read_kept(copy);
  if (kept.id != id) throw Error("the files in {} are damaged, or not all there", copy.string());
  return module::load_in_place_of(std::move(files), kept);
}

}  // namespace

std::vector<LastStart::Module> modules_of(const abi::Catalog& catalog) {
  std::vector<LastStart::Module> modules;
  for (const auto& type : catalog.types) {
    const module::Source* source = module::source_of(*type);
    if (source == nullptr || std::ranges::count(modules, source->id, &LastStart::Module::id) > 0) continue;
    modules.push_back({source->id});
    for (const auto& [name, path] : source->files) modules.back().files.push_back({name, path});
  }
  return modules;
}

abi::Catalog load_again(std::span<const LastStart::Module> modules, const std::filesystem::path& folder,
                        const std::function<void(const std::exception&)>& leave_out) {
  const auto is_python = [](const LastStart::Module& each) {
    return each.files.at(0).name == module::python_name;
  };
  if (std::ranges::any_of(modules, is_python)) module::forget_python();
  abi::Catalog all;
  for (const LastStart::Module& each : modules) {
    module::Files files;
    for (const LastStart::File& file : each.files) files[file.name] = file.path;
    const std::filesystem::path copy = folder / folder::code_directory / code_name(each.id);
    std::optional<abi::Catalog> catalog;
    // Even if all its own data is unchanged, it may find more.
    if (std::error_code unreadable; !std::filesystem::exists(copy / module::own_data_mark, unreadable))
      catalog = load_if_unchanged(files, each.id);
    try {
      if (!catalog) catalog = load_copy(std::move(files), each.id, copy);
    } catch (const std::exception& error) {
      if (!leave_out) throw;
      leave_out(error);
      continue;
    }
    std::ranges::copy(catalog->types, std::back_inserter(all.types));
    if (catalog->interpreter != nullptr) all.interpreter = catalog->interpreter;
  }
  return all;
}

}  // namespace tw::node
