#include "simulation/hold_check.hpp"

#include <deque>
#include <ranges>

#include "audit/listing.hpp"
#include "replication/backlog.hpp"
#include "shard/scheduler.hpp"

namespace tw::simulation {
namespace {

using history::OverrunCause;

/// One that fails is given up after an election timeout.
constexpr Duration longest_handover = std::chrono::milliseconds{45};
/// From the end of one that failed to the end of the next.
constexpr Duration between_handovers = 5 * longest_handover;
/// While earlier batches are uncommitted.
constexpr Duration commit_spacing = std::chrono::milliseconds{1};
constexpr Duration on_record_within = std::chrono::milliseconds{500};
/// Work for a tag of this age stands back while its shard has that much uncommitted.
constexpr Duration overdue_after = std::chrono::milliseconds{250};
constexpr std::size_t uncommitted_that_holds_overdue = (std::size_t{64} << 20U) / 10;

history::BatchHeader header_of(const Written& written) {
  ByteView batch = *written.entry.payload;
  return history::take_header(batch);
}

/// As that entry was written. A leader with too much hands over.
std::size_t unsynced_by_author(const Written& last) {
  std::size_t bytes = 0;
  for (const Written* each = &last;
       each != nullptr && each->entry.term == last.entry.term && each->author_synced_at > last.time;
       each = each->before)
    bytes += each->entry.payload->size();
  return bytes;
}

class HoldCheck {
 public:
  HoldCheck(World& world, const Faults& faults, const HeardFrontiers& heard, const ShardSpec& shard)
      : world_(world),
        faults_(faults),
        heard_(heard),
        shard_(shard),
        waits_(shard.federates.size()),
        unbound_(shard.federates.size(), Time::min()),
        last_steps_(unbound_),
        stepped_at_(unbound_),
        exposed_under_(unbound_),
        passed_bounds_(unbound_),
        overdue_until_(unbound_),
        own_work_(unbound_.size()) {
    for (const FederateSpec& federate : shard.federates) maxwaits_.push_back(federate.maxwait.initial);
  }

  void feed(const Written& written) {
    // An entry's true time is that of its turn's start, and the turn may have been long.
    const Time sealed = header_of(written).sealed;
    after_silence_ = written_ != nullptr && (written.time - written_->time >= longest_handover ||
                                             sealed - header_of(*written_).sealed >= longest_handover);
    if (after_silence_ &&
        (silences_.empty() || sealed + history::hold_tolerance >= silences_.back() + between_handovers))
      silences_.push_back(sealed);
    if (after_silence_) disk_was_behind_ = unsynced_by_author(*written_) >= replication::max_unsynced_bytes;
    previous_ = std::exchange(written_, &written);
    history::scan_batch(*written.entry.payload, *this);
    // The batch that was open when a handover began may have no reading from after it.
    if (after_silence_) silence_ended_ = std::max(clock_, written.local_time);
    note_uncommitted();
    just_resumed_ = false;
  }

  void operator()(const history::ClockReading& reading) {
    clock_ = reading.now;
    if (after_silence_) silence_ended_ = clock_;
  }
  void operator()(const history::MaxwaitChange& change) {
    maxwaits_[change.federate] = change.maxwait;
    note_wait(change.federate);
  }

  void operator()(const history::Bearing& bearing) {
    if (bearing.shift != shift_) set_shift(bearing.shift);
  }

