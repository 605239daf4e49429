#include "replication/sim/random_faults.hpp"

#include <set>

#include "replication/local.hpp"
#include "replication/sim/group.hpp"

namespace tw::replication::sim {
namespace {

using namespace std::chrono_literals;

constexpr int bursts = 14;

class RandomFaults {
 public:
  RandomFaults(std::uint64_t seed, Backups backups, Repairs repairs, Heirs heirs, Hosts hosts, Copies copies)
      : hosts_stay_up_(hosts == Hosts::stay_up),
        has_benches_(backups == Backups::tried_out),
        repairs_(repairs),
        repairs_quickly_(repairs != Repairs::usual),
        random_(~seed),
        group_({.copies = copies == Copies::five ? 5U
                          : one_in(8)            ? 2U
                                                 : 3U,
                .pinned = one_in(5),
                .seed = seed,
                .vacate_after = repairs_quickly_ ? pick({60ms, 100ms}) : Shape{}.vacate_after,
                .heir_wait = heirs == Heirs::on ? pick({8ms, 16ms}) : 0ms,
                .never_leads = hosts_stay_up_ ? pick<CopyId>({none, none, 1, 2}) : none}) {
    if (!one_in(3)) group_.needed_entries = pick<Index>({0, 5, 40, 300});
    group_.trims = !one_in(4);
    group_.filter = [this](CopyId, CopyId, const Message& message) {
      if (const auto* census = std::get_if<Census>(&message))
        any_closure_ |= std::ranges::count(census->places, Place::Stage::closing, &Place::stage) > 0;
      if (const auto* vouched = std::get_if<Vouched>(&message)) marks_.insert(vouched->mark);
      if (const auto* request = std::get_if<VoteRequest>(&message))
        tally_.heirs_requests += request->as_heir && !request->pre_vote ? 1 : 0;
      return true;
    };
    group_.on_refill = [this](CopyId copy) {
      require_a_reason_for_doubt(copy);
      forgetful_.insert(copy);
      group_.member(copy).is_from_bench = false;
      ++tally_.refills;
    };
  }

  Tally run() {
    group_.start_all(Origin::created);
    const bool has_heir = group_.shape().heir_wait > 0ms;
    if (has_heir) run_checked(1s);
    change_weather();
    for (int burst = 0; burst < bursts; ++burst) {
      if (repairs_quickly_ && one_in(2)) silence_a_copy();
      run_checked(pick({5ms, 30ms, 80ms, 150ms, 300ms}));
      if (const auto leader = group_.leader(); has_heir && leader) {
        group_.member(*leader).delay = pick({15ms, 40ms});
        run_checked(pick({12ms, 15ms, 18ms, 21ms, 25ms}));
      }
      // Faults come close together, so that they land in the middle of elections and recoveries.
      for (std::uint64_t left = 1 + below(5); left > 0; --left) {
        inject();
        run_checked(pick({0ms, 1ms, 1ms, 2ms, 3ms, 6ms, 20ms}));
      }
      operate();
      if (one_in(2)) end_faults();
    }
    tally_.committed_under_faults = group_.committed();
    end_faults();
    await_recovery();
    if (has_heir) await_handback();
    if (hosts_stay_up_) outlive_a_neighbour();
    tally_.vacancies = vacated_.size();
    return tally_;
  }

 private:
  std::uint64_t below(std::uint64_t limit) { return random_() % limit; }
  bool one_in(std::uint64_t odds) { return below(odds) == 0; }
  template <class T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
  CopyId any_copy() { return static_cast<CopyId>(below(group_.shape().copies)); }

  void run_checked(Duration time) {
    for (const Duration end = group_.now() + time; group_.now() < end;) {
      group_.step();
      if (repairs_quickly_) repair();
      if (std::cmp_greater(safe_disks(), group_.shape().copies / 2)) continue;
      note_recovery();
      if (forgetful_.empty() || safe_disks() == 0)
        throw Error("entry {} is on too few disks", group_.committed());
    }
  }

