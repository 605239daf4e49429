#pragma once

#include <array>
#include <optional>

#include "trust/session.hpp"

struct evp_mac_ctx_st;

namespace tw::trust {

/// Protects the datagrams that go beside a TCP connection, as QUIC protects its packets (RFC 9001, 5.3), but
/// with AES-128-OCB (RFC 7253), under keys for each direction that come from a secret of that connection.
/// The cipher is libgcrypt's, which takes half as long as OpenSSL's. See journal/cipher.md.
///
/// A packet starts with its number in eight bytes, which stay readable and make the nonce. No number may be
/// sealed twice, and it is for the caller to refuse one that it has opened before.
class PacketCipher {
 public:
  static constexpr std::size_t number_bytes = 8;
  static constexpr std::size_t tag_bytes = 16;
  static constexpr std::size_t key_bytes = 16;
  /// Half of what RFC 9001 allows one key.
  static constexpr std::uint64_t packets_per_key = std::uint64_t{1} << 22U;

  /// `session` has finished its handshake, and exports the secret.
  explicit PacketCipher(const Session& session);
  /// Where there is no session, one end makes the secret and tells the other.
  PacketCipher(Bytes secret, Session::Side side);
  ~PacketCipher();
  PacketCipher(const PacketCipher&) = default;
  PacketCipher& operator=(const PacketCipher&) = default;
  static Bytes make_secret();

  /// Encrypts in place. The last `tag_bytes` of `packet` are room for the tag.
  void seal(std::span<std::uint8_t> packet);
  /// Decrypts in place, and returns the packet without its tag. Nothing if the peer did not seal it.
  std::optional<ByteView> open(std::span<std::uint8_t> packet);

 private:
  static constexpr std::size_t nonce_bytes = 12;

  struct Key {
    std::uint64_t era = 0;  // Of the packets whose number, divided by `packets_per_key`, is this.
    bool is_for_sealing = false;
    bool from_caller = false;
    std::array<std::uint8_t, nonce_bytes> nonce{};
    std::array<std::uint8_t, key_bytes> bytes{};
  };

  Key first_key(bool sealing, bool from_caller);
  void move_to(std::uint64_t era, Key& key);
  /// False if it opens a packet whose tag is wrong.
  static bool apply(const Key& key, std::span<std::uint8_t> packet);

  std::shared_ptr<evp_mac_ctx_st> hmac_;  // Under the secret.
  Key sealing_;
  Key opening_;
  // Packets that go over TCP use up numbers too, so the next datagram may be of any later era. Its key
  // replaces `opening_` only once a packet has proved itself under it.
  Key on_trial_;
};

}  // namespace tw::trust
