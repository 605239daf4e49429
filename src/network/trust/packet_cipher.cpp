#include "trust/packet_cipher.hpp"

#include <gcrypt.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include "tagwarden/codec.hpp"
#include "trust/openssl.hpp"

namespace tw::trust {
namespace {

constexpr std::string_view label = "EXPERIMENTAL tagwarden packets";
constexpr std::size_t secret_bytes = 32;

std::uint64_t era_of(ByteView packet) {
  return from_bytes<std::uint64_t>(packet.first(PacketCipher::number_bytes)) / PacketCipher::packets_per_key;
}

Bytes export_secret(SSL* ssl) {
  Bytes secret(secret_bytes);
  must(SSL_export_keying_material(ssl, secret.data(), secret.size(), label.data(), label.size(), nullptr, 0,
                                  0));
  return secret;
}

std::shared_ptr<EVP_MAC_CTX> hmac_under(Bytes secret) {
  const Owned<EVP_MAC, EVP_MAC_free> hmac{must(EVP_MAC_fetch(nullptr, "HMAC", nullptr))};
  std::shared_ptr<EVP_MAC_CTX> context{must(EVP_MAC_CTX_new(hmac.get())), EVP_MAC_CTX_free};
  std::string digest = "SHA256";
  const std::array settings{OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest.data(), 0),
                            OSSL_PARAM_construct_end()};
  secret.resize(secret_bytes);
  must(EVP_MAC_init(context.get(), secret.data(), secret.size(), settings.data()));
  OPENSSL_cleanse(secret.data(), secret.size());
  return context;
}

void succeed(gcry_error_t outcome) {
  if (outcome != 0) throw Error("libgcrypt's AES-OCB has failed: {}", gcry_strerror(outcome));
}

/// A thread's one context for sealing, or for opening. Setting its key for a packet costs less than fetching
/// a context of that connection's own, which would be out of the cache.
class SharedContext {
 public:
  using Key = std::array<std::uint8_t, PacketCipher::key_bytes>;

  static gcry_cipher_hd_t begin_packet(bool seals, const Key& key, ByteView nonce) {
    thread_local SharedContext sealing;
    thread_local SharedContext opening;
    SharedContext& shared = seals ? sealing : opening;
    gcry_cipher_hd_t context = shared.context_.get();
    if (!shared.key_ || CRYPTO_memcmp(shared.key_->data(), key.data(), key.size()) != 0)
      succeed(gcry_cipher_setkey(context, key.data(), key.size()));
    shared.key_ = key;
    succeed(gcry_cipher_setiv(context, nonce.data(), nonce.size()));
    succeed(gcry_cipher_final(context));  // The packet comes in one part.
    return context;
  }

 private:
  SharedContext() {
    static const bool is_ready = gcry_check_version(nullptr) != nullptr;
    gcry_cipher_hd_t context = nullptr;
    succeed(is_ready ? gcry_cipher_open(&context, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_OCB, 0)
                     : gcry_error(GPG_ERR_NOT_INITIALIZED));
    context_.reset(context);
  }

  Owned<gcry_cipher_handle, gcry_cipher_close> context_;
  std::optional<Key> key_;
};

}  // namespace

Bytes PacketCipher::make_secret() {
  Bytes secret(secret_bytes);
  must(RAND_bytes(secret.data(), secret_bytes));
  return secret;
}

PacketCipher::PacketCipher(const Session& session)
    : PacketCipher(export_secret(session.ssl_.get()),
                   SSL_is_server(session.ssl_.get()) == 0 ? Session::Side::caller : Session::Side::node) {}

PacketCipher::PacketCipher(Bytes secret, Session::Side side)
    : hmac_(hmac_under(std::move(secret))),
      sealing_(first_key(true, side == Session::Side::caller)),
      opening_(first_key(false, side != Session::Side::caller)),
      on_trial_(first_key(false, side != Session::Side::caller)) {}

PacketCipher::~PacketCipher() {
  for (Key* key : {&sealing_, &opening_, &on_trial_}) OPENSSL_cleanse(key->bytes.data(), key_bytes);
}

PacketCipher::Key PacketCipher::first_key(bool sealing, bool from_caller) {
  Key key{.is_for_sealing = sealing, .from_caller = from_caller};
  move_to(0, key);
  return key;
}

void PacketCipher::move_to(std::uint64_t era, Key& key) {
  Bytes purpose = to_bytes(era);
  encode(purpose, key.from_caller);
  std::array<std::uint8_t, secret_bytes> derived{};
  std::size_t size = 0;
  must(EVP_MAC_init(hmac_.get(), nullptr, 0, nullptr));
  must(EVP_MAC_update(hmac_.get(), purpose.data(), purpose.size()));
  must(EVP_MAC_final(hmac_.get(), derived.data(), &size, derived.size()));
  std::ranges::copy(std::span{derived}.first<key_bytes>(), key.bytes.begin());
  std::ranges::copy(std::span{derived}.subspan<key_bytes, nonce_bytes>(), key.nonce.begin());
  OPENSSL_cleanse(derived.data(), derived.size());
  key.era = era;
}

/// The number needs no other protection: a changed one gives another nonce or key, and so a wrong tag.
bool PacketCipher::apply(const Key& key, std::span<std::uint8_t> packet) {
  std::array<std::uint8_t, nonce_bytes> nonce = key.nonce;
  for (std::size_t i = 0; i < number_bytes; ++i) nonce[i] ^= packet[i];
  const std::span<std::uint8_t> body = packet.subspan(number_bytes, packet.size() - number_bytes - tag_bytes);
  std::uint8_t* const tag = packet.last<tag_bytes>().data();
  gcry_cipher_hd_t context = SharedContext::begin_packet(key.is_for_sealing, key.bytes, nonce);
  if (!key.is_for_sealing) {
    succeed(gcry_cipher_decrypt(context, body.data(), body.size(), nullptr, 0));
    return gcry_cipher_checktag(context, tag, tag_bytes) == 0;
  }
  succeed(gcry_cipher_encrypt(context, body.data(), body.size(), nullptr, 0));
  succeed(gcry_cipher_gettag(context, tag, tag_bytes));
  return true;
}

void PacketCipher::seal(std::span<std::uint8_t> packet) {
  if (era_of(packet) != sealing_.era) move_to(era_of(packet), sealing_);
  apply(sealing_, packet);
}

std::optional<ByteView> PacketCipher::open(std::span<std::uint8_t> packet) {
  if (packet.size() <= number_bytes + tag_bytes) return std::nullopt;
  const std::uint64_t era = era_of(packet);
  if (era < opening_.era) return std::nullopt;
  Key& key = era == opening_.era ? opening_ : on_trial_;
  if (era != key.era) move_to(era, key);
  if (!apply(key, packet)) return std::nullopt;
  if (era != opening_.era) std::swap(opening_, on_trial_);
  return packet.first(packet.size() - tag_bytes);
}

}  // namespace tw::trust
