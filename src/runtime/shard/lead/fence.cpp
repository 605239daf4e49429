#include "shard/lead/fence.hpp"

#include <fmt/core.h>

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

/// A review takes a pass over the federates.
constexpr Duration between_busy_reviews = 20ms;
constexpr Duration between_reviews = 250ms;
/// Space comes back only at a trim, so a full shard writes little more than this between two.
constexpr std::uint64_t pace_bytes = std::uint64_t{8} << 20U;
/// Overdue ticks may cover this much between two trims whatever they write, or a busy shard would never catch
/// up.
constexpr Duration least_pace = between_reviews * 3 / 2;
constexpr std::uint64_t most_untaken_bytes = std::uint64_t{16} << 20U;
constexpr std::uint64_t untaken_share = 64;
/// Once the fillers are held back, the others may use the room that is left down to this share of it.
constexpr std::uint64_t last_room_share = 4;
/// Under each new leader they get past the oldest tag once more, so their lead is only this share of the
/// usual.
constexpr int fillers_lead_share = 10;

bool shares_a_loop(const ShardSpec& spec, ShardId other) {
  return std::ranges::any_of(
      spec.loops, [other](const LoopSpec& loop) { return std::ranges::count(loop.other_shards, other) > 0; });
}

/// What a held link does not carry waits in its sender. Anything else would go on filling the receiver.
bool binds(const link::Full& full, const ShardSpec& sender) {
  return !full.holds_link && (full.shortage != link::Shortage::quota || !sender.realtime);
}

/// When a federate that has only timers may next run, or `forever` for any other.
Time next_tick_of(const order::Member& member) {
  const bool ticks = member.inputs.empty() && !member.timers.empty() && !member.quarantined;
  return ticks ? later_by(member.next_event().time, member.lag) : forever;
}

Time oldest_tick(const order::State& state) {
  Time oldest = forever;
  for (const order::Member& member : state.members) oldest = std::min(oldest, next_tick_of(member));
  return oldest;
}

/// The horizon says which ticks are let through. After a pause or a takeover that may be all of them, long
/// before they have run.
Time front_of_ticks(const LeaderParts& parts) {
  const Time furthest = parts.engine.furthest().time;
  const Time front = parts.engine.horizon();
  if (later_by(furthest, between_reviews) >= front) return front;
  return std::max(std::min(front, oldest_tick(parts.state)), furthest);
}

/// The others have gone on without that tick, as when its source was held back under any leader.
bool is_left_behind(Time tick, const order::Engine& engine) {
  return later_by(tick, 1s) < std::min(engine.furthest().time, engine.horizon());
}

template <class Part>
void keep_while(bool wanted, std::optional<Part>& part, const auto&... arguments) {
  if (!wanted) return part.reset();
  if (!part) part.emplace(arguments...);
}

}  // namespace

bool Fence::is_near_limit() const {
  return room_.used() >= std::min(room_.quota(), room_.disk_limit(Room::reserve));
}

// Overdue ticks can be made faster than any log is trimmed.
bool Fence::outruns_room(Time reached) const {
  return (reached < parts_.engine.now() - between_reviews || parts_.engine.is_paused()) && is_near_limit();
}

bool Fence::is_at_disk_limit() const {
  // A small backlog is not what fills a disk, and is not worth a deadline.
  const std::uint64_t small = std::min(room_.given_quota(), pace_bytes);
  return room_.used() >= std::max(small, room_.disk_limit(Room::last_reserve));
}

link::Shortage Fence::shortage() const {
  using enum link::Shortage;
  if (!room_.has_backlog() || !is_at_disk_limit()) return quota;
  return room_.used() / last_room_share < room_.disk_limit(Room::last_reserve) ? disk : last_room;
}

Time Fence::oldest_in(Receivers which, Duration now) const {
  Time oldest = forever;
  for (const link::Outbound& link : links_.exports().links()) {
    const std::optional<link::Full> full = link.receiver_full(now);
    if (full && (which == Receivers::all || binds(*full, parts_.spec)))
      oldest = std::min(oldest, full->oldest);
  }
  return oldest;
}

Duration Fence::due_at(Duration now) const {
  if (is_full()
          ? logged_ >= pace_bytes && !past_pace_
          : room_.at_quota() || outruns_room(engine_.horizon()) || (laggard_ != forever && is_near_limit()))
    return Duration::min();
  const bool busy = position_ == Time::min() || keeps_step_ ||
                    (is_full() && parts_.engine.activity() != reviewed_activity_) ||
                    later_by(oldest_in(Receivers::binding, now), lead_) != for_receivers_;
  const Duration due = reviewed_at_ + (busy ? between_busy_reviews : between_reviews);
  return is_full() && past_pace_ ? std::min(due, pace_ends_at_) : due;
}

