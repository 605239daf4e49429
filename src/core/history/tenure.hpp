#pragma once

#include <string>
#include <string_view>

#include "tagwarden/presence.hpp"
#include "tagwarden/time.hpp"

namespace tw::history {

/// An ingress port from one sign-on to its sign-off. Each record replaces the federate's last. A port that
/// has none has been signed on from the beginning.
struct Tenure {
  std::uint32_t federate = 0;
  Sign sign = Sign::on;  // Or how it ended.
  Tag first;
  Tag last = Tag::never();
  std::string holder;
  std::string forced_by;  // The operator's certificate.

  [[nodiscard]] bool is_on() const { return sign == Sign::on; }
  /// The port takes no message before this.
  [[nodiscard]] Tag floor() const { return is_on() ? Tag{first.time + Duration{1}} : last.next(); }
};

constexpr std::string_view name_of(Sign sign) {
  switch (sign) {
    case Sign::on:
      return "on";
    case Sign::left:
      return "left";
    case Sign::parked:
      return "parked";
    case Sign::forced:
      return "forced";
  }
  return "unknown";
}

}  // namespace tw::history
