#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <mutex>

#include "base/code_store.hpp"

namespace tw::change {

/// The modules in some folders, for a tool that reads logs. A search waits until its module has loaded.
class StoredCode final : public CodeStore {
 public:
  struct Options {
    std::vector<std::filesystem::path> folders;
    std::function<void(const std::string&)> warn = [](const std::string&) {};
    std::function<void(CodeId)> fetch = [](CodeId) {};  // It may put that module in one of the folders.
  };

  /// The modules that `loaded` comes from need not be in any folder.
  explicit StoredCode(Options options, const abi::Catalog& loaded = {});

  /// A tool binds no federate.
  [[nodiscard]] CodeId first(std::string_view /*type*/) const override { return unknown_code; }
  Found find(CodeId module) override;

 private:
  [[nodiscard]] abi::Catalog load(CodeId module) const;

  Options options_;
  std::mutex mutex_;
  std::map<CodeId, abi::Catalog> catalogs_;  // Empty for one that is missing or does not load.
};

}  // namespace tw::change
