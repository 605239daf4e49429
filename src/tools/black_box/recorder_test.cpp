#include <gmock/gmock.h>

#include <random>

#include "black_box/fixtures/box_rig.hpp"

namespace tw::black_box {
namespace {

class Recording : public BoxRig {
 protected:
  void expect_just_what_was_committed() {
    commit_round();
    record();
    recorder.finish({&plan.shards.front()}, {});
    logged.erase(logged.upper_bound(round), logged.end());
    EXPECT_EQ(play({0}).sealed, logged);
  }
};

TEST_F(Recording, EntriesThatANewLeaderReplacedAreNotKept) {
  commit_round();
  record();
  append();
  append();
  record();
  cut_after(log->last() - 2);
  expect_just_what_was_committed();
}

TEST_F(Recording, NorAreThoseOfALogThatStartsAfreshJustAfterThem) {
  commit_round();
  record();
  append();
  record();
  log->restart_after(log->last(), ++term);
  logged.erase(logged.upper_bound(round), logged.end());
  expect_just_what_was_committed();
}

TEST_F(Recording, ABoxOfAnAbandonedHistoryIsSetAside) {
  commit_round();
  const Index copied = log->last();
  const Index round_of_copy = round;
  for (int rounds = 0; rounds < 3; ++rounds) commit_round();
  expect_just_what_was_committed();

  cut_after(copied);
  round = round_of_copy;
  commit_round();
  settle();
  while (recorder.poll({&plan.shards.front()}, {})) continue;
  EXPECT_THAT(recorder.failure({}), testing::HasSubstr("the logs have gone back"));
  recorder.finish({&plan.shards.front()}, {});
  logged.erase(logged.upper_bound(round), logged.end());
  EXPECT_EQ(play({0}).sealed, logged);
  const fs::path boxes = box_of(folder, spec).parent_path();
  EXPECT_EQ(boxes_at(boxes).size(), 1U);
  EXPECT_EQ(boxes_at(paths_in(boxes, "abandoned-").at(0)).size(), 1U);
}

TEST_F(Recording, ALogThatIsOnlyBehindKeepsItsBox) {
  commit_round();
  const Index copied = log->last();
  commit_round();
  expect_just_what_was_committed();
  cut_after(copied);
  record();
  EXPECT_THAT(paths_in(box_of(folder, spec).parent_path(), "abandoned-"), testing::IsEmpty());
}

TEST_F(Recording, ItKeepsJustWhatWasCommittedThroughRandomCuts) {
  std::mt19937 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int turn = 0; turn < 200; ++turn) {
    const auto choice = random() % 10;
    if (choice == 0) commit_round();
    if (choice == 1 && log->last() > round) cut_after(round + random() % (log->last() - round));
    choice < 6 ? append() : record();
  }
  expect_just_what_was_committed();
}

}  // namespace
}  // namespace tw::black_box
