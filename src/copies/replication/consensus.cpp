#include "replication/consensus.hpp"

#include "base/error.hpp"
#include "replication/peer_copy.hpp"
#include "replication/sole_copy.hpp"

namespace tw::replication {

std::unique_ptr<Consensus> make_consensus(const Settings& settings, storage::Log& log, Send send,
                                          Duration now) {
  if (settings.copies < 1 || settings.copies > max_copies || settings.copies == 4) {
    throw Error("a shard has 1, 2, 3 or 5 copies, not {}", settings.copies);
  }
  if (settings.self >= settings.copies)
    throw Error("a shard of {} has no copy {}", settings.copies, settings.self);
  if (settings.copies == 1) return std::make_unique<SoleCopy>(settings, log);
  if (settings.heartbeat <= Duration::zero() || settings.election_timeout < 3 * settings.heartbeat) {
    throw Error("the heartbeat must be above zero, and the election timeout at least three times as long");
  }
  return std::make_unique<PeerCopy>(settings, log, std::move(send), now);
}

}  // namespace tw::replication