  /// A minority dies for good, and others crash at any moment after.
  void outlive_a_neighbour() {
    const std::uint32_t copies = group_.shape().copies;
    const std::uint32_t deaths = (copies - 1) / 2;
    const CopyId dead = any_copy();
    if (deaths == 0 || (group_.shape().pinned && (dead == 0 || dead + deaths > copies))) return;
    for (CopyId copy = 0; copy < copies; ++copy) {
      // A copy whose place is closed needs both others.
      const Places& places = group_.member(copy).log.ballot().places;
      if (std::ranges::count(places, Place::Stage::open, &Place::stage) < max_copies) return;
    }
    for (CopyId next = 0; next < deaths; ++next) group_.power_off((dead + next) % copies);
    for (std::uint64_t left = 1 + below(3); left > 0; --left) {
      group_.run(one_in(2) ? 0ms : static_cast<int>(below(200)) * 1ms);
      const CopyId copy = (dead + deaths + below(copies - deaths)) % copies;
      if (group_.member(copy).mark->is_whole == 0) continue;  // It is claiming a start.
      group_.member(copy).log.finish(below(4));
      group_.crash(copy);
      group_.start(copy, Origin::restarted);
    }
    const Index goal = group_.committed() + 20;
    if (!group_.run_until([&] { return group_.committed() >= goal; }, 2s))
      throw Error("the shard did not go on without copy {}:{}", dead, describe_copies());
  }

  /// The next burst of faults comes at any stage of its repair.
  void silence_a_copy() {
    end_faults();
    group_.weather = {.most_delay = 2ms};
    run_checked(pick({20ms, 100ms}));
    const CopyId copy = any_copy();
    one_in(2) ? power_off(copy) : group_.isolate(copy);
    for (int left = static_cast<int>(below(16)); left > 0; --left) {
      run_checked(10ms);
      const CopyId saved = any_copy();
      backups_[saved].push_back(group_.member(saved).log.disk());
    }
  }

  /// Gives some vacant places to the copy's other machine, which soon starts.
  void repair() {
    if (const CopyId copy = any_copy(); one_in(8) && is_misplaced(copy)) change_machines(copy);
    const std::optional<CopyId> leader = group_.leader();
    if (!leader) return;
    const Status status = group_[*leader].status();
    if (!status.vacancy()) evict_at_times(*leader);
    for (const Absence absence : status.absences) {
      if (absence.is_vacant) {
        if (give_away_at_times(*leader, absence)) return;
      } else if (!group_.member(*leader).paused && absence.silence >= group_.shape().vacate_after &&
                 !(group_.shape().pinned && absence.copy == 0) && one_in(10)) {
        return group_[*leader].evict(absence.copy);
      }
    }
  }

  bool give_away_at_times(CopyId leader, Absence vacancy) {
    const Place place = group_[leader].places()[vacancy.copy];
    vacated_.insert(place.start);
    std::uint32_t stayers = 0;
    for (CopyId copy = 0; copy < group_.shape().copies; ++copy)
      stayers += copy != vacancy.copy && group_.covers(group_.member(copy).log.disk()) ? 1 : 0;
    if (stayers <= group_.shape().copies / 2 && losses_.empty() && !has_ended(vacancy.copy, place))
      throw Error("a place is vacant, though only {} others have entry {}", stayers, group_.committed());
    if (group_.member(leader).paused || vacancy.silence < 20ms || !one_in(60)) return false;
    group_[leader].name_holder(vacancy.copy, other_than(place.holder));
    ++tally_.moves;
    return true;
  }

  /// Among five, a leader may be the last to hear that its vacancy has.
  bool has_ended(CopyId copy, const Place& vacant) { return has_five() && true_place(copy) > vacant; }

  void evict_at_times(CopyId leader) {
    if (group_.member(leader).paused || !one_in(400)) return;
    if (const CopyId copy = any_copy(); copy != leader && (group_.member(copy).holder || has_five()) &&
                                        group_[leader].status().can_spare(copy))
      group_[leader].evict(copy);
  }

  static Holder other_than(Holder holder) { return holder ? Holder{} : WorkerAddress{3, 0}; }

  /// By the disks that are sound. A holder's own word keeps no other from starting, unless it has joined.
  Place true_place(CopyId copy) {
    Place latest = newcomers_.contains(copy) || forgetful_.contains(copy) || !has_joined(copy)
                       ? Place{}
                       : group_.member(copy).log.disk().ballot.places[copy];
    for (CopyId other = 0; other < group_.shape().copies; ++other) {
      // Among five, a naming may outlive its leader on a backup alone, and the node that it names believes
      // that.
      const bool is_believed =
          !forgetful_.contains(other) || (has_five() && !group_.member(other).is_from_bench);
      if (other != copy && is_believed)
        latest = std::max(latest, group_.member(other).log.disk().ballot.places[copy]);
    }
    return latest;
  }

