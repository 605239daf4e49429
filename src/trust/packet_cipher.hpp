#pragma once

#include <array>
#include <optional>

#include "trust/session.hpp"

struct evp_cipher_ctx_st;

namespace tw::trust {

/// Protects the datagrams that go beside a TLS connection, as QUIC protects its packets (RFC 9001, 5.3): with
/// OpenSSL's AES-128-GCM, under keys that the TLS session exports for each direction.
///
/// A packet starts with its number in eight bytes, which stay readable and make the nonce. No number may be
/// sealed twice, and it is for the caller to refuse one that it has opened before.
class PacketCipher {
 public:
  static constexpr std::size_t number_bytes = 8;
  static constexpr std::size_t tag_bytes = 16;
  /// Half of what RFC 9001 allows one key.
  static constexpr std::uint64_t packets_per_key = std::uint64_t{1} << 22U;

  /// `session` has finished its handshake, and outlives this.
  explicit PacketCipher(const Session& session);

  /// Encrypts in place. The last `tag_bytes` of `packet` are room for the tag.
  void seal(std::span<std::uint8_t> packet);
  /// Decrypts in place, and returns the packet without its tag. Nothing if the peer did not seal it.
  std::optional<ByteView> open(std::span<std::uint8_t> packet);

 private:
  static constexpr std::size_t nonce_bytes = 12;

  struct Key {
    std::uint64_t era = 0;  // Of the packets whose number, divided by `packets_per_key`, is this.
    std::array<std::uint8_t, nonce_bytes> nonce{};
    std::shared_ptr<evp_cipher_ctx_st> context;
  };

  [[nodiscard]] Key key_for(bool sealing, std::uint64_t era) const;
  static void apply(const Key& key, std::span<std::uint8_t> packet);

  const Session& session_;
  Key sealing_;
  Key opening_;
  Key next_opening_;  // Made ahead, so that no packet can make us derive a key before it has proved itself.
};

}  // namespace tw::trust
