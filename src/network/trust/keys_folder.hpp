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

/// That operator's file beside a cluster file, or nothing for a cluster without keys.
inline fs::path usual_identity(const fs::path& cluster_file) {
  const fs::path keys = keys_beside(cluster_file);
  return fs::exists(keys) ? identity_file(keys, first_operator()) : fs::path{};
}

}  // namespace tw::trust
