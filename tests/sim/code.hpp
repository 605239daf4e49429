#pragma once

#include <map>

#include "base/code_store.hpp"

namespace tw::sim {

/// One version of a federation's only module.
struct Module {
  CodeId id = unknown_code;
  abi::Catalog catalog;
};

/// What a process can run: the module that it started with, and those on its host's disk.
class Code final : public CodeStore {
 public:
  using Kept = std::map<CodeId, abi::Catalog>;

  Code(Module own, const Kept& kept, std::vector<CodeId> stood_in_for = {})
      : own_(std::move(own)), kept_(kept), stood_in_for_(std::move(stood_in_for)) {}

  [[nodiscard]] const abi::Catalog& catalog() const { return own_.catalog; }
  [[nodiscard]] CodeId own(std::string_view /*type*/) const override { return own_.id; }
  [[nodiscard]] std::vector<CodeId> stood_in_for() const override { return stood_in_for_; }
  const abi::Catalog* find(CodeId code) override {
    if (code == own_.id || std::ranges::count(stood_in_for_, code) > 0) return &own_.catalog;
    const auto found = code == unknown_code ? kept_.end() : kept_.find(code);
    return found == kept_.end() ? nullptr : &found->second;
  }

 private:
  Module own_;
  const Kept& kept_;
  std::vector<CodeId> stood_in_for_;
};

}  // namespace tw::sim
