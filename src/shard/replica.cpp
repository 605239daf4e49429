#include "shard/replica.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

// A portion of replay ends at the first of these. The same thread sends other shards' heartbeats.
constexpr std::size_t replay_bytes_per_poll = 128 * std::size_t{1024};
constexpr Duration replay_slice = 2ms;
constexpr Duration housekeeping_period = 250ms;
/// A follower this few entries behind can take over at once.
constexpr Index ready_within = 64;

/// After a false alarm, in case another follows.
constexpr Duration stay_ready_for = 200ms;

Duration heartbeat_of(const ShardSpec& spec) { return spec.realtime ? 10ms : 50ms; }

/// Bulk shards may run long reactions on the thread that sends their heartbeats.
Duration election_timeout(const ShardSpec& spec) { return spec.realtime ? 45ms : 500ms; }

replication::Settings settings_for(const ShardSpec& spec, replication::CopyId self,
                                   const ReplicaOptions& options) {
  return {.self = self,
          .copies = static_cast<std::uint32_t>(spec.copies.size()),
          .pinned = spec.pinned,
          .origin = options.origin,
          .heartbeat = heartbeat_of(spec),
          .election_timeout = election_timeout(spec),
          .seed = options.seed,
          .names = options.node_names,
          .uses_spare_time = true};
}

}  // namespace

Replica::Replica(const ShardSpec& spec, WorkerAddress self, const ReplicaOptions& options,
                 const abi::Catalog& catalog, Shelf& shelf, storage::Log& log, HostClock& clock,
                 Network& network, Observer& observer)
    : spec_(spec),
      self_(self),
      options_(options),
      catalog_(catalog),
      shelf_(shelf),
      log_(log),
      clock_(clock),
      network_(network),
      observer_(observer),
      trimmer_(spec, log),
      incidents_(spec, self, options.incidents, log, clock, network, observer),
      heard_leader_at_(monotonic()) {
  order::check_types(spec, catalog);
  invariant(copy_at(self) != none, "a worker was given a shard that has no copy on it");
  replication::Settings settings = settings_for(spec, copy_at(self), options);
  settings.may_drop_log = [this] { return has_kept_incidents(); };
  consensus_ = replication::make_consensus(
      settings, log,
      [this](replication::CopyId to, ByteView head, const SharedBytes& body) {
        send_to_copy(to, head, body);
      },
      monotonic());
}

replication::CopyId Replica::copy_at(WorkerAddress address) const {
  const auto found = std::ranges::find(spec_.copies, address);
  return found == spec_.copies.end() ? none : static_cast<replication::CopyId>(found - spec_.copies.begin());
}

void Replica::send_to_copy(replication::CopyId to, ByteView head, const SharedBytes& body) {
  frame_.clear();
  Envelope{Envelope::Kind::consensus, spec_.id, spec_.id}.pack(frame_);
  append(frame_, head);
  counters_.copy_bytes += frame_.size() + (body ? body->size() : 0);
  network_.send(spec_.copies[to], frame_, body);
}

void Replica::on_peer_frame(WorkerAddress from, const Envelope& envelope, ByteView message) {
  if (halted_) return;
  if (envelope.between_shards()) {
    if (leader_) leader_->on_link_frame(from, envelope, message);
    return;
  }
  const replication::CopyId copy = copy_at(from);
  if (copy == none || from == self_) throw DecodeError("the sender holds no other copy of that shard");
  if (envelope.kind == Envelope::Kind::borrow || envelope.kind == Envelope::Kind::lent)
    return incidents_.on_peer_frame(from, envelope.kind, message);
  if (envelope.kind == Envelope::Kind::recall) {
    const Recalled found = answer(from_bytes<Recall>(message), spec_, log_, consensus_->committed());
    return network_.send(from, to_other_copy(Envelope::Kind::recalled, spec_.id, found), nullptr);
  }
  if (envelope.kind == Envelope::Kind::recalled) {
    if (serving_) leader_->on_recalled(from, from_bytes<Recalled>(message));
    return;
  }
  const Duration now = monotonic();
  consensus_->receive(copy, message, now);
  if (consensus_->leader() == copy) heard_leader_at_ = now;
  step_down_if_deposed();
}

