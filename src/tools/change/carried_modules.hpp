#pragma once

// The modules that go from the old folders, through exports and the pack, to the new ones. Calls throw Error.

#include <set>

#include "base/code_store.hpp"
#include "change/files.hpp"

namespace tw::change {

/// Those of the federates' last spans, and then those that `apply` has confirmed. Before format 6, a start
/// may have brought the former since.
std::vector<CodeId> latest_modules(std::span<const Export> exports);

/// Of a folder from before format 6: those that its node was started with in this generation, the latest
/// first.
std::vector<CodeId> modules_last_started_with(const folder::FolderView& folder);

/// For the replay of one folder. If that is from before format 6, its first modules are those of its last
/// start.
class StartedCode final : public CodeStore {
 public:
  StartedCode(const folder::FolderView& folder, CodeStore& all);

  [[nodiscard]] CodeId first(std::string_view type) const override;
  Found find(CodeId module) override { return all_.find(module); }

  /// Gives the first module to each sink that the replay has not given an applied one.
  void bind_sinks(const ShardSpec& shard, SavedShard& copy) const;

 private:
  CodeStore& all_;
  std::vector<CodeId> started_;
};

/// Adds the folder's first modules, and each module that the schedules in `saved` name.
void export_modules(const folder::FolderView& folder, Export& saved);

/// Takes the modules out of the exports. Exports from before format 6 are migrated as a node's folder is:
/// their Python gets the files that the `federation` file declares, and their sinks the modules that they
/// had.
std::vector<folder::StoredModule> take_modules(std::vector<Export>& exports, const Plan& before,
                                               const std::filesystem::path& federation,
                                               const Progress& progress);

void install_modules(const std::filesystem::path& pack, const std::string& node,
                     const std::filesystem::path& folder);

}  // namespace tw::change