bool Fence::review(Duration now) {
  reviewed_at_ = now;
  reviewed_activity_ = engine_.activity();
  const bool realtime = parts_.spec.realtime;
  const Time reached = std::max(std::min(position_, front_of_ticks(parts_)), engine_.went_on_through());
  const Time tick = realtime ? oldest_tick(parts_.state) : forever;
  laggard_ = is_left_behind(tick, engine_) ? tick : forever;
  paced_from_ = std::min(paced_from_, reached);
  laggard_paced_from_ = std::min(laggard_paced_from_, laggard_);
  if (now >= pace_ends_at_) {
    paced_from_ = reached;
    laggard_paced_from_ = laggard_;
    pace_ends_at_ = now + between_reviews;
    logged_ = 0;
  }
  past_pace_ = logged_ >= pace_bytes;
  pauses_all_ = realtime ? shortage() == link::Shortage::last_room : room_.at_quota();
  for_receivers_ = later_by(oldest_in(Receivers::binding, now), lead_);
  keeps_step_ = !pauses_all_ && outruns_room(reached);
  // A store shrinks again once its receiver has taken the messages, but they then wait there.
  has_piled_up_ = room_.used() >= pace_bytes || (has_piled_up_ && reached < engine_.now() - between_reviews);
  const bool full = room_.at_quota() || keeps_step_ || (laggard_ != forever && is_near_limit());
  const Time in_receivers = oldest_in(Receivers::all, now);
  keep_while(full, backlogs_, parts_);
  keep_while(full || (realtime && in_receivers != forever), untaken_, parts_, links_.exports());

  position_ = realtime ? forever : for_receivers_;
  awaited_ = forever;
  needs_.clear();
  Time for_fillers = forever;
  if (backlogs_ && untaken_) {
    const std::uint64_t allowance = room_.used() / untaken_share;
    const bool stands = untaken_->most(now, fillers_) > std::min(most_untaken_bytes, allowance);
    if (realtime) fillers_.charge_queues(engine_.now());
    fillers_.settle(allowance);
    backlogs_->look(room_.used());
    if (!stands) awaited_ = std::min(backlogs_->start(), in_receivers);
    if (!stands && pauses_all_ && !realtime) set_needs(backlogs_->needs(), now);
    if (pauses_all_)
      position_ = stands ? Time::min() : std::min(later_by(awaited_, lead_), past_pace_ ? reached : forever);
    if (keeps_step_) {
      const Time oldest = std::min(backlogs_->start(engine_.went_on_through()), in_receivers);
      position_ = std::min(position_, step_with(oldest, reached));
    }
    if (shortage() != link::Shortage::quota)
      for_fillers = stands || past_pace_ ? Time::min() : later_by(awaited_, lead_ / fillers_lead_share);
  } else {
    fillers_.clear();
  }
  if (realtime) find_fillers_of_receivers(now);
  tell_senders();
  std::vector<Time> own = realtime ? pauses_of_fillers(for_fillers) : pauses_with_needs();
  if (std::ranges::all_of(own, [this](Time each) { return each == position_; })) own.clear();
  return engine_.pause({position_, std::move(own)});
}

// Ticks that run ahead of the slowest reader only pile up. But a stuck reader must not stop the brakes.
Time Fence::step_with(Time oldest, Time reached) const {
  // A small store is not what fills a disk, and is not worth a slower return to the deadlines.
  const Time fence = has_piled_up_ ? later_by(oldest, lead_) : forever;
  return std::max({past_pace_ ? reached : fence, reached, later_by(paced_from_, least_pace)});
}

void Fence::set_needs(std::vector<Time> needs, Duration now) {
  needs_ = std::move(needs);
  for (const link::Outbound& link : links_.exports().links()) {
    const std::optional<link::Full> full = link.receiver_full(now);
    if (!full) continue;
    for (const Channel channel : link.spec().channels) {
      Time& need = needs_[parts_.state.channels[channel].writer];
      need = std::min(need, full->oldest);
    }
  }
}

std::vector<Time> Fence::pauses_with_needs() const {
  if (past_pace_) return {};
  std::vector<Time> pauses = needs_;
  for (Time& pause : pauses) pause = std::max(position_, later_by(pause, lead_));
  return pauses;
}

