#include "replication/witness.hpp"

#include <gtest/gtest.h>

namespace tw::replication {
namespace {

/// A log that names no writer.
Evidence unnamed_log(const std::vector<EntryStamp>& stamps) {
  return {.end = stamps.back().position, .stamps = stamps};
}

constexpr EntryStamp first_entry{{1, 1}, 100};
constexpr EntryStamp second_entry{{2, 2}, 200};

TEST(UnnamedLogs, CountWithANewLeadersFirstEntryThatNoOtherHas) {
  const Evidence behind = unnamed_log({first_entry});
  EXPECT_EQ(judge_log({unnamed_log({first_entry, second_entry}), behind, behind}, 0), LogVerdict::counts);
}

TEST(UnnamedLogs, AreToldApartThoughTheyHaveTheSameTermsAndIndices) {
  const Evidence real = unnamed_log({first_entry, second_entry});
  constexpr EntryStamp namesake{second_entry.position, 201};
  EXPECT_EQ(judge_log({unnamed_log({first_entry, namesake}), real, real}, 0), LogVerdict::set_aside);
  const Disks ahead{unnamed_log({first_entry, namesake, {{2, 3}, 202}}), real, real};
  EXPECT_EQ(judge_log(ahead, 0), LogVerdict::refused);
  EXPECT_EQ(judge_log(ahead, 1), LogVerdict::counts);
}

TEST(UnwitnessedLogs, CountOnlyIfNoOtherHasEverBeenWritten) {
  const Evidence alone{.end = {3, 9}, .wrote_as = 7};
  EXPECT_EQ(judge_log({alone, Evidence{}}, 0), LogVerdict::counts);
  EXPECT_EQ(judge_log({alone, Evidence{.wrote_as = 5}}, 0), LogVerdict::refused);
}

}  // namespace
}  // namespace tw::replication