void Replica::on_peer_connected(WorkerAddress peer) {
  if (leader_) leader_->on_reconnect(peer);
}

void Replica::on_peer_lost(WorkerAddress peer) {
  const replication::CopyId copy = copy_at(peer);
  if (halted_ || peer == self_ || copy == none) return;
  if (consensus_->leader() == copy) stand_by_until_ = monotonic() + stay_ready_for;
  consensus_->suspect(copy, monotonic());
}

void Replica::on_client_frame(ClientId client, ByteView frame, const protocol::Permit& permit) {
  protocol::Request request;
  try {
    request = protocol::decode_request(frame);
  } catch (const DecodeError& error) {
    return reply(network_, client,
                 protocol::Refused{.reason = fmt::format("the request is malformed: {}", error.what())});
  }
  if (auto objection = permit.objection_to(request, spec_))
    return reply(network_, client, protocol::Refused{.reason = std::move(*objection)});
  if (const auto* asked = std::get_if<protocol::GetStatus>(&request))
    return reply(network_, client, permit.censor(status(asked->brief || !permit.operates)));
  const auto answer = [this, client] { reply(network_, client, status()); };
  if (!serving_) return reply(network_, client, protocol::NotLeader{status(true).leader});
  if (const auto* asked = std::get_if<protocol::Explain>(&request)) {
    std::optional<protocol::FederateStatus> found = leader_->explain(*asked);
    if (!found) return reply(network_, client, protocol::Refused{.reason = "the shard has no such federate"});
    return reply(network_, client, protocol::Explanation{status(true), std::move(*found)});
  }
  clients_.insert(client);
  leader_->on_request(client, request, permit, answer);
}

void Replica::on_client_closed(ClientId client) {
  if (clients_.erase(client) > 0) leader_->on_client_closed(client);
}

Duration Replica::poll_consensus() {
  const Duration wake = consensus_->poll(monotonic());
  step_down_if_deposed();
  return wake;
}

Duration Replica::poll(Time heard) {
  log_.poll();
  if (!halted_ && log_.failure()) halt(*log_.failure());
  if (halted_) return forever;
  Duration wake = poll_consensus();
  Duration wait = forever;
  if (!leader_ && consensus_->accepts_proposals() && take_over()) wait = {};
  const Duration began = leader_ ? monotonic() : forever;
  if (leader_) {
    // What is already committed goes out before new work is started.
    leader_->release();
    leader_->work(heard);
    wake = poll_consensus();
  }
  if (leader_) {
    wait = leader_->release();
    if (!serving_ && leader_->serving()) observer_.serving(spec_, serving_ = true);
    if (leader_->failure()) {
      halt(std::string{*leader_->failure()});
    } else if (leader_->wants_replay()) {
      step_down();
      wait = {};
    }
  }
  if (halted_) return forever;
  const Duration now = monotonic();
  if (now > began) allow_for_slow_call(now - began);
  if (now >= housekeeping_at_) keep_house(now);
  if (trim_as_of_) trim();
  if (!leader_ && suspects_leader_at() > now) wake = std::min(wake, suspects_leader_at());
  return std::min(wait, std::max(std::min(wake, housekeeping_at_), now) - now);
}

// Whoever took over meanwhile is now in the same slow call. Deposing it too would go on for ever.
void Replica::allow_for_slow_call(Duration lasted) {
  const Duration timeout = election_timeout(spec_);
  if (lasted > timeout) consensus_->be_patient(std::min<Duration>(3 * timeout + lasted / 4, 3s));
}

// A takeover that was cut short has replayed entries that may since have been replaced.
bool Replica::fits_log(const Replayer& replayer) const {
  const Index fed = replayer.next() - 1;
  if (replayer.next() < log_.first()) return false;
  return !replayer.last_term() || (fed <= log_.last() && log_.term_at(fed) == replayer.last_term());
}

