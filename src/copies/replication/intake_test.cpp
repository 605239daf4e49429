#include "replication/intake.hpp"

#include <gtest/gtest.h>

#include "replication/sim/memory_log.hpp"

namespace tw::replication {
namespace {

/// A copy that holds entries of terms 1, 3 and 3.
struct Intakes : testing::Test {
  Intakes() {
    for (const Term term : {1, 3, 3}) local.append({.index = log.last() + 1, .term = term});
  }

  /// Offers an entry of `term` in place of the second, from a log that ends with it.
  static void offer(Intake& intake, Term term) {
    intake.on_append({.term = 5, .previous = {1, 1}, .end = {term, 2}, .entry = EntryHead{term}}, {});
  }

  MemoryLog log;
  Local local{{.copies = 3}, log, {}, {}};
};

TEST_F(Intakes, APulledLogOverrulesOursOnlyIfItIsBetter) {
  Intake intake(local, 1, 7);
  offer(intake, 2);
  EXPECT_EQ(end_of(log), (Position{3, 3}));
  offer(intake, 4);
  EXPECT_EQ(end_of(log), (Position{4, 2}));
}

TEST_F(Intakes, NotEvenALeaderOverrulesACommittedEntry) {
  local.commit(2);
  Intake intake(local, 1, from_leader);
  offer(intake, 5);
  EXPECT_EQ(end_of(log), (Position{3, 3}));
  EXPECT_TRUE(intake.contradicted());
}

}  // namespace
}  // namespace tw::replication
