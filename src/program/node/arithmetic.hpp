#pragma once

// Steps are made again by a shard's other copies, and by this node after a crash. All must compute alike.

#include <span>

#include "folder/data_folder.hpp"
#include "net/station.hpp"

namespace tw::node {

/// The file `arithmetic` in a node's folder.
struct LastArithmetic {
  std::uint32_t generation = 0;
  Arithmetic arithmetic;
};

/// Tells `station` how this process computes and which peers must do the same,
/// and notes that in the folder. Throws Error if the folder holds steps that were computed otherwise.
void settle_arithmetic(net::Station& station, const folder::DataFolder& folder,
                       std::span<const ShardSpec> shards, bool runs_python);

/// After a complete stop no step has to be made again, so the next start may compute in another way.
void forget_arithmetic(const folder::DataFolder& folder);

}  // namespace tw::node
