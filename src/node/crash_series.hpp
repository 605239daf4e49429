#pragma once

// A crash ends all steps in its process, so members of a bank that meet one bug at different tags would each
// cost a restart. From the second such crash on, the next process looks for the others before it begins.
// Each look ends at its first crash and has a fork of its own, so no verdict comes from damaged memory.

#include "base/clock.hpp"
#include "node/stored_copies.hpp"
#include "shard/environment.hpp"

namespace tw::node {

/// The members that crash in the copy's overdue steps as two of their type have in earlier processes. Call
/// it on the worker's guarded thread, before the worker has the copy.
std::vector<containment::Verdict> find_rest_of_series(const StoredCopy& copy, const Surroundings& around,
                                                      Clock& clock, shard::Observer& observer);

}  // namespace tw::node
