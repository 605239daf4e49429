#pragma once

// No log names the code of a sink or a driver, so any version that a node keeps may have run.

#include <filesystem>

#include "base/code_store.hpp"

namespace tw::folder {

/// Whether that data folder has a copy of the type's module.
bool is_kept(const std::filesystem::path& folder, const abi::Type& type);

/// Those of each of the folder's versions of a type that agrees with `planned`, the last used first.
std::vector<Facts> kept_facts(const std::filesystem::path& folder, CodeStore& codes,
                              const abi::TypeInfo& type, const Facts& planned);

/// A type's `planned` facts, and what the folder's versions of it add, such as an enumerator that came with a
/// restart. It has `codes` load each of them.
Facts grown_facts(const std::filesystem::path& folder, CodeStore& codes, const abi::TypeInfo& type,
                  const Facts& planned);

}  // namespace tw::folder
