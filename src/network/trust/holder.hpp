#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace tw::trust {

enum class Role : std::uint8_t { node, client, operator_ };

/// What a client or an operator may do with data. "*" allows all of a kind.
struct Grants {
  std::vector<std::string> publish;    // Ingress ports, as patterns: "gate", "lidar[0..9]".
  std::vector<std::string> subscribe;  // Outputs, likewise: "guard[0..9].brake".
  std::vector<std::string> sessions;   // Names, with the shell's wildcards.
  std::vector<std::string> durables;   // Durable subscribers, likewise.
  std::vector<std::string> pools;      // "near[3]", or "near" for each of its parts.

  static Grants everything() { return {{"*"}, {"*"}, {"*"}, {"*"}}; }
  friend bool operator==(const Grants&, const Grants&) = default;
};

inline const char* name_of(Role role) {
  if (role == Role::node) return "node";
  return role == Role::client ? "client" : "operator";
}

/// Whom a certificate names.
struct Holder {
  Role role = Role::client;
  std::string name;
  Grants grants;

  /// May it stop, release and inspect?
  [[nodiscard]] bool operates() const { return role != Role::client; }
  /// "client-gatehouse"
  [[nodiscard]] std::string label() const { return name_of(role) + ('-' + name); }
  friend bool operator==(const Holder&, const Holder&) = default;
};

}  // namespace tw::trust
