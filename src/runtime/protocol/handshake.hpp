#pragma once

// How every connection to a node's port begins. The caller sends one frame (see framing/frame.hpp) that holds
// a Hello, and the node answers with one that holds a HelloReply. After a Welcome, the frames are those of
// the purpose that the Hello named. Where there are certificates, all this is inside TLS, and a client need
// not wait for the answer before it sends them. Like all in frozen/, these bytes never change.

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <variant>

#include "base/ids.hpp"
#include "base/levels.hpp"
#include "model/arithmetic.hpp"
#include "protocol/frozen/publishing.hpp"
#include "tagwarden/codec.hpp"
#include "tagwarden/time.hpp"

namespace tw::protocol {

inline constexpr std::array<char, 8> magic = {'t', 'a', 'g', 'w', 'a', 'r', 'd', 'n'};

/// Of the clients' protocol. All else that is said to a node goes by levels.
struct Versions {
  std::uint32_t newest = 0;  // First, where versions before 7 had their only number.
  std::uint32_t oldest = 0;

  [[nodiscard]] bool has(std::uint32_t number) const { return oldest <= number && number <= newest; }
  /// The newest that both have.
  [[nodiscard]] std::optional<std::uint32_t> shared_with(Versions other) const {
    const std::uint32_t best = std::min(newest, other.newest);
    return has(best) && other.has(best) ? std::optional{best} : std::nullopt;
  }
};

/// This release's. The oldest never rises, since vehicles go on speaking it.
inline constexpr Versions versions{.newest = 7, .oldest = 7};

/// The same, for a node to offer.
Versions offered_versions();

ClientVersion own_version();

inline constexpr std::size_t max_handshake_bytes = 8192;
/// The largest frame that a node takes from a client, and from one whose certificate is not an operator's.
inline constexpr std::size_t max_request_bytes = std::size_t{16} << 20U;
inline constexpr std::size_t max_untrusted_request_bytes = std::size_t{2} << 20U;

/// One worker calls another. The frames are shard::Worker's.
struct PeerPurpose {
  std::uint64_t plan = 0;  // The fingerprint of the caller's plan.
  WorkerAddress from;
  WorkerAddress to;
  Arithmetic arithmetic;
};

/// A client calls this node's copy of a shard. The frames are those of client_messages.hpp.
struct ShardPurpose {
  ShardId shard = 0;
};

/// A client calls the node itself. The frames are those of directory.hpp.
struct DirectoryPurpose {};

/// A publisher or subscriber calls the node's edge, for all its shards. See courier/tunnel.hpp.
struct TunnelPurpose {};

/// A node ignores any bytes after it, so that a later version may add some.
struct Hello {
  std::array<char, 8> magic = protocol::magic;
  Versions versions = protocol::versions;
  std::optional<Levels> levels;             // A client that says nothing but what is frozen leaves them out.
  std::optional<std::uint64_t> federation;  // A client that has not learnt it yet leaves it out.
  std::variant<ShardPurpose, DirectoryPurpose, TunnelPurpose, PeerPurpose> purpose;
};

struct Welcome {
  std::uint32_t version = versions.oldest;  // The newest that both speak.
  std::uint64_t federation = 0;
  std::uint64_t plan = 0;
  NodeId node = 0;
  Duration origin{};             // Since the Unix epoch.
  Time now{};                    // The node's local time.
  std::uint32_t generation = 0;  // How many changes the federation has been through.
  Duration correction{};         // How far `now` is ahead of its wall clock.
  /// For a call to the directory: most nodes' clocks have not borne `now` out, and it makes no tags either.
  bool is_unconfirmed = false;
};

/// The node closes the connection after this.
struct Rejection {
  std::string reason;
};

/// Rejection stays first in every version, so that any two versions can say why they will not talk.
using HelloReply = std::variant<Rejection, Welcome>;

/// Reads a caller's first frame, or says why a node with these ranges cannot serve it.
std::variant<Rejection, Hello> read_hello(ByteView frame, Versions own_versions, Levels own_levels);

}  // namespace tw::protocol
