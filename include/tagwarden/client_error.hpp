#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>

namespace tw {

/// Trying again will not help: a name is unknown, a type does not match, a cursor is too old.
struct ClientError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// The federation did not answer, or kept refusing for a temporary reason, for the client's whole timeout.
/// The client goes on trying, and the call may be made again.
struct Unavailable : ClientError {
  using ClientError::ClientError;
};

/// That cannot be saved before the rest of what the session had saved has been sent again. The publisher can
/// go on.
struct ReplayIncomplete : ClientError {
  using ClientError::ClientError;
};

/// Every seat of the pool is taken just now. The publisher can go on, and may ask again.
struct PoolFull : ClientError {
  using ClientError::ClientError;
};

/// A message was refused for good, and is not saved.
struct MessageRefused : ClientError {
  MessageRefused(std::uint64_t refused, const std::string& reason) : ClientError(reason), number(refused) {}
  std::uint64_t number;
};

}  // namespace tw
