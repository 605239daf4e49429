#pragma once

#include "storage/log.hpp"
#include "tagwarden/time.hpp"

namespace tw::simulation {

struct Written;

/// What an entry's own records say about letting it out before it is on disk. It is worked out apart from the
/// runtime's rule, by naming what may not go early.
struct Clearance {
  struct Lease {
    Time until{};
    const Written* entry = nullptr;
  };

  /// `before` is null for the first entry. `steps_decide` marks ingress ports and federates at the edge.
  static Clearance of(const Written& written, const Written* before, const std::vector<bool>& steps_decide);

  bool decides = false;
  Time furthest = Time::min();  // Of all steps so far.
  std::vector<Lease> leases;    // Those that reach past `furthest`, oldest first.
};

/// When it could first leave: once it was safe, or once two copies (or the only one) held it under a lease
/// that was safe, with no unsafe decision before it.
Time may_leave_at(const Written& written);

}  // namespace tw::simulation
