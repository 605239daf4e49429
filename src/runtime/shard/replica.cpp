#include "shard/replica.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "model/takeover_timing.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

/// Bulk shards may run long reactions on the thread that sends their heartbeats.
Duration election_timeout(const ShardSpec& spec) { return spec.realtime ? 45ms : 500ms; }

ShardSpec as_held(ShardSpec spec, const Roster& roster) {
  spec.copies = roster.addresses();
  return spec;
}

}  // namespace

Replica::Replica(const ShardSpec& planned, const Roster& roster, WorkerAddress self,
                 const ReplicaOptions& options, Atlas& atlas, const abi::Catalog& catalog, Shelf& shelf,
                 storage::Log& log, HostClock& clock, Network& network, Observer& observer)
    : detours_(network, planned, options.seed),
      planned_(planned),
      kept_spec_(options.long_work.side, as_held(planned, roster)),
      copy_{spec_, self, options, atlas, log, clock, detours_, observer},
      membership_(roster, self, atlas.cluster.nodes.size(), log,
                  std::bind_front(&Replica::send_to_copy, this)),
      consensus_(make_consensus()),
      takeover_(copy_, *consensus_, catalog, shelf),
      housekeeper_(copy_, *consensus_, takeover_.rebuilder()),
      mover_(copy_, planned.copies, membership_, *consensus_),
      clients_(copy_, *consensus_, detours_, mover_, std::bind_front(&Replica::status, this)) {
  read_atlas();
}

std::unique_ptr<replication::Consensus> Replica::make_consensus() {
  replication::Settings settings{.self = membership_.self(),
                                 .copies = static_cast<std::uint32_t>(copy_.spec.copies.size()),
                                 .pinned = copy_.spec.pinned,
                                 .origin = copy_.options.origin,
                                 .heartbeat = copy_.spec.heartbeat(),
                                 .election_timeout = election_timeout(copy_.spec),
                                 .seed = copy_.options.seed};
  settings.allowance = allowance(copy_.spec);
  settings.has_proposed_all = [this] { return !leader_ || leader_->has_proposed_all(); };
  settings.name_of = [this](replication::CopyId copy) {
    return copy_.atlas.cluster.nodes[spec_.copies[copy].node].name;
  };
  settings.may_drop_log = [this] { return housekeeper_.has_kept_incidents(); };
  return replication::make_consensus(
      settings, copy_.log, std::bind_front(&replication::Membership::send, &membership_), copy_.monotonic());
}

void Replica::send_to_copy(WorkerAddress to, ByteView stamp, ByteView head, const SharedBytes& body) {
  frame_.clear();
  Envelope{Envelope::Kind::consensus, spec_.id, spec_.id}.pack(frame_);
  append(frame_, stamp);
  append(frame_, head);
  counters_.copy_bytes += frame_.size() + (body ? body->size() : 0);
  copy_.network.send(to, frame_, body);
}

void Replica::follow_roster() {
  const Roster& roster = membership_.roster();
  if (std::exchange(followed_version_, roster.version) == roster.version) return;
  copy_.atlas.learn(spec_.id, roster);
  if (membership_.is_fenced()) return step_down();
  const std::vector<WorkerAddress> others = other_copies(spec_, copy_.self.node);
  spec_.copies = roster.addresses();
  std::vector<WorkerAddress> newcomers = other_copies(spec_, copy_.self.node);
  std::erase_if(newcomers, [&](WorkerAddress each) { return std::ranges::count(others, each) > 0; });
  auto newcomer = newcomers.begin();
  for (const WorkerAddress former : others) {
    if (membership_.peer_at(former) != none) continue;
    takeover_.on_moved(former, *newcomer);
    housekeeper_.on_moved(former, *newcomer++);
  }
}

void Replica::read_atlas() {
  if (!halted_) membership_.adopt(copy_.atlas.find(spec_.id), *consensus_, copy_.monotonic());
  follow_roster();
  const auto follow = [this](ShardId linked, std::vector<WorkerAddress>& copies) {
    const Roster roster = copy_.atlas.find(linked);
    if (roster.version == 0) return;
    const std::vector<WorkerAddress> before = std::exchange(copies, roster.addresses());
    for (const WorkerAddress copy : copies) {
      if (leader_ && std::ranges::count(before, copy) == 0) leader_->on_reconnect(copy);
    }
  };
  for (OutboundLinkSpec& link : spec_.outbound) follow(link.to, link.copies);
  for (InboundLinkSpec& link : spec_.inbound) follow(link.from, link.copies);
}

