#include "shard/lead/leader.hpp"

#include "base/error.hpp"
#include "base/overloaded.hpp"
#include "shard/serve/explain.hpp"
#include "shard/serve/owed_work.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

// One call of `work` ends at the first of these, so that sockets are read and heartbeats sent in time.
constexpr Duration usual_slice = 1ms;
constexpr Duration pressed_slice = 150us;
constexpr int runs_per_slice = 4'096;

/// For a process that has just started to get its links and clients.
constexpr Duration time_to_connect = 500ms;

constexpr std::size_t max_uncommitted_bytes = std::size_t{64} << 20U;
constexpr std::size_t backlogs_in_status = 8;

Duration until(Duration at, Duration from) { return at == forever ? forever : std::max(at, from) - from; }

/// Opens the first batch before the engine, which may write as it starts.
history::Writer& first_batch(CommitGate& gate, const Seat& seat, Replayer& replayed,
                             const history::Claim& claim, Time now) {
  gate.batch().clock(now);
  gate.batch().note(history::Resume{seat.node, seat.consensus.term(), seat.started, true});
  if (seat.spec.id == seat.options.stop_plan.decider)
    log_claim(claim, replayed.tables(), gate, seat.options.claimant);
  settle_code(replayed.state(), replayed.tables(), gate.batch());
  return gate.batch();
}

}  // namespace

Leader::Leader(const Seat& seat, std::unique_ptr<Replayer> replayed, const Round& round,
               const history::Claim& claim)
    : seat_(seat),
      replayed_(std::move(replayed)),
      epoch_(seat.log.last() + 1),
      gate_(seat.consensus, seat.log.last(), round),
      engine_(replayed_->state(), first_batch(gate_, seat, *replayed_, claim, seat.clock.local()),
              seat.clock.local()),
      parts_{seat.spec, replayed_->state(), replayed_->tables(), engine_,       gate_,
             seat.log,  seat.network,       seat.observer,       seat.long_work},
      lease_bound_(parts_),
      code_keeper_(parts_, seat.roll, seat.clock.source()),
      clock_log_(parts_, seat.clock, replayed_->last_sealed()),
      hold_watch_(parts_),
      links_(parts_, seat.consensus.term(), epoch_, clock_log_, seat.counters,
             [this](std::string reason) { failure_ = std::move(reason); }),
      fence_(parts_, links_, seat.room, seat.options.fence_lead),
      admission_(parts_, links_, fence_, seat.clock.source(), [this] { return no_room(); }),
      subscriptions_(parts_, seat.node, seat.trimmer),
      pacer_(parts_, subscriptions_),
      ticks_(parts_),
      sinks_(parts_, seat.clock, clock_log_),
      snapshotter_(parts_, seat.options.snapshot_interval, monotonic()),
      stops_(parts_, seat.options, seat.stop_line, replayed_->last_sealed() == Time::min()),
      lost_(seat.clock.lost()),
      slept_(seat.clock.slept()),
      last_active_(epoch_) {
  gate_.after_commit([this] {
    engine_.listen_from(std::max(read_clock(), seat_.started + time_to_connect));
    has_work_ = true;
  });
  seal();
}

Time Leader::read_clock() {
  const Time now = seat_.clock.local();
  engine_.set_time(now);
  if (seat_.clock.lost() != lost_) [[unlikely]] {
    engine_.excuse(history::OverrunCause::frozen, seat_.clock.lost() - lost_, seat_.clock.slept() - slept_);
    lost_ = seat_.clock.lost();
    slept_ = seat_.clock.slept();
  }
  if (now >= stops_.planned_for()) [[unlikely]]
    stops_.make_planned_stop();
  return now;
}

bool Leader::may_log() const {
  return !is_leaving() && !order::memory_suspect && seat_.consensus.accepts_proposals() &&
         gate_.uncommitted_bytes() < max_uncommitted_bytes;
}

Leader::Slice Leader::slice_from(Time start) {
  return {start + usual_slice, start + pressed_slice, gate_.batch().size() + full_batch_bytes};
}

bool Leader::is_over(Slice slice, Time now) {
  if (std::exchange(close_calls_, engine_.close_calls()) != engine_.close_calls())
    seat_.pressure.note_close_call(now);
  return now >= (seat_.pressure.is_on(now) ? slice.pressed_end : slice.end) ||
         gate_.batch().size() >= slice.full;
}

