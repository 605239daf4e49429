#include "replication/sim/group.hpp"

#include <ranges>

#include "tagwarden/codec.hpp"

namespace tw::replication::sim {

using namespace std::chrono_literals;

Group::Group(Shape shape) : shape_(shape), random_(shape.seed), checker_(shape.pinned) {}

void Group::start(CopyId copy, Origin origin) {
  Member& member = members_[copy];
  member.log.set_stuck(true);
  member.log.set_cached_entries(32);
  const Send send = [this, copy](CopyId to, ByteView head, const SharedBytes& body) {
    transmit(copy, to, head, body);
  };
  member.consensus =
      make_consensus({.self = copy,
                      .copies = shape_.copies,
                      .pinned = shape_.pinned,
                      .origin = origin,
                      .heartbeat = heartbeat,
                      .election_timeout = election_timeout,
                      .seed = random_(),
                      .started = now_,
                      .fails_over_quickly = shape_.fails_over_quickly,
                      .vacate_after = shape_.vacate_after,
                      .holder = member.holder,
                      .heir_wait = shape_.copies >= 3 && !shape_.pinned ? shape_.heir_wait : 0ms,
                      .tolerance = shape_.heir_wait / 2,
                      .boot_mark = member.mark.get(),
                      .may_lead = copy != shape_.never_leads},
                     member.log, send, now_);
  member.consensus->set_ready_to_lead(true);
  member.wake_at = now_;
  member.paused = false;
  checker_.on_start(copy);
}

void Group::start_all(Origin origin) {
  for (CopyId copy = 0; copy < shape_.copies; ++copy) start(copy, origin);
}

void Group::crash(CopyId copy) {
  members_[copy].consensus.reset();
  members_[copy].log = MemoryLog(members_[copy].log.disk());
}

void Group::power_off(CopyId copy) {
  crash(copy);
  *members_[copy].mark = {};
}

void Group::restart(CopyId copy, Origin origin, MemoryLog::Image disk) {
  power_off(copy);
  members_[copy].log = MemoryLog(std::move(disk));
  start(copy, origin);
}

void Group::restart(CopyId copy, Origin origin) { restart(copy, origin, members_[copy].log.disk()); }

void Group::swap_process(CopyId copy, Process& other) {
  std::swap(members_[copy], other.member);
  std::swap(checker_.life(copy), other.life);
}

void Group::suspect(CopyId copy) {
  for (Member& member : members_) {
    if (!member.consensus || member.paused) continue;
    member.consensus->suspect(copy, now_);
    member.wake_at = now_;
  }
}

void Group::isolate(CopyId copy) {
  for (CopyId other = 0; other < shape_.copies; ++other) cut_[copy][other] = cut_[other][copy] = true;
}

bool Group::chance(double probability) {
  return probability > 0 && std::bernoulli_distribution(probability)(random_);
}

void Group::transmit(CopyId from, CopyId to, ByteView head, const SharedBytes& body) {
  if (ByteView view = head; filter && !filter(from, to, take_message(view))) return;
  if (cut_[from][to] || chance(weather.loss)) return;
  const Places places = members_[from].consensus->places();
  Packet packet{from, copy_of(head), members_[from].holder, places[to].holder,
                members_[from].log.ballot().places};
  if (body) append(packet.bytes, *body);
  Duration& sent = busy_until_[from][to];
  sent = std::max(sent, now_) + weather.per_byte * (body ? std::ssize(*body) : 0);
  const auto arrival = [&] {
    const Duration most = chance(weather.straying) ? 6 * election_timeout : weather.most_delay;
    return (is_sign_of_life(head) ? now_ : sent) + members_[from].delay +
           Duration{std::uniform_int_distribution(weather.least_delay.count(), most.count())(random_)};
  };
  if (chance(weather.doubling)) inboxes_[to].emplace(arrival(), packet);
  inboxes_[to].emplace(arrival(), std::move(packet));
}

void Group::check(CopyId copy) {
  const Member& member = members_[copy];
  if (copy == shape_.never_leads && (member.consensus->leading() || member.consensus->is_heir()))
    throw Error("copy {} leads or is the heir, though it may not", copy);
  const bool is_idle = member.consensus->committed() < member.log.first() && !member.consensus->leading();
  if (!shape_.is_bench && !(member.is_from_bench && is_idle))
    checker_.check(copy, *member.consensus, member.log);
}

// Owners that disagree on a holder tell each other what they know.
bool Group::admits(CopyId to, const Packet& packet) {
  Member& member = members_[to];
  if (!member.consensus || member.holder != packet.receiver) return false;
  if (member.consensus->places()[packet.from].holder == packet.sender) return true;
  member.consensus->hear_of(packet.places);
  const Member& sender = members_[packet.from];
  if (sender.consensus && sender.holder == packet.sender && !cut_[to][packet.from])
    sender.consensus->hear_of(member.log.ballot().places);
  return false;
}

bool Group::deliver(CopyId to) {
  auto& inbox = inboxes_[to];
  bool any = false;
  while (!inbox.empty() && inbox.begin()->first < now_) {
    const Packet packet = std::move(inbox.extract(inbox.begin()).mapped());
    if (!admits(to, packet)) continue;
    members_[to].consensus->receive(packet.from, packet.bytes, now_);
    check(to);
    any = true;
  }
  return any;
}

bool Group::propose(Member& member) {
  Consensus& consensus = *member.consensus;
  if (!consensus.accepts_proposals()) return false;
  const bool new_term = std::exchange(member.proposed_in, consensus.term()) != consensus.term();
  const std::uint32_t count = std::max(proposals_per_step, new_term ? 1U : 0U);
  Index needed_from = member.log.needed_from();
  if (needed_entries && consensus.committed() > *needed_entries) {
    needed_from = std::max(needed_from, consensus.committed() - *needed_entries);
  }
  for (std::uint32_t i = 0; i < count; ++i) {
    Bytes payload = to_bytes(++proposals_);
    payload.resize(payload_bytes, 0);
    consensus.propose(std::make_shared<const Bytes>(std::move(payload)), needed_from);
  }
  return count > 0;
}

void Group::tidy(Member& member) const {
  const Index committed = member.consensus->committed();
  if (!needed_entries || !trims || committed < member.log.first()) return;
  member.log.trim_before(member.log.contents().at(committed).needed_from);
  member.log.thin_before(committed, [](const storage::Entry& entry) {
    return copy_of(ByteView(*entry.payload).first(thin_payload_bytes));
  });
}

void Group::step(CopyId copy) {
  Member& member = members_[copy];
  if (member.paused) return;
  bool woken = deliver(copy);
  if (!member.consensus) return;
  if (!member.disk_stuck && now_ >= member.next_sync) {
    member.log.finish();
    member.next_sync = now_ + member.sync_time;
  }
  const auto before = std::pair(member.log.synced(), member.log.settled());
  member.log.poll();
  woken |= before != std::pair(member.log.synced(), member.log.settled());
  woken |= propose(member);
  if (!woken && now_ < member.wake_at) return;
  member.wake_at = member.consensus->poll(now_);
  check(copy);
  if (!chance(0.05)) return;
  if (!member.consensus->status().wants_refill) return tidy(member);
  on_refill(copy);
  restart(copy, Origin::empty, {});
}

// Owners repeat where a shard has moved to, since its followers may have nothing else to say to each other.
void Group::spread_places() {
  for (CopyId from = 0; from < shape_.copies; ++from) {
    for (CopyId to = 0; to < shape_.copies; ++to) {
      if (!members_[from].consensus || !members_[to].consensus || cut_[from][to]) continue;
      if (members_[from].consensus->places()[to].holder == members_[to].holder)
        members_[to].consensus->hear_of(members_[from].log.ballot().places);
    }
  }
}

void Group::step() {
  now_ += 1ms;
  for (CopyId copy = 0; copy < shape_.copies; ++copy) step(copy);
  if (now_ % (2 * election_timeout) == 0ms) spread_places();
}

void Group::run(Duration time) {
  for (const Duration end = now_ + time; now_ < end;) step();
}

bool Group::run_until(const std::function<bool()>& done, Duration limit) {
  for (const Duration end = now_ + limit; !done(); step()) {
    if (now_ >= end) return false;
  }
  return true;
}

int Group::safe_disks() const {
  return static_cast<int>(
      std::ranges::count_if(members_ | std::views::take(std::max(shape_.copies, 3U)),
                            [&](const Member& member) { return checker_.covered_by(member.log.disk()); }));
}

std::optional<CopyId> Group::leader() const {
  std::optional<CopyId> latest;
  for (CopyId copy = 0; copy < shape_.copies; ++copy) {
    const Consensus* consensus = members_[copy].consensus.get();
    if (consensus == nullptr || !consensus->leading()) continue;
    if (!latest || consensus->term() > members_[*latest].consensus->term()) latest = copy;
  }
  return latest;
}

}  // namespace tw::replication::sim
