#pragma once

// A copy moves only to one of a few workers that the plan implies. So nobody keeps the whole placement, a
// node knows at its start what it may be asked to run, and a search for a shard is short at any size.

#include <span>
#include <vector>

#include "base/places.hpp"
#include "model/cluster.hpp"

namespace tw {

/// The workers that may be given a copy of the shard that is `planned` so. None unless it has three copies.
std::vector<WorkerAddress> spares_of(const Cluster& cluster, std::span<const WorkerAddress> planned);

/// The planned workers, and then the spares.
std::vector<WorkerAddress> possible_holders(const Cluster& cluster, std::span<const WorkerAddress> planned);

/// The planned workers, and then those that `places` name.
std::vector<WorkerAddress> likely_holders(std::span<const WorkerAddress> planned, const Places& places);

inline WorkerAddress holder_of(std::span<const WorkerAddress> planned, const Places& places,
                               std::size_t copy) {
  return places.at(copy).holder.value_or(planned[copy]);
}

inline bool has_moved(const Places& places) { return !have_same_holders(places, {}); }

}  // namespace tw