Time Leader::admit(Time start) {
  const Slice slice = slice_from(start);
  Time now = start;
  for (; admission_.has_due() && !is_over(slice, now); now = read_clock()) admission_.admit_some();
  return now;
}

void Leader::run_federates(Time heard, Time start) {
  clock_log_.update();
  ticks_.begin_slice();
  const Slice slice = slice_from(admit(start));
  const std::function<bool()> is_out_of_time = [this, end = monotonic() + usual_slice] {
    return monotonic() >= end;
  };
  for (int runs = 1; (has_work_ = engine_.run(admission_.has_due() ? Time::min() : heard, is_out_of_time));
       ++runs) {
    // After a crash no step counts, but those that are due may crash too, and this is the last slice.
    const bool is_last = order::memory_suspect;
    if (is_last) heard = Time::min();
    if ((!is_last && is_over(slice, read_clock())) || runs == runs_per_slice) break;
  }
  has_work_ = has_work_ || admission_.has_due();
  ticks_.end_slice(has_work_);
}

bool Leader::may_catch_up() {
  if (!is_far_behind() || !may_log() || held_since_) return false;
  read_clock();
  return ticks_.commits_keep_up();
}

bool Leader::catch_up(Time heard) {
  const bool runs = may_catch_up();
  if (runs) run_federates(heard, read_clock());
  const bool worked = (serving() && !failure_ && links_.catch_up(monotonic())) || runs;
  if (worked) seat_.pressure.note_backlog(engine_.now());
  return worked;
}

void Leader::work(Time heard) {
  const Time start = read_clock();
  if (may_log()) {
    if (const Duration now = monotonic(); now >= fence_.due_at(now) && fence_.review(now)) has_work_ = true;
    if (const auto since = std::exchange(held_since_, std::nullopt))
      engine_.excuse(history::OverrunCause::capped, start - *since);
    if (!is_far_behind()) run_federates(heard, start);
  } else if (!held_since_) {
    held_since_ = start;
  }
  snapshot_at_ = may_log() ? snapshotter_.poll(engine_.reached_stop() || stops_.is_overdue(),
                                               fence_.is_full(), monotonic())
                           : forever;
  if (may_log()) snapshot_at_ = std::min(snapshot_at_, code_keeper_.poll(monotonic()));
  seal();
}

void Leader::part() {
  parted_ = true;
  sinks_.record_places();
  seal();
}

bool Leader::save_states() {
  if (!engine_.states().has_unsaved()) return true;
  Clock& clock = seat_.clock.source();
  const Duration began = clock.busy();
  seat_.long_work.save([&] { dropped_ = engine_.states().save_all(); });
  pacer_.saved_states(clock.busy() - began, clock.monotonic());
  if (!dropped_) return true;
  for (const history::Quarantine& quarantine : gate_.drop_open_batch()) engine_.note(quarantine);
  sinks_.record_again();
  gate_.seal({}, engine_.now());
  return false;
}

void Leader::seal() {
  const Duration now = monotonic();
  if (!seat_.consensus.accepts_proposals() || dropped_) return;
  if (!wants_replay_) hold_watch_.look(may_log());
  if (!parted_ && now < pacer_.next_seal_at(has_work_)) return;
  if (!save_states()) return;
  stops_.await_commit();
  if (!wants_replay_) lease_bound_.update();
  if (const std::size_t tardy = engine_.claim_tardy_bytes()) {
    gate_.after_commit([this, tardy] {
      engine_.commit_tardy_bytes(tardy);
      has_work_ = true;
    });
  }
  sinks_.ride_along();
  std::size_t bytes = 0;
  seat_.long_work.handle_entry(gate_.batch().size(),
                               [&] { bytes = gate_.seal(engine_.frontiers().take_news(), engine_.now()); });
  pacer_.sealed(bytes, now);
  // An idle shard would otherwise look drained before the stop itself is committed.
  const bool stop_moved = std::exchange(sealed_stop_, parts_.state.stop) != parts_.state.stop;
  if (std::exchange(sealed_activity_, engine_.activity()) != engine_.activity() || stop_moved)
    last_active_ = gate_.sealed();
  links_.sealed(gate_.sealed());
  snapshotter_.count_logged(bytes);
  fence_.count_logged(bytes);
  seat_.counters.logged_bytes += bytes;
  seat_.counters.batches += bytes > 0 ? 1 : 0;
}

