#pragma once

// Where keys are kept. An identity is one file with a key and its certificate, so that one rename replaces
// both. The file beside it says whom its holder trusts.

#include <filesystem>

#include "trust/holder.hpp"

namespace tw::trust {

namespace fs = std::filesystem;

inline fs::path keys_beside(const fs::path& cluster_file) { return cluster_file.parent_path() / "keys"; }

inline fs::path trusted_file(const fs::path& keys) { return keys / "trusted.pem"; }

inline fs::path identity_file(const fs::path& keys, const Holder& holder) {
  return keys / (holder.label() + ".pem");
}

inline Holder node_holder(const std::string& name) { return {Role::node, name, Grants::everything()}; }

/// The operator that every authority starts with, and that commands act as by default.
inline Holder first_operator() { return {Role::operator_, "admin", Grants::everything()}; }

}  // namespace tw::trust
