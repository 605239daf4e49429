#include "trust/credentials.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <ctime>
#include <optional>

#include "base/dense_memory.hpp"
#include "storage/followed_folders.hpp"
#include "tagwarden/codec.hpp"
#include "trust/certificate.hpp"
#include "trust/pem.hpp"

namespace tw::trust {
namespace {

constexpr long max_certificate_bytes = 16'384;
/// Some file systems round their times to two seconds.
constexpr std::int64_t seconds_to_settle = 3;

/// What our own authority has signed is good from that moment, so a start in the future only shows that this
/// host's clock is behind. A vehicle may boot in 1970.
int pass_over_starts(int is_sound, X509_STORE_CTX* check) {
  const int fault = X509_STORE_CTX_get_error(check);
  if (is_sound == 1 || (fault != X509_V_ERR_CERT_NOT_YET_VALID && fault != X509_V_ERR_CRL_NOT_YET_VALID))
    return is_sound;
  X509_STORE_CTX_set_error(check, X509_V_OK);
  return 1;
}

std::shared_ptr<SSL_CTX> new_context() {
  std::shared_ptr<SSL_CTX> owned{must(SSL_CTX_new(TLS_method())), SSL_CTX_free};
  SSL_CTX* context = owned.get();
  must(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION));
  must(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256"));
  must(SSL_CTX_set1_groups_list(context, "X25519"));
  // No resumption, so no early data to replay, and every connection meets today's withdrawals.
  must(SSL_CTX_set_num_tickets(context, 0));
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_max_cert_list(context, max_certificate_bytes);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_verify_depth(context, 0);
  X509_STORE_set_verify_cb(SSL_CTX_get_cert_store(context), pass_over_starts);
  return owned;
}

/// OpenSSL decodes a certificate's extensions on first use. Done here, the threads that share it only read.
X509* decoded(const Certificate& certificate) {
  must(X509_check_purpose(certificate.get(), -1, 0));
  return certificate.get();
}

std::vector<std::string> authorities_in(const std::string& pem) {
  std::vector<std::string> fingerprints;
  for (const Certificate& authority : certificates_in(pem))
    fingerprints.push_back(fingerprint_of(authority.get()));
  return fingerprints;
}

void add_trust(SSL_CTX* context, const std::string& pem, const fs::path& file) {
  X509_STORE* store = SSL_CTX_get_cert_store(context);
  const std::vector<Certificate> authorities = certificates_in(pem);
  const std::vector<Withdrawals> lists = withdrawals_in(pem);
  if (authorities.empty() || authorities.size() != lists.size() || is_cut_short(pem))
    throw Error("{} is not a whole list of authorities and their withdrawals", file.string());
  for (const Certificate& authority : authorities) must(X509_STORE_add_cert(store, decoded(authority)));
  for (const Withdrawals& list : lists) {
    // Likewise, the first look-up would sort the list. X509_CRL_sort would have it encoded again at each use.
    sk_X509_REVOKED_sort(X509_CRL_get_REVOKED(list.get()));
    must(X509_STORE_add_crl(store, list.get()));
  }
  must(X509_STORE_set_flags(store, X509_V_FLAG_CRL_CHECK));
}

std::optional<std::string> fault_in(X509* certificate, const SSL_CTX* context) {
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> check{must(X509_STORE_CTX_new())};
  must(X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(context), certificate, nullptr));
  if (X509_verify_cert(check.get()) == 1) return std::nullopt;
  ERR_clear_error();
  return describe_fault(X509_STORE_CTX_get_error(check.get()));
}

}  // namespace

Credentials::Credentials(const fs::path& identity) : identity_(fs::absolute(identity)) {
  std::string own = read_pem(identity_, Secrecy::secret);
  load(std::move(own), read_trusted());
}

Duration Credentials::time_left() const {
  return trust::time_left(SSL_CTX_get0_certificate(context().get()));
}

