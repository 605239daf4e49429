#include "shard/worker/peers.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "replication/messages.hpp"
#include "shard/worker/envelope.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

/// Bulk shards may run long reactions on the thread that sends their heartbeats.
Duration election_timeout(const ShardSpec& spec) { return spec.realtime ? 45ms : 500ms; }

}  // namespace

Peers::Peers(const CopyContext& copy, std::function<bool()> may_drop_log,
             std::function<void()> before_handover)
    : copy_(copy) {
  invariant(copy_at(copy.self) != none, "a worker was given a shard that has no copy on it");
  replication::Settings all = settings();
  all.may_drop_log = std::move(may_drop_log);
  all.before_handover = std::move(before_handover);
  consensus_ =
      replication::make_consensus(all, copy.log, std::bind_front(&Peers::send, this), copy.monotonic());
}

replication::Settings Peers::settings() const {
  const ShardSpec& spec = copy_.spec;
  return {.self = copy_at(copy_.self),
          .copies = static_cast<std::uint32_t>(spec.copies.size()),
          .pinned = spec.pinned,
          .origin = copy_.options.origin,
          .heartbeat = spec.heartbeat(),
          .election_timeout = election_timeout(spec),
          .seed = copy_.options.seed,
          .names = copy_.options.node_names,
          .started = copy_.options.process_started,
          .uses_spare_time = true,
          .fails_over_quickly = spec.realtime && !spec.pinned};
}

replication::CopyId Peers::copy_at(WorkerAddress address) const {
  const std::vector<WorkerAddress>& copies = copy_.spec.copies;
  const auto found = std::ranges::find(copies, address);
  return found == copies.end() ? none : static_cast<replication::CopyId>(found - copies.begin());
}

replication::CopyId Peers::other_copy_at(WorkerAddress address) const {
  return address == copy_.self ? none : copy_at(address);
}

void Peers::pack(ByteView head) {
  const auto kind =
      replication::is_sign_of_life(head) ? Envelope::Kind::sign_of_life : Envelope::Kind::consensus;
  frame_.clear();
  Envelope{kind, copy_.spec.id, copy_.spec.id}.pack(frame_);
  append(frame_, head);
}

void Peers::send(replication::CopyId to, ByteView head, const SharedBytes& body) {
  pack(head);
  copy_.counters.copy_bytes += frame_.size() + (body ? body->size() : 0);
  copy_.network.send(copy_.spec.copies[to], frame_, body);
}

void Peers::add_signs(std::vector<Sign>& signs, Duration repeat_for) {
  // A shard that has no long work of its own is better off on another node, where it would start at once.
  if (consensus_->leading() && repeat_for > Duration{}) {
    repeat_for = std::min(repeat_for, copy_.long_work.allowance());
    if (repeat_for == Duration{}) return;
  }
  consensus_->write_signs_of_life([&](replication::CopyId to, ByteView head, const SharedBytes& /*body*/) {
    pack(head);
    signs.push_back({copy_.spec.copies[to], frame_, repeat_for});
  });
}

// Whoever took over meanwhile is now in the same slow call. Deposing it too would go on for ever.
void Peers::allow_for_slow_call(Duration lasted) {
  const Duration timeout = election_timeout(copy_.spec);
  if (lasted > timeout) consensus_->be_patient(std::min<Duration>(3 * timeout + lasted / 4, 3s));
}

bool Peers::can_hand_over() const { return !copy_.spec.pinned && consensus_->status().has_current_follower; }

void Peers::describe(protocol::ShardStatus& status) const {
  constexpr std::array roles{"recovering", "follower", "candidate", "leader", "halted"};
  const replication::Status own = consensus_->status();
  const std::optional<replication::CopyId> leader = consensus_->leader();
  status.role = roles.at(static_cast<std::size_t>(own.role));
  status.detail = own.detail;
  status.leader = leader ? copy_.spec.copies[*leader].node : none;
  status.term = consensus_->term();
  status.committed = consensus_->committed();
  status.current_copies = own.current_copies;
  for (const replication::CopyId behind : own.behind) status.behind.push_back(copy_.spec.copies[behind].node);
}

}  // namespace tw::shard
