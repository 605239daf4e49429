#pragma once

#include <map>
#include <mutex>
#include <set>

#include "base/code_store.hpp"
#include "folder/data_folder.hpp"
#include "folder/modules.hpp"

namespace tw::folder {

/// For any directory that is to stand in for a folder.
void keep_code(const std::filesystem::path& folder, CodeId code, std::span<const CodeBundle::File> files);

/// Empty if the folder does not keep that code whole.
std::vector<CodeBundle::File> kept_files(const std::filesystem::path& folder, CodeId code);

/// The code of a process, and the modules in some nodes' folders.
class KeptCode final : public CodeStore {
 public:
  struct Options {
    std::vector<std::filesystem::path> folders;
    std::vector<CodeId> stood_in_for;
    std::function<void(const std::string&)> warn = [](const std::string&) {};
    std::function<void(CodeId)> fetch = [](CodeId) {};  // It may put that code in one of the folders.
  };

  KeptCode(abi::Catalog own, Options options);

  /// For a module that the process has loaded already.
  void add(CodeId code, abi::Catalog catalog);

  [[nodiscard]] CodeId own(std::string_view type) const override;
  [[nodiscard]] std::vector<CodeId> stood_in_for() const override { return options_.stood_in_for; }
  const abi::Catalog* find(CodeId code) override;
  bool keeps(CodeId code) override;
  /// For code that has been brought again. A load that has failed gets another try.
  void renew(CodeId code);
  /// Why that code, whose files it has, could not be loaded.
  [[nodiscard]] std::string failure_of(CodeId code);
  /// The code that was looked for since the last call, and is in no folder.
  std::set<CodeId> take_missed();

 private:
  const abi::Catalog* look_up(CodeId code);
  const abi::Catalog* load(CodeId code, const std::filesystem::path& kept);

  abi::Catalog own_;
  Options options_;
  std::mutex mutex_;  // For the next. It is never held for long, since workers take it.
  std::map<CodeId, abi::Catalog> loaded_;
  std::mutex loading_;        // For the rest.
  std::set<CodeId> refused_;  // The files were right, so another try would fail too.
  std::set<CodeId> missed_;
  std::map<CodeId, std::string> failures_;
};

}  // namespace tw::folder
