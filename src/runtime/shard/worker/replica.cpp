#include "shard/worker/replica.hpp"

#include <algorithm>

#include "base/code_advice.hpp"
#include "base/error.hpp"
#include "replication/disk_state.hpp"
#include "replication/messages.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

/// Bulk shards may run long reactions on the thread that sends their heartbeats.
Duration election_timeout(const ShardSpec& spec) { return spec.realtime ? 45ms : 500ms; }

std::string describe_lack(CodeId code) {
  return fmt::format("it cannot lead without the code {}, which the shard's last steps need. {}",
                     code_name(code), how_to_supply(code, "this node"));
}

}  // namespace

Replica::Replica(const ShardSpec& spec, WorkerAddress self, const ReplicaOptions& options,
                 const abi::Catalog& catalog, Shelf& shelf, storage::Log& log, HostClock& clock,
                 Pressure& pressure, Network& network, StopLine& stop_line, Presence& presence,
                 Observer& observer)
    : spec_(spec),
      self_(self),
      options_(options),
      log_(log),
      clock_(clock),
      pressure_(pressure),
      network_(network),
      stop_line_(stop_line),
      observer_(observer),
      long_work_(presence, clock.source(), spec.heartbeat()),
      consensus_(make_consensus()),
      roll_(spec, self, options.codes, network),
      shelf_(shelf),
      room_(spec.retention, log, shelf_, *consensus_),
      rebuilder_(spec, catalog, options.codes, shelf_, log, clock.source(), observer),
      standby_(spec, self, log, *consensus_, rebuilder_, monotonic()),
      housekeeper_(spec, log, room_, options.bookmarks, clock, observer),
      mender_(spec, self, log, network, observer),
      incidents_(spec, self, options.incidents, log, clock, network, observer) {}

std::unique_ptr<replication::Consensus> Replica::make_consensus() {
  invariant(copy_at(self_) != none, "a worker was given a shard that has no copy on it");
  replication::Settings settings{.self = copy_at(self_),
                                 .copies = static_cast<std::uint32_t>(spec_.copies.size()),
                                 .pinned = spec_.pinned,
                                 .origin = options_.origin,
                                 .heartbeat = spec_.heartbeat(),
                                 .election_timeout = election_timeout(spec_),
                                 .seed = options_.seed,
                                 .names = options_.node_names,
                                 .started = options_.process_started,
                                 .uses_spare_time = true,
                                 .fails_over_quickly = spec_.realtime && !spec_.pinned};
  settings.may_drop_log = [this] { return has_kept_incidents(); };
  settings.before_handover = [this] {
    if (leader_) leader_->part();
  };
  return replication::make_consensus(settings, log_, std::bind_front(&Replica::send_to_copy, this),
                                     monotonic());
}

replication::CopyId Replica::copy_at(WorkerAddress address) const {
  const auto found = std::ranges::find(spec_.copies, address);
  return found == spec_.copies.end() ? none : static_cast<replication::CopyId>(found - spec_.copies.begin());
}

void Replica::pack_for_copy(ByteView head) {
  const auto kind =
      replication::is_sign_of_life(head) ? Envelope::Kind::sign_of_life : Envelope::Kind::consensus;
  frame_.clear();
  Envelope{kind, spec_.id, spec_.id}.pack(frame_);
  append(frame_, head);
}

void Replica::add_signs(std::vector<Sign>& signs, Duration repeat_for) {
  if (!takes_part()) return;
  // A shard that has no long work of its own is better off on another node, where it would start at once.
  if (consensus_->leading() && repeat_for > Duration{}) {
    repeat_for = std::min(repeat_for, long_work_.allowance());
    if (repeat_for == Duration{}) return;
  }
  consensus_->write_signs_of_life([&](replication::CopyId to, ByteView head, const SharedBytes& /*body*/) {
    pack_for_copy(head);
    signs.push_back({spec_.copies[to], frame_, repeat_for});
  });
}

void Replica::send_to_copy(replication::CopyId to, ByteView head, const SharedBytes& body) {
  pack_for_copy(head);
  counters_.copy_bytes += frame_.size() + (body ? body->size() : 0);
  network_.send(spec_.copies[to], frame_, body);
}

