#include "shard/worker/replica.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "model/node_map.hpp"
#include "shard/move/lodging.hpp"

namespace tw::shard {
namespace {

constexpr Duration between_looks = std::chrono::milliseconds{10};

ShardSpec as_placed(ShardSpec spec, const Places& places, replication::CopyId own, WorkerAddress self) {
  for (replication::CopyId copy = 0; copy < spec.copies.size(); ++copy)
    spec.copies[copy] = copy == own ? self : holder_of(spec.copies, places, copy);
  return spec;
}

}  // namespace

Replica::Replica(const ShardSpec& spec, WorkerAddress self, const ReplicaOptions& options,
                 const abi::Catalog& catalog, Shelf& shelf, storage::Log& log, HostClock& clock,
                 Network& network, StopLine& stop_line, Presence& presence, Observer& observer)
    : spec_(as_placed(spec, log.ballot().places, options.copy, self)),
      sites_(options.lodging != nullptr ? options.lodging->nodes().sites_of(spec.id, spec.copies)
                                        : Sites{spec.copies}),
      long_work_(presence, clock.source(), spec.heartbeat()),
      proxy_(spec.id, options.seed, network, clock.source(),
             {[this](ClientId client, ByteView frame, const protocol::Permit& permit) {
                clients_.on_frame(client, frame, permit, leader_.get());
              },
              [this](ClientId client) { clients_.on_closed(client, leader_.get()); }}),
      copy_{spec_,      spec,      sites_, self,   options,   log,
            long_work_, counters_, clock,  proxy_, stop_line, observer},
      peers_(
          copy_, [this] { return upkeep_.has_kept_incidents(); },
          [this] {
            if (leader_) leader_->close_sinks();
          }),
      upkeep_(copy_, consensus_, shelf),
      takeover_(copy_, consensus_, catalog, upkeep_),
      clients_(
          copy_, std::bind_front(&Replica::status, this),
          [this] { return address_of_leader().value_or(WorkerAddress{none}).node; },
          std::bind_front(&Replica::open_proxy, this)) {
  if (options.fills_first) filling_.emplace(copy_);
}

void Replica::on_peer_frame(WorkerAddress from, const Envelope& envelope, ByteView message) {
  using Kind = Envelope::Kind;
  if (halted_ || filling_) return;
  if (envelope.between_shards()) {
    if (leader_) leader_->on_link_frame(from, envelope, message);
  } else if (envelope.kind == Kind::stop_question) {
    const auto question = from_bytes<StopQuestion>(message);
    if (leader_) leader_->on_stop_question(from, question);
  } else if (envelope.kind == Kind::settings_question) {
    const auto question = from_bytes<SettingsQuestion>(message);
    if (leader_ && leader_->serving()) leader_->settings().on_question(from, envelope.from, question);
  } else if (envelope.kind == Kind::settings_answer) {
    if (leader_) leader_->settings().on_answer(from_bytes<SettingsAnswer>(message));
  } else {
    on_copy_frame(from, envelope, message);
  }
}

void Replica::on_copy_frame(WorkerAddress from, const Envelope& envelope, ByteView message) {
  using Kind = Envelope::Kind;
  const Kind kind = envelope.kind;
  const replication::CopyId sender =
      envelope.is_of_consensus() ? peers_.sender_of(from, envelope) : peers_.other_copy_at(from);
  if (sender == none) {
    if (copy_.options.lodging == nullptr || spec_.copies.size() < movable_copies)
      throw DecodeError("the sender holds no other copy of that shard");
    return announcer_.on_stray_frame(from);
  }
  if (kind == Kind::borrow || kind == Kind::lent) return upkeep_.on_incident_frame(from, kind, message);
  if (kind == Kind::entries_wanted || kind == Kind::entries_given)
    return upkeep_.on_mending_frame(from, kind, message);
  if (upkeep_.is_in_doubt()) return;
  if (kind == Kind::proxy) return proxy_.on_peer_frame(from, message);
  if (kind == Kind::recall) {
    const Recalled found = answer(from_bytes<Recall>(message), copy_.spec, copy_.log, consensus_.committed());
    return copy_.network.send(from, to_other_copy(Kind::recalled, copy_.spec.id, found), nullptr);
  }
  if (kind == Kind::recalled) {
    if (clients_.is_serving()) leader_->on_recalled(from, from_bytes<Recalled>(message));
    return;
  }
  const Duration now = copy_.monotonic();
  long_work_.handle_entry(message.size(), [&] { consensus_.receive(sender, message, now); });
  if (consensus_.leader() == sender) takeover_.standby().on_leader_heard(now);
  step_down_if_deposed();
}

std::optional<WorkerAddress> Replica::address_of_leader() const {
  const std::optional<replication::CopyId> leader = consensus_.leader();
  if (!leader || consensus_.leading() || !takes_part()) return std::nullopt;
  return spec_.copies[*leader];
}

bool Replica::inherits_ahead_of(const Replica& other) const {
  if (!consensus_.is_heir() || &other == this) return false;
  const std::optional<WorkerAddress> own = address_of_leader();
  const std::optional<WorkerAddress> its = other.address_of_leader();
  if (!own || !its || own->node != its->node) return false;
  // Two heirs take turns to give way, since only one of their shards may have another follower with room.
  const bool is_lower_ahead = copy_.monotonic() / std::chrono::seconds{1} % 2 == 0;
  return !other.consensus_.is_heir() || (spec_.id < other.spec_.id) == is_lower_ahead;
}

bool Replica::open_proxy(ClientId client, const protocol::Permit& permit) {
  const std::optional<WorkerAddress> leader = address_of_leader();
  return leader && proxy_.open(client, *leader, permit);
}

bool Replica::is_displaced_by(const Places& places) const {
  const replication::CopyId own = copy_.options.copy;
  return places.at(own) > copy_.log.ballot().places.at(own) &&
         holder_of(copy_.planned.copies, places, own) != copy_.self;
}

void Replica::take_its_place() {
  if (filling_ && !halted_) filling_->finish();
  filling_.reset();
}

void Replica::hear_of(WorkerAddress from, const Places& places) {
  consensus_.hear_of(places);
  // A node that was away for long may know none of today's holders, but it tells the homes.
  if (!have_same_holders(places, copy_.log.ballot().places) && std::ranges::count(spec_.copies, from) == 0 &&
      has_joined())
    announcer_.on_stray_frame(from);
}

void Replica::relocate(const Locator& locator) {
  sites_ = locator.sites_of(spec_.id);
  for (OutboundLinkSpec& link : spec_.outbound) link.copies = locator.likely_holders(link.to);
  for (InboundLinkSpec& link : spec_.inbound) link.copies = locator.likely_holders(link.from);
}

void Replica::relocate(const Locator& locator, ShardId linked) {
  for (OutboundLinkSpec& link : spec_.outbound) {
    if (link.to == linked) link.copies = locator.likely_holders(linked);
  }
  for (InboundLinkSpec& link : spec_.inbound) {
    if (link.from == linked) link.copies = locator.likely_holders(linked);
  }
}

void Replica::follow_holders() {
  for (replication::CopyId copy = 0; copy < spec_.copies.size(); ++copy) {
    const WorkerAddress holder = peers_.address_of(copy);
    const WorkerAddress former = std::exchange(spec_.copies[copy], holder);
    if (former == holder) continue;
    upkeep_.replace_peer(former, holder);
  }
}

void Replica::review_places(Duration now, const replication::Status& own) {
  if (const std::optional<history::Move> move = mover_.inspect(now, own, upkeep_.room().used())) {
    copy_.observer.moved(copy_.spec, *move);
    unlogged_moves_.push_back(*move);
  }
  if (leader_)
    std::erase_if(unlogged_moves_, [this](const history::Move& move) { return leader_->log(move); });
  takeover_.set_drained(drained_ || mover_.steps_aside());
  announcer_.poll(now, has_joined(), consensus_.leading(),
                  leader_ ? leader_->unheard_shards() : std::vector<ShardId>{});
}

void Replica::set_drained(bool drained) {
  drained_ = drained;
  takeover_.set_drained(drained_ || mover_.steps_aside());
}

void Replica::vouch() {
  if (takes_part()) consensus_.vouch();
}

void Replica::on_peer_connected(WorkerAddress peer) {
  announcer_.on_connected(peer);
  if (leader_) leader_->on_reconnect(peer);
}

void Replica::on_peer_lost(WorkerAddress peer) {
  const replication::CopyId lost = peers_.other_copy_at(peer);
  if (halted_ || filling_ || lost == none) return;
  if (consensus_.leader() == lost) takeover_.standby().on_leader_suspected(copy_.monotonic());
  consensus_.suspect(lost, copy_.monotonic());
}

Duration Replica::poll(Time heard) {
  copy_.log.poll();
  if (!halted_ && copy_.log.failure()) halt(*copy_.log.failure());
  proxy_.follow(address_of_leader());
  if (halted_) return forever;
  if (filling_) {
    const Duration now = copy_.monotonic();
    return filling_->poll(now) - now;
  }
  if (upkeep_.is_in_doubt()) {
    const Duration now = copy_.monotonic();
    follow_holders();
    return upkeep_.mend(now) - now;
  }
  // This copy may have lost the lead while such a call ran, and must not run it again when it next leads.
  for (auto& [federate, failure] : takeover_.rebuilder().take_interrupted())
    bar(federate, std::move(failure));
  Duration wait = forever;
  Duration wake = poll_consensus();
  if (!leader_ && takeover_.may_begin() && !is_slow_to_take_over() && take_over()) wait = {};
  if (takeover_.awaits_clock() || takeover_.awaits_load()) wait = std::min<Duration>(wait, between_looks);
  const Duration began = leader_ ? copy_.monotonic() : forever;
  if (leader_) {
    // What is already committed goes out before new work is started.
    leader_->release();
    leader_->work(heard);
    wake = poll_consensus();
    wait = leader_ ? release() : Duration{};
  }
  if (halted_) return forever;
  const Duration now = copy_.monotonic();
  if (now > began) peers_.allow_for_slow_call(now - began);
  if (now >= upkeep_.inspection_due_at()) {
    inspect(now);
    if (leader_) wait = std::min(wait, leader_->release());  // That may have let it go on.
  } else if (mover_.is_urgent(now)) {
    review_places(now, consensus_.status());
  }
  wake = std::min(wake, upkeep_.poll(now, takeover_.rebuilder()));
  if (const Duration at = takeover_.standby().suspects_leader_at(); !leader_ && at > now)
    wake = std::min(wake, at);
  return std::min(wait, time_until(wake, now));
}

Duration Replica::poll_consensus() {
  const Duration wake = consensus_.poll(copy_.monotonic());
  follow_holders();
  step_down_if_deposed();
  clients_.follow_election(consensus_);
  return wake;
}

bool Replica::is_slow_to_take_over() const {
  return leader_term_ == consensus_.term() && copy_.monotonic() > takeover_began_ + guest_allowance;
}

bool Replica::take_over() {
  if (std::exchange(leader_term_, consensus_.term()) != consensus_.term())
    takeover_began_ = copy_.monotonic();
  Takeover::Attempt attempt = takeover_.attempt();
  if (!attempt.again) halt_if_replay_failed();
  leader_ = std::move(attempt.leader);
  if (leader_) {
    for (const auto& [federate, lag] : lags_) leader_->set_lag(federate, lag);
    wind_down_if_last();
  }
  return attempt.again;
}

Duration Replica::release() {
  upkeep_.take(leader_->settings().logged());
  wind_down_if_last();  // Its heirs may have left since.
  Duration wait = leader_->release();
  if (!clients_.is_serving() && leader_->serving()) {
    clients_.start_serving(*leader_);
    wait = {};
  }
  if (leader_->failure()) {
    halt(std::string{*leader_->failure()});
  } else if (leader_->wants_replay()) {
    step_down();
    return {};
  }
  return wait;
}

void Replica::review_handback(Duration now) {
  // A host that has stalled tends to do so again. But the shard must not stay on a thread that it crowds.
  constexpr Duration after_stall = std::chrono::seconds{20};
  const Duration busy = copy_.clock.source().busy();
  const bool has_room =
      2 * (busy - std::exchange(busy_at_review_, busy)) < now - std::exchange(reviewed_at_, now);
  const bool stays = has_room && consensus_.cause() == TakeoverCause::leader_late;
  consensus_.delay_handback({clients_.time_to_redial(!has_room), stays ? after_stall : Duration{}});
}

void Replica::inspect(Duration now) {
  takeover_.review_modules();
  upkeep_.inspect(now);
  proxy_.review();
  const replication::Status own = consensus_.status();
  // With other copies this can end, when an operator vouches for one of them.
  if (!std::exchange(stalled_, own.role == replication::Role::halted) && stalled_) {
    if (own.superseded) copy_.observer.superseded(copy_.spec, own.by_earlier);
    if (copy_.spec.copies.size() == 1 || own.superseded) return halt(own.detail);
    copy_.observer.warn(copy_.spec, own.detail);
  }
  review_places(now, own);
  if (takeover_.standby().has_heir()) review_handback(now);
  if (clients_.is_serving()) leader_->review();
}

bool Replica::catch_up(Time heard) {
  if (leader_) {
    const Duration began = copy_.monotonic();
    const bool worked = leader_->catch_up(heard);
    peers_.allow_for_slow_call(copy_.monotonic() - began);
    return worked;
  }
  if (!takes_part()) return false;
  if (consensus_.leading()) return is_slow_to_take_over() && takeover_.may_begin() && take_over();
  const bool more = takeover_.stand_by();
  halt_if_replay_failed();
  return more;
}

Duration Replica::keep_warm(bool at_once) {
  if (!takes_part() || !takeover_.standby().has_entries_to_replay()) return forever;
  const Duration now = copy_.monotonic();
  if (const Duration at = takeover_.standby().replays_at(now); at > now) return at - now;
  if (!at_once) return {};
  Duration wait{};
  long_work_.replay([&] { wait = takeover_.standby().keep_warm(copy_.clock.source()); });
  halt_if_replay_failed();
  return wait;
}

bool Replica::feed_lagging_copies() {
  const bool fed = takes_part() && (consensus_.catch_up(copy_.monotonic()) || mover_.feed());
  step_down_if_deposed();
  return fed;
}

void Replica::set_hurried(bool hurried) {
  takeover_.standby().set_hurried(hurried);
  // A shard that can fail over keeps both followers current.
  consensus_.set_hurried(leader_ ? copy_.spec.pinned && is_far_behind() : hurried);
}

void Replica::set_lag(std::uint32_t federate, Duration lag) {
  lags_[federate] = lag;
  if (leader_) leader_->set_lag(federate, lag);
}

void Replica::bar(std::uint32_t federate, order::Failure failure, std::optional<order::BarDate> date) {
  if (leader_) leader_->quarantine(federate, failure);
  takeover_.rebuilder().bar(federate, std::move(failure), date);
}

void Replica::step_down_if_deposed() {
  if (leader_ && (!consensus_.leading() || consensus_.term() != leader_term_ || leader_->dropped()))
    step_down();
}

void Replica::step_down() {
  takeover_.on_step_down();
  leader_.reset();
  clients_.stop_serving();
}

void Replica::halt(const std::string& reason) {
  halted_ = reason;
  step_down();
  takeover_.rebuilder().abandon();
  copy_.observer.halted(copy_.spec, reason);
}

void Replica::halt_if_replay_failed() {
  if (const std::optional<std::string>& failure = takeover_.rebuilder().failure()) halt(*failure);
}

void Replica::retire() {
  retiring_ = true;
  consensus_.retire();
  wind_down_if_last();
}

void Replica::wind_down_if_last() {
  if (leader_ && retiring_ && !peers_.can_hand_over()) leader_->wind_down();
}

bool Replica::retired() const {
  if (halted_) return true;
  if (consensus_.leading()) return !peers_.can_hand_over() && (!leader_ || leader_->has_wound_down());
  // With no successor, this log may be the only one that says how far the sinks have got.
  const bool led_last = leader_term_ != 0 && leader_term_ == consensus_.term();
  return !led_last || !takes_part() || copy_.log.disk_full() || copy_.log.synced() >= copy_.log.last();
}

bool Replica::has_joined() const {
  const replication::Role role = consensus_.status().role;
  return takes_part() && role != replication::Role::recovering && role != replication::Role::halted;
}

// Where several parts have a `detail` to give, the later one matters more.
protocol::ShardStatus Replica::status(bool brief) const {
  protocol::ShardStatus status;
  const skew::ClockWatch& watch = copy_.clock.watch();
  status.clock = {watch.bearing(), watch.alarms(), watch.is_far_off()};
  peers_.describe(status);
  status.filling = mover_.filling();
  status.lacks_spare = mover_.lacks_offers();
  takeover_.describe(status);
  upkeep_.describe(status);
  if (filling_) {
    status.detail =
        fmt::format("being filled before it gets its place: {} entries so far", copy_.log.synced());
    status.holders.clear();
  }
  if (leader_) leader_->describe(status, brief);
  if (halted_) {
    status.role = "halted";
    status.detail = *halted_;
    status.leader = none;
  }
  return status;
}

}  // namespace tw::shard
