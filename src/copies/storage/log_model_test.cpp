// Random operations and faults on the real log, checked against a plain list of entries.

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <set>

#include "storage/log_reader.hpp"
#include "storage/sim/log_rig.hpp"

namespace tw::storage {
namespace {

/// The log between two cuts. A crash may go back to any that is not older than the last settled one.
struct Era {
  std::map<Index, Entry> entries;
  Index base = 0;  // Nothing up to here is held.
  Term base_term = 0;
  Index last = 0;
  Index synced = 0;

  [[nodiscard]] Term term_at(Index index) const { return index == base ? base_term : entries.at(index).term; }
};

LogOptions options_of(bool syncs_mark) {
  LogOptions options = small_log_options();
  options.syncs_mark = syncs_mark;
  return options;
}

/// Whether syncs overlap, and whether the mark is synced.
using Syncing = std::tuple<bool, bool>;

class Trial {
 public:
  Trial(std::uint64_t seed, Syncing syncing) : random_(seed), rig_(options_of(std::get<1>(syncing))) {
    if (std::get<0>(syncing)) rig_.runner.hold_waits();
  }

  /// One request by the owner, one background job, or one check.
  void act() {
    if (rig_.runner.waits() > 0 && below(8) == 0) return rig_.runner.end_wait(below(rig_.runner.waits()));
    const std::uint64_t roll = below(100);
    if (roll < 30) return append();
    if (roll < 70) return void(rig_.runner.step(static_cast<JobLane>(roll < 55 ? 0 : 1 + below(2))));
    if (rig_.disk.stopped()) return;
    if (roll < 82) return poll();
    if (roll < 88) return read_somewhere();
    if (roll < 90) return save_ballot();
    if (roll < 92) return trim();
    if (roll < 94) return thin();
    if (roll < 95) return truncate();
    if (roll < 96) return below(3) == 0 ? restart() : void();
    if (roll < 97) return change_capacity();
    rig_.runner.end_pauses();
  }

  void crash(bool power_loss) {
    rig_.log.reset();
    if (power_loss) rig_.disk.lose_power(random_());
    if (below(4) == 0) crash_while_opening();
    rig_.disk.stop_after(std::nullopt);
    rig_.reopen();
    adopt_recovered();
    if (below(2) == 0) {  // What was recovered must itself be durable.
      rig_.lose_power(random_());
      adopt_recovered();
    }
  }

  /// With room and time, everything becomes durable and nothing is left over.
  void finish() {
    rig_.disk.set_capacity(SimDisk::unlimited);
    rig_.runner.run_all();
    poll();
    ASSERT_TRUE(log().settled());
    ASSERT_FALSE(log().disk_full());
    ASSERT_EQ(log().synced(), log().last());
    for (Index index = log().first(); index <= log().last(); ++index) {
      const auto entry = rig_.fetch(index);
      ASSERT_TRUE(entry && holds(era(), *entry)) << index;
    }
    ASSERT_LE(rig_.disk.used_bytes(), 3 * log().stored_bytes() + 8 * rig_.options.max_segment_bytes);
  }

  std::uint64_t below(std::uint64_t bound) { return random_() % bound; }
  SimDisk& disk() { return rig_.disk; }

 private:
  Log& log() { return *rig_.log; }
  Era& era() { return eras_.back(); }
  Index somewhere() { return log().first() - 1 + below(log().last() + 2 - log().first()); }

