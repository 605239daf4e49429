#pragma once

#include "folder/kept_code.hpp"

namespace tw::change {

/// The code that is loaded, or kept in those folders. It owns none, so none stands in for another.
class NamedCode final : public CodeStore {
 public:
  NamedCode(std::vector<std::filesystem::path> folders, const abi::Catalog& loaded)
      : kept_(loaded, {.folders = std::move(folders)}) {}

  [[nodiscard]] CodeId own(std::string_view /*type*/) const override { return unknown_code; }
  [[nodiscard]] std::vector<CodeId> stood_in_for() const override { return {}; }
  const abi::Catalog* find(CodeId code) override { return kept_.find(code); }

 private:
  folder::KeptCode kept_;
};

}  // namespace tw::change
