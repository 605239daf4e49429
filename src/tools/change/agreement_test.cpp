#include "change/agreement.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>
#include <vector>

namespace tw::change {
namespace {

/// Keepers that read each other's standings late, suspect each other at random, and restart.
class Keepers {
 public:
  Keepers(std::uint32_t count, std::uint64_t seed) : random_(seed), members_(count) {
    for (Member& member : members_) {
      member = {{{.is_current = true}}, random_(), std::vector<Keeper>(count)};
      member.stored.front().has_withdrawn = &member == &members_.back() && one_in(4);
    }
  }

  /// Only `old` has its disk put back.
  void run_with_faults(std::uint32_t old) {
    for (int left = 400; left > 0; --left) {
      const std::uint32_t self = any();
      if (one_in(30)) restart(self, self == old ? random_() % members_[self].stored.size() : latest);
      if (const std::uint32_t other = any(); one_in(2))
        members_[self].view[other] = {members_[other].stored.back(), one_in(3)};
      step(self);
    }
  }

  /// Returns whether each of them has decided, or can read the verdict of one that has.
  bool run_calmly(const std::set<std::uint32_t>& dead) {
    for (int left = 20; left > 0; --left) {
      for (std::uint32_t self = 0; self < members_.size(); ++self) {
        if (dead.contains(self)) continue;
        for (std::uint32_t other = 0; other < members_.size(); ++other)
          members_[self].view[other] = {members_[other].stored.back(), dead.contains(other)};
        if (step(self) == Step::Kind::decide) return true;
      }
    }
    return false;
  }

  /// As many as may be lost. They include all that are not current, or else are none.
  std::set<std::uint32_t> choose_dead() {
    std::set<std::uint32_t> dead;
    for (std::uint32_t each = 0; each < members_.size(); ++each) {
      if (!members_[each].stored.back().is_current) dead.insert(each);
    }
    if (dead.size() > members_.size() / 2) return {};
    while (dead.size() < members_.size() / 2) dead.insert(any());
    return dead;
  }

  std::set<std::uint64_t> verdicts;
  std::uint64_t proposals = 0;

 private:
  static constexpr std::size_t latest = SIZE_MAX;

  struct Member {
    std::vector<Standing> stored;
    std::uint64_t process = 0;
    std::vector<Keeper> view;
  };

  bool one_in(std::uint32_t times) { return random_() % times == 0; }
  std::uint32_t any() { return random_() % members_.size(); }

  void restart(std::uint32_t self, std::size_t version) {
    Member& member = members_[self];
    Standing found = member.stored[std::min(version, member.stored.size() - 1)];
    found.is_current = false;
    member.stored.push_back(found);
    member.process = random_();
    member.view.assign(members_.size(), {});
  }

  Step::Kind step(std::uint32_t self) {
    Member& member = members_[self];
    Standing own = member.stored.back();
    member.view[self] = {own};
    const Step next = next_step(member.view, self, member.process, true);
    if (next.kind == Step::Kind::decide) verdicts.insert(next.vote.proposal);
    if (next.kind == Step::Kind::wait || next.kind == Step::Kind::decide) return next.kind;
    if (next.kind == Step::Kind::join) own.round = next.vote.round;
    if (next.kind == Step::Kind::propose) own.vote = {next.vote.round, ++proposals};
    if (next.kind == Step::Kind::accept) own.vote = next.vote;
    member.stored.push_back(own);
    return next.kind;
  }

  std::mt19937_64 random_;
  std::vector<Member> members_;
};

class Agreement : public testing::TestWithParam<std::uint32_t> {};

TEST_P(Agreement, EndsInOneVerdictThroughRestartsAnOldDiskAndTheLossOfAMinority) {
  int contested = 0;
  for (std::uint64_t seed = 0; seed < 4000; ++seed) {
    Keepers keepers{GetParam(), seed};
    keepers.run_with_faults(seed % GetParam());
    ASSERT_TRUE(keepers.run_calmly(keepers.choose_dead())) << "seed " << seed;
    ASSERT_EQ(keepers.verdicts.size(), 1U) << "seed " << seed;
    contested += keepers.proposals > 1 ? 1 : 0;
  }
  EXPECT_GT(contested, 0);
}

INSTANTIATE_TEST_SUITE_P(OfKeepers, Agreement, testing::Values(3, 5));

TEST(Quorum, TakesOneMoreDiskIfAnyMayBeOld) {
  EXPECT_TRUE(is_quorum(2, 2, 3));
  EXPECT_FALSE(is_quorum(2, 1, 3));
  EXPECT_TRUE(is_quorum(3, 0, 3));
  EXPECT_FALSE(is_quorum(3, 2, 5));
  EXPECT_TRUE(is_quorum(4, 0, 5));
  EXPECT_FALSE(is_quorum(1, 1, 2));
  EXPECT_TRUE(is_quorum(1, 0, 1));
}

}  // namespace
}  // namespace tw::change
