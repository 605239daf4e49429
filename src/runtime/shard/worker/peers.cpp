#include "shard/worker/peers.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "model/heir_timing.hpp"
#include "model/node_map.hpp"
#include "replication/messages.hpp"
#include "shard/move/lodging.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

/// Bulk shards may run long reactions on the thread that sends their heartbeats.
Duration election_timeout(const ShardSpec& spec) { return spec.realtime ? 45ms : 500ms; }

std::uint8_t pair_of(replication::CopyId from, replication::CopyId to) {
  return static_cast<std::uint8_t>(from * max_copies + to);
}

}  // namespace

Peers::Peers(const CopyContext& copy, std::function<bool()> may_drop_log,
             std::function<void()> before_handover)
    : copy_(copy) {
  invariant(self_ < copy.spec.copies.size(), "a worker was given a shard that has no copy on it");
  replication::Settings all = settings();
  all.may_drop_log = std::move(may_drop_log);
  if (const Lodging* lodging = copy.options.lodging)
    all.name_of = [this, lodging](replication::CopyId peer) {
      return lodging->nodes().name_of(address_of(peer).node);
    };
  all.is_meant_to_lead = [this](replication::CopyId peer, Holder holder) {
    return holder.value_or(copy_.planned.copies[peer]) == copy_.sites.homes.front();
  };
  all.before_handover = std::move(before_handover);
  consensus_ =
      replication::make_consensus(all, copy.log, std::bind_front(&Peers::send, this), copy.monotonic());
}

replication::Settings Peers::settings() const {
  const ShardSpec& spec = copy_.spec;
  const HeirTiming heir = heir_timing(spec);
  return {.self = self_,
          .copies = static_cast<std::uint32_t>(spec.copies.size()),
          .pinned = spec.pinned,
          .origin = copy_.options.origin,
          .heartbeat = spec.heartbeat(),
          .election_timeout = election_timeout(spec),
          .seed = copy_.options.seed,
          .started = copy_.options.process_started,
          .uses_spare_time = true,
          .fails_over_quickly = spec.realtime && !spec.pinned,
          .vacate_after = copy_.options.vacate_after,
          .holder = copy_.as_holder(self_, copy_.self),
          .heir_wait = heir.wait,
          .tolerance = heir.tolerance,
          .boot_mark = copy_.options.boot_mark,
          .may_lead = copy_.options.may_lead};
}

WorkerAddress Peers::address_of(replication::CopyId copy) const {
  return copy == self_ ? copy_.self : holder_of(copy_.planned.copies, consensus_->places(), copy);
}

replication::CopyId Peers::sender_of(WorkerAddress from, const Envelope& envelope) const {
  const replication::CopyId sender = other_copy_at(from);
  return sender != none && envelope.ends == pair_of(sender, self_) ? sender : none;
}

replication::CopyId Peers::other_copy_at(WorkerAddress address) const {
  for (replication::CopyId copy = 0; copy < copy_.spec.copies.size(); ++copy) {
    if (copy != self_ && address_of(copy) == address) return copy;
  }
  return none;
}

void Peers::pack(replication::CopyId to, ByteView head) {
  const auto kind =
      replication::is_sign_of_life(head) ? Envelope::Kind::sign_of_life : Envelope::Kind::consensus;
  frame_.clear();
  Envelope{.kind = kind, .to = copy_.spec.id, .from = copy_.spec.id, .ends = pair_of(self_, to)}.pack(frame_);
  append(frame_, head);
}

void Peers::send(replication::CopyId to, ByteView head, const SharedBytes& body) {
  pack(to, head);
  copy_.counters.copy_bytes += frame_.size() + (body ? body->size() : 0);
  copy_.network.send(address_of(to), frame_, body);
}

void Peers::add_signs(std::vector<Sign>& signs, Duration repeat_for) {
  // A shard that has no long work of its own is better off on another node, where it would start at once.
  if (consensus_->leading() && repeat_for > Duration{}) {
    repeat_for = std::min(repeat_for, copy_.long_work.allowance());
    if (repeat_for == Duration{}) return;
  }
  consensus_->write_signs_of_life([&](replication::CopyId to, ByteView head, const SharedBytes& /*body*/) {
    pack(to, head);
    signs.push_back({address_of(to), frame_, repeat_for});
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
  status.needs_all_copies = own.needs_all_copies;
  status.leader = leader ? address_of(*leader).node : none;
  status.term = consensus_->term();
  status.committed = consensus_->committed();
  if (copy_.options.lodging != nullptr) status.nodes_version = copy_.options.lodging->nodes().list().version;
  status.current_copies = own.current_copies;
  if (own.heir) status.heir = address_of(*own.heir).node;
  if (const auto vacancy = own.vacancy()) status.vacant = address_of(vacancy->copy).node;
  for (const WorkerAddress holder : copy_.spec.copies) status.holders.push_back(holder.node);
  for (const replication::CopyId behind : own.behind) status.behind.push_back(address_of(behind).node);
}

}  // namespace tw::shard
