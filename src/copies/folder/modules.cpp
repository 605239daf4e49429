#include "folder/modules.hpp"

#include <openssl/sha.h>

#include "folder/files.hpp"
#include "module/load.hpp"
#include "storage/followed_folders.hpp"

namespace tw::folder {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t module_list_seed = 0x6d6f64756c6573;  // So that no other file passes for it.

bool holds(const fs::path& directory, CodeId code) {
  return fs::exists(directory) && module::read_kept(directory).id == code;
}

}  // namespace

CodeDigest StoredModule::digest() const {
  const Bytes encoded = to_bytes(files);
  CodeDigest digest{id};
  ::SHA256(encoded.data(), encoded.size(), digest.sha256.data());
  return digest;
}

const CodeDigest* ModuleList::digest_of(CodeId code) const {
  const auto found = std::ranges::find(digests, code, &CodeDigest::code);
  return found == digests.end() ? nullptr : &*found;
}

void ModuleList::add(const CodeDigest& digest) {
  if (digest_of(digest.code) == nullptr) digests.push_back(digest);
}

void Modules::add(StoredModule module) {
  if (std::ranges::count(code, module.id, &StoredModule::id) > 0) return;
  list.add(module.digest());
  code.push_back(std::move(module));
}

Modules modules_of(const abi::Catalog& catalog) {
  Modules modules;
  for (const auto& type : catalog.types) {
    const module::Source& source = *module::source_of(*type);
    modules.list.first.push_back({type->info().name, source.id});
    if (modules.list.digest_of(source.id) == nullptr) modules.add({source.id, files_of(source)});
  }
  std::ranges::sort(modules.list.first, {}, &TypeCode::type);
  modules.list.opened = modules.list.devices = modules.list.first;
  return modules;
}

fs::path module_path(const fs::path& folder, CodeId code) {
  return storage::present_path(folder) / code_directory / code_name(code);
}

void store_module(const fs::path& folder, const StoredModule& module) {
  const fs::path place = module_path(folder, module.id);
  const auto write_into = [](const fs::path& directory, const CodeBundle::File& file) {
    if (fs::path{file.name}.is_absolute() || std::ranges::count(fs::path{file.name}, "..") > 0)
      throw Error("a module has no file named {}", file.name);
    storage::make_directory((directory / file.name).parent_path());
    write_file(directory / file.name, file.content);
  };
  if (holds(place, module.id)) {
    for (const CodeBundle::File& file : module.files) {
      if (file.name.starts_with(module::given_directory) && !fs::exists(place / file.name))
        write_into(place, file);
    }
    return;
  }
  const fs::path draft = place.string() + std::string{storage::draft_suffix};
  fs::remove_all(place);
  fs::remove_all(draft);
  storage::make_directory(draft);
  for (const CodeBundle::File& file : module.files) write_into(draft, file);
  if (!holds(draft, module.id)) throw Error("those files are not the code {}", code_name(module.id));
  const std::unique_ptr<storage::Disk> disk = storage::open_disk(place.parent_path());
  disk->rename(draft.filename(), place.filename());
  disk->sync_names();
}

bool has_module(const fs::path& folder, CodeId code) { return holds(module_path(folder, code), code); }

std::vector<CodeId> stored_codes(const fs::path& folder) {
  std::vector<CodeId> codes;
  std::error_code none;
  for (const auto& entry : fs::directory_iterator{storage::present_path(folder) / code_directory, none}) {
    const std::string name = entry.path().filename();
    const CodeId code = std::strtoull(name.c_str(), nullptr, 16);
    if (code_name(code) == name) codes.push_back(code);
  }
  std::ranges::sort(codes);
  return codes;
}

std::optional<StoredModule> read_module(const fs::path& folder, CodeId code) {
  const fs::path place = module_path(folder, code);
  if (!holds(place, code)) return std::nullopt;
  return StoredModule{code, files_of(module::read_kept(place))};
}

std::optional<ModuleList> load_module_list(const fs::path& folder) {
  const fs::path file = storage::present_path(folder) / module_list_file;
  if (!fs::exists(file)) return std::nullopt;
  return load<ModuleList>(file, module_list_seed);
}

void store_module_list(const fs::path& folder, const ModuleList& list) {
  store(storage::present_path(folder) / module_list_file, list, module_list_seed);
}

Modules modules_in(const fs::path& folder) {
  Modules modules{load_module_list(folder).value_or(ModuleList{})};
  for (const CodeDigest& listed : modules.list.digests) {
    if (auto module = read_module(folder, listed.code)) modules.code.push_back(std::move(*module));
  }
  return modules;
}

void store_modules(const fs::path& folder, const Modules& modules) {
  for (const StoredModule& module : modules.code) store_module(folder, module);
  store_module_list(folder, modules.list);
}

void give_to_devices(const fs::path& folder, const Modules& modules) {
  Modules all{load_module_list(folder).value()};
  if (all.list.first.empty()) return;  // It will have those of a peer.
  for (const StoredModule& module : modules.code) all.add(module);
  all.list.devices = modules.list.devices;
  store_modules(folder, all);
}

}  // namespace tw::folder
