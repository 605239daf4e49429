#include "trust/certificate.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "trust/web_keys.hpp"

namespace tw::trust {
namespace {

using std::chrono::days;
using std::chrono::seconds;

constexpr days authority_life{20 * 365};
/// For browsers and Prometheus, which heed a certificate's start.
constexpr seconds backdated = days{1};
constexpr std::size_t max_name_bytes = 64;
/// A certificate has to fit a handshake, whose size strangers must not be free to choose.
constexpr std::size_t max_grants_bytes = 8192;
constexpr std::size_t bytes_around_a_grant = 24;

constexpr std::array<std::pair<std::string_view, std::vector<std::string> Grants::*>, 5> grant_kinds{
    {{"publish ", &Grants::publish},
     {"subscribe ", &Grants::subscribe},
     {"session ", &Grants::sessions},
     {"durable ", &Grants::durables},
     {"pool ", &Grants::pools}}};

void add_to_subject(X509* certificate, int field, const std::string& text) {
  must(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), field, MBSTRING_UTF8,
                                  reinterpret_cast<const unsigned char*>(text.data()),
                                  static_cast<int>(text.size()), -1, 0));
}

std::vector<std::string> subject_fields(const X509* certificate, int field) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  std::vector<std::string> texts;
  for (int at = -1; (at = X509_NAME_get_index_by_NID(subject, field, at)) >= 0;) {
    const ASN1_STRING* text = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, at));
    texts.emplace_back(reinterpret_cast<const char*>(ASN1_STRING_get0_data(text)), ASN1_STRING_length(text));
  }
  return texts;
}

KeyPair unsigned_pair(Duration valid_for) {
  KeyPair pair{Key{must(EVP_EC_gen("P-256"))}, Certificate{must(X509_new())}};
  X509* certificate = pair.certificate.get();
  const Owned<BIGNUM, BN_free> serial{must(BN_new())};
  must(BN_rand(serial.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY));
  must(BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)));
  must(X509_set_version(certificate, X509_VERSION_3));
  must(X509_gmtime_adj(X509_getm_notBefore(certificate), -backdated.count()));
  must(X509_gmtime_adj(X509_getm_notAfter(certificate), std::chrono::ceil<seconds>(valid_for).count()));
  must(X509_set_pubkey(certificate, pair.key.get()));
  return pair;
}

void sign(X509* certificate, std::initializer_list<std::pair<int, const char*>> extensions,
          const KeyPair& authority) {
  must(X509_set_issuer_name(certificate, X509_get_subject_name(authority.certificate.get())));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, authority.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [kind, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension{
        must(X509V3_EXT_conf_nid(nullptr, &context, kind, value))};
    must(X509_add_ext(certificate, extension.get(), -1));
  }
  must(X509_sign(certificate, authority.key.get(), EVP_sha256()));
}

}  // namespace

void check_name(const std::string& name) {
  const auto plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '_' || letter == '-';
  };
  if (name.empty() || name.size() > max_name_bytes || !std::ranges::all_of(name, plain)) {
    throw Error("a certificate's name has 1 to {} letters, digits, _ and -, which \"{}\" has not",
                max_name_bytes, name);
  }
}

KeyPair make_authority() {
  KeyPair authority = unsigned_pair(authority_life);
  X509* certificate = authority.certificate.get();
  // Two authorities are trusted at once during a rotation, and are told apart by name.
  const ASN1_INTEGER* serial = X509_get0_serialNumber(certificate);
  const std::span bytes{ASN1_STRING_get0_data(serial), static_cast<std::size_t>(ASN1_STRING_length(serial))};
  add_to_subject(certificate, NID_commonName,
                 fmt::format("Tagwarden authority {:02x}", fmt::join(bytes, "")));
  sign(certificate,
       {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
        {NID_key_usage, "critical,keyCertSign,cRLSign"},
        {NID_subject_key_identifier, "hash"}},
       authority);
  return authority;
}

