#pragma once

// What our certificates say. The subject has the role as its OU, the name as its CN, and one description for
// each grant, such as "publish gate". All keys are ECDSA on P-256.

#include <span>

#include "tagwarden/time.hpp"
#include "trust/holder.hpp"
#include "trust/openssl.hpp"

namespace tw::trust {

struct KeyPair {
  Key key;
  Certificate certificate;
};

KeyPair make_authority();
/// Throws Error for a name or a grant that a certificate cannot carry.
KeyPair make_identity(const Holder& holder, Duration valid_for, const KeyPair& authority);
/// Throws Error if no certificate can have that name.
void check_name(const std::string& name);
/// The authority's signed list of those among `certificates` that it issued.
Withdrawals make_withdrawals(std::span<const Certificate> certificates, const KeyPair& authority);

/// Throws Error if the subject is not one of ours.
Holder holder_of(const X509* certificate);
/// Differs between any two certificates.
std::string fingerprint_of(const X509* certificate);
/// Why OpenSSL has not accepted a certificate.
std::string describe_fault(long verdict);
/// Negative once it has expired.
Duration time_left(const X509* certificate);
bool is_issued_by(const Certificate& certificate, const KeyPair& authority);

}  // namespace tw::trust