Duration Leader::release() {
  links_.exports().set_committed(seat_.consensus.committed());
  while (std::optional<CommitGate::Cleared> cleared = gate_.take_cleared()) {
    if (cleared->batch) {
      links_.exports().release(cleared->index, *cleared->batch, seat_.clock.local());
      fence_.count_released(*cleared->batch);
    }
    links_.exports().release(cleared->news);
  }
  // What was committed may let the snapshotter go on.
  if (gate_.run_committed()) snapshot_at_ = Duration::min();
  const Duration now = monotonic();
  Duration wake = forever;
  if (!is_leaving() && seat_.consensus.accepts_proposals()) parted_ = false;  // A handover has failed.
  if (serving() && !failure_) {
    const auto stopped_after = sealed_through_stop() ? std::optional{last_active_} : std::nullopt;
    wake = std::min(
        {links_.poll(now), parted_ ? forever : sinks_.poll(now), subscriptions_.poll(now, stopped_after)});
    if (is_leaving() && !parted_ && gate_.released() == gate_.sealed()) {
      part();
      wake = now;
    }
  }
  if (seat_.consensus.accepts_proposals() && (gate_.has_unsealed() || engine_.frontiers().has_news())) {
    wake = std::min(wake, pacer_.next_seal_at(has_work_));
  }
  if (!may_log()) return until(wake, now);
  wake = std::min(wake, fence_.due_at(now));
  if (is_far_behind() && !held_since_) return until(std::min(wake, snapshot_at_), now);
  if (has_work_ || held_since_) return {};

  Time next = std::min(engine_.next_wake(), stops_.planned_for());
  if (parts_.state.stop && parts_.state.stop->time >= engine_.now())
    next = std::min(next, parts_.state.stop->time + 1ns);

  return std::min(until(std::min(wake, snapshot_at_), now), until(next, seat_.clock.local()));
}

void Leader::on_link_frame(WorkerAddress from, const Envelope& envelope, ByteView message) {
  if (!serving() || failure_ || wants_replay_) return;
  read_clock();
  if (may_log()) clock_log_.update();
  admission_.on_link_frame(from, envelope, message);
}

void Leader::on_stop_question(WorkerAddress from, const StopQuestion& question) {
  if (wants_replay_) return;
  read_clock();
  const bool stood = parts_.state.stop.has_value();
  stops_.on_question(from, question);
  has_work_ = has_work_ || (stood && !parts_.state.stop);
}

void Leader::on_stop_answer(const StopAnswer& answer) {
  if (wants_replay_) return;
  read_clock();
  stops_.on_answer(answer);
  has_work_ = true;
}

void Leader::on_claim(WorkerAddress from, ShardId its_shard, const ClaimRequest& request) {
  if (seat_.spec.id != seat_.options.stop_plan.decider) throw DecodeError("that shard keeps no claims");
  if (serving() && may_log()) answer_claim(parts_, seat_.options.claimant, from, its_shard, request);
}

std::optional<std::string> Leader::no_room() const {
  if (gate_.uncommitted_bytes() < max_uncommitted_bytes) return std::nullopt;
  return fmt::format("shard {} cannot commit as fast as it is sent messages{}", seat_.spec.id,
                     seat_.log.disk_full() ? ": its disk is full" : "");
}

