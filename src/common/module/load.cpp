#include "module/load.hpp"

#include <dlfcn.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <functional>
#include <list>

#include "base/ends.hpp"
#include "base/error.hpp"
#include "base/facts.hpp"
#include "base/growth.hpp"
#include "base/installation.hpp"
#include "base/loading.hpp"
#include "module/beside.hpp"
#include "module/child/proxy.hpp"
#include "module/detach.hpp"
#include "module/one_version.hpp"
#include "module/whole.hpp"

namespace tw::module {
namespace {

/// While this thread loads a module: where to put the error number if it cannot be detached from its file.
thread_local int* detach_error = nullptr;
thread_local std::size_t threads_before_load = 0;

namespace fs = std::filesystem;

class LoadedType final : public abi::Type, public FactSource {
 public:
  LoadedType(std::shared_ptr<const abi::Type> type, std::shared_ptr<const Source> source,
             PortMeanings meanings, Facts facts)
      : type_(std::move(type)),
        source_(std::move(source)),
        meanings_(std::move(meanings)),
        facts_(with_field_facts(with_short_names(std::move(facts)), type_->info())) {}

  [[nodiscard]] const abi::TypeInfo& info() const override { return type_->info(); }
  [[nodiscard]] std::unique_ptr<abi::Instance> create(const abi::Identity& identity) const override {
    return type_->create(identity);
  }
  [[nodiscard]] const Facts& facts() const override { return facts_; }
  [[nodiscard]] const abi::Type& inner() const { return *type_; }
  [[nodiscard]] const Source* source() const { return source_.get(); }
  [[nodiscard]] const PortMeanings& meanings() const { return meanings_; }

