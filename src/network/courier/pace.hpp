#pragma once

#include <algorithm>

#include "tagwarden/time.hpp"

namespace tw::net {

/// Allows something `burst` times in a row, and in the long run once in each `spacing`.
class Pace {
 public:
  constexpr Pace(int burst, Duration spacing) : spacing_(spacing), most_owed_((burst - 1) * spacing) {}

  bool take(Duration now) {
    if (repaid_at_ - now > most_owed_) return false;
    repaid_at_ = std::max(repaid_at_, now) + spacing_;
    return true;
  }

 private:
  Duration spacing_;
  Duration most_owed_;
  Duration repaid_at_{};
};

}  // namespace tw::net