  bool is_misplaced(CopyId copy) {
    const Place place = true_place(copy);
    return place.start != 0 && place.holder != group_.member(copy).holder;
  }

  /// The former holder is frozen as it is. The next has an empty disk, unless the naming was undone.
  void change_machines(CopyId copy) {
    note_recovery();
    const Holder next = other_than(group_.member(copy).holder);
    if (forgetful_.erase(copy) > 0 || retired_[copy]) group_.power_off(copy);
    group_.swap_process(copy, away_[copy]);
    group_.member(copy).holder = next;
    backups_[copy].clear();
    tried_[copy].clear();
    newcomers_.insert(copy);
    losses_.insert(copy);
    group_.power_off(copy);
    if (true_place(copy).stage == Place::Stage::vacant) group_.member(copy).log = first_log_of_holder(copy);
    start(copy);
  }

  /// It has what a leader had committed a moment ago, from where that one's log begins.
  MemoryLog first_log_of_holder(CopyId copy) {
    const std::optional<CopyId> leader = group_.leader();
    if (repairs_ != Repairs::filled_first || !leader) return {};
    MemoryLog::Image filled = group_.member(*leader).log.contents();
    const Index lag = pick({0, 3, 100});
    while (!filled.entries.empty() && filled.last() + lag > group_[*leader].committed())
      filled.entries.pop_back();
    filled.ballot = {.term = filled.entries.empty() ? filled.base_term : filled.entries.back().term,
                     .voted_for = copy};
    return MemoryLog{std::move(filled)};
  }

  /// A former holder thaws for a while, with the true one out of reach.
  void visit_of_former_holder(CopyId copy) {
    if (!away_[copy].member.consensus) return;
    group_.swap_process(copy, away_[copy]);
    const auto on_refill = std::exchange(group_.on_refill, [](CopyId) {});
    group_.run(pick({5ms, 80ms}));
    group_.on_refill = on_refill;
    group_.swap_process(copy, away_[copy]);
  }

  int safe_disks() {
    int count = 0;
    for (CopyId copy = 0; copy < std::max(group_.shape().copies, 3U); ++copy)
      count += group_.covers(group_.member(copy).log.disk()) || group_.covers(away_[copy].member.log.disk())
                   ? 1
                   : 0;
    return count;
  }

  void change_weather() {
    group_.weather = {.most_delay = pick({0ms, 2ms, 5ms, 20ms}),
                      .loss = pick({0.0, 0.0, 0.02, 0.3}),
                      .doubling = pick({0.0, 0.1}),
                      .straying = pick({0.0, 0.01, 0.2})};
    group_.proposals_per_step = pick({0U, 1U, 1U, 2U});
  }

  void inject() {
    const CopyId copy = one_in(3) ? group_.leader().value_or(0) : any_copy();
    Member& member = group_.member(copy);
    if (one_in(2)) backups_[copy].push_back(member.log.disk());
    if (has_benches_ && one_in(6)) return one_in(12) ? upgrade() : restore_from_bench(copy);
    if (repairs_quickly_ && one_in(10)) return visit_of_former_holder(copy);
    if (hosts_stay_up_ && one_in(8) && member.consensus && is_honest(copy)) return member.consensus->vouch();
    switch (below(14)) {
      case 0:
        return power_off(copy);
      case 1:
        power_off(copy);
        return start(copy);
      case 2:
      case 3:
        return lose_disk(copy);
      case 4:
        for (CopyId each = 0; each < group_.shape().copies; ++each) power_off(each);
        return one_in(2) ? lose_disk(copy) : end_faults();
      case 5:
        member.paused = !member.paused;
        return;
      case 6:
      case 7:
        return group_.cut(copy, any_copy());
      case 8:
        return group_.isolate(copy);
      case 9:
        member.disk_stuck = !member.disk_stuck;
        return;
      case 10:
        member.sync_time = pick({0ms, 3ms, 15ms, 120ms});
        return member.log.set_full(one_in(3));
      case 11:
        if (member.consensus) member.consensus->set_hurried(one_in(2));
        if (member.consensus && one_in(2)) return member.consensus->set_reluctant(!one_in(3));
        if (member.consensus) member.consensus->retire();
        retired_[copy] = true;
        return;
      case 12:
        return one_in(2) ? group_.heal() : group_.suspect(copy);
      default:
        return change_weather();
    }
  }

  void power_off(CopyId copy) {
    note_recovery();
    group_.member(copy).log.finish(below(4));
    hosts_stay_up_ && !one_in(4) ? group_.crash(copy) : group_.power_off(copy);
    if (one_in(2)) group_.suspect(copy);
  }

