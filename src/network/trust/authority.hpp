#pragma once

#include <memory>

#include "storage/directory_lock.hpp"
#include "tagwarden/time.hpp"
#include "trust/keys_folder.hpp"

namespace tw::trust {

inline constexpr Duration default_validity = std::chrono::days{365};
/// A certificate with less than this left is due for renewal.
inline constexpr Duration renewal_margin = std::chrono::days{30};

/// Issues and withdraws the certificates of one federation, in a keys folder. Its own keys and records are in
/// the subfolder `authority`, which no node or client needs. Every call may throw Error.
class Authority {
 public:
  /// Makes the folder and the authority if there are none. Waits for any other user of the folder.
  explicit Authority(fs::path keys, Duration valid_for = default_validity);

  /// Certifies each of the nodes, and the first operator, unless it has an identity that is not yet due.
  void provide_for(const std::vector<std::string>& nodes);
  /// Certifies each, unless it has an identity with the same grants that is not yet due. If one has been
  /// withdrawn, it certifies none.
  void provide_all(const std::vector<Holder>& holders);
  /// A new key and certificate. The holder's earlier ones are then "replaced", and still work.
  void issue(const Holder& holder);
  /// The same for every holder, under the newest authority.
  void renew_all();
  /// Starts to trust a new authority beside the present one.
  void add_authority();
  /// Withdraws every certificate of a holder, such as "client-gatehouse".
  void withdraw(const std::string& label);
  /// Withdraws all replaced certificates, and the authorities that no present one is from.
  void withdraw_replaced();

  /// The files that have changed, which their users now need.
  [[nodiscard]] const std::vector<fs::path>& written() const { return written_; }

 private:
  [[nodiscard]] fs::path records(const char* kind) const { return keys_ / "authority" / kind; }
  void publish_trust();

  fs::path keys_;
  Duration valid_for_;
  storage::Descriptor lock_{-1};
  std::vector<fs::path> written_;
};

}  // namespace tw::trust
