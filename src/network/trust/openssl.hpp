#pragma once

// Ownership and errors for OpenSSL's objects. Only this folder includes it.

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <memory>
#include <string>

#include "base/error.hpp"

namespace tw::trust {

template <auto free>
struct Free {
  void operator()(auto* object) const { free(object); }
};

template <class T, auto free>
using Owned = std::unique_ptr<T, Free<free>>;

using Certificate = Owned<X509, X509_free>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using Withdrawals = Owned<X509_CRL, X509_CRL_free>;

/// The cause of this thread's last failure in OpenSSL, which is then forgotten.
inline std::string take_failure() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "an unknown failure";
}

/// Passes on a result that is neither null nor zero nor negative. Throws Error for those.
template <class Result>
Result must(Result result) {
  if constexpr (std::is_pointer_v<Result>) {
    if (result != nullptr) return result;
  } else {
    if (result > 0) return result;
  }
  throw Error("OpenSSL: {}", take_failure());
}

}  // namespace tw::trust
