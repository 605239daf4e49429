#pragma once

// After a power cut a lease makes a shard wait for its senders, so it must not rest on one that may never
// come back. A federate is at the *edge* if it can time out an input that such a sender holds back, directly
// or through federates that wait without limit. No lease covers its steps: they are committed before anything
// that follows them leaves. So it is free to time out, and the federates behind it keep their leases.

#include <vector>

#include "model/plan.hpp"

namespace tw {

/// Who may stay away for good.
struct Absentees {
  bool clients = false;  // That tag their own messages.
  bool shards = false;   // That one machine can keep from running: pinned, or with fewer than three copies.
};

/// For each federate, by id: whether they can hold back an input on which its wait is limited.
std::vector<bool> find_exposed(const Plan& plan, Absentees absentees);

/// Sets each shard's `edges`.
void mark_edges(Plan& plan);

}  // namespace tw
