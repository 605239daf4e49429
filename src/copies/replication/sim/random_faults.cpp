#include "replication/sim/random_faults.hpp"

#include "replication/sim/group.hpp"

namespace tw::replication::sim {
namespace {

using namespace std::chrono_literals;

constexpr int bursts = 14;

class RandomFaults {
 public:
  explicit RandomFaults(std::uint64_t seed)
      : random_(~seed), group_({.copies = one_in(8) ? 2U : 3U, .pinned = one_in(5), .seed = seed}) {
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
      if (group_.safe_disks() >= 2) continue;
      note_recovery();
      if (!forgetful_ || group_.safe_disks() == 0)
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
    const Consensus* copy = forgetful_ ? group_.member(*forgetful_).consensus.get() : nullptr;
    if (copy == nullptr) return;
    const Role role = copy->status().role;
    if (role != Role::recovering && role != Role::halted) forgetful_.reset();
  }

  /// Only one disk at a time is old or empty, and one that has never been used is as good as empty.
  void lose_disk(CopyId copy) {
    note_recovery();
    if (forgetful_.value_or(copy) != copy) return;
    for (CopyId other = 0; other < group_.shape().copies; ++other) {
      if (group_.member(other).log.disk().ballot.incarnation <= unused_incarnation) return;
    }
    forgetful_ = copy;
    retired_[copy] = false;
    const auto& backups = backups_[copy];
    if (backups.empty() || one_in(3)) return group_.restart(copy, Origin::empty, {});
    group_.restart(copy, Origin::restarted, backups[below(backups.size())]);
  }

  void end_faults() {
    group_.heal();
    for (CopyId copy = 0; copy < group_.shape().copies; ++copy) {
      if (retired_[copy]) power_off(copy);
      Member& member = group_.member(copy);
      member.paused = member.disk_stuck = false;
      member.sync_time = {};
      member.log.set_full(false);
      if (member.consensus) member.consensus->set_reluctant(false);
      if (!member.consensus) start(copy);
    }
  }

  void await_recovery() {
    // The network stays imperfect, but no longer bad enough to excuse anything.
    group_.weather = {.most_delay = 2ms, .loss = 0.02, .doubling = 0.02};
    group_.proposals_per_step = 1;
    const Index goal = group_.committed() + 20;
    const auto healthy = [&] {
      for (CopyId copy = 0; copy < group_.shape().copies; ++copy) {
        if (group_[copy].committed() < goal) return false;
      }
      return group_[0].status().current_copies == group_.shape().copies;
    };
    if (group_.run_until(healthy, 2s)) return;
    std::string states;
    for (CopyId copy = 0; copy < group_.shape().copies; ++copy) {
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
  std::array<std::vector<MemoryLog::Image>, 3> backups_;
  std::array<bool, 3> retired_{};
  std::optional<CopyId> forgetful_;  // The copy that has yet to recover from an old or empty disk.
};

}  // namespace

std::uint64_t run_random_faults(std::uint64_t seed) { return RandomFaults(seed).run(); }

}  // namespace tw::replication::sim
