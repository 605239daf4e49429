#pragma once

// No log names the code of a sink or a driver, so any version that a node keeps may have run.

#include <filesystem>

#include "base/code_store.hpp"
#include "base/facts.hpp"
#include "folder/data_folder.hpp"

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

/// What the code that the node has started with in this generation says of its ports and Params. Where
/// versions disagree, the first counts. None if the record is missing or damaged.
std::vector<TypeFacts> noted_facts(const std::filesystem::path& folder, const Identity& identity);

/// Adds the catalog's to those, and returns them all. A full disk leaves the record as it was.
std::vector<TypeFacts> note_facts(const DataFolder& folder, const abi::Catalog& catalog);

}  // namespace tw::folder
