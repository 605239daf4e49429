#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "tagwarden/bytes.hpp"
#include "tagwarden/time.hpp"
#include "trust/keys_folder.hpp"

struct ssl_ctx_st;
struct x509_st;

namespace tw::trust {

/// Someone who has proved that a certificate is theirs. All their connections share this.
struct Peer : Holder {
  std::string fingerprint;
  std::shared_ptr<x509_st> certificate;
  std::atomic<bool> lapsed = false;  // The certificate has since expired or been withdrawn.
};

/// A file that proves who made it, whoever passes it on.
struct Signed {
  Bytes body;
  std::string certificate;  // These two are empty where there are no certificates.
  Bytes signature;
};

/// One party's identity and whom it trusts, which follow their files. Any thread may call it.
class Credentials {
 public:
  /// Reads `identity` and the trusted.pem beside it. Throws Error, also if the one fails by the other.
  explicit Credentials(const fs::path& identity);

  [[nodiscard]] const Holder& holder() const { return holder_; }
  [[nodiscard]] Duration time_left() const;

  /// Takes up changed files, says whether there were any, and marks the peers that have lapsed. Call it about
  /// once a second, from one thread. Throws Error for files that cannot be used, and keeps the earlier ones.
  bool refresh();

  /// `body` with this party's certificate and signature.
  [[nodiscard]] Signed sign(Bytes body) const;
  /// Throws Error unless a certificate that is trusted today has signed it.
  [[nodiscard]] Holder signer_of(const Signed& file) const;

 private:
  friend class Session;
  using Context = std::shared_ptr<ssl_ctx_st>;

  /// Of the two files. They differ whenever those may.
  using Stamps = std::array<std::array<std::uint64_t, 4>, 2>;

  /// None if a file is missing, or so new that a further change might leave its times as they are.
  [[nodiscard]] std::optional<Stamps> stamp_files() const;
  [[nodiscard]] Context context() const;
  /// For a certificate that a handshake has verified under `verified_by`.
  std::shared_ptr<const Peer> admit(x509_st* certificate, const ssl_ctx_st* verified_by);
  [[nodiscard]] std::string read_trusted() const;
  bool load(std::string own, std::string trusted);
  void mark_expired();
  void review_peers(const std::string& trusted_before);
  void mark_lapsed(const std::function<bool(x509_st*)>& has_lapsed);

  fs::path identity_;
  fs::path trusted_file_ = trusted_file(identity_.parent_path());
  Holder holder_;
  std::string own_;  // The two files, as last loaded.
  std::string trusted_;
  std::optional<Stamps> loaded_;                // From just before both were last found sound.
  std::atomic<std::int64_t> first_expiry_ = 0;  // No peer's certificate ends before this second of the epoch.
  std::atomic<std::uint64_t> renewals_ = 0;     // How often the identity has changed.
  mutable std::mutex mutex_;
  Context context_;
  std::map<std::string, std::weak_ptr<Peer>> peers_;  // By fingerprint.
};

// `credentials` are null where there are no certificates.

Bytes signed_file(const Credentials* credentials, Bytes body);
/// Returns the body. Throws unless an operator has signed it. A node's certificate will not do.
Bytes open_operators_file(const Credentials* credentials, ByteView file);

}  // namespace tw::trust
