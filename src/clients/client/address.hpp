#pragma once

#include <cstdint>
#include <string>

#include "protocol/directory.hpp"
#include "protocol/handshake.hpp"
#include "trust/credentials.hpp"

namespace tw::client {

struct Address {
  std::string host;
  std::uint16_t port = 0;

  /// Reads "host:port" or "[::1]:port". Throws ClientError.
  static Address parse(const std::string& text);
  [[nodiscard]] std::string text() const;
  friend auto operator<=>(const Address&, const Address&) = default;
};

/// Which federation a client talks to, and where its parts are.
struct Topology : protocol::Overview {
  std::uint64_t federation = 0;
  std::uint64_t plan = 0;
  Duration origin{};                                // Since the Unix epoch.
  std::shared_ptr<trust::Credentials> credentials;  // Null if the nodes have no certificates.
  std::uint32_t generation = 0;
  mutable bool outdated = false;   // A connection has met a later generation, so none of this holds.
  std::optional<Levels> levels{};  // As in a Hello.

  [[nodiscard]] Address address_of(NodeId node) const { return {nodes[node].host, nodes[node].port}; }
};

inline constexpr const char* outdated_client =
    "the federation has changed since this client connected, so start the client again";

}  // namespace tw::client
