#pragma once

#include <map>
#include <mutex>
#include <set>

#include "base/code_store.hpp"
#include "folder/code_bundle.hpp"
#include "folder/data_folder.hpp"
#include "module/source.hpp"

namespace tw::folder {

/// Copies the modules of the catalog's federates into the folder, durably, and deletes the copies that have
/// gone unused for longest. Call it before any of that code runs. Throws Error.
void keep_code(const DataFolder& folder, const abi::Catalog& catalog);

/// The same for a bundle, which must be that code.
void keep_code(const DataFolder& folder, CodeId code, const CodeBundle& bundle);
/// And for any directory that is to stand in for a folder.
void keep_code(const std::filesystem::path& folder, CodeId code, std::span<const CodeBundle::File> files);

/// Empty if the folder does not keep that code whole.
std::vector<CodeBundle::File> kept_files(const std::filesystem::path& folder, CodeId code);

/// The code of a process, and what `keep_code` has put in some nodes' folders.
class KeptCode final : public CodeStore {
 public:
  struct Options {
    std::vector<std::filesystem::path> folders;
    std::vector<CodeId> stood_in_for;
    bool notes_use = false;        // Which keeps it from being deleted.
    CodeId python = unknown_code;  // The only kept Python that it may load, in a process that has no other.
    std::function<void(const std::string&)> warn = [](const std::string&) {};
    bool takes_first_python = false;                    // As its `python`.
    std::function<void(CodeId)> fetch = [](CodeId) {};  // It may put that code in one of the folders.
  };

  KeptCode(abi::Catalog own, Options options);

  [[nodiscard]] CodeId own(std::string_view type) const override;
  [[nodiscard]] std::vector<CodeId> stood_in_for() const override { return options_.stood_in_for; }
  const abi::Catalog* find(CodeId code) override;
  const abi::Catalog* find_for_new_steps(CodeId code) override;
  bool keeps(CodeId code) override;
  /// For code that has been brought again. A load that has failed gets another try, and Python that was
  /// loaded with its earlier data gets today's. Throws Error.
  void renew(CodeId code);
  /// Why that code, whose files it has, could not be loaded.
  [[nodiscard]] std::string failure_of(CodeId code);
  /// The code that was looked for since the last call, and is in no folder.
  std::set<CodeId> take_missed();

 private:
  using Catalogs = std::map<CodeId, abi::Catalog>;

  const abi::Catalog* look_up(const Catalogs& catalogs, CodeId code);
  const abi::Catalog* add(Catalogs& catalogs, CodeId code, abi::Catalog catalog);
  [[nodiscard]] abi::Catalog load_python(const std::filesystem::path& kept) const;
  const abi::Catalog* load(CodeId code, const std::filesystem::path& kept);

  abi::Catalog own_;
  Options options_;
  std::map<std::string, CodeId, std::less<>> ids_;  // By type.
  std::vector<const module::Source*> sources_;
  std::mutex mutex_;  // For the next two. It is never held for long, since workers take it.
  Catalogs loaded_;
  Catalogs python_beside_;
  std::mutex loading_;                                      // For the rest.
  std::map<CodeId, std::filesystem::path> untried_python_;  // Where `find` has come across it.
  std::set<CodeId> refused_;  // The files were right, so another try would fail too.
  std::set<CodeId> missed_;
  std::map<CodeId, std::filesystem::path> with_kept_data_;
  std::vector<Catalogs::node_type> superseded_;  // Their types may still be in use.
  std::map<CodeId, std::chrono::steady_clock::time_point> use_noted_until_;
  std::map<CodeId, std::string> failures_;
};

}  // namespace tw::folder
