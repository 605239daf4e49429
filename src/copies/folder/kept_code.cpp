#include "folder/kept_code.hpp"

#include "base/error.hpp"
#include "module/load.hpp"

namespace tw::folder {

void keep_code(const std::filesystem::path& folder, CodeId code, std::span<const CodeBundle::File> files) {
  store_module(folder, {code, {files.begin(), files.end()}});
}

std::vector<CodeBundle::File> kept_files(const std::filesystem::path& folder, CodeId code) {
  return read_module(folder, code).value_or(StoredModule{}).files;
}

KeptCode::KeptCode(abi::Catalog own, Options options) : own_(std::move(own)), options_(std::move(options)) {
  for (const auto& type : own_.types) {
    if (const module::Source* source = module::source_of(*type)) loaded_[source->id].types.push_back(type);
  }
}

void KeptCode::add(CodeId code, abi::Catalog catalog) {
  const std::lock_guard lock{mutex_};
  loaded_[code] = std::move(catalog);
}

CodeId KeptCode::own(std::string_view type) const {
  const abi::Type* found = own_.find(type);
  const module::Source* source = found == nullptr ? nullptr : module::source_of(*found);
  return source == nullptr ? unknown_code : source->id;
}

const abi::Catalog* KeptCode::find(CodeId code) {
  if (std::ranges::count(options_.stood_in_for, code) > 0) return &own_;
  if (const abi::Catalog* catalog = look_up(code)) return catalog;
  const std::lock_guard lock{loading_};
  if (const abi::Catalog* catalog = look_up(code)) return catalog;
  if (code != unknown_code && !refused_.contains(code) && !missed_.contains(code)) options_.fetch(code);
  for (const std::filesystem::path& folder : options_.folders) {
    if (const abi::Catalog* catalog = load(code, module_path(folder, code))) return catalog;
  }
  if (code != unknown_code && !refused_.contains(code)) missed_.insert(code);
  return nullptr;
}

void KeptCode::renew(CodeId code) {
  const std::lock_guard loading{loading_};
  if (failures_.erase(code) > 0) refused_.erase(code);
}

bool KeptCode::keeps(CodeId code) {
  const bool is_loaded = find(code) != nullptr;
  const std::lock_guard lock{loading_};
  return is_loaded || refused_.contains(code);
}

const abi::Catalog* KeptCode::look_up(CodeId code) {
  const std::lock_guard lock{mutex_};
  const auto found = loaded_.find(code);
  return found == loaded_.end() ? nullptr : &found->second;
}

std::string KeptCode::failure_of(CodeId code) {
  const std::lock_guard lock{loading_};
  return failures_.contains(code) ? failures_[code] : "its files are gone";
}

std::set<CodeId> KeptCode::take_missed() {
  const std::lock_guard lock{loading_};
  return std::exchange(missed_, {});
}

const abi::Catalog* KeptCode::load(CodeId code, const std::filesystem::path& kept) {
  try {
    if (refused_.contains(code) || !exists(kept)) return nullptr;
    const module::Source source = module::read_kept(kept);
    if (source.id != code) throw Error("its files are damaged, or not all there");
    refused_.insert(code);
    add(code, module::load_kept(source));
    return look_up(code);
  } catch (const std::exception& error) {
    if (failures_.insert_or_assign(code, error.what()).second || refused_.contains(code))
      options_.warn(fmt::format("the code in {} cannot be used: {}", kept.string(), error.what()));
    return nullptr;
  }
}

}  // namespace tw::folder