KeyPair make_identity(const Holder& holder, Duration valid_for, const KeyPair& authority) {
  check_name(holder.name);
  KeyPair identity = unsigned_pair(std::min(valid_for, time_left(authority.certificate.get())));
  X509* certificate = identity.certificate.get();
  add_to_subject(certificate, NID_organizationalUnitName, name_of(holder.role));
  add_to_subject(certificate, NID_commonName, holder.name);
  std::size_t grants_bytes = 0;
  for (const auto& [word, list] : grant_kinds) {
    for (const std::string& pattern : holder.grants.*list) {
      grants_bytes += pattern.size() + bytes_around_a_grant;
      if (grants_bytes > max_grants_bytes)
        throw Error("the patterns take over {} bytes; use ranges and wildcards", max_grants_bytes);
      add_to_subject(certificate, NID_description, std::string{word} + pattern);
    }
  }
  const std::string server_name =
      fmt::format("DNS:{}", holder.role == Role::node ? common_server_name : "tagwarden-client");
  sign(certificate,
       {{NID_basic_constraints, "critical,CA:FALSE"},
        {NID_subject_alt_name, server_name.c_str()},
        {NID_key_usage, "critical,digitalSignature"},
        {NID_ext_key_usage, holder.role == Role::node ? "serverAuth,clientAuth" : "clientAuth"},
        {NID_authority_key_identifier, "keyid"}},
       authority);
  return identity;
}

Withdrawals make_withdrawals(std::span<const Certificate> certificates, const KeyPair& authority) {
  const X509* issuer = authority.certificate.get();
  Withdrawals list{must(X509_CRL_new())};
  must(X509_CRL_set_version(list.get(), X509_CRL_VERSION_2));
  must(X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(issuer)));
  // It lasts as long as its authority: a list that lapsed would stop the whole federation.
  must(X509_CRL_set1_lastUpdate(list.get(), X509_get0_notBefore(issuer)));
  must(X509_CRL_set1_nextUpdate(list.get(), X509_get0_notAfter(issuer)));
  for (const Certificate& certificate : certificates) {
    if (!is_issued_by(certificate, authority)) continue;
    X509_REVOKED* entry = must(X509_REVOKED_new());
    must(X509_CRL_add0_revoked(list.get(), entry));
    must(X509_REVOKED_set_serialNumber(entry, X509_get_serialNumber(certificate.get())));
    must(X509_REVOKED_set_revocationDate(entry, X509_getm_notBefore(certificate.get())));
  }
  must(X509_CRL_sort(list.get()));
  must(X509_CRL_sign(list.get(), authority.key.get(), EVP_sha256()));
  return list;
}

Holder holder_of(const X509* certificate) {
  const std::vector<std::string> roles = subject_fields(certificate, NID_organizationalUnitName);
  const std::vector<std::string> names = subject_fields(certificate, NID_commonName);
  for (const Role role : {Role::node, Role::client, Role::operator_}) {
    if (roles.size() != 1 || names.size() != 1 || roles.front() != name_of(role)) continue;
    Holder holder{role, names.front()};
    for (const std::string& grant : subject_fields(certificate, NID_description)) {
      for (const auto& [word, list] : grant_kinds) {
        if (grant.starts_with(word)) (holder.grants.*list).push_back(grant.substr(word.size()));
      }
    }
    return holder;
  }
  throw Error("the certificate names no node, client or operator");
}

std::string fingerprint_of(const X509* certificate) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  must(X509_digest(certificate, EVP_sha256(), digest.data(), nullptr));
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

std::string describe_fault(long verdict) {
  if (verdict == X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY) return "it is from another authority";
  std::string text = X509_verify_cert_error_string(verdict);
  if (verdict != X509_V_ERR_CERT_HAS_EXPIRED && verdict != X509_V_ERR_CRL_HAS_EXPIRED) return text;
  return fmt::format("{} by this host's clock, which has the date {:%F}", text,
                     fmt::gmtime(std::time(nullptr)));
}

Duration time_left(const X509* certificate) {
  int whole_days = 0;
  int more_seconds = 0;
  must(ASN1_TIME_diff(&whole_days, &more_seconds, nullptr, X509_get0_notAfter(certificate)));
  return days{std::min<days::rep>(whole_days, authority_life.count())} + seconds{more_seconds};
}

bool is_issued_by(const Certificate& certificate, const KeyPair& authority) {
  return X509_check_issued(authority.certificate.get(), certificate.get()) == X509_V_OK;
}

}  // namespace tw::trust