bool Credentials::refresh() {
  if (std::time(nullptr) >= first_expiry_) mark_expired();
  // Reading the files would be a thirtieth of all that a vehicle does.
  const std::optional<Stamps> stamps = stamp_files();
  if (stamps && stamps == loaded_) return false;
  loaded_.reset();
  const std::string before = trusted_;
  // One after the other, so that a withdrawal counts even while our own file is broken.
  const bool trust_changed = load(own_, read_trusted());
  if (trust_changed) review_peers(before);
  const bool own_changed = load(read_pem(identity_, Secrecy::secret), trusted_);
  loaded_ = stamps;
  return own_changed || trust_changed;
}

std::optional<Credentials::Stamps> Credentials::stamp_files() const {
  Stamps stamps;
  auto* stamp = stamps.begin();
  for (const fs::path* file : {&identity_, &trusted_file_}) {
    struct statx about {};
    if (::statx(AT_FDCWD, storage::present_path(*file).c_str(), AT_STATX_FORCE_SYNC, STATX_BASIC_STATS,
                &about) != 0 ||
        std::abs(std::time(nullptr) - about.stx_ctime.tv_sec) < seconds_to_settle)
      return std::nullopt;
    *stamp++ = {about.stx_ino, about.stx_size, static_cast<std::uint64_t>(about.stx_ctime.tv_sec),
                about.stx_ctime.tv_nsec};
  }
  return stamps;
}

void Credentials::mark_expired() {
  // A peer that is admitted from here on has it look again.
  std::int64_t unchanged = first_expiry_ = std::numeric_limits<std::int64_t>::max();
  std::int64_t first = unchanged;
  const std::int64_t now = std::time(nullptr);
  mark_lapsed([&](X509* certificate) {
    const Duration left = trust::time_left(certificate);
    first = std::min(first, now + left / std::chrono::seconds{1});
    return left < Duration{};
  });
  first_expiry_.compare_exchange_strong(unchanged, first);
}

Signed Credentials::sign(Bytes body) const {
  const Context own = context();
  EVP_PKEY* key = SSL_CTX_get0_privatekey(own.get());
  Signed file{std::move(body), to_pem(Certificate{must(X509_dup(SSL_CTX_get0_certificate(own.get())))})};
  auto size = static_cast<std::size_t>(EVP_PKEY_get_size(key));
  file.signature.resize(size);
  const Owned<EVP_MD_CTX, EVP_MD_CTX_free> digest{must(EVP_MD_CTX_new())};
  must(EVP_DigestSignInit(digest.get(), nullptr, EVP_sha256(), nullptr, key));
  must(EVP_DigestSign(digest.get(), file.signature.data(), &size, file.body.data(), file.body.size()));
  file.signature.resize(size);
  return file;
}

Holder Credentials::signer_of(const Signed& file) const {
  const Certificate certificate = first_certificate(file.certificate, "its signature");
  if (const auto fault = fault_in(certificate.get(), context().get()))
    throw Error("its signer's certificate is not valid here: {}", *fault);
  const Owned<EVP_MD_CTX, EVP_MD_CTX_free> digest{must(EVP_MD_CTX_new())};
  must(EVP_DigestVerifyInit(digest.get(), nullptr, EVP_sha256(), nullptr,
                            X509_get0_pubkey(certificate.get())));
  if (EVP_DigestVerify(digest.get(), file.signature.data(), file.signature.size(), file.body.data(),
                       file.body.size()) != 1) {
    ERR_clear_error();
    throw Error("it is not what was signed");
  }
  return holder_of(certificate.get());
}

Bytes signed_file(const Credentials* credentials, Bytes body) {
  return to_bytes(credentials == nullptr ? Signed{std::move(body)} : credentials->sign(std::move(body)));
}

