#include "shard/stop/stop_keeper.hpp"

#include <bit>

#include "base/text.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;
using protocol::Ending;

// In reviews.
constexpr int patience = 12;               // Three seconds: enough for a coordinator to find a new leader.
constexpr int patience_before_asking = 5;  // A coordinator of 5,000 shards comes by once a second.
constexpr int time_to_exit = 6;            // A coordinator repeats itself twice a second.

/// At a planned stop all shards are unattended at once, and their questions could keep the decider's node
/// from coordinating. So each further group of this many rests for one more review after an answer.
constexpr ShardId shards_per_rest = 16;

/// So many shards see a planned stop through whatever the decider does, since its node may be cut off from
/// some.
constexpr ShardId standing_coordinators = 4;

constexpr Duration overdue_after = 500ms;

/// A replay must make those ticks again. Only timers with `skip` have any, and logs from before format 4.
std::vector<history::StrayTimer> timers_that_ticked_after(Time time, const order::State& state) {
  std::vector<history::StrayTimer> found;
  std::uint32_t number = 0;
  for (std::size_t federate = 0; federate < state.members.size(); ++federate) {
    const order::Member& member = state.members[federate];
    for (std::size_t position = 0; position < member.timers.size(); ++position, ++number) {
      const order::Timer& timer = member.timers[position];
      const Time offset = state.spec.federates[federate].timers[position].offset;
      // If a seat's single tick has yet to come, its last was an earlier holder's.
      const Time single =
          timer.next == forever ? later_by(member.first_tag.time, offset) : member.vacated_at.time;
      const Time last = timer.period == Duration{} ? single : timer.next - timer.period;
      // A vacant seat's timer has no next tick, but starts again with the next holder.
      const Time next = timer.next == forever
                            ? later_by(member.floor.time, Duration{member.floor.microstep > 0 ? 1 : 0})
                            : timer.next;
      if (member.floor.time > time && last > time && offset < timer.next) found.push_back({number, next});
    }
  }
  return found;
}

}  // namespace

StopKeeper::StopKeeper(const LeaderParts& parts, order::Engine& engine, history::Stops& stops,
                       bool log_is_empty)
    : parts_(parts),
      engine_(engine),
      stops_(stops),
      plan_(parts.copy.options.stop_plan),
      line_(parts.copy.stop_line),
      planned_(parts.copy.options.stop_at.value_or(Tag::never())),
      least_serial_(line_.next_serial()) {
  if (stops_.number == 0) number_first_stop(log_is_empty);
  if (decides()) {
    if (line_.is_new()) start(parts.copy.options);
    return;
  }
  const bool must_agree = makes_every_tick(parts.spec);
  if (must_agree && !stops_.missed_none) halt_from({});
  may_be_over_ = parts.state.stop.has_value();
  if (may_be_over_ || !must_agree) ask();
}

// A stop that a change or an earlier format left is taken to have been made. If its tag is still ahead, its
// gap will be empty.
void StopKeeper::number_first_stop(bool log_is_empty) {
  stops_ = {.number = 1,
            .old_gaps = static_cast<std::uint32_t>(parts_.state.gaps.size()),
            .missed_none = log_is_empty};
  decides() && parts_.state.stop ? mark_as_made(Ending::complete) : log();
}

void StopKeeper::start(const ReplicaOptions& options) {
  if (stops_.has_taken_place()) {
    end(options.resume_at.value_or(engine_.now()));
  } else if (parts_.state.stop && !must_be_seen_through()) {
    end(parts_.state.stop->time);  // If its coordinator is still there, it will make another.
  }
}

void StopKeeper::mark_as_made(Ending ending) {
  stops_.last_made = stops_.number;
  stops_.last_tag = parts_.state.stop.value();
  stops_.complete = ending == Ending::complete;
  stops_.awaits_clients = ending == Ending::awaits_clients;
  log();
}

void StopKeeper::end(Time resumed) {
  const Time stopped = parts_.state.stop.value().time;
  engine_.resume({.stopped = stopped, .resumed = std::max(stopped, resumed), .defers_single_ticks = true});
  ++stops_.number;
  log();
}

void StopKeeper::halt_from(Tag tag) {
  engine_.stop_at(std::max({tag, engine_.furthest(), parts_.state.stop.value_or(tag)}));
}

void StopKeeper::propose(const protocol::StopAt& stop) {
  // To move a stop that has ended elsewhere would be to run its gap.
  if (stop.number != stops_.number) return ask();
  attend();
  if (stops_.has_taken_place()) return;
  if (stop.or_later || stop.tag >= engine_.furthest()) halt_from(stop.tag);
  least_serial_ = line_.next_serial();
  if (may_be_over_) ask();
  // Fresh, since a stop that stood already may have been dropped by a successor that this leader knows
  // nothing of.
  if (parts_.state.stop == stop.tag && !has_agreed())
    parts_.after_fresh_commit([this, stop] { agreed_ = {stop.number, stop.tag}; });
  await_commit();
}

bool StopKeeper::has_agreed() const {
  return parts_.state.stop && agreed_ == std::pair{stops_.number, *parts_.state.stop};
}

void StopKeeper::conclude(const protocol::ConcludeStop& stop) {
  if (!decides() || stop.number != stops_.number) return;
  if (!stops_.has_taken_place()) {
    if (parts_.state.stop != stop.tag) return;
    mark_as_made(stop.ending);
  }
  attend();
  exiting_ = time_to_exit;
  await_commit();
}

