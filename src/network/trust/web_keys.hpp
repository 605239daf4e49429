#pragma once

// What guards a node's web page and metrics. Browsers and scrapers show a token, and not a certificate.

#include <memory>
#include <string_view>

#include "trust/keys_folder.hpp"

struct ssl_ctx_st;

namespace tw::trust {

/// Every node's certificate is also for this name, so that one scraper setting fits them all.
inline constexpr const char* common_server_name = "tagwarden-node";

inline fs::path token_file(const fs::path& keys) { return keys / "web-token"; }
/// A site may put a key and a certificate chain here that its browsers already trust.
inline fs::path web_identity_file(const fs::path& keys, const std::string& node) {
  return keys / ("web-" + node + ".pem");
}

/// 256 random bits, as text.
std::string make_token();
/// Throws Error if the file is missing, can be read by any user, or holds too short a token.
std::string read_token(const fs::path& file);
/// The hexadecimal HMAC-SHA256 of `text` under the token. It does not give the token away.
std::string sign_with_token(std::string_view token, std::string_view text);
/// The time that it takes says nothing about the token.
bool same_token(std::string_view shown, std::string_view token);

/// For TLS 1.3 under the key and the certificates in that file. Throws Error.
std::shared_ptr<ssl_ctx_st> server_context(const fs::path& identity);
/// Shows `site_identity`, except to a caller that asks for `common_server_name`. Hold the result until the
/// handshakes under it have ended.
std::shared_ptr<ssl_ctx_st> server_context(const fs::path& identity, const fs::path& site_identity);

}  // namespace tw::trust
