#include "module/earlier.hpp"

#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <iterator>

#include "module/load.hpp"
#include "tagwarden/codec.hpp"

namespace tw::module {
namespace {

namespace fs = std::filesystem;

struct File {
  std::string name;
  std::string path;
};

struct Listing {
  std::vector<std::vector<File>> modules;
  std::optional<std::string> error;
};

Listing list_files(std::span<const fs::path> paths) {
  Listing listing;
  try {
    const abi::Catalog catalog = load_all(paths);
    for (const Source* source : sources_of(catalog)) {
      std::vector<File>& files = listing.modules.emplace_back();
      for (const auto& [name, path] : source->files) files.push_back({name, path});
    }
  } catch (const std::exception& error) {
    listing.error = error.what();
  }
  return listing;
}

/// Only the loader and Python know which files a module brings along. They say so by loading it, and from
/// then on give those files to whoever asks for their names.
Listing list_files_in_child(std::span<const fs::path> paths, const fs::path& answer) {
  std::fflush(nullptr);
  const pid_t child = ::fork();
  if (child < 0) throw Error("cannot start a process: {}", std::strerror(errno));
  if (child == 0) {
    const Bytes bytes = to_bytes(list_files(paths));
    std::ofstream out{answer, std::ios::binary};
    std::_Exit(out.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes)).flush() ? 0 : 1);
  }
  int status = 0;
  while (::waitpid(child, &status, 0) < 0 && errno == EINTR) continue;
  std::ifstream in{answer, std::ios::binary};
  if (status != 0 || !in) throw Error("the process that tried to load the earlier modules failed");
  return from_bytes<Listing>(Bytes(std::istreambuf_iterator<char>{in}, {}));
}

}  // namespace

EarlierModules::EarlierModules(std::span<const fs::path> paths) {
  const Listing listing = list_files_in_child(paths, scratch_.path() / "listing");
  if (listing.error) throw Error("{}", *listing.error);
  for (const std::vector<File>& module : listing.modules) {
    Files files;
    for (const File& file : module) files[file.name] = file.path;
    sources_.emplace_back(std::move(files));
  }
}

abi::Catalog EarlierModules::load_beside(const abi::Catalog& present) const {
  abi::Catalog all;
  for (const Source& source : sources_) {
    const abi::Catalog catalog =
        source.is_python() ? load_python(source) : load_kept(source, sources_of(present));
    std::ranges::copy(catalog.types, std::back_inserter(all.types));
    if (catalog.interpreter != nullptr) all.interpreter = catalog.interpreter;
  }
  return all;
}

/// Python imports kept code from a folder in the kept layout. Its data files are those beside the original.
abi::Catalog EarlierModules::load_python(const Source& source) const {
  const fs::path folder = scratch_.path() / code_name(source.id);
  for (const auto& [name, path] : source.files) {
    fs::create_directories((folder / name).parent_path());
    fs::copy_file(path, folder / name);
  }
  return load_kept(read_kept(folder), std::array{&source});
}

}  // namespace tw::module
