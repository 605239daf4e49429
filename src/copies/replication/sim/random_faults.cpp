#include "replication/sim/random_faults.hpp"

#include "replication/sim/group.hpp"

namespace tw::replication::sim {
namespace {

using namespace std::chrono_literals;

constexpr int bursts = 14;

class RandomFaults {
 public:
  RandomFaults(std::uint64_t seed, std::uint32_t spares)
      : random_(~seed),
        group_({.copies = one_in(8) && spares == 0 ? 2U : 3U,
                .pinned = one_in(5),
                .seed = seed,
                .spares = spares,
                .allowance = seed % 4 == 0 ? 0ms : 8ms}) {
    if (!one_in(3)) group_.needed_entries = pick<Index>({0, 5, 40, 300});
    group_.trims = !one_in(4);
  }

  std::uint64_t run() {
    group_.start_all(Origin::created);
    change_weather();
    for (int burst = 0; burst < bursts; ++burst) {
      run_checked(pick({5ms, 30ms, 80ms, 150ms, 300ms}));
      // Faults come close together, so that they land in the middle of elections and recoveries.
      for (std::uint64_t left = 1 + below(5); left > 0; --left) {
        if (group_.shape().spares > 0) shuffle();
        inject();
        run_checked(pick({0ms, 1ms, 1ms, 2ms, 3ms, 6ms, 20ms}));
      }
      if (one_in(2)) end_faults();
    }
    const Index under_faults = group_.committed();
    end_faults();
    await_recovery();
    return under_faults;
  }

  [[nodiscard]] std::uint64_t moves() const {
    return std::ranges::count_if(group_.rosters(), [](const Roster& each) { return each.filling != none; });
  }

 private:
  [[nodiscard]] std::uint32_t machines() const { return group_.shape().machines(); }
  [[nodiscard]] const Roster& roster() const { return group_.rosters().back(); }
  std::uint64_t below(std::uint64_t limit) { return random_() % limit; }
  bool one_in(std::uint64_t odds) { return below(odds) == 0; }
  template <class T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
  CopyId any_copy() { return static_cast<CopyId>(below(machines())); }

  void run_checked(Duration time) {
    for (const Duration end = group_.now() + time; group_.now() < end;) {
      group_.step();
      if (group_.safe_disks() >= 2) continue;
      note_recovery();
      if ((!forgetful_ && roster().filling == none) || group_.safe_disks() == 0)
        throw Error("entry {} is on too few disks", group_.committed());
    }
  }

  void change_weather() {
    group_.weather = {.most_delay = pick({0ms, 2ms, 5ms, 20ms}),
                      .loss = pick({0.0, 0.0, 0.02, 0.3}),
                      .doubling = pick({0.0, 0.1}),
                      .straying = pick({0.0, 0.01, 0.2})};
    group_.proposals_per_step = pick({0U, 1U, 1U, 2U});
  }

  /// Moves a copy, or spreads a roster that may be old.
  void shuffle() {
    note_recovery();
    if (one_in(2)) group_.tell(any_copy(), roster());
    if (one_in(4)) group_.tell(any_copy(), group_.rosters()[below(group_.rosters().size())]);
    const CopyId from = roster().holders[below(copies_to_move_one)].address.node;
    const CopyId to = any_copy();
    // The new holder's is an empty disk, so there must be no other.
    const bool can_spare_it = forgetful_.value_or(from) == from || roster().copy_on(*forgetful_) == none;
    if (!can_spare_it || forgetful_ == to || group_.may_move_yet() || !group_.move(from, to)) return;
    leaving_ = from;
    run_checked(pick({0ms, 1ms, 2ms, 4ms, 10ms}));
    if (!one_in(3)) group_.tell(to, roster());
  }

  void inject() {
    const CopyId copy = one_in(3) ? group_.leader().value_or(0) : any_copy();
    Member& member = group_.member(copy);
    if (one_in(2)) backups_[copy].push_back(member.log.disk());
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
        for (CopyId each = 0; each < machines(); ++each) power_off(each);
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
        member.entries_per_quantum = pick({4, 1000});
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
    group_.power_off(copy);
    if (one_in(2)) group_.suspect(copy);
  }

  void start(CopyId copy) {
    const bool honest = forgetful_ != copy;
    if (!honest && never_written(group_.member(copy).log)) {
      group_.start(copy, Origin::empty);
    } else {
      group_.start(copy, honest && one_in(6) ? Origin::vouched : Origin::restarted);
    }
    retired_[copy] = false;
  }

  void note_recovery() {
    if (forgetful_ && roster().copy_on(*forgetful_) == none) {
      if (disk(*forgetful_).ballot.roster.version == roster().version) forgetful_.reset();
      return;
    }
    const Consensus* copy = forgetful_ ? group_.member(*forgetful_).consensus.get() : nullptr;
    if (copy == nullptr) return;
    const Role role = copy->status().role;
    if (role != Role::recovering && role != Role::halted) forgetful_.reset();
  }