Bytes open_operators_file(const Credentials* credentials, ByteView file) {
  auto opened = from_bytes<Signed>(file);
  if (credentials == nullptr) return std::move(opened.body);
  if (const Holder signer = credentials->signer_of(opened); signer.role != Role::operator_)
    throw Error("{} has signed it, and that takes an operator's certificate", signer.label());
  return std::move(opened.body);
}

std::string Credentials::read_trusted() const { return read_pem(trusted_file_, Secrecy::open); }

bool Credentials::load(std::string own, std::string trusted) {
  if (context_ && own == own_ && trusted == trusted_) return false;

  const Certificate certificate = first_certificate(own, identity_);
  const Holder holder = holder_of(certificate.get());
  if (!context_) holder_ = holder;
  if (holder.label() != holder_.label())
    throw Error("{} now names {}, and not {}", identity_.string(), holder.label(), holder_.label());
  Context fresh = new_context();
  add_trust(fresh.get(), trusted, trusted_file_);
  if (SSL_CTX_use_cert_and_key(fresh.get(), decoded(certificate), first_key(own, identity_).get(), nullptr,
                               1) != 1)
    throw Error("{} cannot be used: {}", identity_.string(), take_failure());

  const bool renewed = own != own_;
  // A whole list counts even if it shuts this party out, since it may withdraw others too.
  if (const auto fault = renewed ? fault_in(certificate.get(), fresh.get()) : std::nullopt)
    throw Error("{} is not valid by the trusted.pem beside it: {}", identity_.string(), *fault);
  own_ = std::move(own);
  trusted_ = std::move(trusted);
  const std::scoped_lock lock{mutex_};
  context_.swap(fresh);
  if (renewed) ++renewals_;
  return true;
}

void Credentials::review_peers(const std::string& trusted_before) {
  if (authorities_in(trusted_before) != authorities_in(trusted_))
    return mark_lapsed([&](X509* certificate) { return fault_in(certificate, context_.get()).has_value(); });
  // Retiring one vehicle must not cost two signatures for each of the others.
  const std::vector<Withdrawals> lists = withdrawals_in(trusted_);
  mark_lapsed([&](X509* certificate) {
    return std::ranges::any_of(lists, [&](const Withdrawals& list) {
      X509_REVOKED* entry = nullptr;
      return X509_CRL_get0_by_cert(list.get(), &entry, certificate) == 1;
    });
  });
}

void Credentials::mark_lapsed(const std::function<bool(X509*)>& has_lapsed) {
  std::vector<std::shared_ptr<Peer>> peers;
  {
    const std::scoped_lock lock{mutex_};
    std::erase_if(peers_, [](const auto& entry) { return entry.second.expired(); });
    for (const auto& [fingerprint, peer] : peers_) peers.push_back(peer.lock());
  }
  for (const std::shared_ptr<Peer>& peer : peers) {
    if (peer && has_lapsed(peer->certificate.get())) peer->lapsed = true;
  }
}

Credentials::Context Credentials::context() const {
  const std::scoped_lock lock{mutex_};
  return context_;
}

std::shared_ptr<const Peer> Credentials::admit(X509* certificate, const SSL_CTX* verified_by) {
  const std::string fingerprint = fingerprint_of(certificate);
  const std::scoped_lock lock{mutex_};
  if (verified_by != context_.get()) {  // The files changed during the handshake.
    if (const auto fault = fault_in(certificate, context_.get()))
      throw Error("its certificate is not valid here: {}", *fault);
  }
  std::shared_ptr<Peer> peer = peers_[fingerprint].lock();
  if (peer && !peer->lapsed) return peer;
  peer = std::allocate_shared<Peer>(DenseAllocator<Peer>{});
  static_cast<Holder&>(*peer) = holder_of(certificate);
  peer->fingerprint = fingerprint;
  must(X509_up_ref(certificate));
  peer->certificate = {certificate, X509_free};
  peers_[fingerprint] = peer;
  first_expiry_ = 0;
  return peer;
}

}  // namespace tw::trust