void Replica::list_missing(std::vector<Locator::Missing>& missing) const {
  if (spec_.copies.size() == copies_to_move_one && !consensus_->leader())
    missing.push_back({spec_.id, planned_.copies.front().node});
  for (const InboundLinkSpec& link : planned_.inbound) {
    if (serving_ && link.copies.size() == copies_to_move_one && !leader_->hears(link.from))
      missing.push_back({link.from, link.copies.front().node});
  }
}

void Replica::on_peer_frame(WorkerAddress from, const Envelope& envelope, ByteView message) {
  if (halted_) return;
  if (envelope.between_shards()) {
    if (leader_) leader_->on_link_frame(from, envelope, message);
    return;
  }
  // One of the two may not have heard of a move yet.
  if (envelope.kind != Envelope::Kind::consensus && membership_.peer_at(from) == none) return;
  if (envelope.kind == Envelope::Kind::fetch) return housekeeper_.on_fetch(from, from_bytes<Fetch>(message));
  if (envelope.kind == Envelope::Kind::fetched) return on_fetched(from, from_bytes<Fetched>(message));
  if (envelope.kind == Envelope::Kind::probe) return clients_.on_probe(from, from_bytes<Probe>(message));
  if (envelope.kind == Envelope::Kind::detour)
    return clients_.on_detour_frame(from, from_bytes<DetourFrame>(message), leader_.get());
  if (envelope.kind == Envelope::Kind::code)
    return takeover_.on_code_report(from, from_bytes<CodeReport>(message));
  const Duration now = copy_.monotonic();
  const replication::CopyId copy = membership_.receive(from, message, *consensus_, now);
  follow_roster();
  if (copy != none) mover_.on_heard(copy);
  if (consensus_->leader() == copy) takeovers_.on_leader_heard(from.node);
  if (consensus_->leader() == copy) takeover_.on_leader_heard(now);
  step_down_if_deposed();
}

void Replica::on_fetched(WorkerAddress from, Fetched answer) {
  if (!std::holds_alternative<ForMessages>(answer.question.use))
    return housekeeper_.on_fetched(from, std::move(answer));
  if (serving_) leader_->on_fetched(from, std::move(answer));
}

void Replica::on_peer_connected(WorkerAddress peer) {
  if (leader_) leader_->on_reconnect(peer);
  if (!halted_) takeover_.on_connected(peer);
}

void Replica::on_peer_lost(WorkerAddress peer) {
  detours_.on_peer_lost(peer);
  const replication::CopyId copy = membership_.peer_at(peer);
  if (halted_ || copy == none) return;
  if (consensus_->leader() == copy) takeover_.on_leader_suspected(copy_.monotonic());
  consensus_->suspect(copy, copy_.monotonic());
}

Duration Replica::poll_consensus() {
  const Duration wake = consensus_->poll(copy_.monotonic());
  step_down_if_deposed();
  return wake;
}

void Replica::begin_turn() {
  copy_.log.poll();
  if (!halted_ && copy_.log.failure()) halt(*copy_.log.failure());
  if (halted_) return;
  poll_consensus();
  if (leader_) leader_->release();
}

void Replica::work(Time heard, const Quantum& quantum) {
  if (halted_) return;
  const Duration began = copy_.monotonic();
  const bool has_time = !quantum.is_over();
  if (!leader_ && !takeover_.may_begin()) {
    is_late_ = taking_over_ = false;
    return;
  }
  if (has_time) worked_at_ = began;
  if (!leader_) {
    taking_over_ = !has_time || take_over();
    // A warm heir needs one turn. A long replay must not use up the time of shards that are punctual.
    if (has_time) is_late_ = !leader_;
    return;
  }
  taking_over_ = false;
  const std::uint64_t overruns = leader_->overruns();
  leader_->work(heard, quantum);
  is_late_ = leader_->overruns() != overruns || (is_late_ && !has_time);
  allow_for_slow_call(copy_.monotonic() - began);
}