void Fence::find_fillers_of_receivers(Duration now) {
  if (for_receivers_ == forever || !untaken_) return receivers_fillers_.clear();
  const std::uint64_t allowance = room_.used() / untaken_share;
  std::uint64_t sent = 0;
  for (const link::Outbound& link : links_.exports().links()) {
    const std::optional<link::Full> full = link.receiver_full(now);
    if (!full || !binds(*full, parts_.spec)) continue;
    for (const Channel channel : link.spec().channels) {
      sent += untaken_->emitted(channel);
      receivers_fillers_.charge_channel(channel, untaken_->emitted(channel));
      if (full->shortage == link::Shortage::last_room) receivers_fillers_.allow_nothing(channel);
    }
  }
  receivers_fillers_.settle(std::max(allowance, sent / untaken_share));
}

std::vector<Time> Fence::pauses_of_fillers(Time fence) const {
  if (!untaken_) return {};
  std::vector pauses(parts_.state.members.size(), position_);
  // A source that is left behind would write all its overdue ticks before it could be found to fill anything.
  Time for_laggards = std::min(fence, for_receivers_);
  if (past_pace_) for_laggards = std::min(for_laggards, later_by(laggard_paced_from_, least_pace));
  if (!room_.knows_of_backlog() && is_at_disk_limit()) for_laggards = Time::min();
  for (std::uint32_t federate = 0; federate < pauses.size(); ++federate) {
    Time& pause = pauses[federate];
    if (fillers_.has_federate(federate)) pause = std::min(pause, fence);
    if (receivers_fillers_.has_federate(federate)) pause = std::min(pause, for_receivers_);
    if (is_left_behind(next_tick_of(parts_.state.members[federate]), engine_))
      pause = std::min(pause, for_laggards);
  }
  return pauses;
}

void Fence::tell_senders() {
  const bool holds_fillers = shortage() != link::Shortage::quota;
  for (std::size_t at = 0; at < parts_.spec.inbound.size(); ++at) {
    const InboundLinkSpec& link = parts_.spec.inbound[at];
    const bool pauses = pauses_all_ || (holds_fillers && fillers_.has_link(at));
    links_.set_full(link.from, is_full() ? tell(link, pauses) : std::nullopt);
  }
}

// A shard that goes on for its deadlines goes by the reader that is furthest, so that a stuck one blinds no
// other.
std::optional<link::Full> Fence::tell(const InboundLinkSpec& link, bool pauses) const {
  const order::State& state = parts_.state;
  Tag first = Tag::never();
  Tag last{Time::min()};
  Tag known = Tag::never();
  Time needed = awaited_;
  for (const order::ChannelState& channel :
       std::span{state.channels}.subspan(link.first_channel, link.imports.size())) {
    for (const order::Reader& reader : channel.readers) {
      const Tag event = state.members[reader.federate].next_event();
      first = std::min(first, event);
      last = std::max(last, event);
      known = std::min(known, reader.input->known);
      needed = std::max(needed, awaited_from(reader.federate));
    }
  }
  // A reader that the fence has left behind does not hold back what the backlog needs.
  if (pauses && awaited_ != forever) first = std::max(first, Tag{needed});
  const Tag oldest = pauses ? first : std::max(first, last);
  // A stop waits for all that its senders have.
  if (oldest == Tag::never() || (state.stop && oldest > *state.stop)) return std::nullopt;
  // A loop's bound rests on its reports, and on each message between its shards.
  return link::Full{
      .oldest = oldest.time,
      .holds_link = known.time > later_by(oldest.time, lead_) && !shares_a_loop(parts_.spec, link.from),
      .shortage = pauses ? shortage() : link::Shortage::quota};
}

bool Fence::admits(std::uint32_t port) const {
  const std::vector<FederateSpec>& federates = parts_.spec.federates;
  if (port >= federates.size() || parts_.state.members[port].type->kind != abi::Kind::ingress) return false;
  const Time next = parts_.engine.next_ingress_tag(port).time;
  if (!room_.at_quota()) return next <= for_receivers_;
  // A backlog that waits for this very client would never drain without it.
  const Time awaited = awaited_from(port);
  return federates[port].ingress.client_tags && awaited < parts_.engine.now() && next <= awaited + lead_;
}

bool Fence::spares(std::uint32_t port) const {
  return parts_.spec.realtime && !pauses_all_ && port < parts_.spec.federates.size() &&
         !fillers_.has_federate(port) && !receivers_fillers_.has_federate(port);
}

std::string Fence::describe_limit() const {
  if (!room_.at_quota())
    return fmt::format("shard {}: a shard that it sends to is out of room", parts_.spec.id);
  return fmt::format("shard {}: {}: a receiver or a durable subscriber is far behind, or a federate waits",
                     parts_.spec.id, room_.describe_quota());
}

}  // namespace tw::shard