  void swap_disk(CopyId copy, Origin origin, MemoryLog::Image disk) {
    if (!hosts_stay_up_) return group_.restart(copy, origin, std::move(disk));
    group_.crash(copy);
    tally_.swaps_under_a_mark += group_.member(copy).mark->is_whole;
    group_.member(copy).log = MemoryLog{std::move(disk)};
    group_.start(copy, origin);
  }

  bool is_honest(CopyId copy) { return !forgetful_.contains(copy) && !newcomers_.contains(copy); }

  void start(CopyId copy) {
    const bool honest = is_honest(copy);
    if (!honest && never_written(group_.member(copy).log)) {
      group_.start(copy, Origin::empty);
    } else {
      group_.start(copy, honest && one_in(6) ? Origin::vouched : Origin::restarted);
    }
    retired_[copy] = false;
  }

  bool has_joined(CopyId copy) {
    if (!group_.member(copy).consensus) return false;
    const Role role = group_[copy].status().role;
    return role != Role::recovering && role != Role::halted;
  }

  void note_recovery() {
    std::erase_if(forgetful_, [&](CopyId copy) { return has_joined(copy); });
    std::erase_if(newcomers_, [&](CopyId copy) { return has_joined(copy); });
  }

  bool is_witnessed(CopyId copy) {
    const StartNumber writer = group_.member(copy).log.disk().ballot.wrote_as;
    for (CopyId other = 0; other < group_.shape().copies; ++other) {
      if (other != copy &&
          std::ranges::count(group_.member(other).log.disk().ballot.starts[copy], writer) > 0)
        return true;
    }
    return false;
  }

  /// Only one disk at a time is old or empty. One that has never been used is as good as empty, and so is one
  /// that may yet be set aside. That of a place's new holder is not among them.
  bool begin_loss(CopyId copy, bool is_wiped = false) {
    note_recovery();
    for (CopyId other = 0; other < group_.shape().copies; ++other) {
      if (newcomers_.contains(other) && !forgetful_.contains(other)) continue;
      if (group_.member(other).log.disk().ballot.incarnation <= unused_incarnation) return false;
      if (other == copy) continue;
      if (forgetful_.contains(other) && !(is_wiped && has_five() && forgetful_.size() == 1)) return false;
      if (!forgetful_.contains(copy) && !has_joined(other) && !is_witnessed(other)) return false;
    }
    forgetful_.insert(copy);
    retired_[copy] = group_.member(copy).is_from_bench = false;
    losses_.insert(copy);
    return true;
  }

  /// A backup is a copy of the files, or a snapshot of the whole disk.
  static MemoryLog::Image at_times_duplicated(const MemoryLog::Image& disk) {
    return disk.last() % 2 == 0 ? disk.duplicate() : disk;
  }

  bool has_five() { return group_.shape().copies == max_copies; }

  void lose_disk(CopyId copy) {
    if (has_five() && !forgetful_.empty() && !forgetful_.contains(copy)) {
      if (begin_loss(copy, true)) swap_disk(copy, Origin::empty, {});
      return;
    }
    if (!begin_loss(copy)) return;
    const auto& backups = backups_[copy];
    if (backups.empty() || one_in(3)) return swap_disk(copy, Origin::empty, {});
    any_restore_ = true;
    group_.member(copy).is_from_bench = tally_.restores_from_benches > 0;  // It may be a backup of one.
    swap_disk(copy, Origin::restarted, at_times_duplicated(backups[below(backups.size())]));
  }

  /// Starts any of the backups in any way, and keeps what their disks hold at several moments.
  void run_a_bench() {
    const std::uint32_t copies = group_.shape().copies;
    Group bench{{.copies = copies,
                 .pinned = group_.shape().pinned,
                 .seed = random_(),
                 .is_bench = true,
                 .vacate_after = group_.shape().vacate_after}};
    bench.needed_entries = group_.needed_entries;
    const bool is_fresh = one_in(2);
    for (CopyId copy = 0; copy < copies; ++copy) {
      const auto& backups = backups_[copy];
      bench.member(copy).log = MemoryLog{at_times_duplicated(
          is_fresh || backups.empty() ? group_.member(copy).log.disk() : backups[below(backups.size())])};
      bench.member(copy).holder = group_.member(copy).holder;
      tried_[copy].clear();
    }
    for (std::uint64_t runs = 1 + below(4); runs > 0; --runs) {
      for (CopyId copy = 0; copy < copies; ++copy) {
        bench.power_off(copy);
        if (!one_in(5)) bench.start(copy, one_in(2) ? Origin::vouched : Origin::restarted);
      }
      bench.proposals_per_step = pick({0U, 1U, 4U});
      for (const Duration time : {pick({2ms, 4ms, 6ms, 12ms}), pick({10ms, 70ms, 150ms})}) {
        bench.run(time);
        for (CopyId copy = 0; copy < copies; ++copy) tried_[copy].push_back(bench.member(copy).log.disk());
      }
    }
  }

