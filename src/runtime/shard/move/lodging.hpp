#pragma once

#include "model/arithmetic.hpp"
#include "model/node_map.hpp"
#include "model/shard_spec.hpp"

namespace tw::shard {

/// What a worker needs from its owner, for copies to come and go while it runs. Calls must be quick.
class Lodging {
 public:
  virtual ~Lodging() = default;

  /// Whenever it is another, the owner calls `Worker::follow_nodes`.
  [[nodiscard]] virtual const NodeMap& nodes() const = 0;
  [[nodiscard]] virtual const Arithmetic& arithmetic() const = 0;
  [[nodiscard]] virtual std::uint64_t free_bytes() const = 0;

  /// The owner is to make an empty log for that copy, and then call `Worker::add`, or `Worker::stand_by` if
  /// it cannot.
  virtual void take(const ShardSpec& planned, std::uint32_t copy) = 0;
  /// The worker has dropped its copy. The owner is to delete the log, and then call `Worker::stand_by`.
  virtual void give_up(const ShardSpec& planned) = 0;
};

}  // namespace tw::shard