Duration Replica::end_turn() {
  if (halted_) return forever;
  if (leader_) leader_->seal();
  consensus_due_at_ = poll_consensus();
  Duration wait = taking_over_ ? Duration{} : forever;
  const Duration began = leader_ ? copy_.monotonic() : forever;
  if (leader_) {
    wait = leader_->release();
    if (!serving_ && leader_->serving()) {
      copy_.observer.serving(copy_.spec, serving_ = true);
      clients_.on_serving();
      takeovers_.on_leading(copy_.clock.local(), consensus_->why_leading());
    }
    if (serving_ && leader_->roster().version > followed_version_ &&
        membership_.is_timely(leader_->roster(), consensus_->status())) {
      const Roster before = membership_.roster();
      membership_.adopt(leader_->roster(), *consensus_, began);
      mover_.announce(before);
      follow_roster();
      wait = {};
    } else if (leader_->failure()) {
      halt(std::string{*leader_->failure()});
    } else if (leader_->wants_replay()) {
      step_down();
      wait = {};
    }
  }
  if (halted_) return forever;
  const Duration now = copy_.monotonic();
  if (now > began) allow_for_slow_call(now - began);
  if (now >= housekeeper_.due_at()) {
    inspect(now);
    if (leader_) wait = std::min(wait, leader_->release());  // That may have let it go on.
  }
  const Duration wake = std::min(
      {consensus_due_at_, housekeeper_.poll(now), clients_.poll(now, leader_.get()), takeover_.wake_at(now)});
  return std::min(wait, std::max(wake, now) - now);
}

// Whoever took over meanwhile is now in the same slow call. Deposing it too would go on for ever.
void Replica::allow_for_slow_call(Duration lasted) {
  const Duration timeout = election_timeout(copy_.spec);
  if (lasted > timeout) consensus_->be_patient(std::min<Duration>(3 * timeout + lasted / 4, 3s));
}

void Replica::bar(std::uint32_t federate, std::string reason) {
  if (leader_) leader_->quarantine(federate, reason);
  takeover_.rebuilder().bar(federate, std::move(reason));
}

bool Replica::has_joined() const {
  const replication::Role role = consensus_->status().role;
  return !halted_ && role != replication::Role::recovering && role != replication::Role::halted;
}

Duration Replica::gathering_time(Time now) const {
  // A hop waits for three such turns: the follower's, the leader's and the receiver's. They cannot tell that
  // a timeout has used up the spare time, so they take none of it.
  if (!leader_ || !leader_->is_crowded()) return {};
  const Duration flush = flush_time(copy_.spec);
  const auto turns = std::max<Duration::rep>(2, (flush - 1ns) / (2 * Scheduler::quantum) + 1);
  const Duration span = flush / turns + 1ns;
  const Duration left = flush - now % flush;
  return (left - 1ns) % span + 1ns;  // The last of them falls on the flush.
}

Duration Replica::patience(Time now) {
  if (!copy_.spec.realtime)
    return std::min(copy_.spec.commit_spacing / 3, leader_ ? leader_->until_due(now) : forever);
  if (!leader_) return {};
  // The heir expects a word on time.
  return std::min({leader_->idle_time(now), leader_->until_due(now), consensus_due_at_ - copy_.monotonic()});
}

bool Replica::work_in_background(Background kind, Time heard, const Quantum& quantum) {
  if (halted_) return false;
  if (kind == Background::lagging_copies) return feed_lagging_copies(quantum);
  if (kind == Background::incident_log) return housekeeper_.keep_incidents(quantum);
  if (!leader_) return kind == Background::replay && stand_by(quantum);
  if (kind != Background::overdue_steps) return leader_->work_in_background(kind, heard, quantum);
  const Duration began = copy_.monotonic();
  const bool worked = leader_->work_in_background(kind, heard, quantum);
  if (worked) allow_for_slow_call(copy_.monotonic() - began);
  return worked;
}

bool Replica::feed_lagging_copies(const Quantum& quantum) {
  const bool fed = consensus_->catch_up(copy_.monotonic(), quantum);
  step_down_if_deposed();
  return fed;
}

bool Replica::stand_by(const Quantum& quantum) {
  const bool more = takeover_.stand_by(quantum);
  if (const auto& failure = takeover_.rebuilder().failure()) halt(*failure);
  return more;
}