void Leader::on_request(ClientId client, const protocol::Request& request, const protocol::Permit& permit,
                        std::function<void()> answer) {
  // This engine still holds a released federate back, so it must judge nothing more. The client is told to
  // ask again when the next leader takes over.
  if (wants_replay_) {
    // One replay serves all the releases that come before it. The answer to the first lists those left.
    const auto* release = std::get_if<protocol::Release>(&request);
    if (release != nullptr && parts_.state.quarantined.erase(release->federate) > 0)
      engine_.note(history::Release{release->federate});
    return;
  }
  read_clock();
  if (may_log()) clock_log_.update();
  std::visit(
      Overloaded{[&](const SessionRequest auto&) { admission_.on_request(client, request, permit); },
                 [&](const protocol::Subscribe& subscribe) { subscriptions_.subscribe(client, subscribe); },
                 [&](const protocol::Acknowledge& ack) { subscriptions_.acknowledge(client, ack.cursor); },
                 [&](const protocol::GetStatus&) { answer(); }, [&](const protocol::Explain&) { answer(); },
                 [&](const protocol::StopAt& stop) {
                   stops_.propose(stop);
                   gate_.after_commit(std::move(answer));
                 },
                 [&](const protocol::ConcludeStop& stop) {
                   stops_.conclude(stop);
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
  if (parts_.state.quarantined.erase(federate) == 0) {
    return parts_.reply_after_commit(client, protocol::Refused{.reason = "that federate is not quarantined"});
  }
  engine_.note(history::Release{federate});
  gate_.after_commit(std::move(answer));
  wants_replay_ = true;
}

void Leader::quarantine(std::uint32_t federate, const order::Failure& failure) {
  const order::Member& member = parts_.state.members[federate];
  if (!member.quarantined) engine_.quarantine(federate, member.floor, failure);
}

void Leader::on_client_closed(ClientId client) {
  admission_.forget(client);
  subscriptions_.forget(client);
}

bool Leader::sealed_through_stop() const {
  return sealed_activity_ == engine_.activity() && sealed_stop_ == parts_.state.stop &&
         engine_.reached_stop();
}

protocol::Hold Leader::hold() const {
  using protocol::Hold;
  if (engine_.is_paused()) return Hold::quota;
  if (gate_.uncommitted_bytes() >= max_uncommitted_bytes) return Hold::uncommitted;
  if (!may_log()) return Hold::handover;
  return is_far_behind() ? Hold::catching_up : Hold::free;
}

std::vector<protocol::Backlog> Leader::backlogs() const {
  std::vector<protocol::Backlog> all;
  const Duration now = seat_.clock.source().monotonic();
  for (const link::Outbound& link : links_.exports().links()) {
    if (link.backlog() > 0)
      all.push_back(
          {.receiver = link.spec().to, .entries = link.backlog(), .absent = link.is_abandoned(now)});
  }
  for (std::size_t subscriber = 0; subscriber < seat_.spec.subscribers.size(); ++subscriber) {
    const Index next = parts_.tables.subscribers[subscriber].index;
    if (next <= gate_.released())
      all.push_back(
          {.subscriber = seat_.spec.subscribers[subscriber].name, .entries = gate_.released() + 1 - next});
  }
  std::ranges::stable_sort(all, std::greater{}, &protocol::Backlog::entries);
  all.resize(std::min(all.size(), backlogs_in_status));
  return all;
}

void Leader::describe(protocol::ShardStatus& status, bool brief) const {
  status.now = seat_.clock.local();
  status.earlier_leads = clock_log_.ages().earlier_leads();
  status.furthest = engine_.furthest();
  stops_.describe(status);
  status.uncommitted_bytes = gate_.uncommitted_bytes();
  status.hold = hold();
  status.bound = parts_.tables.lease.bound;
  status.code.running = code_keeper_.running(false);
  status.code.refusal = code_keeper_.refusal();
  status.code.moving = code_keeper_.moving();
  status.backlogs = backlogs();
  status.window_cut = seat_.trimmer.window_cut();
  for (const InboundLinkSpec& link : seat_.spec.inbound) {
    if (!links_.hears(link.from)) status.unheard.push_back(link.from);
  }
  status.timeouts = engine_.mishaps().timeouts;
  status.tardy = engine_.mishaps().tardy;
  status.overruns = engine_.mishaps().overruns;
  if (status.serving) status.unreleased_for = status.now - std::min(status.now, gate_.waiting_since());
  const Time reached = std::max(status.furthest.time, parts_.state.ceiling);
  // The origin may be still to come.
  if (status.serving && reached > std::max(status.now, Time{})) status.log_ahead = reached - status.now;
  if (brief) return;
  const bool only_waits = take_census(parts_, status);
  const bool all_sent = snapshotter_.covers_everything() && parts_.tables.sinks_done >= last_active_ &&
                        links_.exports().delivered(last_active_) && subscriptions_.sent(last_active_);
  status.drained = all_sent && sealed_through_stop();
  status.at_rest =
      status.drained || (all_sent && only_waits && stops_.is_overdue() && status.unheard.empty() &&
                         sealed_activity_ == engine_.activity() && sealed_stop_ == parts_.state.stop);
  review_owed_work(parts_, sinks_, status);
}

std::optional<protocol::FederateStatus> Leader::explain(const protocol::Explain& asked) {
  read_clock();
  std::optional<protocol::FederateStatus> status = shard::explain(parts_, links_, asked);
  if (status && !asked.debt) {
    status->failing_since = sinks_.stuck_at(asked.federate).value_or(forever);
    status->command_due = command_due(parts_.state, asked.federate);
  }
  return status;
}

}  // namespace tw::shard
