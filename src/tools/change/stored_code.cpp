#include "change/stored_code.hpp"

#include "base/error.hpp"
#include "folder/modules.hpp"
#include "module/load.hpp"

namespace tw::change {

StoredCode::StoredCode(Options options, const abi::Catalog& loaded) : options_(std::move(options)) {
  for (const auto& type : loaded.types) {
    if (const module::Source* source = module::source_of(*type)) catalogs_[source->id].types.push_back(type);
  }
}

CodeStore::Found StoredCode::find(CodeId module) {
  const std::scoped_lock lock{mutex_};
  const auto [known, is_new] = catalogs_.try_emplace(module);
  if (is_new && module != unknown_code) known->second = load(module);
  return {known->second.types.empty() ? nullptr : &known->second};
}

abi::Catalog StoredCode::load(CodeId module) const {
  options_.fetch(module);
  for (const std::filesystem::path& folder : options_.folders) {
    try {
      if (folder::has_module(folder, module))
        return module::load_kept(module::read_kept(folder::module_path(folder, module)));
    } catch (const Error& error) {
      options_.warn(fmt::format("the code {} cannot be loaded: {}", code_name(module), error.what()));
    }
  }
  return {};
}

}  // namespace tw::change
