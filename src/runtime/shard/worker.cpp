#include "shard/worker.hpp"

#include "base/overloaded.hpp"
#include "shard/clock/clock_check.hpp"
#include "shard/replica.hpp"

namespace tw::shard {

Worker::Worker(WorkerAddress self, const abi::Catalog& catalog, Shelf& shelf, Clock& clock,
               skew::NodeClock& node_clock, Atlas& atlas, Network& network, Observer& observer)
    : self_(self),
      catalog_(catalog),
      shelf_(shelf),
      clock_(clock, node_clock, self),
      network_(network, clock_),
      observer_(observer),
      atlas_(atlas) {}

Worker::~Worker() = default;

void Worker::add(const ShardSpec& spec, const Roster& roster, storage::Log& log,
                 const ReplicaOptions& options) {
  order::check_types(spec, catalog_);
  clock_.updated_watch().declare(spec.max_skew);
  clock_.node().declare(spec.max_skew, !clock_witnesses(spec, self_.node).empty());
  replicas_[spec.id] = std::make_unique<Replica>(spec, roster, self_, options, atlas_, catalog_, shelf_, log,
                                                 clock_, network_, observer_);
  replicas_[spec.id]->set_drained(drained_);
  if (retiring_) replicas_[spec.id]->retire();
  list_replicas();
}

void Worker::remove(ShardId shard) {
  const auto removed = replicas_.extract(shard);
  if (!removed) return;
  removed.mapped()->step_down();
  has_failed_a_copy_ |= removed.mapped()->has_halted();
  of_removed_ += removed.mapped()->counters();
  list_replicas();
}

void Worker::list_replicas() {
  by_due_time_.clear();
  for (auto& [shard, replica] : replicas_) by_due_time_.push_back(replica.get());
}

void Worker::on_peer_frame(WorkerAddress from, ByteView frame) {
  clock_.local();  // So that a freeze ends here, and not after all the frames that it let pile up.
  const Envelope envelope = Envelope::unpack(frame);
  skew::ClockWatch& watch = clock_.updated_watch();
  if (envelope.beacon) watch.hear(from, *envelope.beacon);
  // Its sender does no work until it has heard of our clock, and we may have nothing else to tell it.
  if (envelope.kind == Envelope::Kind::beacon) network_.send(from, {}, nullptr);
  if (far_off_ || envelope.kind == Envelope::Kind::beacon) return;
  if (envelope.kind == Envelope::Kind::placement)
    return on_placement(from, envelope.to, from_bytes<PlacementMessage>(frame));
  const auto found = replicas_.find(envelope.to);
  const bool has_copy = found != replicas_.end();
  if (!has_copy && !atlas_.has_spare_nodes())
    throw DecodeError("the frame is for a shard that has no copy here");
  if (has_copy) found->second->on_peer_frame(from, envelope, frame);
  if (!has_copy || (envelope.kind == Envelope::Kind::link_control && !found->second->leads()))
    locator_.on_stray_frame(from, envelope);
}

void Worker::on_placement(WorkerAddress from, ShardId shard, const PlacementMessage& message) {
  const auto found = replicas_.find(shard);
  const auto offer = [&](const Invitation& invitation) {
    if (found != replicas_.end() || !could_hold(invitation)) return;
    Offer own{.invited = invitation.sent};
    for (const auto& [id, replica] : replicas_) own.burden += replica->burden();
    send_placement(network_, from, shard, own);
  };
  std::visit(Overloaded{[&](const Roster& roster) { locator_.on_roster(from, shard, roster); }, offer,
                        [&](const auto& for_copy) {
                          if (found != replicas_.end()) found->second->mover().on(from, for_copy);
                        }},
             message);
}

bool Worker::could_hold(const Invitation& invitation) const {
  try {
    order::check_types({.types = invitation.types}, catalog_);
  } catch (const Error&) {
    return false;
  }
  return !drained_ && !retiring_ && !has_failed_a_copy_ &&
         atlas_.arithmetic.differences_from(invitation.arithmetic).empty() &&
         std::ranges::all_of(replicas_, [](const auto& each) { return each.second->has_room_for_more(); });
}

void Worker::follow_moves() {
  if (!atlas_.has_spare_nodes()) return;
  if (const std::uint64_t revision = atlas_.revision();
      std::exchange(atlas_revision_, revision) != revision) {
    for (auto& [shard, replica] : replicas_) replica->read_atlas();
  }
  const Duration now = clock_.source().monotonic();
  if (now < locator_.due_at()) return;
  std::vector<Locator::Missing> missing;
  for (const auto& [shard, replica] : replicas_) replica->list_missing(missing);
  locator_.search(std::move(missing), now);
}

void Worker::on_peer_connected(WorkerAddress peer) {
  for (auto& [shard, replica] : replicas_) replica->on_peer_connected(peer);
}

void Worker::on_peer_lost(WorkerAddress peer) {
  for (auto& [shard, replica] : replicas_) replica->on_peer_lost(peer);
}

void Worker::on_client_frame(ClientId client, ShardId shard, ByteView frame, const protocol::Permit& permit) {
  if (const auto found = replicas_.find(shard); found != replicas_.end())
    return found->second->on_client_frame(client, frame, permit);
  reply(network_, client, protocol::ShardStatus{.role = "moved", .roster = atlas_.find(shard)});
}

void Worker::on_client_closed(ClientId client, ShardId shard) {
  if (const auto found = replicas_.find(shard); found != replicas_.end())
    found->second->on_client_closed(client);
}

void Worker::review_clocks() {
  const bool leads = std::ranges::any_of(replicas_, [](const auto& each) { return each.second->leads(); });
  for (const skew::Alarm& alarm : clock_.review(leads)) observer_.clock_alarm(alarm);
  if (std::exchange(far_off_, clock_.watch().is_far_off()) == far_off_) return;
  observer_.clock_far_off(far_off_);
  if (!far_off_) return;
  for (auto& [shard, replica] : replicas_) replica->step_down();
}

Duration Worker::run_live_work() {
  for (auto& [shard, replica] : replicas_) replica->begin_turn();
  std::ranges::sort(by_due_time_, {}, &Replica::due_at);
  scheduler_.run_live(has_rested_, [this](const Quantum& quantum) {
    for (Replica* replica : by_due_time_) replica->work(heard_, quantum);
  });
  Duration sleep = inspection_period;
  for (auto& [shard, replica] : replicas_) sleep = std::min(sleep, replica->end_turn());
  return sleep;
}

bool Worker::run_background(Background kind, const Quantum& quantum) {
  bool worked = false;
  for (std::size_t left = by_due_time_.size(); left > 0 && !(worked && quantum.is_over()); --left) {
    Replica& replica = *by_due_time_[++background_turn_ % by_due_time_.size()];
    worked |= replica.work_in_background(kind, heard_, quantum);
  }
  return worked;
}

Duration Worker::plan_gathering() {
  const Time now = clock_.local();
  Duration patience = replicas_.empty() ? Duration{} : forever;
  for (const auto& [shard, replica] : replicas_) {
    patience = std::min(patience, replica->patience(now));
    gathering_time_ = std::max(gathering_time_, replica->gathering_time(now));
  }
  gathering_time_ = std::max(gathering_time_, patience);
  return patience;
}

Duration Worker::poll() {
  gathering_time_ = {};
  clock_.local();  // So that it takes stock of the sleep.
  review_clocks();
  if (far_off_) {
    // Tags run on a wrong clock could never be taken back. To its peers it is as if paused.
    network_.send_bare_beacons();
    heard_ = Time::min();
    clock_.will_sleep(inspection_period);
    return inspection_period;
  }
  follow_moves();
  Duration sleep = run_live_work();
  const auto job = [this](Background kind, const Quantum& quantum) { return run_background(kind, quantum); };
  if (scheduler_.run_background(std::ranges::none_of(by_due_time_, &Replica::has_live_work), job)) sleep = {};
  has_rested_ = sleep > Duration{};
  if (sleep > Duration{}) sleep = std::max(sleep, plan_gathering());
  // The owner reads its sockets after this, so the next poll has heard everything up to now.
  heard_ = clock_.will_sleep(sleep);
  return sleep;
}

void Worker::set_lag(ShardId shard, std::uint32_t federate, Duration lag) {
  replicas_.at(shard)->set_lag(federate, lag);
}

void Worker::bar(ShardId shard, std::uint32_t federate, std::string reason) {
  replicas_.at(shard)->bar(federate, std::move(reason));
}

bool Worker::has_joined(ShardId shard) const { return replicas_.at(shard)->has_joined(); }

protocol::ShardStatus Worker::status(ShardId shard, bool brief) const {
  return replicas_.at(shard)->status(brief);
}

void Worker::set_drained(bool drained) {
  drained_ = drained;
  for (auto& [shard, replica] : replicas_) replica->set_drained(drained);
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
  total += of_removed_;
  for (const auto& [shard, replica] : replicas_) total += replica->counters();
  return total;
}

}  // namespace tw::shard
