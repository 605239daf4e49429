#include "module/beside.hpp"

#include <dlfcn.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <ranges>

#include "base/error.hpp"
#include "module/elf_image.hpp"

namespace tw::module {
namespace {

/// The loader knows an object by its path, so the descriptor stays open and its number is never used again.
std::string put_in_memory(const std::string& name, ByteView bytes) {
  const int file = ::memfd_create(name.c_str(), MFD_CLOEXEC);
  if (file < 0 || ::write(file, bytes.data(), bytes.size()) != std::ssize(bytes))
    throw Error("cannot copy {} into memory: {}", name, std::strerror(errno));
  return fmt::format("/proc/self/fd/{}", file);
}

/// Other names for its libraries. None if the process has those very ones.
std::map<std::string, std::string> new_names(const Source& kept, std::span<const Source* const> loaded) {
  static std::atomic<unsigned> versions = 0;
  const std::string mark = fmt::format("~{:02x}", versions++ % 256);  // In place of "lib".
  std::map<std::string, std::string> names;
  bool all_loaded = true;
  for (const auto& file : kept.hashes | std::views::drop(1)) {
    const std::string name = file.first.substr(companions.size());
    names[name] = (mark + name.substr(std::min(mark.size(), name.size()))).substr(0, name.size());
    all_loaded &= std::ranges::any_of(loaded, [&](const Source* own) {
      return !own->runs_from_copy && std::ranges::count(own->hashes, file) > 0;
    });
  }
  if (all_loaded) names.clear();
  return names;
}

}  // namespace

void* open_beside(const Source& kept, std::span<const Source* const> loaded) {
  const std::map<std::string, std::string> names = new_names(kept, loaded);
  const auto prepare = [&](const std::string& name) {
    ElfImage image{kept.read(name)};
    image.set_apart(names);
    return put_in_memory(fmt::format("{}:{}", code_name(kept.id), name.substr(name.find('/') + 1)),
                         image.bytes());
  };
  const auto open = [](const std::string& path) { return ::dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL); };
  std::vector<std::string> libraries;
  libraries.reserve(names.size());
  for (const auto& [name, new_name] : names) libraries.push_back(prepare(std::string{companions} + name));
  // One loads once those that it needs have.
  while (std::erase_if(libraries, open) > 0) continue;
  void* const handle = open(prepare(std::string{library_name}));
  if (handle == nullptr) throw Error("cannot load the module {}: {}", kept.main().string(), ::dlerror());
  return handle;
}

}  // namespace tw::module
