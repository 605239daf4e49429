#include "simulation/hold_check.hpp"

#include <ranges>

#include "apply/billing.hpp"
#include "audit/listing.hpp"
#include "order/engine.hpp"
#include "simulation/allowances.hpp"
#include "simulation/stop_check.hpp"

namespace tw::simulation {
namespace {

using history::OverrunCause;

/// One that fails is given up after an election timeout.
constexpr Duration longest_handover = std::chrono::milliseconds{45};
/// While earlier batches are uncommitted.
constexpr Duration commit_spacing = std::chrono::milliseconds{1};
constexpr Duration between_looks_for_modules = std::chrono::milliseconds{20};
constexpr Duration on_record_within = std::chrono::milliseconds{500};
/// Between a freeze and the messages that waited for it, and between those.
constexpr Duration longest_silence = std::chrono::milliseconds{500};

bool ticks_at(const FederateSpec& federate, Tag tag) {
  return std::ranges::any_of(federate.timers,
                             [tag](const TimerSpec& timer) { return is_tick_of(timer, tag); });
}

class HoldCheck {
 public:
  HoldCheck(World& world, const Faults& faults, const Shortages& shortages, const ShardSpec& shard)
      : world_(world),
        faults_(faults),
        shortages_(shortages),
        shard_(shard),
        waits_(shard.federates.size()),
        stepped_at_(shard.federates.size(), Time::min()) {
    for (const FederateSpec& federate : shard.federates) maxwaits_.push_back(federate.maxwait.initial);
  }

  void feed(const Written& written) {
    after_silence_ = written_ != nullptr && written.time - written_->time >= longest_handover;
    previous_ = std::exchange(written_, &written);
    history::scan_batch(*written.entry.payload, *this);
  }

  void operator()(const history::ClockReading& reading) {
    clock_ = reading.now;
    if (after_silence_) silence_ended_ = clock_;
  }
  void operator()(const history::MaxwaitChange& change) {
    maxwaits_[change.federate] = change.maxwait;
    note_wait(change.federate);
  }

  void operator()(const history::Tenure& tenure) {
    if (tenure.is_on())
      (*this)(history::MaxwaitChange{tenure.federate, shard_.federates[tenure.federate].maxwait.initial});
  }

  void operator()(const history::ShardSettings& settings) {
    if (settings.hold && settings.hold->proposal == hold_.proposal && !hold_.federates.empty()) return;
    for (const std::uint32_t federate : hold_.federates) decided_at_[federate] = {hold_.from, clock_};
    hold_ = settings.hold.value_or(history::SettingsHold{});
  }

  void operator()(const history::Held& held) {
    if (held.is_held || held_until_ == forever) held_until_ = held.is_held ? forever : clock_;
  }

  void operator()(const history::Rebind& rebind) {
    scheduled_.emplace(rebind.federate, rebind.binding.module);
  }

  void operator()(const history::Bearing& bearing) {
    if (bearing.shift != shift_) set_shift(bearing.shift);
  }

  void operator()(const history::Resume& /*resume*/) {
    set_shift({});
    recovered_ = clock_;
    inherited_ = scheduled_;
    if (written_->time > Time{} && written_->time < faults_.first_fault())
      world_.outcome.fail("takeover", "shard {} changed leader at {} with no fault", shard_.id,
                          to_text(written_->time));
  }

  /// A stop that is moved after it was reached lets work go on, as a takeover does.
  void operator()(const history::StopAt& stop) {
    if (stop_ < clock_) recovered_ = clock_;
    stop_ = stop.tag.time;
  }
  void operator()(const history::Gap& /*gap*/) {
    if (std::exchange(stop_, forever) < clock_) recovered_ = clock_;
  }

  void operator()(const history::Lease& /*lease*/) {
    world_.outcome.fail("release", "shard {} took a lease", shard_.id);
  }