void Replica::on_peer_frame(WorkerAddress from, const Envelope& envelope, ByteView message) {
  if (halted_) return;
  if (envelope.between_shards()) {
    if (leader_) leader_->on_link_frame(from, envelope, message);
    return;
  }
  if (envelope.kind == Envelope::Kind::stop_question) {
    const auto question = from_bytes<StopQuestion>(message);
    if (leader_) leader_->on_stop_question(from, question);
    return;
  }
  if (envelope.kind == Envelope::Kind::claim) {
    if (leader_) leader_->on_claim(from, envelope.from, from_bytes<ClaimRequest>(message));
    return;
  }
  if (envelope.kind == Envelope::Kind::claims) {
    if (is_claiming_) options_.claimant->learn(from_bytes<Claims>(message));
    return;
  }
  const replication::CopyId copy = copy_at(from);
  if (copy == none || from == self_) throw DecodeError("the sender holds no other copy of that shard");
  if (envelope.kind == Envelope::Kind::borrow || envelope.kind == Envelope::Kind::lent)
    return incidents_.on_peer_frame(from, envelope.kind, message);
  if (envelope.kind == Envelope::Kind::entries_wanted || envelope.kind == Envelope::Kind::entries_given) {
    // One that has restarted may be waiting for the very entries that the other cannot read.
    const bool has_log =
        replication::disk_state_at_start(options_.origin, log_) != replication::DiskState::blank;
    return mender_.on_peer_frame(from, envelope.kind, message, {has_log, consensus_->status().vouched},
                                 monotonic());
  }
  if (mender_.is_in_doubt()) return;
  if (envelope.kind == Envelope::Kind::code) {
    roll_.on_report(from, from_bytes<CodeReport>(message), monotonic());
    return review_reluctance();
  }
  if (envelope.kind == Envelope::Kind::recall) {
    const Recalled found = answer(from_bytes<Recall>(message), spec_, log_, consensus_->committed());
    return network_.send(from, to_other_copy(Envelope::Kind::recalled, spec_.id, found), nullptr);
  }
  if (envelope.kind == Envelope::Kind::recalled) {
    if (serving_) leader_->on_recalled(from, from_bytes<Recalled>(message));
    return;
  }
  const Duration now = monotonic();
  long_work_.handle_entry(message.size(), [&] { consensus_->receive(copy, message, now); });
  if (consensus_->leader() == copy) standby_.on_leader_heard(now);
  step_down_if_deposed();
}

void Replica::on_peer_connected(WorkerAddress peer) {
  if (leader_) leader_->on_reconnect(peer);
  if (!halted_) roll_.on_connected(peer);
}

