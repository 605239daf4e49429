#include "trust/web_keys.hpp"

#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <array>
#include <boost/algorithm/string/trim.hpp>

#include "storage/followed_folders.hpp"
#include "trust/pem.hpp"

namespace tw::trust {

std::string make_token() {
  std::array<unsigned char, 32> bytes{};
  must(RAND_bytes(bytes.data(), bytes.size()));
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

std::string read_token(const fs::path& file) {
  constexpr std::size_t least_letters = 32;
  std::string token = boost::trim_copy(read_pem(file, Secrecy::secret));
  if (token.size() < least_letters)
    throw Error("the token in {} has under {} characters", file.string(), least_letters);
  return token;
}

std::string sign_with_token(std::string_view token, std::string_view text) {
  std::array<unsigned char, 32> signature{};
  must(HMAC(EVP_sha256(), token.data(), static_cast<int>(token.size()),
            reinterpret_cast<const unsigned char*>(text.data()), text.size(), signature.data(), nullptr));
  return fmt::format("{:02x}", fmt::join(signature, ""));
}

bool same_token(std::string_view shown, std::string_view token) {
  return shown.size() == token.size() && CRYPTO_memcmp(shown.data(), token.data(), token.size()) == 0;
}

std::shared_ptr<SSL_CTX> server_context(const fs::path& identity) {
  const Key key = first_key(read_pem(identity, Secrecy::secret), identity);
  std::shared_ptr<SSL_CTX> context{must(SSL_CTX_new(TLS_server_method())), SSL_CTX_free};
  must(SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION));
  must(SSL_CTX_set_num_tickets(context.get(), 0));
  if (SSL_CTX_use_certificate_chain_file(context.get(), storage::present_path(identity).c_str()) != 1 ||
      SSL_CTX_use_PrivateKey(context.get(), key.get()) != 1 || SSL_CTX_check_private_key(context.get()) != 1)
    throw Error("{} cannot be used: {}", identity.string(), take_failure());
  return context;
}

std::shared_ptr<SSL_CTX> server_context(const fs::path& identity, const fs::path& site_identity) {
  struct Contexts {
    std::shared_ptr<SSL_CTX> own;
    std::shared_ptr<SSL_CTX> site;
  };
  const auto both =
      std::make_shared<Contexts>(Contexts{server_context(identity), server_context(site_identity)});
  const auto choose = +[](SSL* session, int* /*alert*/, void* own) {
    const char* name = SSL_get_servername(session, TLSEXT_NAMETYPE_host_name);
    if (name != nullptr && std::string_view{name} == common_server_name)
      SSL_set_SSL_CTX(session, static_cast<SSL_CTX*>(own));
    return SSL_TLSEXT_ERR_OK;
  };
  SSL_CTX_set_tlsext_servername_callback(both->site.get(), choose);
  SSL_CTX_set_tlsext_servername_arg(both->site.get(), both->own.get());
  return {both, both->site.get()};
}

}  // namespace tw::trust