  /// Unless it ticks then, a federate cannot start a tag of a freeze before the first message for it has
  /// come.
  void operator()(const history::Arrive& message) {
    const Time thawed = last_thaw();
    if (message.tag.time > thawed || clock_ > std::max(thawed, last_of_backlog_) + longest_silence) return;
    const auto carries_it = [&](const InboundLinkSpec& link) {
      return message.channel >= link.first_channel &&
             message.channel < link.first_channel + link.imports.size();
    };
    if (std::ranges::none_of(shard_.inbound, carries_it) ||
        clock_ > later_by(thawed, last_freeze_length() + history::hold_tolerance))
      return;
    last_of_backlog_ = clock_;
    for (std::uint32_t federate = 0; federate < shard_.federates.size(); ++federate) {
      for (const InputSpec& input : shard_.federates[federate].inputs) {
        if (input.channel != message.channel) continue;
        const Tag tag = input.delay.apply(message.tag);
        if (!ticks_at(shard_.federates[federate], tag)) backlog_came_at_.try_emplace({federate, tag}, clock_);
      }
    }
  }

  void operator()(const history::Step& step) {
    stepped_at_[step.federate] = clock_;
    if (maxwaits_[step.federate] == forever || written_->local_time <= clock_ + history::clock_grain) return;
    const FederateSpec& federate = shard_.federates[step.federate];
    const bool has_code = shard_.types[federate.type].kind == abi::Kind::federate;
    if (has_code ? really_ran_then(federate.id, step.tag) : waited_in_open_batch() || waited_for_cycle(step))
      return;
    fail(step.federate, step.tag,
         fmt::format("when its clock really read {}", to_text(written_->local_time)));
  }

  void operator()(const history::Holding& holding) {
    holding_.clear();
    for (const history::Hold& hold : holding.holds) holding_.insert(hold.overrun.federate);
    world_.count("overruns: on record while they lasted", holding_.size());
  }

  void operator()(const history::Overrun& overrun) {
    const std::string_view cause = audit::to_text(overrun.cause);
    world_.count(fmt::format("overruns: {}", cause));
    const Time thawed = last_thaw();
    const Time unrecorded_since =
        std::max({clock_ - overrun.held, recovered_, thawed, stepped_at_[overrun.federate]});
    if (clock_ > unrecorded_since + on_record_within && !holding_.contains(overrun.federate))
      fail(overrun.federate, overrun.tag, "and nothing was on record while it was held");
    if (waited_for_decision(overrun)) {
      world_.count("overruns: of billing, for a decision");
      return;
    }
    if (waited_for_module(overrun)) {
      world_.count("overruns: for a module that a new leader lacked");
      return;
    }
    if (overrun.cause == OverrunCause::capped && stood_at_fence(overrun)) {
      world_.count("overruns: capped at the limit of a disk");
      return;
    }
    // A leader that is still here after a handover has logged nothing for the whole of it.
    const bool may_hand_over =
        can_hand_over() && later_by(silence_ended_, history::hold_tolerance) >= overrun.tag.time;
    const Time cause_ended = overrun.cause == OverrunCause::recovering                ? recovered_
                             : overrun.cause == OverrunCause::frozen                  ? thawed
                             : overrun.cause == OverrunCause::capped && may_hand_over ? clock_
                                                                                      : Time::min();
    Time limit = std::max(grace_ends(overrun), clock_ - overrun.held);
    if (const auto came = backlog_came_at_.find({overrun.federate, overrun.tag});
        came != backlog_came_at_.end() && overrun.cause == OverrunCause::frozen)
      limit = std::max(limit, came->second);
    if (may_hand_over) limit = later_by(limit, longest_handover);
    if (later_by(cause_ended, history::hold_tolerance) >= overrun.tag.time &&
        clock_ <= later_by(limit, history::hold_tolerance))
      return;
    fail(overrun.federate, overrun.tag,
         fmt::format("{} late, and nothing explains \"{}\"", to_text(overrun.held), cause));
  }

 private:
  Time held_until_ = Time::min();  // By the log.

  /// A federate's maxwait, with its shift, from some local time on.
  struct Wait {
    Time since{};
    Duration length{};
  };

