#include "shard/lead/fence.hpp"

#include <fmt/core.h>

#include "order/snapshot.hpp"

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
/// Of the work on debts, in one review of a shard that is full. Otherwise spare time does nearly all of it.
constexpr int portions_when_full = 16;
constexpr std::uint64_t untaken_share = 64;
/// Waiting inputs that are less than this share of what is stored are not what fills the shard.
constexpr std::uint64_t backlog_share = 64;
/// The fence may leave behind federates that together have this share of the waiting inputs.
constexpr std::uint64_t left_behind_share = 8;

bool shares_a_loop(const ShardSpec& spec, ShardId other) {
  return std::ranges::any_of(
      spec.loops, [other](const LoopSpec& loop) { return std::ranges::count(loop.other_shards, other) > 0; });
}

/// Where the bulk of the waiting inputs begins, if they are a backlog, or else the oldest event. A federate
/// that waits with little must not keep the others from making room. Once it has more, it counts again.
Time start_of_backlog(const LeaderParts& parts, std::uint64_t stored) {
  std::vector<std::pair<Time, std::uint64_t>> waiting;
  std::uint64_t total = 0;
  const Time now = parts.engine.now();
  for (const order::Member& member : parts.state.members) {
    const std::uint64_t bytes = order::backlog_bytes(member);
    const Time next = member.next_event().time;
    if (bytes == 0 || next >= now) continue;
    waiting.emplace_back(next, bytes);
    total += bytes;
  }
  if (total > stored / backlog_share) {
    std::ranges::sort(waiting);
    std::uint64_t behind = 0;
    for (const auto& [next, bytes] : waiting) {
      behind += bytes;
      if (behind > total / left_behind_share) return next;
    }
  }
  return parts.engine.oldest_event().time;
}

/// The horizon says which ticks are let through. After a pause or a takeover that may be all of them, long
/// before they have run.
Time front_of_ticks(const LeaderParts& parts) {
  const Time furthest = parts.engine.furthest().time;
  Time front = parts.engine.horizon();
  if (later_by(furthest, between_reviews) >= front) return front;
  for (const order::Member& member : parts.state.members) {
    if (member.inputs.empty() && !member.timers.empty() && !member.quarantined)
      front = std::min(front, later_by(member.next_event().time, member.lag));
  }
  return std::max(front, furthest);
}

}  // namespace

// Overdue ticks can be made faster than any log is trimmed.
bool Fence::outruns_room(Time reached) const {
  return (reached < parts_.engine.now() - between_reviews || parts_.engine.is_paused()) &&
         room_.used() >= std::min(room_.quota(), room_.disk_limit(Room::reserve));
}

bool Fence::is_out_of_disk() const {
  return room_.has_backlog() &&
         room_.used() >= std::max(room_.small_backlog(), room_.disk_limit(Room::last_reserve));
}

void Fence::review_debts(bool is_full) {
  debts_.review(is_full);
  for (int left = is_full ? portions_when_full : 1; left > 0 && tend();) --left;
  is_spent_ = std::ranges::any_of(debts_.all(), [this](const history::Debt& debt) {
    const Allowance allowance = allowance_of(parts_, debt.reader);
    return !allowance.gaps && allowance.bytes > 0 && bytes_of(debt) >= allowance.bytes;
  });
}

// It goes by bytes, so that a nightly job which is owed one number does not keep the shard from draining.
bool Fence::has_laggard(Duration now) const {
  const std::uint64_t most = std::min(most_untaken_bytes, room_.used() / untaken_share);
  return std::ranges::any_of(debts_.all(), [&](const history::Debt& debt) {
    // A receiver that holds its link back may be waiting for this very shard, by way of another.
    if (debt.reader.kind == history::ReaderId::Kind::link &&
        links_.exports().links()[debt.reader.position].receiver_full(now).value_or(link::Full{}).holds_link)
      return false;
    return bytes_of(debt) > most + (allowance_of(parts_, debt.reader).gaps ? room_.share_for_gaps() : 0);
  });
}

Time Fence::oldest_in(Receivers which, Duration now) const {
  Time oldest = forever;
  for (const link::Outbound& link : links_.exports().links()) {
    const std::optional<link::Full> full = link.receiver_full(now);
    // What a held link does not carry waits here. Anything else would go on filling the receiver.
    if (full &&
        (which == Receivers::all || (!full->holds_link && (full->out_of_disk || !parts_.spec.realtime))))
      oldest = std::min(oldest, full->oldest);
  }
  return oldest;
}

