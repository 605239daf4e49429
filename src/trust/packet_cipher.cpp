#include "trust/packet_cipher.hpp"

#include <openssl/evp.h>

#include "tagwarden/codec.hpp"
#include "trust/openssl.hpp"

namespace tw::trust {
namespace {

constexpr std::string_view label = "EXPERIMENTAL tagwarden packets";
constexpr std::size_t key_bytes = 16;

std::uint64_t era_of(ByteView packet) {
  return from_bytes<std::uint64_t>(packet.first(PacketCipher::number_bytes)) / PacketCipher::packets_per_key;
}

}  // namespace

PacketCipher::PacketCipher(const Session& session)
    : session_(session),
      sealing_(key_for(true, 0)),
      opening_(key_for(false, 0)),
      next_opening_(key_for(false, 1)) {}

PacketCipher::Key PacketCipher::key_for(bool sealing, std::uint64_t era) const {
  SSL* ssl = session_.ssl_.get();
  const bool from_caller = sealing == (SSL_is_server(ssl) == 0);
  Bytes purpose = to_bytes(era);
  encode(purpose, from_caller);
  std::array<std::uint8_t, key_bytes + nonce_bytes> secret{};
  must(SSL_export_keying_material(ssl, secret.data(), secret.size(), label.data(), label.size(),
                                  purpose.data(), purpose.size(), 1));
  Key key{.era = era, .context = {must(EVP_CIPHER_CTX_new()), EVP_CIPHER_CTX_free}};
  must(EVP_CipherInit_ex2(key.context.get(), EVP_aes_128_gcm(), secret.data(), nullptr, sealing ? 1 : 0,
                          nullptr));
  std::ranges::copy(std::span{secret}.last<nonce_bytes>(), key.nonce.begin());
  OPENSSL_cleanse(secret.data(), secret.size());
  return key;
}

/// The number needs no other protection: a changed one gives another nonce or key, and so a wrong tag.
void PacketCipher::apply(const Key& key, std::span<std::uint8_t> packet) {
  std::array<std::uint8_t, nonce_bytes> nonce = key.nonce;
  for (std::size_t i = 0; i < number_bytes; ++i) nonce[i] ^= packet[i];
  const std::span<std::uint8_t> body = packet.subspan(number_bytes, packet.size() - number_bytes - tag_bytes);
  int done = 0;
  must(EVP_CipherInit_ex2(key.context.get(), nullptr, nullptr, nonce.data(), -1, nullptr));
  must(EVP_CipherUpdate(key.context.get(), body.data(), &done, body.data(), static_cast<int>(body.size())));
}

void PacketCipher::seal(std::span<std::uint8_t> packet) {
  if (era_of(packet) != sealing_.era) sealing_ = key_for(true, era_of(packet));
  apply(sealing_, packet);
  std::uint8_t* tag = packet.last<tag_bytes>().data();
  int done = 0;
  must(EVP_CipherFinal_ex(sealing_.context.get(), tag, &done));
  must(EVP_CIPHER_CTX_ctrl(sealing_.context.get(), EVP_CTRL_AEAD_GET_TAG, tag_bytes, tag));
}

std::optional<ByteView> PacketCipher::open(std::span<std::uint8_t> packet) {
  if (packet.size() <= number_bytes + tag_bytes) return std::nullopt;
  const std::uint64_t era = era_of(packet);
  const Key& key = era == opening_.era ? opening_ : next_opening_;
  if (era != key.era) return std::nullopt;
  apply(key, packet);
  std::uint8_t* tag = packet.last<tag_bytes>().data();
  int done = 0;
  must(EVP_CIPHER_CTX_ctrl(key.context.get(), EVP_CTRL_AEAD_SET_TAG, tag_bytes, tag));
  if (EVP_CipherFinal_ex(key.context.get(), tag, &done) != 1) return std::nullopt;
  if (era != opening_.era) opening_ = std::exchange(next_opening_, key_for(false, era + 1));
  return packet.first(packet.size() - tag_bytes);
}

}  // namespace tw::trust