  [[nodiscard]] Time last_thaw() const {
    Time thawed = Time::min();
    for (const Alibis::Freeze& freeze : faults_.alibis()[written_->author].freezes) {
      if (freeze.time <= written_->time) thawed = std::max(thawed, freeze.local_time);
    }
    return thawed;
  }

  /// With those that overlap it.
  [[nodiscard]] Duration last_freeze_length() const {
    Duration length{};
    std::optional<Time> began;
    for (const Alibis::Freeze& freeze : faults_.alibis()[written_->author].freezes | std::views::reverse) {
      if (freeze.time > written_->time) continue;
      if (began && freeze.time < *began) break;
      length += freeze.length;
      began = std::min(began.value_or(forever), freeze.time - freeze.length);
    }
    return length;
  }

  /// Its inputs get one more maxwait after a takeover. After a freeze they get half its length, if that is
  /// less.
  [[nodiscard]] Time grace_ends(const history::Overrun& overrun) const {
    Time end = wait_ends(overrun.federate, std::max(recovered_, overrun.tag.time));
    Duration lost{};
    for (const Alibis::Freeze& freeze : faults_.alibis()[written_->author].freezes) {
      if (freeze.time > written_->time || freeze.local_time + history::hold_tolerance < overrun.tag.time)
        continue;
      lost += freeze.length;
      end = std::max(end,
                     std::min(wait_ends(overrun.federate, freeze.local_time), freeze.local_time + lost / 2));
    }
    return end;
  }

  /// Only billing may, and then its inputs get one more maxwait at most.
  [[nodiscard]] bool waited_for_decision(const history::Overrun& overrun) const {
    const auto found = decided_at_.find(overrun.federate);
    if (found == decided_at_.end() || !billing_[shard_.federates[overrun.federate].id]) return false;
    const auto [from, ended] = found->second;
    return overrun.tag.time >= from && overrun.tag.time <= ended &&
           clock_ <= later_by(std::max(wait_ends(overrun.federate, ended), grace_ends(overrun)),
                              history::hold_tolerance);
  }

  /// A leader has loaded each module that it schedules itself.
  [[nodiscard]] bool waited_for_module(const history::Overrun& overrun) const {
    return std::ranges::any_of(world_.cluster.host(written_->author).modules.delays, [&](const auto& delay) {
      const Time found_by = delay.ended + (written_->local_time - written_->time) + between_looks_for_modules;
      return inherited_.contains({overrun.federate, delay.module}) && delay.began <= written_->time &&
             found_by >= std::max(recovered_, overrun.tag.time) &&
             clock_ <= later_by(wait_ends(overrun.federate, found_by), history::hold_tolerance);
    });
  }

  /// Room was short once the tag was due, and its inputs got one maxwait at most after that.
  [[nodiscard]] bool stood_at_fence(const history::Overrun& overrun) const {
    Time ended = shortages_.last_end(shard_.id, written_->author, written_->time);
    if (may_spend_allowance(shard_)) ended = std::max(ended, std::min(held_until_, clock_));
    if (ended < overrun.tag.time) return false;
    const bool has_inputs = !shard_.federates[overrun.federate].inputs.empty();
    const Time limit = has_inputs ? wait_ends(overrun.federate, ended) : ended;
    return clock_ <= later_by(std::max(limit, grace_ends(overrun)), history::hold_tolerance);
  }

  /// Its code was seen to run while this batch was open, no later than the log says.
  [[nodiscard]] bool really_ran_then(FederateId federate, Tag tag) const {
    const auto [first, last] = world_.devices.reactions.equal_range({federate, tag});
    return std::any_of(first, last, [this](const auto& seen) {
      return (previous_ == nullptr || seen.second.time >= previous_->time) &&
             seen.second.clocks[written_->author] <= clock_ + history::clock_grain;
    });
  }