 private:
  std::shared_ptr<const abi::Type> type_;
  std::shared_ptr<const Source> source_;
  PortMeanings meanings_;
  Facts facts_;
};

void ask(const fs::path& module, const std::function<void()>& question) {
  try {
    question();
  } catch (const std::exception& error) {
    throw Error("the module {} is refused: {}", module.string(), error.what());
  }
}

abi::Catalog python_in_this_process(const Source& kept) {
  // Only the plug-in is linked with Python, whose symbols must be global for its extensions to find them.
  void* plug_in = dlopen((installation() / "lib/tagwarden/python_host.so").c_str(), RTLD_NOW | RTLD_GLOBAL);
  void* entry = plug_in == nullptr ? nullptr : dlsym(plug_in, "tagwarden_python_catalog");
  if (entry == nullptr) throw Error("it needs Tagwarden's Python support: {}", dlerror());
  // The interpreter keeps each module for good.
  static auto& homes = *new std::list<Home>;
  for (const Home& earlier : homes) require_one_interpreter(earlier.source(), kept);
  const Setup setup = homes.emplace_back(kept, Home::Origin::kept).setup();
  abi::Catalog catalog;
  reinterpret_cast<void (*)(const Setup&, abi::Catalog&)>(entry)(setup, catalog);
  return catalog;
}

void* open_library(const fs::path& path) {
  const std::string name = path.string();
  require_whole(path);
  int error = 0;
  detach_error = &error;
  threads_before_load = count_threads();
  // An absolute path keeps dlopen from searching the system's folders for a bare name.
  void* library = dlopen(fs::absolute(path.empty() ? "." : path).c_str(), RTLD_NOW | RTLD_LOCAL);
  detach_error = nullptr;
  if (library == nullptr) throw Error("cannot load the module {}: {}", name, dlerror());
  if (error != 0) throw Error("cannot copy the module {} into memory: {}", name, std::strerror(error));
  return library;
}

abi::Catalog library_types(void* library, const fs::path& path) {
  const std::string name = path.string();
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
  ask(path, [&] { fill(catalog); });
  if (dlsym(library, "tagwarden_reads_every_version") == nullptr) {
    for (std::shared_ptr<const abi::Type>& type : catalog.types) type = fed_with_its_own_version(type);
  }
  return catalog;
}

/// Nothing if the module was built before it had to answer that.
template <class Answer>
Answer ask_about(const abi::Type& type, void* library, const char* question, const fs::path& path) {
  Answer answer;
  if (const auto find = reinterpret_cast<void (*)(const std::string&, Answer&)>(dlsym(library, question)))
    ask(path, [&] { find(type.info().name, answer); });
  return answer;
}

/// `library` is null for Python.
abi::Catalog with_details(abi::Catalog catalog, void* library, Source made_of) {
  const auto source = std::make_shared<const Source>(std::move(made_of));
  const fs::path& path = source->main();
  for (std::shared_ptr<const abi::Type>& type : catalog.types) {
    if (library == nullptr) {
      type = std::make_shared<LoadedType>(type, source, PortMeanings{}, facts_of(*type));
    } else {
      type = std::make_shared<LoadedType>(type, source,
                                          ask_about<PortMeanings>(*type, library, "tagwarden_meanings", path),
                                          ask_about<Facts>(*type, library, "tagwarden_facts", path));
    }
  }
  return catalog;
}

abi::Catalog load_python(const Declared& module) {
  const fs::path main = fs::absolute(module.main);
  Files files{{std::string{python_name}, main}};
  for (const std::string& name : module.files)
    files[std::string{companions} + name] = main.parent_path() / name;
  Source source{std::move(files)};
  abi::Catalog catalog;
  ask(module.main, [&] {
    // There it finds what it has not declared. The copy then shows that it needs nothing from that place.
    try_in_authors_folder(module);
    catalog = load_in_children(source, Home::Origin::author);
  });
  return with_details(std::move(catalog), nullptr, std::move(source));
}

}  // namespace

abi::Catalog load(const Declared& module) {
  const fs::path& path = module.main;
  if (is_python(path)) return load_python(module);
  const Loading loading{path};
  std::error_code missing;
  const auto written = fs::last_write_time(path, missing);
  void* const library = open_library(path);
  abi::Catalog catalog = library_types(library, path);
  Files files = libraries_of(path);
  files.emplace(library_name, fs::absolute(path));
  Source source{std::move(files)};
  if (fs::last_write_time(path, missing) != written)
    throw Error("the module {} changed while it was being loaded: try again", path.string());
  return with_details(std::move(catalog), library, std::move(source));
}

abi::Catalog load_kept(const Source& kept) {
  if (kept.is_python()) {
    abi::Catalog catalog;
    ask(kept.main(), [&] { catalog = load_in_children(kept, Home::Origin::kept); });
    return with_details(std::move(catalog), nullptr, kept);
  }
  const Loading loading{kept.main()};
  void* const library = open_beside(kept);
  return with_details(library_types(library, kept.main()), library, kept);
}

abi::Catalog load_for_devices(const Source& kept) {
  if (!kept.is_python()) return load_kept(kept);
  const Loading loading{kept.main()};
  abi::Catalog catalog;
  ask(kept.main(), [&] { catalog = python_in_this_process(kept); });
  return with_details(std::move(catalog), nullptr, kept);
}

bool is_ready(const abi::Type& type) {
  const auto* loaded = dynamic_cast<const LoadedType*>(&type);
  return loaded == nullptr || has_ready_child(loaded->inner());
}

const Source* source_of(const abi::Type& type) {
  const auto* loaded = dynamic_cast<const LoadedType*>(&type);
  return loaded == nullptr ? nullptr : loaded->source();
}

const std::vector<std::string>* meanings_of(const abi::Type& type, const std::string& port) {
  const auto* loaded = dynamic_cast<const LoadedType*>(&type);
  if (loaded == nullptr) return nullptr;
  const auto found = loaded->meanings().find(port);
  return found == loaded->meanings().end() ? nullptr : &found->second;
}

abi::Catalog load_all(std::span<const Declared> modules) {
  abi::Catalog all;
  for (const Declared& module : modules) {
    const abi::Catalog catalog = load(module);
    for (const auto& type : catalog.types) {
      if (all.find(type->info().name) != nullptr)
        throw Error("{} has a type {}, and so has an earlier module", module.main.string(),
                    type->info().name);
      all.types.push_back(type);
    }
  }
  return all;
}

}  // namespace tw::module

// A module calls this before its static constructors, which may start threads that write to its pages.
extern "C" [[gnu::visibility("default")]] void tagwarden_module_mapped(const void* address_in_module) {
  using namespace tw::module;
  if (detach_error == nullptr) return;
  if (!detach_from_file(address_in_module) || !detach_libraries_of(address_in_module, threads_before_load))
    *detach_error = errno;
}
