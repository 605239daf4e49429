#pragma once

#include <memory>

#include "base/ids.hpp"
#include "storage/log.hpp"

namespace tw::sim {

/// Hears what one copy does to its log.
class LogProbe {
 public:
  virtual ~LogProbe() = default;
  virtual void appended(NodeId node, ShardId shard, const storage::Entry& entry, Term previous_term) = 0;
  virtual void synced(NodeId node, ShardId shard, Index index, Term term) = 0;
  virtual void was_read(NodeId node, ShardId shard, const storage::Entry& entry) = 0;

  bool syncs_lie = false;  // The copy is told that all its entries are synced. The probe hears the truth.
};

/// The same log, with a probe that outlives it.
std::unique_ptr<storage::Log> probed(std::unique_ptr<storage::Log> log, LogProbe& probe, NodeId node,
                                     ShardId shard);

}  // namespace tw::sim
