#include "module/load.hpp"

#include <dlfcn.h>

#include <cerrno>
#include <cstring>
#include <functional>

#include "base/error.hpp"
#include "base/installation.hpp"
#include "module/detach.hpp"
#include "module/whole.hpp"

namespace tw::module {
namespace {

/// While this thread loads a module: where to put the error number if it cannot be detached from its file.
thread_local int* detach_error = nullptr;

using Fill = std::function<void(abi::Catalog&)>;

/// Only the plug-in is linked with Python, whose symbols must be global for its extensions to find them.
Fill open_python(const std::filesystem::path& path) {
  void* host = dlopen((installation() / "lib/tagwarden/python_host.so").c_str(), RTLD_NOW | RTLD_GLOBAL);
  void* entry = host == nullptr ? nullptr : dlsym(host, "tagwarden_python_catalog");
  if (entry == nullptr) throw Error("{} needs Tagwarden's Python support: {}", path.string(), dlerror());
  return [entry, file = std::filesystem::absolute(path)](abi::Catalog& catalog) {
    reinterpret_cast<void (*)(const char*, abi::Catalog&)>(entry)(file.c_str(), catalog);
  };
}

Fill open_library(const std::filesystem::path& path) {
  const std::string name = path.string();
  std::error_code missing;
  const auto written = std::filesystem::last_write_time(path, missing);
  require_whole(path);
  int error = 0;
  detach_error = &error;
  // An absolute path keeps dlopen from searching the system's folders for a bare name.
  void* library = dlopen(std::filesystem::absolute(path.empty() ? "." : path).c_str(), RTLD_NOW | RTLD_LOCAL);
  detach_error = nullptr;
  if (library == nullptr) throw Error("cannot load the module {}: {}", name, dlerror());
  if (error != 0) throw Error("cannot copy the module {} into memory: {}", name, std::strerror(error));
  if (std::filesystem::last_write_time(path, missing) != written)
    throw Error("the module {} changed while it was being loaded: try again", name);

  const auto version = reinterpret_cast<std::uint32_t (*)()>(dlsym(library, "tagwarden_abi_version"));
  const auto fill = reinterpret_cast<void (*)(abi::Catalog&)>(dlsym(library, "tagwarden_catalog"));
  if (version == nullptr || fill == nullptr) {
    throw Error("{} is not a Tagwarden module: list its types in TAGWARDEN_MODULE(...)", name);
  }
  if (version() != abi::version) {
    throw Error("the module {} was built for ABI version {}, but this is version {}: rebuild it", name,
                version(), abi::version);
  }
  return fill;
}

}  // namespace

abi::Catalog load(const std::filesystem::path& path) {
  const Fill fill = is_python(path) ? open_python(path) : open_library(path);
  abi::Catalog catalog;
  try {
    fill(catalog);
  } catch (const std::exception& error) {
    throw Error("the module {} is refused: {}", path.string(), error.what());
  }
  return catalog;
}

abi::Catalog load_all(std::span<const std::filesystem::path> paths) {
  abi::Catalog all;
  for (const std::filesystem::path& path : paths) {
    const abi::Catalog catalog = load(path);
    for (const auto& type : catalog.types) {
      if (all.find(type->info().name) != nullptr)
        throw Error("{} has a type {}, and so has an earlier module", path.string(), type->info().name);
      all.types.push_back(type);
    }
    if (catalog.interpreter != nullptr) all.interpreter = catalog.interpreter;
  }
  return all;
}

}  // namespace tw::module

// A module calls this before its static constructors, which may start threads that write to its pages.
extern "C" [[gnu::visibility("default")]] void tagwarden_module_mapped(const void* address_in_module) {
  using namespace tw::module;
  if (detach_error != nullptr && !detach_from_file(address_in_module)) *detach_error = errno;
}
