#include "module/source.hpp"

#include <dlfcn.h>
#include <link.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "base/replaced_code.hpp"
#include "module/elf_image.hpp"
#include "tagwarden/codec.hpp"

namespace tw::module {
namespace {

namespace fs = std::filesystem;

std::uint64_t hash_of(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

Bytes content_if_any(const fs::path& path) { return path.empty() ? Bytes{} : content_of(path); }

const char* path_of(void* handle) {
  const link_map* map = nullptr;
  ::dlinfo(handle, RTLD_DI_LINKMAP, static_cast<void*>(&map));
  return map->l_name;
}

/// Code from before an upgrade has no data of its own, but is lent what the first start read.
bool has_same_data(const Source& kept, const Source& present) {
  const fs::path lent = kept.main().parent_path() / data_directory;
  if (!fs::exists(lent)) return true;
  return std::ranges::all_of(fs::recursive_directory_iterator{lent}, [&](const fs::directory_entry& entry) {
    if (!entry.is_regular_file()) return true;
    const auto own =
        present.hashes.find(std::string{own_data} + entry.path().lexically_relative(lent).string());
    return own != present.hashes.end() && own->second == hash_of(content_of(entry.path()));
  });
}

}  // namespace

Bytes content_of(const fs::path& path) {
  std::error_code error;
  const std::uintmax_t size = fs::file_size(path, error);
  if (error) throw Error("cannot read {}: {}", path.string(), error.message());
  Bytes bytes(size);
  if (!std::ifstream{path, std::ios::binary}.read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes)))
    throw Error("cannot read {}", path.string());
  return bytes;
}

Source::Source(Files all) : files(std::move(all)) {
  Bytes summary;
  Bytes without_data;
  for (const auto& [name, path] : files) {
    const std::uint64_t hash = hashes[name] = hash_of(content_if_any(path));
    if (name.starts_with(given_directory)) continue;
    encode(summary, name);
    encode(summary, hash);
    if (is_own_data(name)) continue;
    encode(without_data, name);
    encode(without_data, hash);
  }
  id_without_data = std::max<CodeId>(hash_of(without_data), unknown_code + 1);
  id = std::max<CodeId>((id_without_data & program_bits) | (hash_of(summary) & ~program_bits),
                        unknown_code + 1);
}

Bytes Source::read(const std::string& name) const {
  Bytes bytes = content_if_any(files.at(name));
  if (hash_of(bytes) != hashes.at(name))
    throw Error("{} changed while it was being loaded: try again", files.at(name).string());
  return bytes;
}

Source read_kept(const fs::path& folder) {
  Files files;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator{folder}) {
    const std::string name = entry.path().lexically_relative(folder);
    // A crash may leave a draft of the findings.
    if (entry.is_regular_file() && !name.starts_with(findings_name) && !name.starts_with(data_directory))
      files[name] = entry.path();
  }
  return Source{std::move(files)};
}

Files files_to_give(const Source& kept, const Declared& declared) {
  Files lacking;
  for (const std::string& name : declared.files) {
    const auto has_it = [&](std::string_view place) {
      return kept.files.contains(std::string{place} + name);
    };
    if (std::ranges::any_of(std::array{companions, own_data, given_directory}, has_it)) continue;
    const fs::path as_read = kept.main().parent_path() / data_directory / name;
    lacking[std::string{given_directory} + name] =
        fs::exists(as_read) ? as_read : declared.main.parent_path() / name;
  }
  return lacking;
}

bool has_same_files(const Source& kept, const Source& present) {
  if (kept.has_own_data() || (present.has_own_data() && !has_same_data(kept, present))) return false;
  // By their places among the kept files. Several folders outside the module's may share one.
  std::multimap<std::string, fs::path> folders{{std::string{companions}, present.main().parent_path()}};
  if (std::ifstream findings{kept.main().parent_path() / findings_name}) {
    const nlohmann::json entries = nlohmann::json::parse(findings).at("entries");
    for (const auto& [folder, place] : entries.items())
      folders.emplace(fmt::format("{}{}/", companions, place.get<std::string>()), folder);
  }
  return std::ranges::all_of(kept.hashes, [&](const auto& file) {
    if (present.hashes.contains(file.first)) return present.hashes.at(file.first) == file.second;
    return std::ranges::any_of(folders, [&](const auto& folder) {
      if (!file.first.starts_with(folder.first)) return false;
      const fs::path path = folder.second / file.first.substr(folder.first.size());
      return fs::is_regular_file(path) && hash_of(content_of(path)) == file.second;
    });
  });
}

bool is_installed(const std::string& name, const std::string& path) {
  const std::string place = fs::path{path}.lexically_normal();
  const auto is_under = [&](std::string_view folder) { return place.starts_with(folder); };
  return name.starts_with("libtagwarden-client.so") ||
         std::ranges::any_of(std::array{"/lib/", "/lib64/", "/usr/lib/", "/usr/lib64/"}, is_under);
}

Files libraries_of(const fs::path& module) {
  Files found;
  for (std::vector<fs::path> unread{module}; !unread.empty();) {
    const std::vector<std::string> needed = ElfImage{content_of(unread.back())}.needed();
    unread.pop_back();
    for (const std::string& name : needed) {
      void* const library = ::dlopen(name.c_str(), RTLD_LAZY | RTLD_NOLOAD);
      if (library == nullptr || is_installed(name, path_of(library))) continue;
      const std::string kept_as = std::string{companions} + fs::path{name}.filename().string();
      if (found.emplace(kept_as, path_of(library)).second) unread.emplace_back(path_of(library));
    }
  }
  return found;
}

}  // namespace tw::module
