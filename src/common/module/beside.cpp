#include "module/beside.hpp"

#include <dlfcn.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <mutex>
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

/// The names and hashes of a library and of those that it needs, directly or not.
using Closure = std::map<std::string, std::uint64_t>;

void add_closure(const Source& kept, const std::string& name, Closure& closure) {
  if (!kept.files.contains(name) || !closure.emplace(name, kept.hashes.at(name)).second) return;
  for (const std::string& needed : ElfImage{kept.read(name)}.needed())
    add_closure(kept, std::string{companions} + std::filesystem::path{needed}.filename().string(), closure);
}

/// The name under which this process has that version of a library.
std::string name_in_process(const Source& kept, const std::string& library) {
  static std::map<std::pair<std::string, Closure>, std::size_t> numbers;
  Closure closure;
  add_closure(kept, library, closure);
  const std::size_t number = numbers.try_emplace({library, std::move(closure)}, numbers.size()).first->second;
  constexpr std::string_view digits = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ";
  const auto digit = [&](std::size_t value) { return digits[value % digits.size()]; };
  return {digit(number / digits.size() / digits.size()), digit(number / digits.size()), digit(number)};
}

}  // namespace

void* open_beside(const Source& kept) {
  static std::mutex mutex;
  static std::set<std::string> loaded;
  const std::lock_guard lock{mutex};
  std::map<std::string, std::string> names;
  for (const std::string& file : std::views::keys(kept.files)) {
    if (file.starts_with(companions)) names[file.substr(companions.size())] = name_in_process(kept, file);
  }
  const auto prepare = [&](const std::string& file, const std::string& name) {
    ElfImage image{kept.read(file)};
    image.set_apart(names, name);
    return put_in_memory(fmt::format("{}:{}", code_name(kept.id), file.substr(file.find('/') + 1)),
                         image.bytes());
  };
  std::map<std::string, std::string> unloaded;
  for (const auto& [file, name] : names) {
    if (!loaded.contains(name)) unloaded[name] = prepare(std::string{companions} + file, name);
  }
  std::string failure;
  const auto open = [&](const std::string& path) {
    void* const handle = ::dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
    if (handle == nullptr) failure = ::dlerror();
    return handle;
  };
  // One loads once those that it needs have.
  const auto loads = [&](const auto& library) {
    return open(library.second) != nullptr && loaded.insert(library.first).second;
  };
  while (std::erase_if(unloaded, loads) > 0) continue;
  void* const handle = unloaded.empty() ? open(prepare(std::string{library_name}, {})) : nullptr;
  if (handle == nullptr) throw Error("cannot load the module {}: {}", kept.main().string(), failure);
  return handle;
}

}  // namespace tw::module
