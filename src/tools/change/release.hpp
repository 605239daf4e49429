#pragma once

// A generation owns its code. Hosts keep the files that they had before an `apply`, so each later generation
// must know which modules those are, and what runs in their place. Calls throw Error.

#include <set>

#include "change/files.hpp"

namespace tw::change {

/// In a pack, and then in each node's folder.
struct Release {
  struct Module {
    CodeId id = unknown_code;
    std::string path;  // From the federation file's folder.
  };
  /// `apply --stop` also replaces whatever lies on a host at that moment, which the next start finds out.
  enum class HostFiles : std::uint8_t { known, unseen, unusable };

  std::uint32_t generation = 0;
  std::vector<Module> modules;
  std::vector<CodeId> replaced;
  HostFiles host_files = HostFiles::known;
  std::vector<Duration> replaced_time_limits{};  // Those in the host's file at that moment.

  static constexpr std::size_t format_4_fields = 3;

  [[nodiscard]] bool brings(CodeId code) const { return std::ranges::count(modules, code, &Module::id) > 0; }
  [[nodiscard]] bool replaces(CodeId code) const;
  [[nodiscard]] bool replaces_anything() const {
    return !replaced.empty() || !replaced_time_limits.empty() || host_files == HostFiles::unseen;
  }
  /// What the next generation inherits, which may bring other modules.
  [[nodiscard]] std::vector<CodeId> all_that_it_replaces() const {
    std::vector<CodeId> codes = replaced;
    std::erase_if(codes, [this](CodeId code) { return brings(code); });
    return codes;
  }
};

/// Those of the catalog that the federation `file` gives.
std::vector<Release::Module> modules_in(const abi::Catalog& catalog, const std::filesystem::path& file);

/// None unless it is of the folder's generation.
std::optional<Release> release_in(const folder::FolderView& folder);
/// Also offers it to other nodes.
void store_release(const std::filesystem::path& folder, const Release& release);

/// Adds what its release has replaced, and the earlier code that its federates may need for their backlogs.
void export_code(const folder::FolderView& folder, Export& saved);

/// What a pack says of code.
struct PackedCode {
  Release release;  // Void if it replaces nothing.
  std::vector<KeptModule> modules;
};

inline constexpr const char* packed_code_file = "modules";

/// Takes the code out of the exports.
std::vector<KeptModule> take_code(std::vector<Export>& exports);
/// The modules that any `apply` has replaced, in this generation or an earlier one.
std::set<CodeId> replaced_so_far(const std::vector<Export>& exports);
/// Those that hosts may still have in a file which fits the `next` plan, unless that has the same.
std::vector<Duration> replaced_time_limits(const std::vector<Export>& exports, const Plan& next);
void add_modules(const abi::Catalog& catalog, std::vector<KeptModule>& modules);
/// Loads that one of the `modules`, if it can.
bool runs_beside(CodeId code, const std::vector<KeptModule>& modules, const abi::Catalog& loaded);
void install_code(const std::filesystem::path& pack, const std::filesystem::path& folder);

}  // namespace tw::change
