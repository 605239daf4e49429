#include "module/load.hpp"

#include <dlfcn.h>

#include "base/error.hpp"

namespace tw::module {

abi::Catalog load(const std::filesystem::path& path) {
  const std::string name = path.string();
  // An absolute path keeps dlopen from searching the system's folders for a bare name.
  void* library = dlopen(std::filesystem::absolute(path.empty() ? "." : path).c_str(), RTLD_NOW | RTLD_LOCAL);
  if (library == nullptr) throw Error("cannot load the module {}: {}", name, dlerror());

  const auto version = reinterpret_cast<std::uint32_t (*)()>(dlsym(library, "tagwarden_abi_version"));
  const auto fill = reinterpret_cast<void (*)(abi::Catalog&)>(dlsym(library, "tagwarden_catalog"));
  if (version == nullptr || fill == nullptr) {
    throw Error("{} is not a Tagwarden module: list its types in TAGWARDEN_MODULE(...)", name);
  }
  if (version() != abi::version) {
    throw Error("the module {} was built for ABI version {}, but this is version {}: rebuild it", name,
                version(), abi::version);
  }

  abi::Catalog catalog;
  try {
    fill(catalog);
  } catch (const std::exception& error) {
    throw Error("the module {} is refused: {}", name, error.what());
  }
  return catalog;
}

}  // namespace tw::module