  void restore_from_bench(CopyId copy) {
    if (tried_[copy].empty() || one_in(3)) return run_a_bench();
    if (!begin_loss(copy)) return;
    any_restore_ = group_.member(copy).is_from_bench = true;
    ++tally_.restores_from_benches;
    swap_disk(copy, Origin::restarted, tried_[copy][below(tried_[copy].size())]);
    for (CopyId other = 0; other < group_.shape().copies; ++other) {
      if (other == copy || one_in(3)) continue;
      power_off(other);
      start(other);
    }
  }

  /// Every disk is left as by a release that named no writers.
  void upgrade() {
    for (CopyId copy = 0; copy < group_.shape().copies; ++copy) {
      if (!has_joined(copy) || tally_.moves > 0) return;
    }
    for (CopyId copy = 0; copy < group_.shape().copies; ++copy) {
      power_off(copy);
      group_.power_off(copy);  // Such a release kept no marks.
      MemoryLog::Image disk = group_.member(copy).log.disk();
      disk.ballot.wrote_as = 0;
      disk.ballot.places = {};
      group_.member(copy).log = MemoryLog{std::move(disk)};
    }
    end_faults();
  }

  /// A sound log is doubted only if every disk that was its witness has been lost.
  void require_a_reason_for_doubt(CopyId copy) {
    const StartNumber writer = group_.member(copy).log.ballot().wrote_as;
    const bool had_one_witness = ((marks_.contains(writer) || any_closure_) && !losses_.empty()) ||
                                 (group_.shape().copies == 2 && any_restore_);
    if (!had_one_witness && !(forgetful_.contains(copy) && any_restore_) && !(has_benches_ && writer == 0))
      throw Error("copy {} is doubted for no reason:{}", copy, describe_copies());
  }

  void vouch_for_the_rest() {
    for (CopyId copy = 0; copy < group_.shape().copies; ++copy) {
      if (newcomers_.contains(copy) || forgetful_.contains(copy)) continue;
      if (group_.member(copy).consensus && group_[copy].status().vouched) continue;
      ++tally_.vouches;
      group_.restart(copy, Origin::vouched);
    }
  }

  /// Does what a refusal says.
  void operate() {
    note_recovery();
    for (CopyId copy = 0; copy < group_.shape().copies; ++copy) {
      if (!group_.member(copy).consensus) continue;
      const Status status = group_[copy].status();
      // A bench that stopped in the middle of a start looks like a replacement of the other copies.
      if (status.superseded && tally_.restores_from_benches > 0) group_.restart(copy);
      // Among five, that of an empty disk makes the real one count as empty too.
      const bool may_lack_disks = !newcomers_.empty() || (has_five() && tally_.restores_from_benches > 0);
      if (status.detail.find("of the shard's disks are empty") != std::string::npos && may_lack_disks)
        vouch_for_the_rest();
      if (status.role != Role::halted || !status.detail.starts_with("no other disk knows")) continue;
      require_a_reason_for_doubt(copy);
      if (newcomers_.contains(copy)) {
        group_.restart(copy, Origin::empty, {});
      } else if (forgetful_.contains(copy)) {
        // After an earlier loss, the others may have forgotten the starts that this backup knows.
        if (!has_benches_ && marks_.empty() && group_.shape().copies == 3 && losses_.count(copy) == 1)
          throw Error("a backup of copy {} is refused, though it has never run", copy);
        ++tally_.replacements;
        group_.restart(copy, Origin::empty, {});
      } else {
        ++tally_.vouches;
        group_.restart(copy, Origin::vouched);
      }
    }
  }

  void end_faults() {
    group_.heal();
    for (CopyId copy = 0; copy < group_.shape().copies; ++copy) {
      if (retired_[copy]) power_off(copy);
      Member& member = group_.member(copy);
      member.paused = member.disk_stuck = false;
      member.sync_time = member.delay = {};
      member.log.set_full(false);
      if (member.consensus) member.consensus->set_reluctant(false);
      if (!member.consensus) start(copy);
    }
  }

