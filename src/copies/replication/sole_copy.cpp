#include "replication/sole_copy.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "replication/disk_state.hpp"
#include "replication/position.hpp"
#include "tagwarden/codec.hpp"

namespace tw::replication {

SoleCopy::SoleCopy(const Settings& settings, storage::Log& log) : log_(log) {
  if (disk_state_at_start(settings.origin, log) == DiskState::blank) {
    status_ = {Role::halted, 0, "the disk is empty, and the shard has no other copy to recover from"};
  } else if (!holds_all_needed(log)) {
    status_ = {Role::halted, 0, "the log lacks entries that the shard needs, and there is no other copy"};
  } else {
    const Term latest = std::max(log.ballot().term, log.term_at(log.last()));
    log.save_ballot({.term = latest + 1, .voted_for = 0, .incarnation = next_incarnation(log.ballot())});
  }
}

void SoleCopy::receive(CopyId /*from*/, ByteView /*message*/, Duration /*now*/) {
  throw DecodeError("a replication message came for a shard that has one copy");
}

Duration SoleCopy::poll(Duration /*now*/) {
  if (status_.role == Role::halted) return forever;
  if (log_.failure()) {
    status_ = {Role::halted, 0, *log_.failure()};
    return forever;
  }
  if (status_.role == Role::candidate && log_.settled()) status_ = {Role::leader, 1, {}};
  committed_ = std::max(committed_, log_.synced());
  return forever;
}

std::optional<CopyId> SoleCopy::leader() const { return leading() ? std::optional<CopyId>{0} : std::nullopt; }

Index SoleCopy::propose(SharedBytes payload, Index needed_from) {
  invariant(accepts_proposals(), "only a leader proposes");
  const Index index = log_.last() + 1;
  log_.append({.index = index, .term = term(), .needed_from = needed_from, .payload = std::move(payload)});
  return index;
}

}  // namespace tw::replication
