#pragma once

// What a module is made of: its file, and the libraries or Python files that it brings along. What the system
// has installed is no part of it.

#include <filesystem>
#include <map>
#include <string>

#include "base/code_id.hpp"
#include "tagwarden/bytes.hpp"

namespace tw::module {

/// Where each file is, by its name in a folder of kept code.
using Files = std::map<std::string, std::filesystem::path>;

inline constexpr std::string_view library_name = "module.so";
inline constexpr std::string_view python_name = "module.py";
/// The other names start with this.
inline constexpr std::string_view companions = "with/";
/// In a folder of kept code, this holds a Source's `data`.
inline constexpr std::string_view data_directory = "read/";
/// Format 3 put it among kept Python files, to say where they came from. It is not one of them.
inline constexpr std::string_view findings_name = "found.json";

struct Source {
  /// Reads the files. Throws Error.
  explicit Source(Files all);

  [[nodiscard]] bool is_python() const { return files.contains(std::string{python_name}); }
  [[nodiscard]] const std::filesystem::path& main() const { return files.begin()->second; }
  /// The content of one of its files. Throws Error if that has changed since.
  [[nodiscard]] Bytes read(const std::string& name) const;

  Files files;
  std::map<std::string, std::uint64_t> hashes;
  /// What its top level has read in its folder. That may differ by host, so it is no part of the code.
  std::map<std::string, Bytes> data;
  CodeId id = unknown_code;
  bool runs_from_copy = false;  // So its libraries are not loaded under their own names.
};

/// Throws Error.
Bytes content_of(const std::filesystem::path& path);

/// Of a folder in which a source's files were put under their names. Throws Error.
Source read_kept(const std::filesystem::path& folder);

/// Whether each file of that kept Python module is the same as where the `present` one would find it.
bool has_same_files(const Source& kept, const Source& present);

/// Whether the library of that name, found at `path`, is the system's or Tagwarden's.
bool is_installed(const std::string& name, const std::string& path);

/// The libraries that a loaded module needs, other than the system's and Tagwarden's.
Files libraries_of(const std::filesystem::path& module);

}  // namespace tw::module
