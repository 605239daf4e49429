#include "courier/outbox.hpp"

namespace tw::net {
namespace {

constexpr unsigned choices_per_turn = 4;

std::size_t room_in(const Bytes& out, std::size_t size) {
  return size - std::min(size, out.size() + max_chunk_head_bytes);
}

}  // namespace

void Outbox::push(Flow flow, ByteView head, const SharedBytes& body) {
  const Lane number = lane_of_.try_emplace(flow, lane_of_.size() % max_lanes).first->second;
  if (number == lanes_.size()) lanes_.emplace_back();
  GaugedLane& lane = lanes_[number];
  const std::uint64_t before = lane.unsent();
  lane.push(head, body);
  unsent_ += lane.unsent() - before;
  held_ += lane.unsent() - before;
  lane.gauge.on_pushed(lane.unsent() - before, lane.unsent());
}

void Outbox::watch_lanes(Duration now) {
  if (now - span_began_at_ < LaneGauge::span) return;
  for (GaugedLane& lane : lanes_) lane.gauge.end_span(now - span_began_at_, lane.unsent() == 0);
  span_began_at_ = now;
}

Loads Outbox::fill_with_lost(Bytes& out, std::size_t size, bool twice) {
  Loads loads;
  while (room_in(out, size) > 0 && has_lost()) {
    Load& lost = lost_.front();
    Load& load = loads.emplace_back(lost);
    load.range.end = std::min(lost.range.end, lost.range.begin + room_in(out, size));
    lost.range.begin = load.range.end;
    if (lost.range.begin == lost.range.end) lost_.pop_front();
    put(out, load);
  }
  for (Load load : loads) {
    if (twice && !std::exchange(load.spare, true)) lost_.tail().push_back(load);
  }
  return loads;
}

Loads Outbox::fill(Bytes& out, std::size_t size, const LaneLimits& limits, bool twice) {
  Loads loads = fill_with_lost(out, size, twice);
  while (room_in(out, size) > 0) {
    const std::optional<Lane> lane = choose(limits);
    if (!lane) break;
    const Load& load = loads.emplace_back(Load{lanes_[*lane].take_fresh(room_in(out, size)), *lane});
    unsent_ -= load.range.end - load.range.begin;
    if (lanes_[*lane].unsent() == 0) lanes_[*lane].gauge.on_drained();
    put(out, load);
  }
  return loads;
}

std::optional<Lane> Outbox::choose(const LaneLimits& limits) {
  if (unsent_ == 0) return std::nullopt;
  const bool in_turn = ++choices_ % choices_per_turn == 0;
  std::optional<Lane> chosen;
  for (std::size_t step = 1; step <= lanes_.size(); ++step) {
    const auto lane = static_cast<Lane>((turn_ + step) % lanes_.size());
    if (!lanes_[lane].may_send(limits)) continue;
    if (in_turn) {
      turn_ = lane;
      return lane;
    }
    if (!chosen || lanes_[lane].unsent() < lanes_[*chosen].unsent()) chosen = lane;
  }
  return chosen;
}

void Outbox::put(Bytes& out, const Load& load) const {
  pack_chunk_head(out, load.lane, load.range.begin,
                  static_cast<std::uint16_t>(load.range.end - load.range.begin));
  lanes_[load.lane].append_to(out, load.range);
}

void Outbox::acknowledge(const Load& load) {
  OutboundLane& lane = lanes_[load.lane];
  const std::uint64_t before = lane.held();
  lane.acknowledge(load.range);
  held_ -= before - lane.held();
}

bool Outbox::resend(Load load) {
  if (load.spare || !lanes_[load.lane].unsettled(load.range)) return false;
  load.tries = load.tries % most_tries + 1;
  lost_.tail().push_back(load);
  return true;
}

bool Outbox::has_lost() {
  for (; !lost_.empty(); lost_.pop_front()) {
    Load& load = lost_.front();
    if (const std::optional<Range> range = lanes_[load.lane].unsettled(load.range)) {
      load.range = *range;
      return true;
    }
  }
  return false;
}

bool Outbox::has_ready(const LaneLimits& limits) {
  const auto ready = [&](const GaugedLane& lane) { return lane.may_send(limits); };
  return has_lost() || (unsent_ > 0 && std::ranges::any_of(lanes_, ready));
}

}  // namespace tw::net