  /// A sink's step runs no code. Its batch is written at once, except that it may stay open just after the
  /// one before. Only a freeze or a handover keeps it open for longer.
  [[nodiscard]] bool waited_in_open_batch() const {
    if (previous_ == nullptr || previous_->entry.term != written_->entry.term) return false;
    const Duration longest_open = commit_spacing + history::clock_grain;
    const Duration open_for = written_->time - previous_->time;
    if (open_for <= longest_open)
      return written_->local_time <= clock_ + history::clock_grain + open_for || frozen_meanwhile();
    const ClockSettings& host_clock = faults_.alibis()[written_->author].clock;
    const bool ran_early = clock_ <= host_clock.highest_reading_by(previous_->time + longest_open);
    return ran_early && (frozen_meanwhile() || (after_silence_ && can_hand_over()));
  }

  /// A batch may also stay open until its cycle ends, but not so as to hide that a step started too late.
  [[nodiscard]] bool waited_for_cycle(const history::Step& step) const {
    const Time limit = later_by(wait_ends(step.federate, step.tag.time), history::hold_tolerance);
    return written_->local_time <= clock_ + history::clock_grain + order::longest_cycle + commit_spacing &&
           (written_->local_time <= limit || clock_ > limit);
  }

  [[nodiscard]] bool frozen_meanwhile() const {
    return std::ranges::any_of(faults_.alibis()[written_->author].freezes, [&](const Alibis::Freeze& freeze) {
      return freeze.time >= previous_->time && freeze.time <= written_->time;
    });
  }

  [[nodiscard]] bool can_hand_over() const {
    return shard_.copies.size() > 1 && !shard_.pinned &&
           (written_->author != shard_.copies[0].node ||
            faults_.alibis()[written_->author].may_hand_over_from <= written_->time);
  }

  void note_wait(std::uint32_t federate) {
    const Duration share = shard_.federates[federate].maxwait.share_of(shift_);
    waits_[federate].push_back({clock_, shifted(maxwaits_[federate], share)});
  }

  void set_shift(Duration shift) {
    shift_ = shift;
    for (std::uint32_t federate = 0; federate < waits_.size(); ++federate) note_wait(federate);
  }

  /// The last moment at which the maxwait then in force, counted from `start`, had not run out.
  [[nodiscard]] Time wait_ends(std::uint32_t federate, Time start) const {
    Time replaced = forever;
    for (const Wait& wait : waits_[federate] | std::views::reverse) {
      const Time end = later_by(start, wait.length);
      if (end >= wait.since) return std::min(end, replaced);
      replaced = wait.since;
    }
    return start;
  }

  void fail(std::uint32_t federate, Tag tag, const std::string& what) {
    world_.outcome.fail("P3 true time", "{} ran {} at {} on node {} (shard {}, entry {}), {}",
                        shard_.federates[federate].name, to_text(tag), to_text(clock_), written_->author,
                        shard_.id, written_->entry.index, what);
  }

  World& world_;
  const Faults& faults_;
  const Shortages& shortages_;
  const ShardSpec& shard_;
  std::vector<Duration> maxwaits_;
  std::vector<std::vector<Wait>> waits_;
  std::vector<Time> stepped_at_;
  std::map<std::pair<std::uint32_t, Tag>, Time> backlog_came_at_;  // By federate and tag.
  Time last_of_backlog_ = Time::min();
  std::set<std::uint32_t> holding_;
  const Written* written_ = nullptr;
  const Written* previous_ = nullptr;
  Time clock_{};
  Time recovered_{};
  bool after_silence_ = false;
  Time silence_ended_ = Time::min();
  Duration shift_{};
  Time stop_ = forever;
  std::vector<bool> billing_ = apply::find_billing(world_.cluster.plan());
  std::set<std::pair<std::uint32_t, CodeId>> scheduled_;  // By federate.
  std::set<std::pair<std::uint32_t, CodeId>> inherited_;  // Those that an earlier leader logged.
  history::SettingsHold hold_;
  std::map<std::uint32_t, std::pair<Time, Time>>
      decided_at_;  // Each federate's last hold: its tag, and its end.
};

}  // namespace

void check_holds(World& world, const Faults& faults, const Shortages& shortages, const ShardSpec& shard,
                 const History& history) {
  HoldCheck check{world, faults, shortages, shard};
  for (const Written& written : history.entries) check.feed(written);
}

}  // namespace tw::simulation