  void append() {
    if (below(20) == 0) ++term_;
    Entry entry = sample_entry(log().last() + 1, term_, below(50) == 0 ? below(10'000) : below(300));
    entry.thin = below(30) == 0;
    era().entries[++era().last] = entry;
    log().append(std::move(entry));
  }

  void poll() {
    log().poll();
    ASSERT_EQ(log().failure(), std::nullopt);
    ASSERT_EQ(log().last(), era().last);
    ASSERT_LE(log().first(), std::max(era().base + 1, trimmed_before_));
    ASSERT_LE(log().synced(), log().last());
    ASSERT_GE(log().synced(), era().synced);
    era().synced = log().synced();
    // Entries synced past a cut show that the cut is durable.
    if (log().settled() || (eras_.size() > 1 && era().synced > synced_at_cut_)) {
      eras_.erase(eras_.begin(), eras_.end() - 1);
    }
    if (log().settled()) settled_ballot_ = log().ballot().incarnation;
    const Index index = somewhere();
    ASSERT_EQ(log().term_at(index), era().term_at(index));
    ASSERT_EQ(log().needed_from(),
              log().last() < log().first() ? log().first() : era().entries.at(era().last).needed_from);
  }

  void read_somewhere() {
    const Index index = below(2) == 0 ? somewhere() : read_at_;
    const auto entry = log().read(index);
    read_at_ = entry ? index + 1 : index;
    ASSERT_TRUE(!entry || (entry->index == index && holds(era(), *entry)));
  }

  void save_ballot() { log().save_ballot({term_, 1, ++last_ballot_}); }

  void trim() {
    const Index index = std::min(somewhere(), somewhere()) + 1;
    trimmed_before_ = std::max(trimmed_before_, index);
    log().trim_before(index);
  }

  void thin() {
    const Index index = somewhere() + 1;
    for (Era& each : eras_) {
      for (const auto& [at, entry] : each.entries) {
        if (at < index) may_be_thin_.emplace(at, entry.term);
      }
    }
    log().thin_before(index, sample_thinner);
  }

  void truncate() {
    const Index index = std::max(somewhere(), somewhere());
    if (index == log().last()) return;
    Era next = era();
    next.entries.erase(next.entries.upper_bound(index), next.entries.end());
    next.last = index;
    log().truncate_after(index);
    begin_era(std::move(next));
  }

  void restart() {
    const Index index = below(2) == 0 ? somewhere() : log().last() + below(50);
    log().restart_after(index, ++term_);
    begin_era({.base = index, .base_term = term_, .last = index});
  }

  void begin_era(Era next) {
    ++term_;
    synced_at_cut_ = next.synced = log().synced();
    eras_.push_back(std::move(next));
  }

  void change_capacity() {
    rig_.disk.set_capacity(below(2) == 0 ? SimDisk::unlimited : rig_.disk.used_bytes() + below(1000));
  }

  void crash_while_opening() {
    rig_.disk.stop_after(below(8));
    try {
      rig_.reopen();
    } catch (const Error&) {
      EXPECT_TRUE(rig_.disk.stopped());
    }
    rig_.log.reset();
    rig_.disk.lose_power(random_());
  }

  bool holds(const Era& era, const Entry& entry) {
    const auto found = era.entries.find(entry.index);
    if (found == era.entries.end()) return false;
    return same(found->second, entry) ||
           (may_be_thin_.contains({entry.index, entry.term}) && same(sample_thinned(found->second), entry));
  }

  void adopt_recovered() {
    LogReader reader{rig_.disk};
    ASSERT_EQ(reader.first(), log().first());
    ASSERT_EQ(reader.last(), log().last());
    ASSERT_EQ(log().synced(), log().last());
    ASSERT_GE(log().ballot().incarnation, settled_ballot_);
    Era found{.base = log().first() - 1,
              .base_term = reader.term_before(),
              .last = log().last(),
              .synced = log().last()};
    while (auto entry = reader.next()) found.entries[entry->index] = *entry;

    ASSERT_TRUE(std::ranges::any_of(eras_,
                                    [&](const Era& each) {
                                      return found.last >= each.synced && found.last <= each.last &&
                                             found.base >= each.base &&
                                             found.base < std::max(each.base + 1, trimmed_before_) &&
                                             found.base_term == each.term_at(found.base) &&
                                             std::ranges::all_of(found.entries, [&](const auto& held) {
                                               return holds(each, held.second);
                                             });
                                    }))
        << "recovered " << found.base << " to " << found.last;
    eras_ = {std::move(found)};
    settled_ballot_ = log().ballot().incarnation;
    trimmed_before_ = 0;
    ++term_;
  }

  std::mt19937_64 random_;
  LogRig rig_;
  std::vector<Era> eras_{1};
  Term term_ = 1;
  Index synced_at_cut_ = 0;
  Index trimmed_before_ = 0;
  Index read_at_ = 1;
  std::set<std::pair<Index, Term>> may_be_thin_;
  std::uint64_t last_ballot_ = 0;
  std::uint64_t settled_ballot_ = 0;
};

std::uint64_t seeds(std::uint64_t usual) {
  const char* factor = std::getenv("TAGWARDEN_SEED_FACTOR");
  return usual * (factor ? std::stoull(factor) : 1);
}

class LogModel : public testing::TestWithParam<Syncing> {};
INSTANTIATE_TEST_SUITE_P(OverlappingSyncs, LogModel,
                         testing::Values(Syncing{false, false}, Syncing{true, false}, Syncing{true, true}));

TEST_P(LogModel, RandomOperationsAndCrashesKeepWhatWasSyncedAndBringNothingBack) {
  for (std::uint64_t seed = 0; seed < seeds(400) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Trial trial{seed, GetParam()};
    for (int life = 0; life < 8 && !HasFailure(); ++life) {
      if (trial.below(3) > 0) trial.disk().stop_after(trial.below(300));
      for (std::uint64_t acts = trial.below(800); acts > 0 && !trial.disk().stopped() && !HasFailure();
           --acts) {
        trial.act();
      }
      trial.crash(trial.below(4) > 0);
    }
    for (int acts = 0; acts < 500 && !HasFailure(); ++acts) trial.act();
    trial.finish();
  }
}

TEST_P(LogModel, PowerLossAfterEveryDiskOperation) {
  for (std::uint64_t seed = 0; seed < seeds(6) && !HasFailure(); ++seed) {
    bool stopped = true;
    for (std::uint64_t operations = 0; stopped && !HasFailure(); ++operations) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", after " << operations);
      Trial trial{seed, GetParam()};
      trial.disk().stop_after(operations);
      for (int acts = 0; acts < 600 && !trial.disk().stopped(); ++acts) trial.act();
      stopped = trial.disk().stopped();
      trial.crash(true);
      for (int acts = 0; acts < 50; ++acts) trial.act();
      trial.finish();
    }
  }
}

}  // namespace
}  // namespace tw::storage