bool Replica::replay_through(Index last) {
  if (replayer_ && !fits_log(*replayer_)) replayer_.reset();
  try {
    if (!replayer_) {
      const Round* round = rounds_.latest(log_);
      if (round == nullptr || round->replay_from() < log_.first()) return false;
      replayer_ = std::make_unique<Replayer>(spec_, catalog_, shelf_, *round, barred_);
      replayer_made_at_ = log_.last();
    }
    const Duration began = monotonic();
    for (std::size_t bytes = 0; replayer_->next() <= last;) {
      if (bytes >= replay_bytes_per_poll || monotonic() - began >= replay_slice) return true;
      const std::optional<storage::Entry> entry = log_.read(replayer_->next());
      if (!entry) break;
      if (!replayer_->can_use(*entry)) {
        replayer_.reset();
        break;
      }
      replayer_->feed(*entry);
      bytes += entry->payload->size();
      if (honour_releases(entry->index)) {
        replayer_.reset();
        return true;
      }
    }
  } catch (const std::exception& error) {
    halt(fmt::format("entry {} of its log cannot be replayed: {}",
                     replayer_ ? replayer_->next() : log_.last(), error.what()));
  }
  return false;
}

Duration Replica::suspects_leader_at() const { return heard_leader_at_ + 2 * heartbeat_of(spec_); }

bool Replica::honour_releases(Index index) {
  bool afresh = false;
  for (const std::uint32_t federate : replayer_->released()) {
    const auto bar = barred_at_.find(federate);
    if (bar == barred_at_.end()) {
      afresh |= index > replayer_made_at_;
    } else if (index > bar->second) {
      barred_at_.erase(bar);
      barred_.erase(federate);
      observer_.unbarred(spec_, federate);
      afresh = true;
    }
  }
  return afresh;
}

void Replica::bar(std::uint32_t federate, std::string reason) {
  if (leader_) leader_->quarantine(federate, reason);
  if (replayer_ && !replayer_->state().broken.contains(federate)) replayer_.reset();
  barred_[federate] = std::move(reason);
  barred_at_[federate] = log_.last();
}

bool Replica::has_joined() const {
  const replication::Role role = consensus_->status().role;
  return !halted_ && role != replication::Role::recovering && role != replication::Role::halted;
}

void Replica::set_hurried(bool hurried) {
  hurried_ = hurried;
  // A shard that can fail over keeps both followers current.
  consensus_->set_hurried(leader_ ? spec_.pinned && is_far_behind() : hurried);
}

bool Replica::catch_up(Time heard) {
  if (!leader_) return stand_by();
  const Duration began = monotonic();
  const bool worked = leader_->catch_up(heard);
  allow_for_slow_call(monotonic() - began);
  return worked;
}

bool Replica::feed_lagging_copies() {
  const bool fed = !halted_ && consensus_->catch_up(monotonic());
  step_down_if_deposed();
  return fed;
}

bool Replica::stand_by() {
  if (halted_ || consensus_->leading()) return false;

  const Duration now = monotonic();
  // A leader with no entry yet is still replaying. If that outlasts its term, the next must not start afresh.
  const bool unserved = log_.term_at(log_.last()) < consensus_->term();
  if ((now >= suspects_leader_at() || unserved) && !spec_.pinned) stand_by_until_ = now + stay_ready_for;
  // The planned leader gets the shard back as soon as it is ready, so it replays unless it has enough to do.
  const bool planned = self_ == spec_.copies.front();
  const bool wants_it_back = planned && (!hurried_ || spec_.pinned);
  if (!wants_it_back && now >= stand_by_until_ && !consensus_->is_heir()) {
    replayer_.reset();
    consensus_->set_ready_to_lead(!planned);
    consensus_->set_cold(true);
    return false;
  }
  const bool more = replay_through(consensus_->committed());
  const bool ready = replayer_ && replayer_->next() + ready_within > consensus_->committed();
  consensus_->set_ready_to_lead(ready || consensus_->is_heir());
  consensus_->set_cold(!replayer_ || more);
  return more;
}

bool Replica::take_over() {
  leader_term_ = consensus_->term();
  if (replay_through(log_.last())) return true;
  if (halted_ || !replayer_ || replayer_->next() <= log_.last()) return false;
  const Round* round = rounds_.latest(log_);
  if (round == nullptr) return false;
  const Seat seat{spec_,       self_.node, options_, clock_.started(), log_,     trimmer_,
                  *consensus_, clock_,     network_, observer_,        counters_};
  leader_ = std::make_unique<Leader>(seat, std::move(replayer_), *round);
  for (const auto& [federate, lag] : lags_) leader_->set_lag(federate, lag);
  if (retiring_ && !can_hand_over()) leader_->wind_down();
  return true;
}

