#pragma once

// The modules in a node's folder, and the file that lists them. Calls throw Error.

#include <filesystem>
#include <optional>
#include <span>

#include "base/facts.hpp"
#include "folder/code_bundle.hpp"
#include "tagwarden/abi.hpp"

namespace tw::folder {

struct StoredModule {
  CodeId id = unknown_code;
  std::vector<CodeBundle::File> files;

  [[nodiscard]] CodeDigest digest() const;
};

/// The file `modules` of a folder. It belongs to one generation. An empty one is to be taken from a peer.
struct ModuleList {
  std::vector<TypeCode> first;      // For every type. A federate has this until its log gives it another.
  std::vector<TypeCode> devices;    // For every type. The node's next start gives its devices this.
  std::vector<CodeDigest> digests;  // Of those, and of any other module that the folder was given.
  std::vector<TypeFacts> names;     // From a migration: those in use that the plan and its logs may lack.
  std::vector<TypeCode> opened;     // `devices` as it was at the last start, which is what they really run.
  friend bool operator==(const ModuleList&, const ModuleList&) = default;

  /// Null if it has none.
  [[nodiscard]] const CodeDigest* digest_of(CodeId code) const;
  /// A module keeps the first digest that it was given.
  void add(const CodeDigest& digest);
};

/// What a new folder or generation begins with.
struct Modules {
  ModuleList list;
  std::vector<StoredModule> code;

  void add(StoredModule module);
};

/// Each type of the catalog, which `module::load` made, begins with its module.
Modules modules_of(const abi::Catalog& catalog);

/// `folder` is a node's, or any directory that stands in for one.
std::filesystem::path module_path(const std::filesystem::path& folder, CodeId code);
/// Puts it in `code/NAME`, whole and durably, or adds the given files that a copy there lacks. The files must
/// be that module's.
void store_module(const std::filesystem::path& folder, const StoredModule& module);
[[nodiscard]] bool has_module(const std::filesystem::path& folder, CodeId code);
/// The names in `code`, whether or not their files are whole.
std::vector<CodeId> stored_codes(const std::filesystem::path& folder);
/// Nothing unless the folder has it whole.
std::optional<StoredModule> read_module(const std::filesystem::path& folder, CodeId code);

/// Nothing if the folder is of format 5 or earlier, and has yet to be migrated.
std::optional<ModuleList> load_module_list(const std::filesystem::path& folder);
void store_module_list(const std::filesystem::path& folder, const ModuleList& list);
/// What a replacement for that folder begins with. Empty if it has no list.
Modules modules_in(const std::filesystem::path& folder);
/// The code first, so that the list names nothing that is missing.
void store_modules(const std::filesystem::path& folder, const Modules& modules);

/// Stores them, and has the node's devices run them from its next start on.
void give_to_devices(const std::filesystem::path& folder, const Modules& modules);

}  // namespace tw::folder