void Replica::on_peer_lost(WorkerAddress peer) {
  const replication::CopyId copy = copy_at(peer);
  if (halted_ || peer == self_ || copy == none) return;
  if (consensus_->leader() == copy) standby_.on_leader_suspected(monotonic());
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
  if (const auto* asked = std::get_if<protocol::GetStatus>(&request)) {
    if (asked->stopping && permit.operates && leader_) leader_->attend_stop();
    return reply(network_, client, permit.censor(status(asked->brief || !permit.operates)));
  }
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
  if (mender_.is_in_doubt()) {
    const Duration now = monotonic();
    return mender_.poll(now, 0) - now;
  }
  // This copy may have lost the lead while such a call ran, and must not run it again when it next leads.
  for (auto& [federate, failure] : rebuilder_.take_interrupted()) bar(federate, std::move(failure));
  Duration wait = is_claiming_ ? pursue_claim() : forever;
  Duration wake = poll_consensus();
  if (!leader_ && consensus_->accepts_proposals() && clock_check_.passes() && take_over()) wait = {};
  if (clock_check_.is_waiting()) wait = 10ms;
  const Duration began = leader_ ? monotonic() : forever;
  if (leader_) {
    // What is already committed goes out before new work is started.
    leader_->release();
    leader_->work(heard);
    wake = poll_consensus();
    if (!leader_) wait = {};
  }
  if (leader_) {
    if (retiring_ && !can_hand_over()) leader_->wind_down();  // Its heirs may have left since.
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
  if (now >= housekeeper_.due_at()) {
    keep_house(now);
    if (leader_) wait = std::min(wait, leader_->release());  // That may have let it go on.
  }
  housekeeper_.trim(incidents_, rebuilder_);
  wake = std::min(wake, mender_.poll(now, housekeeper_.needed_from()));
  if (!leader_ && standby_.suspects_leader_at() > now) wake = std::min(wake, standby_.suspects_leader_at());
  return std::min(wait, std::max(std::min(wake, housekeeper_.due_at()), now) - now);
}

// Whoever took over meanwhile is now in the same slow call. Deposing it too would go on for ever.
void Replica::allow_for_slow_call(Duration lasted) {
  const Duration timeout = election_timeout(spec_);
  if (lasted > timeout) consensus_->be_patient(std::min<Duration>(3 * timeout + lasted / 4, 3s));
}

void Replica::bar(std::uint32_t federate, order::Failure failure) {
  if (leader_) leader_->quarantine(federate, failure);
  rebuilder_.bar(federate, std::move(failure));
}

bool Replica::has_joined() const {
  const replication::Role role = consensus_->status().role;
  return takes_part() && role != replication::Role::recovering && role != replication::Role::halted;
}

void Replica::set_hurried(bool hurried) {
  standby_.set_hurried(hurried);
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
  const bool fed = takes_part() && consensus_->catch_up(monotonic());
  step_down_if_deposed();
  return fed;
}

bool Replica::stand_by() {
  if (!takes_part() || consensus_->leading()) return false;
  bool more = false;
  long_work_.replay([&] { more = standby_.poll(monotonic()); });
  if (rebuilder_.failure()) halt(*rebuilder_.failure());
  review_reluctance();
  return more;
}

Duration Replica::pursue_claim() {
  Claimant& claimant = *options_.claimant;
  is_claiming_ = !claimant.is_settled();
  // The shard with the table cannot wait for itself, so its copies are judged as they take over.
  lacks_names_ = keeps_claims() ? !claimant.objections().empty() : !claimant.may_run(spec_);
  review_reluctance();
  return is_claiming_ ? send_claim(claimant, spec_.id, options_.stop_plan, network_, monotonic()) : forever;
}

bool Replica::take_over() {
  if (lacks_names_) return false;
  leader_term_ = consensus_->term();
  if (dropped_ && order::memory_suspect) return false;  // The next process goes on.
  bool more = false;
  long_work_.replay([&] { more = rebuilder_.prepare_to_lead(); });
  if (more) return true;
  if (rebuilder_.failure()) halt(*rebuilder_.failure());
  if (rebuilder_.lacking_code()) {
    if (!roll_.lacking()) keep_code(monotonic());
    return false;
  }
  review_reluctance();
  std::optional<Rebuilder::Rebuilt> rebuilt = rebuilder_.finish();
  if (!rebuilt) return false;
  std::optional<history::Claim> claim{std::in_place};
  if (is_claiming_ && keeps_claims()) claim = options_.claimant->judge(rebuilt->replayer->tables().claims);
  if (!claim) return true;
  clock_check_.keep_up_with(rebuilt->replayer->state());
  const Seat seat{
      spec_,       self_.node, options_, clock_.started(), log_,     room_,     housekeeper_.trimmer(),
      *consensus_, roll_,      clock_,   pressure_,        network_, observer_, counters_,
      stop_line_,  long_work_};
  leader_ = std::make_unique<Leader>(seat, std::move(rebuilt->replayer), rebuilt->round, *claim);
  if (std::exchange(dropped_, std::nullopt) == order::StateLog::Obstacle::size)
    leader_->save_each_step_for(10s);
  keep_code(monotonic());
  for (const auto& [federate, lag] : lags_) leader_->set_lag(federate, lag);
  if (retiring_ && !can_hand_over()) leader_->wind_down();
  return true;
}

void Replica::step_down_if_deposed() {
  if (leader_ && (!consensus_->leading() || consensus_->term() != leader_term_ || leader_->dropped()))
    step_down();
}

void Replica::step_down() {
  if (leader_) dropped_ = leader_->dropped();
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
  rebuilder_.abandon();
  observer_.halted(spec_, reason);
}

std::optional<CodeId> Replica::lacking_code() const {
  if (leader_) return std::nullopt;
  return roll_.lacking() ? roll_.lacking() : rebuilder_.lacking_code();
}

void Replica::keep_code(Duration now) {
  // An operator may have brought it meanwhile.
  const std::optional<CodeId> wanted = rebuilder_.lacking_code();
  if (wanted && options_.codes->find(*wanted) != nullptr) rebuilder_.abandon();
  if (leader_) {
    roll_.poll(leader_->needed_code(), now);
  } else {
    roll_.poll(wanted && consensus_->leading() ? std::optional{std::vector{*wanted}} : std::nullopt, now);
  }
  review_reluctance();
  const std::optional<CodeId> lacking = lacking_code();
  if (std::exchange(lack_told_, lacking) != lacking && lacking)
    observer_.warn(spec_, describe_lack(*lacking));
}

void Replica::set_drained(bool drained) {
  drained_ = drained;
  review_reluctance();
}

void Replica::keep_house(Duration now) {
  keep_code(now);
  housekeeper_.inspect(now, consensus_->committed());
  mender_.scrub();
  incidents_.scrub();
  const replication::Status copy = consensus_->status();
  if (copy.wants_refill) log_.repairs()->give_up(copy.detail);
  // With other copies this can end, when an operator vouches for one of them.
  if (!std::exchange(stalled_, copy.role == replication::Role::halted) && stalled_) {
    if (copy.superseded) observer_.superseded(spec_, copy.by_earlier);
    if (spec_.copies.size() == 1 || copy.superseded) return halt(copy.detail);
    observer_.warn(spec_, copy.detail);
  }
  if (!serving_) return;
  leader_->review_stop();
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
                               .stored_bytes = room_.used()};
  status.clock = {clock_.watch().bearing(), clock_.watch().alarms(), clock_.watch().is_far_off()};
  if (clock_check_.is_waiting())
    status.detail = "its clock is far ahead of its log, and no peer bears that out";
  status.code = {roll_.started_with(), lacking_code()};
  if (status.code.lacking && !halted_) status.detail = describe_lack(*status.code.lacking);
  status.serving = leader_ && leader_->serving();
  status.quota_bytes = room_.quota();
  status.disk_full = log_.disk_full();
  status.damage = mender_.describe_damage();
  status.borrows_incidents = incidents_.is_borrowing();
  status.incident_failure = incidents_.failure();
  if (!halted_ && lacks_names_) {
    status.role = roles.front();
    status.detail = fmt::format("it cannot lead until shard {} has recorded its code's new enumerators",
                                options_.stop_plan.decider);
  }
  if (!halted_ && mender_.is_in_doubt()) {
    status.role = roles.front();
    status.detail =
        "its log is damaged, and it waits for the other copies to mend or refill it. If one of those is "
        "damaged or empty, start the third with --vouch";
  }
  for (const replication::CopyId behind : copy.behind) status.behind.push_back(spec_.copies[behind].node);
  if (leader_) leader_->describe(status, brief);
  if (status.code.refusal.empty()) status.code.refusal = rebuilder_.refusal().value_or(roll_.refusal());
  return status;
}

void Replica::set_lag(std::uint32_t federate, Duration lag) {
  lags_[federate] = lag;
  if (leader_) leader_->set_lag(federate, lag);
}

void Replica::retire() {
  retiring_ = true;
  if (!halted_) keep_code(monotonic());  // The next leader must not try code that has just crashed here.
  consensus_->retire();
  if (leader_ && !can_hand_over()) leader_->wind_down();
}

bool Replica::can_hand_over() const { return !spec_.pinned && consensus_->status().has_current_follower; }

bool Replica::retired() const {
  if (halted_) return true;
  if (consensus_->leading()) return !can_hand_over() && (!leader_ || leader_->has_wound_down());
  // With no successor, this log may be the only one that says how far the sinks have got.
  const bool led_last = leader_term_ != 0 && leader_term_ == consensus_->term();
  return !led_last || !takes_part() || log_.disk_full() || log_.synced() >= log_.last();
}

}  // namespace tw::shard