  /// The lead goes back only to the planned node, and not for 20 s if that has limped.
  void await_handback() {
    const auto is_home = [&] {
      operate();
      return group_.member(0).holder || group_[0].status().current_copies == group_.shape().copies;
    };
    if (!group_.run_until(is_home, 22s))
      throw Error("the lead did not go home: {}", group_[0].status().detail);
  }

  void await_recovery() {
    // The network stays imperfect, but no longer bad enough to excuse anything.
    group_.weather = {.most_delay = 2ms, .loss = 0.02, .doubling = 0.02};
    group_.proposals_per_step = 1;
    const Index goal = group_.committed() + 20;
    const auto healthy = [&] {
      operate();
      for (CopyId copy = 0; repairs_quickly_ && copy < group_.shape().copies; ++copy) {
        if (!is_misplaced(copy)) continue;
        change_machines(copy);
        end_faults();
      }
      for (CopyId copy = 0; copy < group_.shape().copies; ++copy) {
        if (group_[copy].committed() < goal) return false;
      }
      const bool may_stay_away = group_.member(0).holder || group_.shape().heir_wait > 0ms;
      const CopyId leader = may_stay_away ? group_.leader().value_or(0) : 0;
      return group_[leader].status().current_copies == group_.shape().copies;
    };
    if (group_.run_until(healthy, 2s)) return;
    // A backup from before a move may have counted more starts of the former holder than the next has had.
    const auto tried =
        std::ranges::find_if(forgetful_, [&](CopyId copy) { return group_.member(copy).is_from_bench; });
    if (tally_.moves > 0 && tried != forgetful_.end()) {
      ++tally_.replacements;
      group_.restart(*tried, Origin::empty, {});
      if (group_.run_until(healthy, 2s)) return;
    }
    throw Error("the shard did not recover:{}", describe_copies());
  }

  std::string describe_copies() {
    std::string states;
    for (CopyId copy = 0; copy < group_.shape().copies; ++copy) {
      if (!group_.member(copy).consensus) continue;
      const MemoryLog& log = group_.member(copy).log;
      const Status status = group_[copy].status();
      states +=
          fmt::format("\n  role {}, term {}, log {}..{}, committed {}: {}", static_cast<int>(status.role),
                      group_[copy].term(), log.first(), log.last(), group_[copy].committed(), status.detail);
      states += fmt::format("\n    {}{}{}; places", group_.member(copy).holder ? "away" : "as planned",
                            forgetful_.contains(copy) ? ", old or empty" : "",
                            newcomers_.contains(copy) ? ", new" : "");
      for (const Place& place : std::span{log.ballot().places}.first(group_.shape().copies))
        states += fmt::format(" {}/{}/{}", count_of(place.start), static_cast<int>(place.stage),
                              place.holder ? "away" : "planned");
      states += fmt::format("; writer {} is known to", count_of(log.ballot().wrote_as));
      for (CopyId other = 0; other < group_.shape().copies; ++other) {
        if (other != copy &&
            std::ranges::count(group_.member(other).log.ballot().starts[copy], log.ballot().wrote_as) > 0)
          states += fmt::format(" {}", other);
      }
    }
    return states;
  }

  bool hosts_stay_up_;
  bool has_benches_;
  Repairs repairs_;
  bool repairs_quickly_;
  std::mt19937_64 random_;
  Group group_;
  std::array<std::vector<MemoryLog::Image>, max_copies> backups_;
  std::array<bool, max_copies> retired_{};
  std::array<std::vector<MemoryLog::Image>, max_copies> tried_;
  std::set<CopyId> forgetful_;  // The copies that have yet to recover from an old or empty disk.
  std::array<Group::Process, max_copies> away_;
  std::set<CopyId> newcomers_;  // They have yet to join on the machine that was named for them.
  std::set<StartNumber> vacated_;
  std::set<StartNumber> marks_;  // Of vouched starts.
  std::multiset<CopyId> losses_;
  bool any_restore_ = false;
  bool any_closure_ = false;
  Tally tally_;
};

}  // namespace

Tally run_random_faults(std::uint64_t seed, Backups backups, Repairs repairs, Heirs heirs, Hosts hosts,
                        Copies copies) {
  return RandomFaults(seed, backups, repairs, heirs, hosts, copies).run();
}

}  // namespace tw::replication::sim