  void operator()(const history::Resume& /*resume*/) {
    set_shift({});
    recovered_ = clock_;
    epoch_ = written_->entry.index;
    silences_.clear();
    disk_was_behind_ = false;
    for (std::vector<Work>& work : own_work_) work.clear();
    std::ranges::fill(overdue_until_, Time::min());
    just_resumed_ = true;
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

  /// Only the lease that the last leader left can bind the next.
  void operator()(const history::Lease& lease) {
    // Every crash would bind an only copy, and its waits would then be excused.
    if (shard_.copies.size() == 1)
      world_.outcome.fail("lease", "shard {} has one copy, yet took one", shard_.id);
    if (lease.bound == Time::min() && lease_.bound != Time::min()) {
      world_.count("reached: bounds that were passed and ended");
      for (std::uint32_t federate = 0; federate < passed_bounds_.size(); ++federate) {
        note_if_bound(federate);
        if (!is_at_edge(federate)) passed_bounds_[federate] = lease_.bound;
      }
    } else if (lease.bound != lease_.bound) {
      world_.count("reached: leaders bound by a lease");
      if (lease.bound != lease_.until || !just_resumed_)
        world_.outcome.fail("P3 true time", "shard {} is bound by no lease that it had", shard_.id);
    }
    for (const std::uint32_t federate : lease.exposed) {
      if (is_at_edge(federate)) continue;
      world_.count("reached: federates left out of a lease");
      exposed_under_[federate] = lease.bound;
    }
    lease_ = lease;
  }

  /// Steps before the bound may have been let out without it.
  void operator()(const history::Stamp& stamp) {
    if (stamp.tag.time < lease_.bound)
      fail(stamp.federate, stamp.tag, "by an action stamped before the bound");
    if (clock_ < lease_.bound) world_.count("reached: actions stamped under a bound");
  }

  void operator()(const history::Timeout& timeout) {
    add_own_work(timeout.federate, world_.scenario.costs.mishap);
    if (timeout.from.time >= lease_.bound) return;
    if (is_at_edge(timeout.federate)) return world_.count("reached: timeouts at the edge of a bound shard");
    fail(timeout.federate, timeout.event, "closing a tag that is bound");
  }

  void operator()(const history::Step& step) {
    just_resumed_ = false;
    note_if_bound(step.federate);
    if (step.tag.time < exposed_under_[step.federate])
      fail(step.federate, step.tag, "though it was left out of a lease before it had passed that bound");
    last_steps_[step.federate] = step.tag.time;
    stepped_at_[step.federate] = clock_;
    if (step.tag.time < clock_ - overdue_after) overdue_until_[step.federate] = clock_;
    add_own_work(step.federate, world_.scenario.costs.step + step.consumed * world_.scenario.costs.message);
    if (step.tag.time < passed_bounds_[step.federate] && maxwaits_[step.federate] != forever)
      fail(step.federate, step.tag, "after its shard had ended the bound for that tag");
    if (maxwaits_[step.federate] == forever || written_->local_time <= clock_ + history::clock_grain) return;
    const FederateSpec& federate = shard_.federates[step.federate];
    const bool has_code = shard_.types[federate.type].kind == abi::Kind::federate;
    if (has_code ? really_ran_then(federate.id, step.tag) : waited_in_open_batch()) return;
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
    const Alibis& alibis = faults_.alibis()[written_->author];
    Time thawed = Time::min();
    for (const Alibis::Freeze& freeze : alibis.freezes) {
      if (freeze.time <= written_->time) thawed = std::max(thawed, freeze.local_time);
    }
    const std::vector<Time>& starved = usage().starved_until;
    if (const auto next = std::ranges::upper_bound(starved, written_->time); next != starved.begin())
      thawed = std::max(thawed, alibis.clock.highest_reading_by(*std::prev(next)));
    const Time unrecorded_since =
        std::max({clock_ - overrun.held, recovered_, thawed, stepped_at_[overrun.federate]});
    if (clock_ > unrecorded_since + on_record_within && !holding_.contains(overrun.federate))
      fail(overrun.federate, overrun.tag, "and nothing was on record while it was held");
    // A leader that is still here after a handover has logged nothing for the whole of it.
    const bool may_hand_over =
        can_hand_over() && later_by(silence_ended_, history::hold_tolerance) >= overrun.tag.time;
    // A bound tag waits for its inputs, and the federate's later tags for it.
    const Time last_bound_step = unbound_[overrun.federate];
    note_if_bound(overrun.federate);
    // Only federates that were made dearer than the measured ones may keep a thread busy for long. One with a
    // backlog must run its own earlier tags first, and is owed a share of the thread for those.
    const Duration own_backlog =
        own_work_since(overrun.federate, clock_ - overrun.held) * (shard::Scheduler::live_share + 1);
    const bool may_be_busy = world_.scenario.costs.step > sim::Costs::measured().step ||
                             overrun.held <= own_backlog + 4 * history::hold_tolerance;
    if ((may_be_busy || overrun.cause != OverrunCause::busy) && ran_promptly_after(clock_ - overrun.held))
      return world_.count("overruns: while their thread worked throughout");
    if (overrun.cause == OverrunCause::recovering && ran_promptly_after(unbound_[overrun.federate])) {
      const Time known = std::max(
          {inputs_known_at(overrun.tag), recovered_, thawed, may_hand_over ? silence_ended_ : Time::min()});
      world_.count(known == forever ? "overruns under a bound: not timed" : "overruns under a bound: timed");
      if (ran_promptly_after(known)) return;
    }
    // The work that follows an outage may be put down to another cause than that outage.
    const bool worked = overrun.cause != OverrunCause::capped &&
                        2 * effort_since(clock_ - overrun.held) > history::hold_tolerance;
    const Time cause_ended = worked ? (may_hand_over ? clock_ : std::max(recovered_, thawed))
                             : overrun.cause == OverrunCause::recovering ? recovered_
                             : overrun.cause == OverrunCause::frozen     ? thawed
                             : overrun.cause != OverrunCause::capped     ? Time::min()
                             : may_hand_over                             ? clock_
                                                                         : commits_caught_up();
    // Its inputs get up to one more maxwait after an outage, and a handover may follow at once.
    Time limit = wait_ends(overrun.federate, std::max({recovered_, thawed, overrun.tag.time}));
    limit = std::max(limit, clock_ - overrun.held);
    const bool is_excused = overrun.cause != OverrunCause::busy;
    // A bound may have held the tag as well, until the handover began or since the freeze ended.
    if (is_excused) {
      limit = std::max(limit, last_bound_step);
      if (const Time known = inputs_known_at(overrun.tag); known != forever)
        limit = std::max(limit, std::min(unbound_[overrun.federate], known));
    }
    const auto for_commits = [&](Time since) {
      return is_excused && since != Time::min() ? rest_for_commits(overrun, since) : Duration{};
    };
    if (for_commits(limit) > Duration{}) world_.count("overruns: overdue while commits were behind");
    const Duration handovers = may_hand_over ? handovers_since(limit) * longest_handover : Duration{};
    if ((later_by(cause_ended, history::hold_tolerance) >= overrun.tag.time ||
         ran_promptly_after(cause_ended, for_commits(cause_ended))) &&
        ran_promptly_after(limit, handovers + for_commits(limit)))
      return;
    fail(overrun.federate, overrun.tag,
         fmt::format("{} late, of which its thread worked for {}, and nothing explains \"{}\"",
                     to_text(overrun.held), to_text(effort_since(clock_ - overrun.held)), cause));
  }

 private:
  /// A federate's maxwait, with its shift, from some local time on.
  struct Wait {
    Time since{};
    Duration length{};
  };

  /// The price of a federate's steps and timeouts, up to some local time.
  struct Work {
    Time at{};
    Duration so_far{};
  };

  [[nodiscard]] const sim::Usage& usage() const {
    const NodeId node = written_->author;
    const auto copy = std::ranges::find(shard_.copies, node, &WorkerAddress::node);
    // The nodes are all alike, so a former holder had it on the same worker as the others.
    return world_.cluster.host(node).usage().at(copy == shard_.copies.end() ? shard_.copies[0].worker
                                                                            : copy->worker);
  }

  /// How long the leader's thread worked, or waited for its core, between that local time and the log's.
  [[nodiscard]] Duration effort_since(Time since) const {
    const auto by_clock_of = [&](const Written& written) {
      const Duration to_true_time = written.time - written.local_time;
      return usage().effort(since + to_true_time, clock_ + to_true_time);
    };
    // The clock may have been stepped while the batch was open.
    const bool same_host = previous_ != nullptr && previous_->author == written_->author;
    return std::max(by_clock_of(*written_), same_host ? by_clock_of(*previous_) : Duration{});
  }

  void note_uncommitted() {
    if (previous_ != nullptr && previous_->entry.term != written_->entry.term) {
      newest_.clear();
      newest_bytes_ = 0;
      commits_behind_.clear();
    }
    newest_.push_back(written_);
    newest_bytes_ += written_->entry.payload->size();
    while (newest_bytes_ - newest_.front()->entry.payload->size() >= uncommitted_that_holds_overdue) {
      newest_bytes_ -= newest_.front()->entry.payload->size();
      newest_.pop_front();
    }
    const sim::Usage::Span span{written_->time, newest_.front()->safe_at};
    if (newest_bytes_ < uncommitted_that_holds_overdue || span.until <= span.from) return;
    if (commits_behind_.empty() || commits_behind_.back().until < span.from) commits_behind_.push_back(span);
    commits_behind_.back().until = span.until;
  }

  /// How long the thread rested between those local times while a majority lacked too much of this leader's
  /// log.
  [[nodiscard]] Duration rest_for_commits(Time since, Time end) const {
    const Duration to_true_time = written_->time - written_->local_time;
    Duration rest{};
    for (const sim::Usage::Span& span : commits_behind_) {
      const Time from = std::max(span.from, since + to_true_time);
      const Time until = std::min(span.until, end + to_true_time);
      if (from < until) rest += until - from - usage().effort(from, until);
    }
    return rest;
  }

  /// The same, while that tag was overdue or one of its federate's earlier tags was.
  [[nodiscard]] Duration rest_for_commits(const history::Overrun& overrun, Time since) const {
    const Time earlier_ones_ran = std::max(since, overdue_until_[overrun.federate]);
    return rest_for_commits(since, earlier_ones_ran) +
           rest_for_commits(std::max(earlier_ones_ran, overrun.tag.time + overdue_after), clock_);
  }

  [[nodiscard]] Time commits_caught_up() const {
    if (commits_behind_.empty()) return Time::min();
    return std::min(clock_, commits_behind_.back().until - (written_->time - written_->local_time));
  }

  [[nodiscard]] std::ptrdiff_t handovers_since(Time since) const {
    return std::max<std::ptrdiff_t>(1, silences_.end() - std::ranges::upper_bound(silences_, since));
  }

  void add_own_work(std::uint32_t federate, Duration price) {
    std::vector<Work>& work = own_work_[federate];
    if (work.empty()) work.push_back({Time::min()});
    if (work.back().at < clock_) work.push_back({clock_, work.back().so_far});
    work.back().so_far += price;
  }

  [[nodiscard]] Duration own_work_since(std::uint32_t federate, Time since) const {
    const std::vector<Work>& work = own_work_[federate];
    if (work.empty()) return {};
    return work.back().so_far - std::prev(std::ranges::upper_bound(work, since, {}, &Work::at))->so_far;
  }

  /// Work takes time, so the tolerance is for the time in which the thread rested.
  [[nodiscard]] bool ran_promptly_after(Time since, Duration besides = {}) const {
    if (since == Time::min()) return false;
    return since >= clock_ || clock_ - since - effort_since(since) <= history::hold_tolerance + besides;
  }

  /// Its inputs may be short of the bound until it has run a tag past it.
  void note_if_bound(std::uint32_t federate) {
    if (last_steps_[federate] < lease_.bound && !is_at_edge(federate)) unbound_[federate] = clock_;
  }

  [[nodiscard]] bool is_at_edge(std::uint32_t federate) const {
    return std::ranges::binary_search(shard_.edges.value(), federate) ||
           std::ranges::binary_search(lease_.exposed, federate);
  }

  /// The local time by which nothing outside the shard held that tag up any more, or `forever`.
  [[nodiscard]] Time inputs_known_at(Tag tag) const {
    const Time heard = heard_.all_known_at(shard_, epoch_, tag.next());
    if (heard == forever) return forever;
    Time known = faults_.alibis()[written_->author].clock.highest_reading_by(heard);
    for (const FederateSpec& federate : shard_.federates) {
      if (shard_.types[federate.type].kind != abi::Kind::ingress) continue;
      known = std::max(known,
                       federate.ingress.client_tags ? forever : tag.time + federate.ingress.progress_every);
    }
    return known;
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
  /// one before. Only work, a freeze or a handover keeps it open for longer.
  [[nodiscard]] bool waited_in_open_batch() const {
    // It is written at the end of a turn, for which the host's other threads may have made it wait.
    Duration turns{};
    for (const auto& [worker, each] : world_.cluster.host(written_->author).usage()) {
      if (&each == &usage() || world_.scenario.costs.one_core) turns += each.longest_turn;
    }
    if (written_->local_time <= clock_ + history::clock_grain + turns) return true;
    // Or the clock leapt during those turns.
    const Alibis& alibis = faults_.alibis()[written_->author];
    const auto followed_the_step = [&](const Alibis::Freeze& leap) {
      return leap.time >= written_->time - turns && leap.time <= written_->time &&
             alibis.clock.highest_reading_by(leap.time - Duration{1}) <= clock_ + history::clock_grain;
    };
    if (std::ranges::any_of(alibis.freezes, followed_the_step)) return true;
    if (previous_ == nullptr || previous_->entry.term != written_->entry.term) return false;
    const Duration longest_open = commit_spacing + turns + history::clock_grain;
    const Duration open_for = written_->time - previous_->time;
    if (open_for <= longest_open)
      return written_->local_time <= clock_ + history::clock_grain + open_for || frozen_meanwhile();
    const bool ran_early = clock_ <= alibis.clock.highest_reading_by(previous_->time + longest_open);
    return ran_early && (frozen_meanwhile() || (after_silence_ && can_hand_over()));
  }

  [[nodiscard]] bool frozen_meanwhile() const {
    return std::ranges::any_of(faults_.alibis()[written_->author].freezes, [&](const Alibis::Freeze& freeze) {
      return freeze.time >= previous_->time && freeze.time <= written_->time;
    });
  }

  [[nodiscard]] bool can_hand_over() const {
    return shard_.copies.size() > 1 && !shard_.pinned &&
           (disk_was_behind_ || written_->author != shard_.copies[0].node ||
            written_->author != world_.cluster.plan().shards[shard_.id].copies[0].node ||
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
  const HeardFrontiers& heard_;
  const ShardSpec& shard_;
  std::vector<Duration> maxwaits_;
  std::vector<std::vector<Wait>> waits_;
  history::Lease lease_;
  std::vector<Time> unbound_;  // When each federate last ran a tag that a lease had bound.
  std::vector<Time> last_steps_;
  std::vector<Time> stepped_at_;
  std::vector<Time> exposed_under_;  // The bound when each was last left out of a lease.
  std::vector<Time> passed_bounds_;  // The last that was ended while each was under it.
  std::vector<Time> overdue_until_;  // When each last ran a tag that was overdue.
  std::vector<std::vector<Work>> own_work_;
  std::vector<Time> silences_;  // When this leader ended each that may have been a handover.
  std::set<std::uint32_t> holding_;
  const Written* written_ = nullptr;
  const Written* previous_ = nullptr;
  std::deque<const Written*> newest_;  // This leader's fewest last entries that could hold overdue work.
  std::size_t newest_bytes_ = 0;
  std::vector<sim::Usage::Span> commits_behind_;  // In true time.
  Time clock_{};
  Time recovered_{};
  link::Epoch epoch_ = 0;
  bool just_resumed_ = false;  // In a leader's first entry, before any step.
  bool after_silence_ = false;
  bool disk_was_behind_ = false;  // As the last silence began.
  Time silence_ended_ = Time::min();
  Duration shift_{};
  Time stop_ = forever;
};

}  // namespace

void check_holds(World& world, const Faults& faults, const HeardFrontiers& heard, const ShardSpec& shard,
                 const History& history) {
  HoldCheck check{world, faults, heard, shard};
  for (const Written& written : history.entries) check.feed(written);
}

}  // namespace tw::simulation