void StopKeeper::on_question(WorkerAddress from, const StopQuestion& question) {
  if (!decides()) return;
  if (question.started && stops_.has_taken_place() && exiting_ == 0)
    end(question.resume_at.value_or(engine_.now()));
  StopAnswer answer{question.serial, stops_, parts_.state.stop};
  for (const history::Gap& gap : parts_.state.gaps)
    answer.gaps.push_back({gap.stopped, gap.resumed, {}, gap.defers_single_ticks});
  parts_.after_fresh_commit([this, from, answer = std::move(answer)] { line_.answer(from, answer); });
}

void StopKeeper::ask() {
  if (!decides()) line_.ask();
}

void StopKeeper::on_answer(const StopAnswer& answer) {
  if (decides() || answer.serial < least_serial_) return;
  least_serial_ = answer.serial + 1;
  unanswered_ = 0;
  resting_ = is_planned() ? static_cast<int>(parts_.spec.id / shards_per_rest) : 0;
  decider_lacks_stop_ = !answer.stop;
  const order::State& state = parts_.state;
  const history::Stops& decided = answer.stops;
  const std::optional<Tag> own = state.stop;
  const bool is_covered =
      decided.last_made >= stops_.number && !decided.has_taken_place() && own <= decided.last_tag;
  const bool still_requested = state.stop_requested && !is_covered;

  copy_gaps(answer);
  if (state.stop && (decided.number != stops_.number || !(answer.stop || still_requested || is_planned())))
    engine_.resume({state.stop->time, state.stop->time});
  if (still_requested && !state.stop) engine_.request_stop(own.value());
  if (answer.stop) halt_from(*answer.stop);

  may_be_over_ = false;
  if (stops_.missed_none && decided.number == stops_.number) return;
  stops_.number = decided.number;
  stops_.missed_none = true;
  log();
}

void StopKeeper::copy_gaps(const StopAnswer& answer) {
  const order::State& state = parts_.state;
  for (std::size_t position = 0; position < answer.gaps.size(); ++position) {
    history::Gap gap = answer.gaps[position];
    // Shards used to choose their own, so an old one is of use only to a shard that still stands in it.
    const bool applies = position >= answer.stops.old_gaps ||
                         (state.stop && gap.stopped <= state.stop->time && state.stop->time < gap.resumed);
    if (!applies || (!state.gaps.empty() && gap.resumed <= state.gaps.back().resumed)) continue;
    gap.strays = timers_that_ticked_after(gap.stopped, state);
    engine_.resume(gap);
    if (gap.strays.empty() || !makes_every_tick(parts_.spec)) continue;
    parts_.observer.warn(parts_.spec,
                         fmt::format("it was out of reach of the stop at {}, and {} of its timers went on "
                                     "ticking. The other shards have no ticks from then until {}",
                                     to_text(gap.stopped), gap.strays.size(), to_text(gap.resumed)));
  }
}

void StopKeeper::await_commit() {
  const order::State& state = parts_.state;
  if (state.stop_requested && !may_be_over_ && std::exchange(handed_over_, stops_.number) != stops_.number)
    parts_.after_commit([this] { hand_to_node(); });
  if (!decides()) return;
  const Ending ending = stops_.complete         ? Ending::complete
                        : stops_.awaits_clients ? Ending::awaits_clients
                                                : Ending::suspended;
  const protocol::DecidedStop latest{stops_.number, state.stop, stops_.has_taken_place(), ending};
  if (std::exchange(sealed_, latest) != latest) parts_.after_commit([this, latest] { committed_ = latest; });
}

void StopKeeper::hand_to_node() {
  attend();
  if (parts_.state.stop) parts_.observer.stop_unattended(parts_.spec, *parts_.state.stop, stops_.number);
}

bool StopKeeper::must_be_seen_through() const {
  return stops_.has_taken_place() || is_planned() || (parts_.state.stop_requested && !may_be_over_);
}

bool StopKeeper::is_to_coordinate() const {
  if (!is_planned()) return unattended_ > patience;
  // Every shard has the planned stop, and one coordinator is enough. So they take turns, in growing groups.
  const ShardId self = parts_.spec.id;
  if (unattended_ <= patience * (1 + static_cast<int>(std::bit_width(self)))) return false;
  // A coordinator calls every node. It can do nothing without the decider, which sees to a stop that it has.
  return decides() || self < standing_coordinators || (decider_lacks_stop_ && !waits_for_decider());
}

bool StopKeeper::is_to_ask() const { return unattended_ > patience_before_asking && resting_ == 0; }

bool StopKeeper::waits_for_decider() const {
  return unanswered_ > patience_before_asking && parts_.state.stop;
}

bool StopKeeper::review() {
  exiting_ = std::max(exiting_ - 1, 0);
  unanswered_ = may_be_over_ || (is_to_ask() && !decides()) ? unanswered_ + 1 : 0;
  if (unanswered_ == patience && waits_for_decider()) {
    parts_.observer.warn(
        parts_.spec,
        fmt::format("its timers wait to hear from shard {}, which decides stops", plan_.decider));
  }

  unattended_ = parts_.state.stop ? unattended_ + 1 : 0;
  if (is_to_ask()) ask();
  resting_ = std::max(resting_ - 1, 0);
  if (must_be_seen_through()) {
    if (is_to_coordinate()) hand_to_node();
  } else if (decides() && unattended_ > patience) {
    parts_.observer.warn(parts_.spec, "whoever began the stop has gone, so the federation goes on");
    end(parts_.state.stop->time);
    return true;
  }
  return false;
}

bool StopKeeper::is_overdue() const {
  return parts_.state.stop && engine_.now() > later_by(parts_.state.stop->time, overdue_after);
}

void StopKeeper::describe(protocol::ShardStatus& status) const {
  status.stop = parts_.state.stop;
  status.stop_number = stops_.number;
  status.stop_agreed = has_agreed();
  status.decided_stop = committed_;
  if (waits_for_decider()) status.awaited_decider = plan_.decider;
}

}  // namespace tw::shard
