#pragma once

#include "model/shard_spec.hpp"
#include "storage/log.hpp"
#include "tagwarden/time.hpp"

namespace tw::simulation {

struct Written;

/// What an entry's records, and those before it, say about letting it out before it is on disk. It is worked
/// out apart from the runtime's rule, from the log and the plan, by naming what may not go early.
struct Clearance {
  struct Lease {
    Time until{};
    const Written* entry = nullptr;
  };

  /// `before` is null for the first entry.
  static Clearance of(const Written& written, const Written* before, const ShardSpec& shard);

  bool barrier = false;  // No part of it may go early.
  bool has_stop = false;
  Time furthest = Time::min();         // Of all steps so far.
  std::vector<Lease> leases;           // Those that reach past `furthest`, oldest first.
  std::vector<std::uint32_t> exposed;  // By the last lease.
  /// For each federate, the last entry with a choice by it or by one upstream in the shard. Null if none.
  std::vector<const Written*> rests_on;
};

/// When some of it could first leave: once it was safe, or once two copies held it under a lease that was
/// safe, with no unsafe barrier before it.
Time opens_at(const Written& written);
/// When that federate's part could: the choice that it rests on must be safe too.
Time may_leave_at(const Written& written, std::uint32_t federate);
/// When all of it could.
Time may_leave_at(const Written& written);

}  // namespace tw::simulation
