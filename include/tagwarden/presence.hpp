#pragma once

#include <cstdint>
#include <string>

namespace tw {

/// A sign-on, or the reason for a sign-off.
enum class Sign : std::uint8_t {
  on,
  left,     // The client has gone elsewhere.
  parked,   // The client stays where it is.
  forced,   // By an operator. What the client had not saved is missing.
  expired,  // The holder of a seat was silent for its pool's `expire_after`.
  unheard,  // This port's messages are missing from here on. Its seat's `forced` follows.
};

/// What the `presence` output of an ingress port sends at each sign-on and sign-off.
struct Presence {
  Sign sign = Sign::on;
  std::string holder;
};

}  // namespace tw
