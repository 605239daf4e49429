#include "replication/sim/group.hpp"

#include "tagwarden/codec.hpp"

namespace tw::replication::sim {

using namespace std::chrono_literals;

Group::Group(Shape shape) : shape_(shape), random_(shape.seed), checker_(shape.pinned) {
  Roster& planned = rosters_.emplace_back();
  for (CopyId copy = 0; copy < shape.copies; ++copy) planned.holders.push_back({{copy, 0}});
  roster_from_[0] = planned;
}

void Group::start(CopyId copy, Origin origin) {
  Member& member = members_[copy];
  const Roster& saved = member.log.ballot().roster;
  member.known = saved.version > 0 ? saved : rosters_.front();
  member.up = true;
  member.paused = false;
  take_seat(copy, origin);
}

void Group::take_seat(CopyId machine, Origin origin) {
  Member& member = members_[machine];
  member.consensus.reset();
  member.membership.reset();
  member.log.set_stuck(true);
  const CopyId copy = member.known.copy_on(machine);
  if (copy == none) return;
  if (!is_log_of(member.log.ballot(), member.known, machine)) {
    // A node saves the roster before it gives up the log.
    member.log = MemoryLog({.ballot = {.roster = member.known}});
    member.log.set_stuck(true);
  }
  if (member.known.tenure_of(machine) > 0 && never_written(member.log)) origin = Origin::empty;
  member.log.set_cached_entries(32);
  member.membership.emplace(member.known, WorkerAddress{machine, 0}, shape_.machines(), member.log,
                            std::bind_front(&Group::transmit, this, machine));
  Settings settings{copy, shape_.copies, shape_.pinned, origin, heartbeat, election_timeout, random_()};
  settings.allowance = shape_.allowance;
  member.consensus =
      make_consensus(settings, member.log, std::bind_front(&Membership::send, &*member.membership), now_);
  member.consensus->set_ready_to_lead(true);
  member.wake_at = now_;
  checker_.on_start(machine);
}

void Group::tell(CopyId machine, const Roster& roster) {
  Member& member = members_[machine];
  if (!member.up || member.paused || roster.version <= member.known.version) return;
  member.known = roster;
  member.wake_at = now_;
  if (member.consensus) member.membership->adopt(roster, *member.consensus, now_);
  // A fenced copy is left running, to show that it does no harm.
  const bool has_seat = member.consensus && !member.membership->is_fenced();
  if (!has_seat && roster.copy_on(machine) != none) take_seat(machine, Origin::empty);
  if (!member.consensus) member.log = MemoryLog({.ballot = {.roster = roster}});
}

bool Group::move(CopyId from, CopyId to) {
  const std::optional<CopyId> leading = leader();
  if (!leading) return false;
  const Member& member = members_[*leading];
  const Roster& roster = member.membership->roster();
  const CopyId copy = roster.copy_on(from);
  if (roster.copy_on(to) != none || (shape_.pinned && copy == 0) ||
      !member.membership->can_replace(copy, member.consensus->status()))
    return false;
  wanted_move_ = {from, to};
  return true;
}

bool Group::may_move_yet() const {
  return wanted_move_ || std::ranges::any_of(members_, [this](const Member& member) {
           return roster_at(member, member.log.last()).version >= rosters_.size();
         });
}

const Roster& Group::roster_at(const Member& member, Index index) const {
  if (index < member.log.first()) return rosters_.front();
  const ByteView payload = *member.log.contents().at(index).payload;
  return std::prev(roster_from_.upper_bound(from_bytes<std::uint64_t>(payload.first(thin_payload_bytes))))
      ->second;
}

Roster Group::next_roster(const Member& member) {
  const Roster& logged = roster_at(member, member.log.last());
  const Index committed = member.consensus->committed();
  if (shape_.spares == 0 || logged != member.membership->roster() ||
      member.log.term_at(committed) != member.consensus->term())
    return logged;
  const Status status = member.consensus->status();
  if (const auto wanted = std::exchange(wanted_move_, std::nullopt)) {
    const CopyId copy = logged.copy_on(wanted->first);
    if (logged.copy_on(wanted->second) == none && member.membership->can_replace(copy, status))
      return logged.after_move(copy, {wanted->second, 0}, MoveCause::asked);
  }
  return logged.filling != none && status.behind.empty() ? logged.after_filling() : logged;
}

void Group::adopt_committed_roster(Member& member) {
  if (shape_.spares == 0 || !member.consensus->leading()) return;
  const Roster& roster = roster_at(member, member.consensus->committed());
  if (roster.version > member.membership->roster().version &&
      !member.membership->is_timely(roster, member.consensus->status()))
    return;
  if (roster.version == rosters_.size()) rosters_.push_back(roster);
  if (rosters_.at(roster.version) != roster) throw Error("two rosters have version {}", roster.version);
  member.membership->adopt(roster, *member.consensus, now_);
}

void Group::start_all(Origin origin) {
  for (CopyId copy = 0; copy < shape_.machines(); ++copy) start(copy, origin);
}

void Group::power_off(CopyId copy) { replace_disk(copy, members_[copy].log.disk()); }

void Group::replace_disk(CopyId copy, MemoryLog::Image disk) {
  Member& member = members_[copy];
  member.consensus.reset();
  member.membership.reset();
  member.up = false;
  member.log = MemoryLog(std::move(disk));
}

void Group::restart(CopyId copy, Origin origin, MemoryLog::Image disk) {
  replace_disk(copy, std::move(disk));
  start(copy, origin);
}

void Group::restart(CopyId copy, Origin origin) { restart(copy, origin, members_[copy].log.disk()); }

void Group::suspect(CopyId copy) {
  for (Member& member : members_) {
    if (!member.consensus || member.paused) continue;
    member.consensus->suspect(member.membership->peer_at({copy, 0}), now_);
    member.wake_at = now_;
  }
}

void Group::isolate(CopyId copy) {
  for (CopyId other = 0; other < shape_.machines(); ++other) cut_[copy][other] = cut_[other][copy] = true;
}

bool Group::chance(double probability) {
  return probability > 0 && std::bernoulli_distribution(probability)(random_);
}

void Group::transmit(CopyId from, WorkerAddress address, ByteView stamp, ByteView head,
                     const SharedBytes& body) {
  const CopyId to = address.node;
  if (ByteView view = head; filter && !head.empty() && !filter(from, to, take_message(view))) return;
  if (cut_[from][to] || chance(weather.loss)) return;
  Packet packet{from, copy_of(stamp)};
  append(packet.bytes, head);
  if (body) append(packet.bytes, *body);
  Duration& sent = busy_until_[from][to];
  sent = std::max(sent, now_) + weather.per_byte * (body ? std::ssize(*body) : 0);
  const auto arrival = [&] {
    const Duration most = chance(weather.straying) ? 6 * election_timeout : weather.most_delay;
    return sent + members_[from].send_delay +
           Duration{std::uniform_int_distribution(weather.least_delay.count(), most.count())(random_)};
  };
  if (chance(weather.doubling)) inboxes_[to].emplace(arrival(), packet);
  inboxes_[to].emplace(arrival(), std::move(packet));
}

bool Group::deliver(CopyId to) {
  auto& inbox = inboxes_[to];
  bool any = false;
  while (!inbox.empty() && inbox.begin()->first < now_) {
    const Packet packet = std::move(inbox.extract(inbox.begin()).mapped());
    Member& member = members_[to];
    if (!member.consensus) continue;
    member.membership->receive({packet.from, 0}, packet.bytes, *member.consensus, now_);
    checker_.check(to, *member.consensus, member.log);
    any = true;
  }
  return any;
}

bool Group::propose(Member& member) {
  Consensus& consensus = *member.consensus;
  if (!consensus.accepts_proposals() || !member.writes) return false;
  const bool new_term = std::exchange(member.proposed_in, consensus.term()) != consensus.term();
  const std::uint32_t count = std::max(proposals_per_step, new_term ? 1U : 0U);
  Index needed_from = member.log.needed_from();
  if (needed_entries && consensus.committed() > *needed_entries) {
    needed_from = std::max(needed_from, consensus.committed() - *needed_entries);
  }
  for (std::uint32_t i = 0; i < count; ++i) {
    Bytes payload = to_bytes(++proposals_);
    if (Roster roster = next_roster(member); roster != roster_from_.rbegin()->second)
      roster_from_[proposals_] = std::move(roster);
    payload.resize(payload_bytes, 0);
    consensus.propose(std::make_shared<const Bytes>(std::move(payload)), needed_from, awaited);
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
  if (member.consensus) tell(copy, Roster{member.membership->roster()});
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
  CountingClock clock;
  if (member.consensus->catch_up(now_, {clock, Duration{member.entries_per_quantum}})) member.wake_at = now_;
  checker_.check(copy, *member.consensus, member.log);
  adopt_committed_roster(member);
  if (chance(0.05)) tidy(member);
}

void Group::step() {
  now_ += 1ms;
  for (CopyId copy = 0; copy < shape_.machines(); ++copy) step(copy);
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
  return static_cast<int>(std::ranges::count_if(rosters_.back().holders, [&](const Holder& holder) {
    return checker_.covered_by(members_[holder.address.node].log.disk());
  }));
}

std::optional<CopyId> Group::leader() const {
  std::optional<CopyId> latest;
  for (CopyId copy = 0; copy < shape_.machines(); ++copy) {
    const Consensus* consensus = members_[copy].consensus.get();
    if (consensus == nullptr || !consensus->leading()) continue;
    if (!latest || consensus->term() > members_[*latest].consensus->term()) latest = copy;
  }
  return latest;
}

}  // namespace tw::replication::sim