bool Replica::take_over() {
  leader_term_ = consensus_->term();
  if (takeover_.replay()) return true;
  if (const auto& failure = takeover_.rebuilder().failure()) halt(*failure);
  std::optional<Rebuilder::Rebuilt> rebuilt = takeover_.finish();
  if (!rebuilt) return false;
  const LeaderContext context{copy_,
                              *consensus_,
                              housekeeper_.trimmer(),
                              takeover_.code_tracker(),
                              counters_,
                              takeover_.log_predates_start()};
  leader_ = std::make_unique<Leader>(context, std::move(rebuilt->replayer), rebuilt->round);
  takeover_.review_code(leader_->running_code());
  for (const auto& [federate, lag] : lags_) leader_->set_lag(federate, lag);
  if (retiring_ && !can_hand_over()) leader_->wind_down();
  return true;
}

void Replica::step_down_if_deposed() {
  if (leader_ && (!consensus_->leading() || consensus_->term() != leader_term_)) step_down();
}

void Replica::step_down() {
  const std::optional<Index> reached = leader_ && !halted_ ? leader_->state_as_of() : std::nullopt;
  leader_.reset();
  takeover_.step_down(reached, leader_term_);
  if (std::exchange(serving_, false)) copy_.observer.serving(copy_.spec, false);
  clients_.on_step_down();
}

void Replica::halt(const std::string& reason) {
  halted_ = reason;
  step_down();
  takeover_.rebuilder().abandon();
  copy_.observer.halted(copy_.spec, reason);
}

void Replica::inspect(Duration now) {
  takeover_.review_code(leader_ ? std::optional{leader_->running_code()} : std::nullopt);
  housekeeper_.inspect(now);
  takeover_.set_damaged(housekeeper_.has_unreadable_entry());
  mover_.inspect(serving_ ? leader_.get() : nullptr, drained_);
  set_drained(drained_);
  // With other copies this can end, when an operator vouches for one of them.
  const replication::Status copy = consensus_->status();
  if (!std::exchange(stalled_, copy.role == replication::Role::halted) && stalled_ &&
      !membership_.is_fenced()) {
    if (copy_.spec.copies.size() == 1) return halt(copy.detail);
    copy_.observer.warn(copy_.spec, copy.detail);
  }
  if (serving_) leader_->review_stop();
}

protocol::ShardStatus Replica::status(bool brief) const {
  constexpr std::array roles{"recovering", "follower", "candidate", "leader", "halted"};
  const replication::Status copy = consensus_->status();
  const std::optional<replication::CopyId> leader = consensus_->leader();
  protocol::ShardStatus status{.role = halted_ ? roles.back() : roles.at(static_cast<std::size_t>(copy.role)),
                               .detail = copy.detail,
                               .leader = leader && !halted_ ? copy_.spec.copies[*leader].node : none,
                               .term = consensus_->term(),
                               .committed = consensus_->committed(),
                               .current_copies = copy.current_copies};
  status.clock = {copy_.clock.watch().bearing(), copy_.clock.watch().alarms(),
                  copy_.clock.watch().is_far_off()};
  status.serving = leader_ && leader_->serving();
  if (followed_version_ > 0) status.roster = membership_.roster();
  status.moving = mover_.description();
  takeover_.describe(status);
  housekeeper_.describe(status);
  if (!brief) status.takeovers = takeovers_.all();
  if (halted_) status.detail = *halted_;
  for (const replication::CopyId behind : copy.behind)
    status.behind.push_back(copy_.spec.copies[behind].node);
  if (leader_) leader_->describe(status, brief);
  return status;
}

void Replica::set_lag(std::uint32_t federate, Duration lag) {
  lags_[federate] = lag;
  if (leader_) leader_->set_lag(federate, lag);
}

void Replica::retire() {
  retiring_ = true;
  consensus_->retire();
  if (leader_ && !can_hand_over()) leader_->wind_down();
}

bool Replica::can_hand_over() const { return !copy_.spec.pinned && consensus_->status().current_copies > 1; }

bool Replica::retired() const {
  if (halted_ || !consensus_->leading()) return true;
  return !can_hand_over() && (!leader_ || leader_->settled());
}

}  // namespace tw::shard
