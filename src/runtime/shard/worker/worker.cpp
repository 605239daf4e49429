#include "shard/worker/worker.hpp"

#include "shard/clock/clock_check.hpp"
#include "shard/worker/replica.hpp"

namespace tw::shard {

Worker::Worker(WorkerAddress self, const abi::Catalog& catalog, Shelf& shelf, Clock& clock,
               skew::NodeClock& node_clock, Network& network, Observer& observer)
    : self_(self),
      catalog_(catalog),
      shelf_(shelf),
      clock_(clock, node_clock, self),
      network_(network, clock_),
      stop_line_(network),
      presence_(network, clock, std::bind_front(&Worker::gather_signs, this)),
      observer_(observer) {}

Worker::~Worker() = default;

void Worker::add(const ShardSpec& spec, storage::Log& log, const ReplicaOptions& options) {
  order::check_types(spec, catalog_);
  clock_.wound_watch().declare(spec.max_skew);
  clock_.node().declare(spec.max_skew, !clock_witnesses(spec, self_.node).empty());
  stop_line_.open(options.stop_plan, options.resume_at, options.seed);
  replicas_[spec.id] = std::make_unique<Replica>(spec, self_, options, catalog_, shelf_, log, clock_,
                                                 network_, stop_line_, presence_, observer_);
}

void Worker::on_peer_frame(WorkerAddress from, ByteView frame) {
  const Envelope envelope = Envelope::unpack(frame);
  clock_.wound_watch();
  if (envelope.beacon) clock_.hear(from, *envelope.beacon);
  // Its sender does no work until it has heard of our clock, and we may have nothing else to tell it.
  if (envelope.kind == Envelope::Kind::beacon) network_.send(from, {}, nullptr);
  if (far_off_ || envelope.kind == Envelope::Kind::beacon) return;
  if (envelope.kind == Envelope::Kind::stop_answer) {
    const auto answer = from_bytes<StopAnswer>(frame);
    if (!stop_line_.hear(from, answer)) return;
    for (auto& [shard, replica] : replicas_) replica->on_stop_answer(answer);
    return;
  }
  const auto found = replicas_.find(envelope.to);
  if (found == replicas_.end()) throw DecodeError("the frame is for a shard that has no copy here");
  found->second->on_peer_frame(from, envelope, frame);
}

void Worker::on_peer_connected(WorkerAddress peer) {
  stop_line_.on_connected(peer);
  for (auto& [shard, replica] : replicas_) replica->on_peer_connected(peer);
}

void Worker::on_peer_lost(WorkerAddress peer) {
  for (auto& [shard, replica] : replicas_) replica->on_peer_lost(peer);
}

void Worker::on_client_frame(ClientId client, ShardId shard, ByteView frame, const protocol::Permit& permit) {
  clock_.wound_watch();
  replicas_.at(shard)->on_client_frame(client, frame, permit);
}

void Worker::on_client_closed(ClientId client, ShardId shard) {
  replicas_.at(shard)->on_client_closed(client);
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
  for (auto& [shard, replica] : replicas_) {
    replica->set_hurried(hurried);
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
  presence_.begin_turn();
  for (auto& [shard, replica] : replicas_) {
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
  // The owner reads its sockets after this, so the next poll has heard everything up to now.
  heard_ = clock_.will_sleep(sleep);
  return sleep;
}

void Worker::set_lag(ShardId shard, std::uint32_t federate, Duration lag) {
  replicas_.at(shard)->set_lag(federate, lag);
}

void Worker::bar(ShardId shard, std::uint32_t federate, order::Failure failure) {
  replicas_.at(shard)->bar(federate, std::move(failure));
}

bool Worker::has_joined(ShardId shard) const { return replicas_.at(shard)->has_joined(); }

protocol::ShardStatus Worker::status(ShardId shard, bool brief) const {
  protocol::ShardStatus status = replicas_.at(shard)->status(brief);
  status.clock.correction = clock_.watch().correction();
  return status;
}

void Worker::set_drained(bool drained) {
  for (auto& [shard, replica] : replicas_) replica->set_drained(drained);
}

void Worker::retire() {
  for (auto& [shard, replica] : replicas_) replica->retire();
}

bool Worker::retired() const {
  return far_off_ ||
         std::ranges::all_of(replicas_, [](const auto& replica) { return replica.second->retired(); });
}

Counters Worker::counters() const {
  Counters total = network_.counters();
  for (const auto& [shard, replica] : replicas_) total += replica->counters();
  return total;
}

}  // namespace tw::shard
