#include <boost/algorithm/string/replace.hpp>
#include <fstream>
#include <memory>

#include "base/error.hpp"
#include "base/installation.hpp"
#include "cli/command.hpp"
#include "config/limits.hpp"
#include "config/read_file.hpp"
#include "config/value.hpp"
#include "storage/fresh_mount.hpp"

namespace tw::cli {
namespace {

namespace fs = std::filesystem;

void make_project(const fs::path& folder) {
  const fs::path whole = fs::absolute(folder).lexically_normal();
  const std::string name = (whole.has_filename() ? whole : whole.parent_path()).filename();
  config::check_name(name);
  if (!storage::is_vacant(folder)) throw Error("{} exists, and is not an empty folder", folder.string());

  const fs::directory_iterator originals{installation() / "share/tagwarden/template"};
  fs::create_directories(folder);
  for (const fs::directory_entry& original : originals) {
    if (!original.is_regular_file()) continue;
    const fs::path copy = folder / original.path().filename();
    std::ofstream out{copy};
    out << boost::replace_all_copy(config::read_file(original, config::limits::toml_bytes), "@NAME@", name);
    if (!out.flush()) throw Error("cannot write {}", copy.string());
  }
}

}  // namespace

void add_new(CLI::App& app) {
  const auto folder = std::make_shared<fs::path>();
  CLI::App& command = *app.add_subcommand("new", "Make a small project, with a federation file and a test");
  command.add_option("name", *folder, "The folder to make, whose name is also the federation's")
      ->required()
      ->type_name("DIR");
  command.footer(
      "Example: tagwarden new oven\n"
      "Exit codes: 0 made; 1 an error, such as a folder that is not empty.");
  command.callback([folder] {
    make_project(*folder);
    fmt::print(
        "Made {}. In that folder, build it, test it and run it:\n"
        "  cmake -B build && cmake --build build -j && ctest --test-dir build\n"
        "  tagwarden up federation.toml --nodes 3\n",
        folder->string());
  });
}

}  // namespace tw::cli
