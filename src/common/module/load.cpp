#include "module/load.hpp"

#include <dlfcn.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <functional>

#include "base/ends.hpp"
#include "base/error.hpp"
#include "base/facts.hpp"
#include "base/installation.hpp"
#include "base/loading.hpp"
#include "module/beside.hpp"
#include "module/detach.hpp"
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
        facts_(with_short_names(std::move(facts))) {}

  [[nodiscard]] const abi::TypeInfo& info() const override { return type_->info(); }
  [[nodiscard]] std::unique_ptr<abi::Instance> create(const abi::Identity& identity) const override {
    return type_->create(identity);
  }
  [[nodiscard]] const Facts& facts() const override { return facts_; }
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

/// Only the plug-in is linked with Python, whose symbols must be global for its extensions to find them.
template <class Function>
Function* python_entry(const char* name, const fs::path& module) {
  void* host = dlopen((installation() / "lib/tagwarden/python_host.so").c_str(), RTLD_NOW | RTLD_GLOBAL);
  void* entry = host == nullptr ? nullptr : dlsym(host, name);
  if (entry == nullptr) throw Error("{} needs Tagwarden's Python support: {}", module.string(), dlerror());
  return reinterpret_cast<Function*>(entry);
}

/// `copies` are the kept files to run, by the paths that they stand for.
abi::Catalog python_types(const fs::path& path, const std::map<std::string, std::string>& copies = {}) {
  const auto fill =
      python_entry<void(const char*, decltype(copies), abi::Catalog&)>("tagwarden_python_catalog", path);
  abi::Catalog catalog;
  ask(path, [&] { fill(fs::absolute(path).c_str(), copies, catalog); });
  return catalog;
}

Source python_source(const Declared& module) {
  const fs::path& path = module.main;
  using Contents = std::map<std::string, std::pair<std::string, std::string>>;
  const auto list = python_entry<void(const char*, Contents&)>("tagwarden_python_files", path);
  const fs::path file = fs::absolute(path);
  Contents run;
  ask(path, [&] { list(file.c_str(), run); });
  Files files;
  for (const auto& [name, each] : run) {
    if (!name.starts_with(data_directory)) files[name] = each.first;
  }
  for (const std::string& name : module.files)
    files.emplace(std::string{companions} + name, file.parent_path() / name);
  Source source{std::move(files)};
  for (const auto& [name, each] : run) {
    Bytes content(each.second.begin(), each.second.end());
    if (name.starts_with(data_directory)) {
      source.data[name.substr(data_directory.size())] = std::move(content);
    } else if (source.read(name) != content) {
      throw Error("the module {} changed while it was being loaded: try again", path.string());
    }
  }
  return source;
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

/// `library` is null for Python, and `source` for a kept version.
abi::Catalog with_details(abi::Catalog catalog, void* library, const fs::path& path,
                          const std::shared_ptr<const Source>& source) {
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

}  // namespace

abi::Catalog load(const Declared& module) {
  const fs::path& path = module.main;
  const Loading loading{path};
  std::error_code missing;
  const auto written = fs::last_write_time(path, missing);
  abi::Catalog catalog;
  std::shared_ptr<const Source> source;
  void* library = nullptr;
  if (is_python(path)) {
    catalog = python_types(path);
    source = std::make_shared<const Source>(python_source(module));
  } else {
    library = open_library(path);
    catalog = library_types(library, path);
    Files files = libraries_of(path);
    files.emplace(library_name, fs::absolute(path));
    source = std::make_shared<const Source>(std::move(files));
  }
  if (fs::last_write_time(path, missing) != written)
    throw Error("the module {} changed while it was being loaded: try again", path.string());
  return with_details(std::move(catalog), library, path, source);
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

abi::Catalog load_kept(const Source& kept, std::span<const Source* const> loaded) {
  const Loading loading{kept.main()};
  if (!kept.is_python()) {
    void* const library = open_beside(kept, loaded);
    return with_details(library_types(library, kept.main()), library, kept.main(), nullptr);
  }
  const fs::path among_companions = fs::absolute(kept.main()).parent_path() / companions / python_name;
  return with_details(python_types(among_companions, {{among_companions, kept.main()}}), nullptr, kept.main(),
                      nullptr);
}

abi::Catalog load_kept(const Source& kept) {
  abi::Catalog catalog = load_kept(kept, {});
  const auto source = std::make_shared<Source>(kept);
  source->runs_from_copy = true;
  for (std::shared_ptr<const abi::Type>& type : catalog.types) {
    const auto& loaded = dynamic_cast<const LoadedType&>(*type);
    type = std::make_shared<LoadedType>(type, source, loaded.meanings(), loaded.facts());
  }
  return catalog;
}

abi::Catalog load_for_devices(const Source& kept) { return load_kept(kept); }

bool is_ready(const abi::Type& /*type*/) { return true; }

abi::Catalog load_python_beside(const Source& kept, const Source& loaded) {
  const Loading loading{kept.main()};
  const auto fill =
      python_entry<void(const char*, const char*, abi::Catalog&)>("tagwarden_python_beside", kept.main());
  abi::Catalog catalog;
  ask(kept.main(), [&] { fill(fs::absolute(kept.main()).c_str(), loaded.main().c_str(), catalog); });
  return with_details(std::move(catalog), nullptr, kept.main(), nullptr);
}

abi::Catalog load_in_place_of(Files files, const Source& kept) {
  const Loading loading{kept.main()};
  const auto source = std::make_shared<Source>(kept);
  source->files = std::move(files);
  source->runs_from_copy = true;
  if (kept.is_python()) {
    std::map<std::string, std::string> copies;
    for (const auto& [name, path] : source->files) {
      if (!is_own_data(name)) copies[path] = kept.files.at(name);
    }
    return with_details(python_types(source->main(), copies), nullptr, kept.main(), source);
  }
  void* const library = open_beside(kept, {});
  return with_details(library_types(library, kept.main()), library, kept.main(), source);
}

void forget_python() { python_entry<void()>("tagwarden_python_forget", "a module")(); }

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
    if (catalog.interpreter != nullptr) all.interpreter = catalog.interpreter;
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
