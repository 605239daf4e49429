#include "replication/consensus.hpp"

#include "base/error.hpp"
#include "replication/sole_copy.hpp"

namespace tw::replication {

std::unique_ptr<Consensus> make_consensus(const Settings& settings, storage::Log& log, Send /*send*/,
                                          Duration /*now*/) {
  if (settings.copies != 1) throw Error("a shard can have one copy so far, not {}", settings.copies);
  return std::make_unique<SoleCopy>(settings, log);
}

}  // namespace tw::replication
