#pragma once

#include <span>
#include <vector>

#include "base/scratch_directory.hpp"
#include "module/source.hpp"
#include "tagwarden/abi.hpp"

namespace tw::module {

/// Earlier versions of modules, given as files, that are to run as kept code does. It must outlive their use.
class EarlierModules {
 public:
  /// Finds what they are made of, and loads nothing. Call it before the process has loaded a module or
  /// started a thread. Throws Error.
  explicit EarlierModules(std::span<const std::filesystem::path> paths);

  /// Their types, which share nothing that differs with the `present` ones. Throws Error.
  [[nodiscard]] abi::Catalog load_beside(const abi::Catalog& present) const;

 private:
  [[nodiscard]] abi::Catalog load_python(const Source& source) const;

  std::vector<Source> sources_;
  ScratchDirectory scratch_;
};

}  // namespace tw::module
