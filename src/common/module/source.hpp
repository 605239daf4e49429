#pragma once

// What a module is made of: its main file, and its own libraries or declared files. What the system has
// installed is no part of it.

#include <filesystem>
#include <map>
#include <string>

#include "base/code_id.hpp"
#include "module/declared.hpp"
#include "tagwarden/bytes.hpp"

namespace tw::module {

/// Where each file is, by its name in a folder of kept code.
using Files = std::map<std::string, std::filesystem::path>;

inline constexpr std::string_view library_name = "module.so";
inline constexpr std::string_view python_name = "module.py";
/// The names of its libraries or declared files start with this.
inline constexpr std::string_view companions = "with/";
/// Declared files that a Python module from before format 6 was given later. They travel with it, but are no
/// part of its name.
inline constexpr std::string_view given_directory = "given/";
/// Format 5 kept here the data files that a Python module's top level had read.
inline constexpr std::string_view own_data = "own-data/";
/// An empty file, with no path where the module lies. It says that the module has no other data than those.
inline constexpr std::string_view own_data_mark = "own-data.kept";
/// And here, what else its top level had read. That stays on its node, and is none of its files.
inline constexpr std::string_view data_directory = "read/";
/// Format 3 put it among kept Python files, to say where they came from. It is not one of them.
inline constexpr std::string_view findings_name = "found.json";

struct Source {
  /// Reads the files. Throws Error.
  explicit Source(Files all);

  [[nodiscard]] bool is_python() const { return files.contains(std::string{python_name}); }
  [[nodiscard]] bool has_own_data() const { return files.contains(std::string{own_data_mark}); }
  [[nodiscard]] const std::filesystem::path& main() const {
    return files.at(std::string{is_python() ? python_name : library_name});
  }
  /// The content of one of its files. Throws Error if that has changed since.
  [[nodiscard]] Bytes read(const std::string& name) const;

  Files files;
  std::map<std::string, std::uint64_t> hashes;
  CodeId id = unknown_code;
};

/// Throws Error.
Bytes content_of(const std::filesystem::path& path);

/// Of a folder in which a source's files were put under their names. Throws Error.
Source read_kept(const std::filesystem::path& folder);

/// The `given_directory` files that a Python module from before format 6 still needs, to have all that is
/// `declared` today. Where its node has kept what the module read, the file is that copy.
Files files_to_give(const Source& kept, const Declared& declared);

/// Throws Error if two Python modules cannot share the interpreter of a node's devices, which has only one
/// file of each name.
void require_one_interpreter(const Source& one, const Source& other);

/// Whether the library of that name, found at `path`, is the system's or Tagwarden's.
bool is_installed(const std::string& name, const std::string& path);

/// The libraries that a loaded module needs, other than the system's and Tagwarden's.
Files libraries_of(const std::filesystem::path& module);

}  // namespace tw::module
