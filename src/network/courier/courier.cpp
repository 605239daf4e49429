#include "courier/courier.hpp"

namespace tw::net {
namespace {

using namespace std::chrono_literals;

/// After a loss, acknowledgements are hurried and resent bytes go twice for this long.
constexpr Duration wary_for = 30s;
/// What goes missing while the two ends are still opening their sockets says nothing about the path.
constexpr Duration opening = 100ms;
/// On a link that is silent for this long between bursts, no later packet would show a loss in time. So the
/// acknowledgements of a burst are hurried.
constexpr Duration long_silence = 20ms;
constexpr Duration burst = 5ms;
constexpr Duration longest_reordering = 250ms;
constexpr std::size_t most_unprompted_bytes = std::size_t{128} << 10U;
/// No head is longer, so a packet of this size that has one still takes a chunk.
constexpr std::size_t longest_head_bytes = 36 + 20 * max_ack_ranges;
static_assert(longest_head_bytes + max_chunk_head_bytes < small_packet_bytes);

bool covers(const Acknowledgement& ack, PacketNumber number) {
  return std::ranges::any_of(ack.ranges,
                             [&](const Range& range) { return range.begin <= number && number < range.end; });
}

}  // namespace

void Courier::receive(ByteView packet, Route route, Duration now, const Deliver& deliver, Duration unread) {
  const auto size = static_cast<std::uint32_t>(packet.size());
  const PacketHead head = unpack_head(packet);
  if (!arrivals_.is_fresh(head.number)) return;
  arrivals_.add(head, now, unread);
  first_heard_at_ = std::min(first_heard_at_, now);
  if (head.ack) on_ack(*head.ack, now, unread);
  if (head.urgency == AckUrgency::now) resend_lost_answer(now);
  if (head.echo) on_echo(*head.echo, now);
  if (head.trial) trial_to_echo_ = std::max(trial_to_echo_, size);
  // The peer may have turned to TCP because it is our datagrams that do not arrive.
  if (route == Route::stream && head.urgency != AckUrgency::never && route_.route() == Route::datagram)
    answer_by_stream_ = true;
  while (std::optional<Chunk> chunk = unpack_chunk(packet)) {
    if (chunk->lane >= lanes_) throw DecodeError("a packet has too many lanes");
    while (inbound_.size() <= chunk->lane) inbound_.emplace_back(max_frame_bytes_);
    InboundLane& lane = inbound_[chunk->lane];
    lane.take(*chunk, deliver);
  }
}

void Courier::on_ack(const Acknowledgement& ack, Duration now, Duration unread) {
  const PacketNumber end = ack.ranges.front().end;
  if (end > next_number_) throw DecodeError("a packet acknowledges one that was never sent");
  if (now > given_up_at_ + longest_reordering) given_up_.clear();
  for (auto number = given_up_.begin(); number != given_up_.end();) {
    const bool arrived = covers(ack, *number);
    if (arrived) gauge_.on_reordered();
    number = arrived ? given_up_.erase(number) : std::next(number);
  }
  for (Flight& flight : flights_) {
    if (flight.number >= end) break;
    if (flight.bytes == 0) continue;
    if (!covers(ack, flight.number)) {
      flight.lost_at = std::min(flight.lost_at, now + gauge_.reordering());
      continue;
    }
    if (flight.number + 1 == end)
      gauge_.on_round_trip(std::max(Duration{}, now - flight.sent_at - ack.delay), ack.unread + unread, now);
    gauge_.on_acknowledged(flight.bytes, flight.sent_at, in_flight_, now);
    route_.on_acknowledged(flight.sent_at);
    for (const Load& load : flight.loads) outbox_.acknowledge(load);
    settle(flight);
    answered_at_ = now;
    probes_ = 0;
  }
  drop_settled();
  give_up_overtaken(now);
}

/// The peer is probing, and has not acknowledged what should long have reached it.
void Courier::resend_lost_answer(Duration now) {
  for (Flight& flight : flights_) {
    if (now - flight.sent_at < gauge_.answer_time()) return;
    if (flight.bytes > 0 && flight.wary && !flight.is_hurried() && resend(flight, now)) probe_due_ = true;
  }
}

void Courier::on_echo(const Echo& echo, Duration now) {
  if (route_.route() == Route::stream) probes_ = 0;
  route_.on_echo(echo.trial_bytes, now);
  gauge_.set_peer_buffer(echo.buffer_bytes);
}

void Courier::give_up_overtaken(Duration now) {
  for (; !flights_.empty() && flights_.front().lost_at <= now; drop_settled()) {
    Flight& flight = flights_.front();
    gauge_.on_lost(flight.sent_at, in_flight_, now);
    given_up_.push_back(flight.number);
    given_up_at_ = now;
    resend(flight, now);
    settle(flight);
    be_wary(now);
  }
}

bool Courier::resend(Flight& flight, Duration now) {
  bool any = false;
  for (Load& load : flight.loads) {
    if (!outbox_.resend(load)) continue;
    if (load.tries == most_tries) route_.give_up(now);
    any = load.spare = true;
  }
  return any;
}

void Courier::settle(Flight& flight) { in_flight_ -= std::exchange(flight.bytes, 0); }

void Courier::drop_settled() {
  while (!flights_.empty() && flights_.front().bytes == 0) flights_.pop_front();
}

void Courier::be_wary(Duration now) {
  if (now - opening > first_heard_at_) hurry_until_ = wary_until_ = now + wary_for;
}

void Courier::expire(Duration heard) {
  give_up_overtaken(heard);
  if (heard >= probe_at()) probe(heard);
}

Duration Courier::probe_at() const {
  if (flights_.empty()) return forever;
  if (probes_ > 0) return probed_at_ + gauge_.answer_time() * (1U << std::min(probes_ - 1, most_tries));
  const auto overdue_at = [this](const Flight& flight) {
    return std::max(flight.sent_at, probed_at_) + gauge_.answer_time() + ack_delay(flight.urgency);
  };
  const Duration oldest = overdue_at(flights_.front());
  if (flights_.front().sent_at >= hurry_until_) return oldest;
  const auto hurried = std::ranges::find_if(flights_, &Flight::is_hurried);
  return hurried == flights_.end() ? oldest : std::min(oldest, overdue_at(*hurried));
}

/// Resends one packet, whatever the window. Its acknowledgement shows what has become of the others.
void Courier::probe(Duration now) {
  probed_at_ = now;
  if (++probes_ == most_tries) route_.give_up(now);
  // An answer that nobody has asked for again has most likely arrived.
  probe_due_ =
      outbox_.has_lost() ||
      std::ranges::any_of(flights_, [&](Flight& it) { return it.is_hurried() && resend(it, now); }) ||
      std::ranges::any_of(flights_, [&](Flight& it) { return it.bytes > 0 && resend(it, now); });
  if (probe_due_) return;
  // All that they carry has arrived in other packets.
  flights_.clear();
  in_flight_ = 0;
  probes_ = 0;
}

Duration Courier::due() const {
  const Duration lost_at = flights_.empty() ? forever : flights_.front().lost_at;
  return std::min({lost_at, probe_at(), arrivals_.due(), route_.due()});
}

PacketHead Courier::next_head() {
  const PacketNumber number = next_number_++;
  return {.number = number, .floor = flights_.empty() ? number : flights_.front().number};
}

std::optional<Route> Courier::write(Bytes& out, Duration now) {
  if (arrivals_.take_new_gap(now)) {
    be_wary(now);
    has_urgent_news_ = true;
  }
  const auto alone = [&](Route route) {
    PacketHead head = next_head();
    head.ack = arrivals_.take_ack(now);
    pack(out, head);
    return route;
  };
  if (std::exchange(answer_by_stream_, false)) return alone(Route::stream);
  if (trial_to_echo_ > 0) {
    PacketHead head = next_head();
    head.echo = {std::exchange(trial_to_echo_, 0), static_cast<std::uint32_t>(buffer_bytes_)};
    pack(out, head);
    return Route::datagram;
  }
  if (const std::optional<std::size_t> size = route_.take_trial(now)) {
    const std::size_t end = out.size() + *size;
    PacketHead head = next_head();
    head.trial = true;
    pack(out, head);
    pad(out, end);
    return Route::datagram;
  }
  outbox_.watch_lanes(now);
  probe_due_ = probe_due_ && outbox_.has_lost();
  if (probe_due_ || in_flight_ < gauge_.window()) {
    if (outbox_.has_ready(gauge_.lane_limits())) return write_loads(out, now);
    if (outbox_.has_unsent()) gauge_.on_lane_full();
  }
  if (now >= arrivals_.due()) return alone(route_.route());
  return std::nullopt;
}

Route Courier::write_loads(Bytes& out, Duration now) {
  const std::size_t start = out.size();
  const std::size_t size = std::min(route_.packet_bytes(), std::max(small_packet_bytes, gauge_.window() / 2));
  const bool is_answer = arrivals_.is_prompted();
  PacketHead head = next_head();
  head.ack = arrivals_.take_ack(now);
  pack(out, head);
  if (flights_.empty()) answered_at_ = now;
  Flight& flight = flights_.tail().emplace_back();
  flight.number = head.number;
  flight.sent_at = now;
  if (now - std::exchange(loads_sent_at_, now) > long_silence)
    hurry_until_ = std::max(hurry_until_, now + burst);
  flight.wary = now < hurry_until_;
  const bool twice = now < wary_until_ && probes_ == 0 && !gauge_.is_congested();
  flight.loads = outbox_.fill(out, start + size, gauge_.lane_limits(), twice);
  // What a dead TCP connection loses must not count against datagrams, or it would be sent there again.
  if (route_.route() == Route::stream) {
    for (Load& load : flight.loads) load.tries = 0;
  }
  if (out.size() + max_chunk_head_bytes >= start + size) pad(out, start + size);
  flight.bytes = out.size() - start;
  flight.urgency = urgency_for(flight.bytes, is_answer, now);
  set_urgency(std::span{out}.subspan(start), flight.urgency);
  in_flight_ += flight.bytes;
  return route_.route();
}

AckUrgency Courier::urgency_for(std::size_t bytes, bool may_wait, Duration now) {
  unprompted_bytes_ = std::min(unprompted_bytes_, in_flight_) + bytes;
  if (std::exchange(probe_due_, false) ||
      unprompted_bytes_ >= std::min(most_unprompted_bytes, gauge_.window() / 4)) {
    unprompted_bytes_ = 0;
    return AckUrgency::now;
  }
  return now < hurry_until_ && !may_wait ? AckUrgency::soon : AckUrgency::lazily;
}

}  // namespace tw::net
