#include "shard/lead/leader.hpp"

#include "base/error.hpp"
#include "base/overloaded.hpp"
#include "shard/serve/explain.hpp"
#include "shard/serve/owed_work.hpp"

namespace tw::shard {
namespace {

Duration until(Duration at, Duration from) { return at == forever ? forever : std::max(at, from) - from; }

/// Opens the first batch before the engine, which may write as it starts.
history::Writer& first_batch(CommitGate& gate, const LeaderContext& context, Replayer& replayed, Time now) {
  gate.batch().clock(now);
  gate.batch().note(history::Resume{context.copy.self.node, context.consensus.term(),
                                    context.copy.clock.started(), context.consensus.why_leading()});
  settle_lease(replayed.state(), replayed.tables(), context.consensus.may_lack_held());
  settle_code(replayed.state(), replayed.tables(), context.consensus.may_lack_held(), gate.batch());
  return gate.batch();
}

}  // namespace

Leader::Leader(const LeaderContext& context, std::shared_ptr<Replayer> replayed, const Round& round)
    : context_(context),
      replayed_(std::move(replayed)),
      epoch_(context.copy.log.last() + 1),
      gate_(context.consensus, context.copy.log.last(), round, state_),
      engine_(state_, first_batch(gate_, context, *replayed_, context.copy.clock.local()),
              context.copy.clock.local()),
      parts_(context.copy, tables_, engine_, gate_),
      lease_keeper_(parts_, engine_, gate_, tables_.lease, state_.members),
      code_keeper_(parts_, engine_, state_, tables_, context.code_tracker, context.copy.clock.source()),
      clock_log_(parts_, engine_, context.copy.clock),
      hold_watch_(engine_),
      links_(parts_, engine_, tables_, context.consensus.term(), epoch_, clock_log_, context.counters,
             [this](std::string reason) { failure_ = std::move(reason); }),
      credit_(parts_, engine_, links_, context.trimmer),
      ingress_(parts_, engine_, tables_),
      admission_(parts_, credit_, ingress_),
      subscriptions_(parts_, tables_.subscribers, state_.channels, context.copy.self.node, context.trimmer),
      flush_(parts_, subscriptions_),
      sinks_(parts_, tables_.sinks_done, context.copy.clock),
      snapshotter_(parts_, gate_, *replayed_, context.copy.options.long_work,
                   context.copy.options.snapshot_interval, monotonic()),
      stops_(parts_, engine_, context.copy.options, context.copy.clock.started(), context.log_predates_start),
      runner_(parts_, engine_, context.copy.clock, clock_log_, credit_, admission_, stops_) {
  engine_.gather_alarms(flush_time(context.copy.spec));
  seal();
}

bool Leader::may_log() const {
  return !winding_down_ && !wants_replay_ && context_.consensus.accepts_proposals() && credit_.has_room();
}

bool Leader::work_in_background(Background kind, Time heard, const Quantum& quantum) {
  if (kind == Background::overdue_steps) return runner_.run_overdue(read_through(heard), quantum, may_log());
  if (kind == Background::new_code) return may_log() && code_keeper_.move_some(quantum);
  if (!serving() || failure_) return false;
  if (kind == Background::lagging_subscribers) return subscriptions_.catch_up(quantum);
  if (kind == Background::link_backlog) return links_.exports().catch_up(context_.copy.log, quantum);
  return kind == Background::overtaken_messages &&
         links_.exports().repay(context_.copy.log, quantum, monotonic());
}

void Leader::work(Time heard, const Quantum& quantum) {
  runner_.read_clock();
  const Duration began = monotonic();
  credit_.review(began);
  take_unread_parcels();
  reading_since_ = forever;
  heard_ = heard;
  runner_.run_live(read_through(heard), quantum, may_log());
  const Duration now = monotonic();
  snapshotter_.count_work(now - began);
  credit_.note_live_work(has_live_work(), engine_.now());
  const bool saves = may_log() && !(credit_.is_abandoned() && snapshotter_.covers_everything());
  snapshot_at_ =
      saves ? snapshotter_.poll(new_quantum(), engine_.reached_stop() || stops_.is_overdue(), now) : forever;
}

void Leader::seal() {
  const Duration now = monotonic();
  if (!context_.consensus.accepts_proposals()) return;
  if (!wants_replay_) hold_watch_.look(may_log());
  flush_.count_work(runner_.take_time_worked());
  if (now < flush_.due_at(runner_.has_work())) return;
  // A released federate's tardy messages are still to come.
  if (!wants_replay_) lease_keeper_.update(stops_.planned_for(), engine_.is_far_behind());
  const bool subscribed = flush_.has_news_for_subscribers();
  flush_.seal(now);
  const std::size_t bytes =
      gate_.seal(engine_.frontiers().take_news(), engine_.now(), engine_.furthest().time, subscribed);
  stops_.sealed();
  links_.sealed(gate_.sealed());
  snapshotter_.count_logged(bytes);
  context_.counters.logged_bytes += bytes;
  context_.counters.batches += bytes > 0 ? 1 : 0;
}

// A large entry would take a long turn of every thread that copies, sends or reads it.
void Leader::seal_if_full() {
  if (gate_.batch().size() >= full_batch_bytes) seal();
}

Duration Leader::release() {
  links_.exports().set_committed(context_.consensus.committed());
  while (std::optional<CommitGate::Cleared> cleared = gate_.take_cleared(engine_.now())) {
    if (cleared->batch) {
      links_.exports().release(cleared->index, cleared->batch, gate_.dependence());
      sinks_.cleared(cleared->index, cleared->batch);
    }
    links_.exports().release(cleared->news, gate_.dependence());
  }
  // What was committed may let the snapshotter go on.
  if (gate_.run_committed()) snapshot_at_ = Duration::min();
  const Duration now = monotonic();
  Duration wake = failure_ ? forever : links_.poll(serving(), new_quantum(), now);
  if (serving() && !failure_) {
    wake =
        std::min({wake, sinks_.poll(now), subscriptions_.poll(new_quantum(), now, stops_.stopped_after())});
  }
  if (context_.consensus.accepts_proposals() && (gate_.has_unsealed() || engine_.frontiers().has_news())) {
    wake = std::min(wake, flush_.due_at(runner_.has_work()));
  }
  if (!unread_.empty() && !may_be_handing_over()) return {};
  if (!may_log()) {
    // A handover may have begun since this turn's work, and the next turn may be far off.
    runner_.hold();
    return until(wake, now);
  }
  const Time next = runner_.wake_at();
  if (next == Time::min()) return {};
  wake = std::min({wake, credit_.review_at(), snapshot_at_});
  return std::min(until(wake, now), until(next, context_.copy.clock.local()));
}

Duration Leader::idle_time(Time now) {
  // A backlog goes on as soon as a commit makes room.
  if (!may_log() || engine_.has_overdue()) return {};
  const Duration idle = until(flush_.idle_until(), now);
  if (idle == Duration{} || gate_.batch().empty()) return idle;
  // The pace is in the shard's time, which is slow while it slews.
  return std::min(idle, until(flush_.due_at(runner_.has_work()), monotonic()));
}

Duration Leader::until_due(Time now) { return until(engine_.next_wake(), now); }

// Frames come in any number, and a flood of old messages must not keep the heir waiting for a word.
bool Leader::may_read_parcels() {
  const Duration now = monotonic();
  reading_since_ = std::min(reading_since_, now);
  return now - reading_since_ < history::hold_tolerance / 4;
}

void Leader::on_link_frame(WorkerAddress from, const Envelope& envelope, ByteView message) {
  if (failure_ || wants_replay_) return;
  runner_.read_clock();
  if (envelope.kind == Envelope::Kind::parcel &&
      (may_be_handing_over() || !unread_.empty() || !may_read_parcels()))
    return unread_.push_back({from, envelope, copy_of(message), heard_});
  if (may_log()) clock_log_.update();
  links_.receive(from, envelope, message, monotonic());
  seal_if_full();
}

// What it took in now would never be logged, and would keep it from going on as the heir.
bool Leader::may_be_handing_over() const {
  return !context_.consensus.accepts_proposals() && has_proposed_all() &&
         runner_.held_for() < parts_.spec.heartbeat();
}

void Leader::take_unread_parcels() {
  if (unread_.empty() || may_be_handing_over()) return;
  for (; !unread_.empty() && may_read_parcels(); unread_.pop_front()) {
    const Parcel& parcel = unread_.front();
    runner_.read_clock();
    try {
      links_.receive(parcel.from, parcel.envelope, parcel.message, monotonic());
    } catch (const DecodeError&) {
      links_.reconnected(parcel.from, monotonic());
    }
    seal_if_full();
  }
}

std::optional<Index> Leader::state_as_of() const {
  const bool is_sound = !failure_ && !wants_replay_ && state_.broken.empty() && state_.quarantined.empty();
  return is_sound && has_proposed_all() ? std::optional{gate_.sealed()} : std::nullopt;
}

void Leader::on_request(ClientId client, const protocol::Request& request, const protocol::Permit& permit,
                        std::function<void()> answer) {
  // This engine still holds a released federate back, so it must judge nothing more. The client is told to
  // ask again when the next leader takes over.
  if (wants_replay_) return;
  runner_.read_clock();
  credit_.review(monotonic());
  std::visit(
      Overloaded{[&](const SessionRequest auto&) {
                   admission_.on_request(client, request, permit, !may_be_handing_over());
                   seal_if_full();
                 },
                 [&](const protocol::Subscribe& subscribe) { subscriptions_.subscribe(client, subscribe); },
                 [&](const protocol::Acknowledge& ack) { subscriptions_.acknowledge(client, ack.cursor); },
                 [&](const auto& /*one that the router answers*/) { answer(); },
                 [&](const protocol::StopAt& stop) {
                   stops_.propose(stop);
                   gate_.after_commit(std::move(answer));
                 },
                 [&](const protocol::ConfirmStatus&) {
                   stops_.attend();
                   parts_.after_fresh_commit(std::move(answer));
                 },
                 [&](const protocol::Release& release) {
                   release_federate(client, release.federate, std::move(answer));
                 }},
      request);
}

void Leader::release_federate(ClientId client, std::uint32_t federate, std::function<void()> answer) {
  if (state_.quarantined.erase(federate) == 0) {
    return parts_.reply_after_commit(client, protocol::Refused{.reason = "that federate is not quarantined"});
  }
  engine_.note(history::Release{federate});
  gate_.after_commit(std::move(answer));
  wants_replay_ = true;
}

void Leader::log_move(const history::Move& move) {
  runner_.read_clock();
  tables_.roster = move.roster;
  parts_.note(move);
  parts_.after_commit([this, roster = move.roster] { committed_roster_ = roster; });
}

void Leader::quarantine(std::uint32_t federate, const std::string& reason) {
  const order::Member& member = state_.members[federate];
  if (!member.quarantined) engine_.quarantine(federate, member.floor, reason);
}

void Leader::on_client_closed(ClientId client) {
  admission_.forget(client);
  subscriptions_.forget(client);
}

protocol::Hold Leader::hold() const {
  using protocol::Hold;
  if (credit_.pauses()) return Hold::quota;
  if (!credit_.has_room()) return Hold::uncommitted;
  if (!may_log()) return Hold::handover;
  return engine_.is_far_behind() ? Hold::catching_up : Hold::free;
}

void Leader::describe(protocol::ShardStatus& status, bool brief) const {
  status.now = context_.copy.clock.local();
  status.hold = hold();
  status.code.running = running_code();
  status.code.refusal = code_keeper_.refusal();
  status.code.moving = code_keeper_.moving();
  status.window_cut = context_.trimmer.window_cut();
  describe_progress(parts_, links_, monotonic(), status);
  if (brief) return;
  const std::optional<Index> last = stops_.stopped_after();
  status.drained = last && snapshotter_.covers_everything() && tables_.sinks_done >= *last &&
                   links_.exports().delivered(*last) && subscriptions_.sent(*last);
  describe_federates(parts_, status);
  review_owed_work(parts_, sinks_, status);
}

std::optional<protocol::FederateStatus> Leader::explain(const protocol::Explain& asked) {
  runner_.read_clock();
  return shard::explain(parts_, links_, asked);
}

}  // namespace tw::shard