Duration Fence::due_at(Duration now) const {
  if (inherits_hold_ && parts_.gate.released() >= first_entry_) return Duration::min();
  if (is_full() ? logged_ >= pace_bytes && !past_pace_ : room_.at_quota() || outruns_room(engine_.horizon()))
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
  const Time reached = std::min(position_, front_of_ticks(parts_));
  paced_from_ = std::min(paced_from_, reached);
  if (now >= pace_ends_at_) {
    paced_from_ = reached;
    pace_ends_at_ = now + between_reviews;
    logged_ = 0;
  }
  past_pace_ = logged_ >= pace_bytes;
  // Only its first commit tells a new leader how much room its followers have.
  inherits_hold_ = held_.is_held && parts_.gate.released() < first_entry_;
  review_debts(inherits_hold_ || is_at_limit() || outruns_room(reached));
  const bool pauses =
      inherits_hold_ || is_spent_ || (parts_.spec.realtime ? is_out_of_disk() : room_.at_quota());
  if (std::exchange(held_.is_held, pauses) != pauses) parts_.note(held_);
  Time position = for_receivers_ = later_by(oldest_in(Receivers::binding, now), lead_);
  awaited_ = forever;
  keeps_step_ = !pauses && outruns_room(reached);
  // A store shrinks again once its receiver has taken the messages, but they then wait there.
  has_piled_up_ = room_.used() >= pace_bytes || (has_piled_up_ && reached < engine_.now() - between_reviews);
  is_full_ = inherits_hold_ || is_at_limit() || keeps_step_;
  if (is_full_) {
    const bool stands = inherits_hold_ || is_spent_ || !debts_.is_current() || has_laggard(now);
    const Time oldest = std::min(start_of_backlog(parts_, room_.used()), oldest_in(Receivers::all, now));
    if (!stands) awaited_ = oldest;
    // A small store is not what fills a disk, and is not worth a slower return to the deadlines.
    const bool awaits_readers = pauses || has_piled_up_;
    const Time fence =
        std::min(awaits_readers ? later_by(oldest, lead_) : forever, past_pace_ ? reached : forever);
    if (pauses) position = stands ? Time::min() : fence;
    // Ticks that run ahead of the slowest reader only pile up. But a stuck reader must not stop the brakes.
    if (keeps_step_)
      position = std::min(position, std::max({fence, reached, later_by(paced_from_, least_pace)}));
  }
  for (const InboundLinkSpec& link : parts_.spec.inbound)
    links_.set_full(link.from, is_full() ? tell(link, pauses) : std::nullopt);
  return engine_.pause_after(position_ = position);
}

// A shard that goes on for its deadlines goes by the reader that is furthest, so that a stuck one blinds no
// other.
std::optional<link::Full> Fence::tell(const InboundLinkSpec& link, bool pauses) const {
  const order::State& state = parts_.state;
  Tag first = Tag::never();
  Tag last{Time::min()};
  Tag known = Tag::never();
  for (const order::ChannelState& channel :
       std::span{state.channels}.subspan(link.first_channel, link.imports.size())) {
    for (const order::Reader& reader : channel.readers) {
      const Tag event = state.members[reader.federate].next_event();
      first = std::min(first, event);
      last = std::max(last, event);
      known = std::min(known, reader.input->known);
    }
  }
  // A reader that the fence has left behind does not hold back what the backlog needs.
  if (pauses && awaited_ != forever) first = std::max(first, Tag{awaited_});
  const Tag oldest = pauses ? first : std::max(first, last);
  // A stop waits for all that its senders have.
  if (oldest == Tag::never() || (state.stop && oldest > *state.stop)) return std::nullopt;
  // A loop's bound rests on its reports, and on each message between its shards.
  return link::Full{
      .oldest = oldest.time,
      .holds_link = known.time > later_by(oldest.time, lead_) && !shares_a_loop(parts_.spec, link.from),
      .out_of_disk = is_out_of_disk()};
}

bool Fence::admits(std::uint32_t port) const {
  const std::vector<FederateSpec>& federates = parts_.spec.federates;
  if (port >= federates.size() || parts_.state.members[port].type->kind != abi::Kind::ingress) return false;
  const Time next = parts_.engine.next_ingress_tag(port).time;
  if (!is_at_limit()) return next <= for_receivers_;
  // A backlog that waits for this very client would never drain without it.
  return federates[port].ingress.client_tags && awaited_ < parts_.engine.now() && next <= awaited_ + lead_;
}

std::string Fence::describe_limit() const {
  if (is_spent_)
    return fmt::format("shard {}: a sink or a durable subscriber has spent its allowance", parts_.spec.id);
  if (!room_.at_quota())
    return fmt::format("shard {}: a shard that it sends to is out of room", parts_.spec.id);
  return fmt::format("shard {}: {}: a receiver or a durable subscriber is far behind, or a federate waits",
                     parts_.spec.id, room_.describe_quota());
}

}  // namespace tw::shard
