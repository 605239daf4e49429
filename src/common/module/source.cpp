#include "module/source.hpp"

#include <dlfcn.h>
#include <link.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "base/error.hpp"
#include "module/elf_image.hpp"
#include "tagwarden/codec.hpp"

namespace tw::module {
namespace {

namespace fs = std::filesystem;

/// The part of a name that the `own_data` of format 5 did not change.
constexpr CodeId program_bits = 0xffff'ffff'0000'0000;

std::uint64_t hash_of(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

Bytes content_if_any(const fs::path& path) { return path.empty() ? Bytes{} : content_of(path); }

const char* path_of(void* handle) {
  const link_map* map = nullptr;
  ::dlinfo(handle, RTLD_DI_LINKMAP, static_cast<void*>(&map));
  return map->l_name;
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
    if (name.starts_with(own_data) || name == own_data_mark) continue;
    encode(without_data, name);
    encode(without_data, hash);
  }
  const CodeId id_without_data = std::max<CodeId>(hash_of(without_data), unknown_code + 1);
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

void require_one_interpreter(const Source& one, const Source& other) {
  bool share_an_import = false;
  std::string differing;
  for (const auto& [name, hash] : one.hashes) {
    if (!name.starts_with(companions) || !other.hashes.contains(name)) continue;
    share_an_import |= is_python(name);
    if (other.hashes.at(name) != hash) differing = name;
  }
  if (!share_an_import || differing.empty()) return;
  throw Error(
      "the Python devices of a node share one interpreter, but their modules have the different files {} and "
      "{}: rename one of them",
      one.files.at(differing).string(), other.files.at(differing).string());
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