  /// Only one disk at a time is old or empty, and one that has never been used is as good as empty.
  void lose_disk(CopyId copy) {
    note_recovery();
    if (forgetful_.value_or(copy) != copy) return;
    const CopyId held = roster().copy_on(copy);
    if (held != none && group_.may_move_yet() && copy != leaving_) return;
    if (held != none && roster().filling != none && roster().filling != held)
      return age_disk_in_mid_move(copy);
    for (const Holder& holder : roster().holders) {
      if (holder.since == 0 && disk(holder.address.node).ballot.incarnation <= unused_incarnation) return;
    }
    forgetful_ = copy;
    retired_[copy] = false;
    const auto& backups = backups_[copy];
    if (backups.empty() || one_in(3)) return group_.restart(copy, Origin::empty, {});
    group_.restart(copy, Origin::restarted, backups[below(backups.size())]);
  }

  /// Once the two copies that stay commit without the third, either may be old although the newcomer is
  /// empty.
  void age_disk_in_mid_move(CopyId copy) {
    const std::optional<CopyId> leader = group_.leader();
    if (!leader || backups_[copy].empty()) return;
    for (CopyId held = 0; held < copies_to_move_one; ++held) {
      const MemoryLog::Image& stays = disk(roster().holders[held].address.node);
      if (held != roster().filling &&
          (stays.ballot.roster != roster() || stays.ballot.term != group_[*leader].term() ||
           stays.last() < group_.committed() || stays.entries.empty() ||
           stays.entries.back().term != stays.ballot.term || roster().copy_on(*leader) == none))
        return;
    }
    const MemoryLog::Image& old = backups_[copy][below(backups_[copy].size())];
    if (old.ballot.incarnation <= unused_incarnation || !is_log_of(old.ballot, roster(), copy)) return;
    forgetful_ = copy;
    retired_[copy] = false;
    group_.restart(copy, Origin::restarted, old);
  }

  const MemoryLog::Image& disk(CopyId machine) { return group_.member(machine).log.disk(); }

  void end_faults() {
    group_.heal();
    for (CopyId copy = 0; copy < machines(); ++copy) {
      if (retired_[copy]) power_off(copy);
      Member& member = group_.member(copy);
      member.paused = member.disk_stuck = false;
      member.sync_time = {};
      member.entries_per_quantum = Member{}.entries_per_quantum;
      member.log.set_full(false);
      if (member.consensus) member.consensus->set_reluctant(false);
      if (!member.up) start(copy);
    }
  }

  void await_recovery() {
    // The network stays imperfect, but no longer bad enough to excuse anything.
    group_.weather = {.most_delay = 2ms, .loss = 0.02, .doubling = 0.02};
    group_.proposals_per_step = 1;
    const Index goal = group_.committed() + 20;
    const auto healthy = [&] {
      for (const Holder& holder : roster().holders) group_.tell(holder.address.node, roster());
      for (const Holder& holder : roster().holders) {
        if (group_[holder.address.node].committed() < goal) return false;
      }
      const std::optional<CopyId> leader = group_.leader();
      return roster().filling == none && leader &&
             group_[*leader].status().current_copies == group_.shape().copies;
    };
    const auto as_planned = [&] { return healthy() && group_.leader() == roster().holders[0].address.node; };
    // With heirs, a planned leader that is late by habit is passed over until that is forgotten, in 10 s. It
    // must then prove itself for ten election timeouts, and as long again for each recent change of leader.
    const Duration began = group_.now();
    Duration give_up_at = began + 2s;
    const auto is_settled = [&] {
      if (const std::optional<CopyId> leader = group_.leader(); leader && group_.shape().allowance > 0ms) {
        const bool is_passed_over = std::ranges::count(group_[*leader].status().limping, 0) > 0;
        const Duration proof = static_cast<int>(group_[*leader].term()) * 450ms;
        give_up_at = std::max(give_up_at, (is_passed_over ? group_.now() : began) + proof);
      }
      return as_planned() || group_.now() >= give_up_at;
    };
    if (group_.run_until(healthy, 2s) && group_.run_until(is_settled, 11s) && as_planned()) return;
    std::string states;
    for (const Holder& holder : roster().holders) {
      const CopyId copy = holder.address.node;
      const MemoryLog& log = group_.member(copy).log;
      const Status status = group_[copy].status();
      states +=
          fmt::format("\n  role {}, term {}, log {}..{}, committed {}: {}", static_cast<int>(status.role),
                      group_[copy].term(), log.first(), log.last(), group_[copy].committed(), status.detail);
    }
    throw Error("the shard did not recover:{}", states);
  }

  std::mt19937_64 random_;
  Group group_;
  std::array<std::vector<MemoryLog::Image>, most_machines> backups_;
  std::array<bool, most_machines> retired_{};
  CopyId leaving_ = none;            // The machine whose copy was last asked to move.
  std::optional<CopyId> forgetful_;  // The copy that has yet to recover from an old or empty disk.
};

}  // namespace

std::uint64_t run_random_faults(std::uint64_t seed) { return RandomFaults(seed, 0).run(); }

std::uint64_t run_random_moves(std::uint64_t seed) {
  RandomFaults faults{seed, most_machines - copies_to_move_one};
  faults.run();
  return faults.moves();
}

}  // namespace tw::replication::sim
