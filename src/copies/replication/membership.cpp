#include "replication/membership.hpp"

#include "base/error.hpp"
#include "tagwarden/codec.hpp"

namespace tw::replication {
namespace {

/// What a frame starts with. All but `planned` are followed by what they name.
enum class Stamp : std::uint8_t { planned, version, roster };

}  // namespace

bool is_log_of(const storage::Ballot& ballot, const Roster& roster, NodeId node) {
  return roster.tenure_of(node) == (ballot.roster.version == 0 ? 0 : ballot.roster.tenure_of(node));
}

Membership::Membership(Roster roster, WorkerAddress self, std::size_t nodes, storage::Log& log,
                       Transmit transmit)
    : roster_(std::move(roster)),
      self_(roster_.copy_on(self.node)),
      nodes_(nodes),
      log_(log),
      transmit_(std::move(transmit)) {
  invariant(self_ != none && roster_.holders[self_].address == self,
            "a worker was given a shard that has no copy on it");
  const storage::Ballot& ballot = log.ballot();
  const bool is_empty = ballot.term == 0 && ballot.incarnation == 0 && log.last() == 0;
  invariant(ballot.roster.version <= roster_.version && (is_empty || is_log_of(ballot, roster_, self.node)),
            "a copy was given the log of another tenure");
  seat_ = roster_.holders[self_];
  if (ballot.roster.version < roster_.version) save();
}

void Membership::save() {
  storage::Ballot ballot = log_.ballot();
  ballot.roster = roster_;
  log_.save_ballot(ballot);
}

CopyId Membership::peer_at(WorkerAddress address) const {
  const CopyId copy = roster_.copy_on(address.node);
  return copy != none && copy != self_ && roster_.holders[copy].address == address ? copy : none;
}

std::uint32_t Membership::together_since(CopyId peer) const {
  return std::max(seat_.since, roster_.holders[peer].since);
}

bool Membership::is_fence_saved(CopyId peer) {
  if (saved_version_ < roster_.version && log_.settled()) saved_version_ = roster_.version;
  return together_since(peer) <= saved_version_;
}

void Membership::transmit(WorkerAddress to, bool with_roster, ByteView head, const SharedBytes& body) {
  stamp_.clear();
  if (with_roster) {
    encode(stamp_, Stamp::roster);
    encode(stamp_, roster_);
  } else if (roster_.version > 0) {
    encode(stamp_, Stamp::version);
    encode(stamp_, roster_.version);
  } else {
    encode(stamp_, Stamp::planned);
  }
  transmit_(to, stamp_, head, body);
}

void Membership::send(CopyId to, ByteView head, const SharedBytes& body) {
  if (is_fenced() || !is_fence_saved(to)) return;
  transmit(roster_.holders[to].address, versions_.at(to) < roster_.version, head, body);
}

CopyId Membership::receive(WorkerAddress from, ByteView frame, Consensus& consensus, Duration now) {
  Stamp stamp{};
  std::uint32_t version = 0;
  decode(frame, stamp);
  if (stamp > Stamp::roster) throw DecodeError("a frame from another copy has no stamp");
  if (stamp == Stamp::version) decode(frame, version);
  if (stamp == Stamp::roster) {
    Roster roster;
    decode(frame, roster);
    if (!roster.is_possible(nodes_) || roster_.holders.size() != copies_to_move_one)
      throw DecodeError("a roster contradicts itself");
    version = roster.version;
    adopt(roster, consensus, now);
  }
  const CopyId peer = peer_at(from);
  if (peer != none) versions_.at(peer) = version;
  // A sender with a later roster may know of a fence that this copy has forgotten.
  const bool is_heard =
      peer != none && !is_fenced() && version >= together_since(peer) && version <= roster_.version;
  if (frame.empty()) return none;
  if (!is_heard) {
    if (version == roster_.version && peer == none && !is_fenced())
      throw DecodeError("the sender holds no other copy of that shard");
    transmit(from, version < roster_.version, {}, nullptr);
    return none;
  }
  if (!is_fence_saved(peer)) return none;
  consensus.receive(peer, frame, now);
  return peer;
}

void Membership::adopt(const Roster& roster, Consensus& consensus, Duration now) {
  if (roster.version <= roster_.version) return;
  const Roster before = std::exchange(roster_, roster);
  // Otherwise this log would pass for that of the node's next tenure.
  if (!is_fenced() || roster_.copy_on(seat_.address.node) == none) save();
  for (CopyId copy = 0; copy < roster_.holders.size(); ++copy) {
    if (roster_.holders[copy] == before.holders.at(copy)) continue;
    versions_.at(copy) = 0;
    consensus.replace(copy, now);
  }
}

bool Membership::is_timely(const Roster& next, const Status& status) const {
  const auto leaves = [&](CopyId copy) { return next.holders.at(copy) != roster_.holders.at(copy); };
  return next.holders == roster_.holders || std::ranges::all_of(status.behind, leaves);
}

bool Membership::can_replace(CopyId copy, const Status& status) const {
  const auto is_it = [copy](CopyId behind) { return behind == copy; };
  return roster_.holders.size() == copies_to_move_one && copy < copies_to_move_one && copy != self_ &&
         status.role == Role::leader && std::ranges::all_of(status.behind, is_it);
}

}  // namespace tw::replication