void Replica::step_down_if_deposed() {
  if (leader_ && (!consensus_->leading() || consensus_->term() != leader_term_)) step_down();
}

void Replica::step_down() {
  leader_.reset();
  consensus_->set_ready_to_lead(false);
  if (std::exchange(serving_, false)) observer_.serving(spec_, false);
  for (const ClientId client : std::exchange(clients_, {}))
    reply(network_, client, protocol::NotLeader{status().leader});
}

// The other copies may have skipped those entries too, and be waiting to borrow their records.
bool Replica::has_kept_incidents() {
  if (log_.last() < log_.first()) return true;
  const std::optional<storage::Entry> last = log_.read(log_.last());
  if (!last) return false;
  ByteView batch = *last->payload;
  last_round_ = std::min(history::take_header(batch).round, log_.last());
  return last_round_ < log_.first() || incidents_.needed_from() > last_round_;
}

void Replica::halt(const std::string& reason) {
  halted_ = reason;
  step_down();
  replayer_.reset();
  observer_.halted(spec_, reason);
}

void Replica::trim() {
  const Round* round = lasting_rounds_.as_of(log_, *trim_as_of_);
  if (round == nullptr) return;
  trim_as_of_.reset();
  // Starting again from newer snapshots is quicker than replaying up to them.
  if (replayer_ && replayer_->next() < round->replay_from()) replayer_.reset();
  trimmer_.trim(*round, incidents_.needed_from(), clock_.local());
}

void Replica::keep_house(Duration now) {
  housekeeping_at_ = now + housekeeping_period;
  // A later entry can still be lost, and the one before it may need an older round.
  trim_as_of_ = std::min(consensus_->committed(), log_.synced());
  // With other copies this can end, when an operator vouches for one of them.
  const replication::Status copy = consensus_->status();
  if (!std::exchange(stalled_, copy.role == replication::Role::halted) && stalled_) {
    if (spec_.copies.size() == 1) return halt(copy.detail);
    observer_.warn(spec_, copy.detail);
  }
  if (serving_) leader_->apply_quota();
  if (!std::exchange(disk_full_, log_.disk_full()) && disk_full_)
    observer_.warn(spec_, "its disk is full, so this copy saves nothing more until there is room");
  if (!std::exchange(at_quota_, trimmer_.at_quota()) && at_quota_)
    observer_.warn(spec_,
                   trimmer_.describe_quota() + ", so new ingress is refused; nothing saved is dropped");
}

protocol::ShardStatus Replica::status(bool brief) const {
  constexpr std::array roles{"recovering", "follower", "candidate", "leader", "halted"};
  const replication::Status copy = consensus_->status();
  const std::optional<replication::CopyId> leader = consensus_->leader();
  protocol::ShardStatus status{.role = halted_ ? roles.back() : roles.at(static_cast<std::size_t>(copy.role)),
                               .detail = halted_.value_or(copy.detail),
                               .leader = leader && !halted_ ? spec_.copies[*leader].node : none,
                               .term = consensus_->term(),
                               .committed = consensus_->committed(),
                               .current_copies = copy.current_copies,
                               .stored_bytes = log_.stored_bytes()};
  status.clock = {clock_.watch().bearing(), clock_.watch().alarms(), clock_.watch().is_far_off()};
  status.serving = leader_ && leader_->serving();
  status.quota_bytes = trimmer_.quota();
  status.disk_full = log_.disk_full();
  for (const replication::CopyId behind : copy.behind) status.behind.push_back(spec_.copies[behind].node);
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

bool Replica::can_hand_over() const { return !spec_.pinned && consensus_->status().current_copies > 1; }

bool Replica::retired() const {
  if (halted_ || !consensus_->leading()) return true;
  return !can_hand_over() && (!leader_ || leader_->settled());
}

}  // namespace tw::shard
