#include "shard/lead/leader.hpp"

#include "base/error.hpp"

namespace tw::shard {
namespace {

/// For a process that has just started to get its links and clients.
constexpr Duration time_to_connect = std::chrono::milliseconds{500};
constexpr Duration between_looks_for_modules = std::chrono::milliseconds{20};

/// Opens the first batch before the engine, which may write as it starts.
history::Writer& first_batch(CommitGate& gate, const LeaderContext& context, Replayer& replayed, Time now) {
  const CopyContext& copy = context.copy;
  gate.batch().clock(now);
  gate.batch().note(history::Resume{copy.self.node, context.consensus.term(), copy.clock.started(), true,
                                    context.consensus.cause()});
  for (const history::Rebind& note : replayed.finish()) gate.batch().note(note);
  return gate.batch();
}

void warn_of_spares(const LeaderParts& parts, std::span<const std::uint32_t> spares) {
  if (spares.empty()) return;
  parts.observer.warn(parts.spec,
                      fmt::format("messages for the spare {}{} are dropped, since they were due before it "
                                  "was put in use. `history --kind dropped` counts them",
                                  parts.spec.federates[spares.front()].name,
                                  spares.size() > 1 ? fmt::format(" (and {} more)", spares.size() - 1) : ""));
}

}  // namespace

Leader::Leader(const LeaderContext& context, std::unique_ptr<Replayer> replayed, const Round& round)
    : context_(context),
      replayed_(std::move(replayed)),
      epoch_(copy_.log.last() + 1),
      gate_(context.consensus, copy_.log.last(), round),
      engine_(state_, first_batch(gate_, context, *replayed_, copy_.clock.local()), copy_.clock.local()),
      parts_(copy_, tables_, engine_, gate_),
      lease_bound_(parts_, engine_, tables_.lease, tables_.remake),
      clock_log_(parts_, engine_, state_.anchors, copy_.clock, replayed_->last_sealed()),
      hold_watch_(engine_),
      links_(parts_, engine_, tables_, context.consensus.term(), epoch_, clock_log_,
             [this](std::string reason) { failure_ = std::move(reason); }),
      fence_(parts_, engine_, tables_, links_, context.room, copy_.options.fence_lead),
      admission_(parts_, engine_, tables_, links_, fence_, [this] { return no_room(); }),
      subscriptions_(parts_, state_, tables_, context.trimmer),
      sinks_(parts_, state_, tables_, clock_log_),
      snapshotter_(parts_, state_, tables_, engine_, gate_, round),
      stops_(parts_, engine_, tables_.stops, replayed_->last_sealed() == Time::min()),
      settings_(parts_, engine_, sinks_, admission_.ingress_types(), tables_, epoch_,
                [this] {
                  cycle_.forget_slack();
                  runner_.wake();
                }),
      backups_(parts_, links_, context.trimmer, settings_, epoch_),
      requests_(parts_, state_, admission_, subscriptions_, stops_, settings_, backups_, mends_,
                tables_.nodes),
      runner_(parts_, engine_, cycle_, clock_log_, admission_, stops_),
      sealer_(parts_, engine_, gate_, cycle_, subscriptions_, admission_.pacer()) {
  context.trimmer.start_from(round);
  gate_.after_commit([this, started = copy_.clock.started()] {
    engine_.listen_from(std::max(runner_.read_clock(), started + time_to_connect));
    runner_.wake();
  });
  seal();
}

bool Leader::may_log() const {
  return !is_leaving() && !order::memory_suspect && context_.consensus.accepts_proposals() &&
         !gate_.is_full();
}

std::optional<std::string> Leader::no_room() const {
  if (!gate_.is_full()) return std::nullopt;
  return fmt::format("shard {} cannot commit as fast as it is sent messages{}", copy_.spec.id,
                     copy_.log.disk_full() ? ": its disk is full" : "");
}

void Leader::work(Time heard) {
  const Time start = runner_.read_clock();
  if (may_log()) {
    if (const Duration now = copy_.monotonic(); now >= fence_.due_at(now) && fence_.review(now))
      runner_.wake();
    runner_.run_live(heard, start);
  } else {
    runner_.block(start);
  }
  snapshot_at_ = may_log() ? snapshotter_.poll(engine_.reached_stop() || stops_.is_overdue(),
                                               fence_.is_full(), copy_.monotonic())
                           : forever;
  if (may_log()) snapshot_at_ = std::min(snapshot_at_, look_for_modules(copy_.monotonic()));
  if (may_log()) snapshot_at_ = std::min(snapshot_at_, settings_.poll(copy_.monotonic()));
  seal();
}

Duration Leader::look_for_modules(Duration now) {
  if (engine_.binder().waiting().empty()) [[likely]]
    return forever;
  if (now < look_for_modules_at_) return look_for_modules_at_;
  if (engine_.binder().look_for_modules()) runner_.wake();
  return look_for_modules_at_ = now + between_looks_for_modules;
}

std::vector<CodeId> Leader::needed_modules() const {
  std::vector<CodeId> modules = order::scheduled_modules(state_);
  if (const std::optional<CodeId> awaited = settings_.overdue_module()) modules.push_back(*awaited);
  return modules;
}

bool Leader::catch_up(Time heard) {
  const bool may_surge = engine_.holds_surge() && links_.exports().surge_paused_until() <= copy_.monotonic();
  const bool ran = may_log() && runner_.run_overdue(heard, may_surge);
  if (!serving() || failure_) return ran;
  const bool tended = may_log() && fence_.tend();
  const bool delivered = !sinks_closed_ && sinks_.catch_up(copy_.monotonic());
  return links_.catch_up(copy_.monotonic()) || delivered || tended || ran;
}

void Leader::close_sinks() {
  sinks_closed_ = true;
  sinks_.record_places();
  seal();
}

void Leader::seal() {
  const Duration now = copy_.monotonic();
  if (!context_.consensus.accepts_proposals() || dropped()) return;
  if (!requests_.has_released()) hold_watch_.look(may_log());
  if (!sinks_closed_ && now < sealer_.due_at(now)) return;
  if (!sealer_.save_states()) {
    sinks_.record_again();
    gate_.seal({}, engine_.now());
    return;
  }
  stops_.await_commit();
  if (!requests_.has_released()) lease_bound_.update();
  if (const std::size_t tardy = engine_.claim_tardy_bytes()) {
    gate_.after_commit([this, tardy] {
      engine_.commit_tardy_bytes(tardy);
      runner_.wake();
    });
  }
  sinks_.ride_along();
  const std::size_t bytes = sealer_.seal(now);
  links_.sealed(gate_.sealed());
  snapshotter_.count_logged(bytes);
  fence_.count_logged(bytes);
}

Duration Leader::release() {
  while (std::optional<CommitGate::Cleared> cleared = gate_.take_cleared()) {
    if (cleared->batch) {
      links_.exports().release(cleared->index, *cleared->batch, copy_.clock.local());
      ByteView batch = *cleared->batch;
      recent_commits_.add(copy_.clock.local() - history::take_header(batch).sealed);
    }
    links_.exports().release(cleared->news);
  }
  // What was committed may let the snapshotter go on.
  if (gate_.run_committed()) snapshot_at_ = Duration::min();
  const Duration now = copy_.monotonic();
  if (!is_leaving() && context_.consensus.accepts_proposals())
    sinks_closed_ = false;  // A handover has failed.
  Duration wake = serving() && !failure_ ? serve_readers(now) : forever;
  if (context_.consensus.accepts_proposals() && sealer_.has_unsealed())
    wake = std::min(wake, sealer_.due_at(now));
  // Whatever lets it log again, such as a commit, also brings a turn.
  if (!may_log()) return time_until(wake, now);
  wake = std::min({wake, fence_.due_at(now), snapshot_at_});
  if (engine_.holds_surge() && links_.exports().surge_paused_until() > now)
    wake = std::min(wake, links_.exports().surge_paused_until());
  return std::min(time_until(wake, now), runner_.time_to_next_turn());
}

Duration Leader::serve_readers(Duration now) {
  const auto stopped_after =
      sealer_.has_sealed_through_stop() ? std::optional{sealer_.last_active()} : std::nullopt;
  const Duration wake = std::min({links_.poll(now), sinks_closed_ ? forever : sinks_.poll(now),
                                  subscriptions_.poll(now, stopped_after)});
  if (!is_leaving() || sinks_closed_ || gate_.released() != gate_.sealed()) return wake;
  close_sinks();
  return now;
}

void Leader::prepare_for_input() {
  runner_.read_clock();
  if (may_log()) clock_log_.update();
}

void Leader::on_link_frame(WorkerAddress from, const Envelope& envelope, ByteView message) {
  if (!serving() || failure_ || requests_.has_released()) return;
  prepare_for_input();
  admission_.on_link_frame(from, envelope, message);
}

void Leader::on_request(ClientId client, const protocol::Request& request, const protocol::Permit& permit,
                        std::function<void()> answer) {
  if (!requests_.has_released()) prepare_for_input();
  requests_.serve(client, request, permit, std::move(answer));
}

void Leader::review() {
  settings_.review();
  sinks_.close_outdated();
  snapshotter_.review_modules();
  warn_of_spares(parts_, std::exchange(state_.spares_that_miss, {}));
  if (backups_.review()) runner_.wake();
  if (stops_.review()) runner_.wake();
}

void Leader::on_stop_question(WorkerAddress from, const StopQuestion& question) {
  if (requests_.has_released()) return;
  runner_.read_clock();
  const bool stood = state_.stop.has_value();
  stops_.on_question(from, question);
  if (stood && !state_.stop) runner_.wake();
}

void Leader::on_stop_answer(const StopAnswer& answer) {
  if (requests_.has_released()) return;
  runner_.read_clock();
  stops_.on_answer(answer);
  runner_.wake();
}

bool Leader::log(const history::Move& move) {
  if (!may_log()) return false;
  gate_.batch().note(move);
  return true;
}

void Leader::quarantine(std::uint32_t federate, const order::Failure& failure) {
  const order::Member& member = state_.members[federate];
  if (!member.quarantined) engine_.quarantine(federate, member.floor, failure);
}

}  // namespace tw::shard
