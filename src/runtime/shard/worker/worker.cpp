#include "shard/worker/worker.hpp"

#include "base/overloaded.hpp"
#include "model/node_map.hpp"
#include "shard/clock/clock_check.hpp"
#include "shard/worker/replica.hpp"

namespace tw::shard {

Worker::Worker(WorkerAddress self, const abi::Catalog& catalog, Shelf& shelf, Clock& clock,
               skew::NodeClock& node_clock, Network& network, Observer& observer, Lodging* lodging)
    : self_(self),
      catalog_(catalog),
      shelf_(shelf),
      clock_(clock, node_clock, self),
      network_(network, clock_),
      relays_(self, network),
      presence_(network, clock, std::bind_front(&Worker::gather_signs, this)),
      observer_(observer),
      lodging_(lodging) {
  if (lodging == nullptr) return;
  // Not beside beacons, since who is told of moves has no bearing on whose clocks are compared.
  locator_.emplace(self, network, *lodging);
  follow_nodes();
}

Worker::~Worker() = default;

void Worker::add(const ShardSpec& spec, storage::Log& log, ReplicaOptions options) {
  if (options.copy == none) options.copy = std::ranges::find(spec.copies, self_) - spec.copies.begin();
  options.lodging = lodging_;
  options.fills_first = locator_ && locator_->fills_first(spec.id);
  order::check_types(spec, catalog_, options.codes);
  clock_.wound_watch().declare(spec.max_skew);
  clock_.node().declare(spec.max_skew, !clock_witnesses(spec, self_.node).empty());
  const StopPlan& stops = options.stop_plan;
  stop_line_.open(stops, options.resume_at, options.seed);
  replicas_[spec.id] = std::make_unique<Replica>(spec, self_, options, catalog_, shelf_, log, clock_,
                                                 network_, stop_line_, presence_, observer_);
  Replica& replica = *replicas_.at(spec.id);
  if (retiring_) replica.retire();
  if (!locator_) return;
  locator_->watch(spec, true);
  locator_->watch(stops.decider, stops.copies);
  if (!options.fills_first) replica.hear_of(self_, locator_->places_of(spec.id));
  replica.relocate(*locator_);
  relocate_decider();
}

void Worker::stand_by(const ShardSpec& spec) { locator_.value().watch(spec, false); }

void Worker::follow_nodes() {
  relays_.on_retired(lodging_->nodes().list().retired);
  relocate_decider();
  for (auto& [id, replica] : replicas_) replica->relocate(locator_.value());
}

void Worker::relocate_decider() {
  if (const std::optional<ShardId> decider = stop_line_.decider())
    stop_line_.relocate(locator_->likely_holders(*decider), locator_->sites_of(*decider).all());
}

void Worker::on_move_frame(WorkerAddress from, ShardId shard, MoveMessage message) {
  if (!locator_) return;
  Replica* const own = replicas_.contains(shard) ? replicas_.at(shard).get() : nullptr;
  Filling* const filling = own != nullptr && !own->has_halted() ? own->filling() : nullptr;
  std::visit(Overloaded{[&](const Whereabouts& news) { on_whereabouts(from, shard, news); },
                        [&](const Invitation& invitation) {
                          if (!takes_copies_ || retiring_) return;
                          if (filling != nullptr) return filling->on_invitation(from, invitation);
                          locator_->answer(from, shard, invitation, replicas_.size());
                        },
                        [&](const Offer& offer) {
                          if (own != nullptr) own->on_offer(from, offer);
                        },
                        [&](const FillRequest& request) {
                          if (own != nullptr) own->on_request(from, request);
                        },
                        [&](const FillNotice& notice) {
                          if (filling != nullptr) filling->on_notice(notice);
                        },
                        [&](FillPortion& portion) {
                          if (filling != nullptr) filling->on_portion(std::move(portion));
                        }},
             message);
}

void Worker::on_whereabouts(WorkerAddress from, ShardId shard, const Whereabouts& news) {
  if (locator_->hear(shard, news)) {
    if (shard == stop_line_.decider()) relocate_decider();
    for (auto& [id, replica] : replicas_) replica->relocate(*locator_, shard);
  }
  if (retiring_) return;
  locator_->take_if_named(shard, news.places);
  if (!replicas_.contains(shard)) return;
  Replica& own = *replicas_.at(shard);
  if (own.filling() != nullptr) {
    if (locator_->fills_first(shard)) return;
    own.take_its_place();
  }
  if (own.is_displaced_by(locator_->places_of(shard)) ||
      own.is_unwritten_and_not(locator_->named_copy(shard, news.places)))
    return give_up(shard);
  own.hear_of(from, news.places);
}

void Worker::give_up(ShardId shard) {
  replicas_.at(shard)->step_down();
  former_copies_ += replicas_.at(shard)->counters();
  replicas_.erase(shard);
  locator_->give_up(shard);
}

void Worker::give_up_abandoned_filling() {
  const auto abandoned = std::ranges::find_if(replicas_, [](const auto& each) {
    return each.second->filling() != nullptr && each.second->filling()->is_abandoned();
  });
  if (abandoned != replicas_.end()) give_up(abandoned->first);
}

void Worker::on_peer_frame(WorkerAddress from, ByteView frame) {
  const Envelope envelope = Envelope::unpack(frame);
  clock_.wound_watch();
  if (envelope.beacon) clock_.hear(from, *envelope.beacon);
  // Its sender does no work until it has heard of our clock, and we may have nothing else to tell it.
  if (envelope.kind == Envelope::Kind::beacon) network_.send(from, {}, nullptr);
  if (far_off_ || envelope.kind == Envelope::Kind::beacon) return;
  if (envelope.kind == Envelope::Kind::relayed) return on_relayed_frame(from, frame);
  if (envelope.asks_decider()) relays_.on_direct_question(from);
  dispatch(from, envelope, frame);
}

void Worker::on_relayed_frame(WorkerAddress relay, ByteView message) {
  std::optional<RelayTree::Delivery> delivery = relays_.receive(relay, message, clock_.source().monotonic());
  if (!delivery) return;
  const Envelope envelope = Envelope::unpack(delivery->frame);
  if (!envelope.asks_decider() && !envelope.may_be_from_decider())
    throw DecodeError("that kind of frame is never relayed");
  dispatch(delivery->from, envelope, delivery->frame);
}

void Worker::dispatch(WorkerAddress from, const Envelope& envelope, ByteView frame) {
  if (envelope.kind == Envelope::Kind::stop_answer) {
    const auto answer = from_bytes<StopAnswer>(frame);
    if (!stop_line_.hear(from, answer)) return;
    for (auto& [shard, replica] : replicas_) replica->on_stop_answer(answer);
    return;
  }
  if (envelope.kind == Envelope::Kind::move)
    return on_move_frame(from, envelope.to, from_bytes<MoveMessage>(frame));
  const auto found = replicas_.find(envelope.to);
  if (locator_ && envelope.asks_decider()) {
    if (const std::optional<Bytes> news = locator_->redirection(envelope.to)) relays_.answer(from, *news);
  }
  if (found != replicas_.end()) return found->second->on_peer_frame(from, envelope, frame);
  // Where copies move, the sender may have another list of nodes.
  if (!locator_) throw DecodeError("the frame is for a shard that has no copy here");
}

void Worker::on_peer_connected(WorkerAddress peer) {
  stop_line_.on_connected(peer);
  for (auto& [shard, replica] : replicas_) replica->on_peer_connected(peer);
}

void Worker::on_peer_lost(WorkerAddress peer) {
  relays_.on_lost(peer);
  stop_line_.on_lost(peer);
  for (auto& [shard, replica] : replicas_) replica->on_peer_lost(peer);
}

void Worker::on_client_frame(ClientId client, ShardId shard, ByteView frame, const protocol::Permit& permit) {
  clock_.keep_watch_wound();
  if (!replicas_.contains(shard)) return reply(network_, client, protocol::NotLeader{});
  replicas_.at(shard)->on_client_frame(client, frame, permit);
}

void Worker::on_client_closed(ClientId client, ShardId shard) {
  if (replicas_.contains(shard)) replicas_.at(shard)->on_client_closed(client);
}

void Worker::review_clocks() {
  const bool leads = std::ranges::any_of(replicas_, [](const auto& each) { return each.second->leads(); });
  for (const skew::Alarm& alarm : clock_.review(leads)) observer_.clock_alarm(alarm);
  if (std::exchange(far_off_, clock_.watch().is_far_off()) == far_off_) return;
  observer_.clock_far_off(far_off_);
  if (!far_off_) return;
  for (auto& [shard, replica] : replicas_) replica->step_down();
}

std::vector<Sign> Worker::gather_signs(Duration repeat_for) {
  std::vector<Sign> signs;
  for (auto& [shard, replica] : replicas_) replica->add_signs(signs, repeat_for);
  return signs;
}

bool Worker::use_spare_time() {
  bool worked = false;
  const bool hurried =
      std::ranges::any_of(replicas_, [](const auto& each) { return each.second->is_far_behind(); });
  const bool has_guest =
      std::ranges::any_of(replicas_, [](const auto& each) { return each.second->is_guest(); });
  for (auto& [shard, replica] : replicas_) {
    replica->set_hurried(hurried);
    // A node's shards fail together, and one thread may have no room for two of them.
    const auto comes_first = [&own = *replica](const auto& each) {
      return each.second->inherits_ahead_of(own);
    };
    replica->set_has_guest(has_guest || std::ranges::any_of(replicas_, comes_first));
    worked |= replica->catch_up(heard_);
    presence_.show_if_turn_is_long();
  }
  // Federates wait for that work, and nobody for a third copy.
  const bool feeds_copies = copies_share_.takes_turn(worked);
  // Nor for the incident log. But if it fell behind the log's cache, each copy would read its disk again.
  for (auto& [shard, replica] : replicas_) worked |= replica->keep_incidents();
  if (!feeds_copies) {
    // But a shard that is here as a guest may be the very cause of the backlog, and leaves only once it is
    // fed.
    constexpr int portions_for_guest = 4;
    for (auto& [shard, replica] : replicas_) {
      for (int left = portions_for_guest; left > 0 && replica->is_guest() && replica->feed_lagging_copies();)
        --left;
    }
    return true;
  }
  for (auto& [shard, replica] : replicas_) worked |= replica->feed_lagging_copies();
  return worked;
}

Duration Worker::keep_heirs_warm(Duration sleep) {
  // Frames leave when the turn ends, and must not wait for a replay.
  const bool at_once = !network_.take_has_sent();
  for (auto& [shard, replica] : replicas_) {
    if (sleep < Standby::portion) break;
    const Duration start = clock_.source().monotonic();
    const Duration wait = replica->keep_warm(at_once);
    sleep = std::clamp(sleep - (clock_.source().monotonic() - start), Duration{}, wait);
  }
  return sleep;
}

Duration Worker::poll() {
  clock_.local();  // Notices a freeze before the clocks are compared.
  review_clocks();
  if (far_off_) {
    // Tags run on a wrong clock could never be taken back. To its peers it is as if paused.
    constexpr Duration rest = std::chrono::milliseconds{100};
    network_.send_bare_beacons();
    heard_ = Time::min();
    clock_.will_sleep(rest);
    return rest;
  }
  Duration sleep = std::chrono::seconds{1};
  give_up_abandoned_filling();
  presence_.begin_turn();
  for (auto& [shard, replica] : replicas_) {
    replica->set_crowded(is_crowded_);
    sleep = std::min(sleep, replica->poll(heard_));
    presence_.show_if_turn_is_long();
  }
  sleep = std::min(sleep, stop_line_.poll(clock_.source().monotonic()));
  if (const Duration start = clock_.source().monotonic(); spare_time_.available(sleep > Duration{}, start)) {
    if (use_spare_time()) sleep = {};
    const Duration end = clock_.source().monotonic();
    spare_time_.used(start, end);
    sleep = std::max(Duration{}, sleep - (end - start));
  }
  sleep = keep_heirs_warm(sleep);
  // The owner reads its sockets after this, so the next poll has heard everything up to now.
  heard_ = clock_.will_sleep(sleep);
  return sleep;
}

bool Worker::has_no_cycle_before(Duration time) const {
  constexpr Duration rounding = std::chrono::microseconds{200};
  Duration next = forever;
  for (const auto& [shard, replica] : replicas_) next = std::min(next, replica->next_cycle_for_seats());
  return next != forever && time - rounding <= next;
}

void Worker::set_lag(ShardId shard, std::uint32_t federate, Duration lag) {
  replicas_.at(shard)->set_lag(federate, lag);
}

void Worker::bar(ShardId shard, std::uint32_t federate, order::Failure failure,
                 std::optional<order::BarDate> date) {
  replicas_.at(shard)->bar(federate, std::move(failure), date);
}

bool Worker::has_joined(ShardId shard) const { return replicas_.at(shard)->has_joined(); }

bool Worker::has_halted(ShardId shard) const { return replicas_.at(shard)->has_halted(); }

protocol::ShardStatus Worker::status(ShardId shard, bool brief) const {
  protocol::ShardStatus status = replicas_.at(shard)->status(brief);
  status.clock.correction = clock_.watch().correction();
  return status;
}

void Worker::set_drained(bool drained) {
  takes_copies_ = !drained;
  for (auto& [shard, replica] : replicas_) replica->set_drained(drained);
}

void Worker::vouch(ShardId shard) {
  if (const auto replica = replicas_.find(shard); replica != replicas_.end()) replica->second->vouch();
}

void Worker::retire() {
  retiring_ = true;
  for (auto& [shard, replica] : replicas_) replica->retire();
}

bool Worker::retired() const {
  return far_off_ ||
         std::ranges::all_of(replicas_, [](const auto& replica) { return replica.second->retired(); });
}

Counters Worker::counters() const {
  Counters total = network_.counters();
  total += former_copies_;
  for (const auto& [shard, replica] : replicas_) total += replica->counters();
  return total;
}

}  // namespace tw::shard
