#include <gmock/gmock.h>

#include "black_box/fixtures/box_rig.hpp"
#include "folder/packed_file.hpp"

namespace tw::black_box {
namespace {

class Playing : public BoxRig {
 protected:
  void run_rounds(int count) {
    for (; count > 0; --count) commit_round();
    record();
  }

  void empty_the_log() {
    log->restart_after(log->last(), term);
    settle();
  }
};

TEST_F(Playing, TheLogAddsTheFederatesThatTheBoxLeavesOut) {
  leads = true;
  run_rounds(5);
  const Played played = play({0, 1});
  EXPECT_EQ(played.sealed, logged);
  EXPECT_THAT(played.left_out, testing::IsEmpty());
  EXPECT_TRUE(played.lacks.empty());
}

TEST_F(Playing, WhatHasGoneFromTheLogToTheBoxIsFetchedThere) {
  leads = true;
  run_rounds(3);
  const std::map<Index, Time> confirmed = logged;
  const Played played = play({0}, {}, [this] {
    run_rounds(2);
    empty_the_log();
  });
  EXPECT_EQ(played.sealed, confirmed);
  EXPECT_TRUE(played.lacks.empty());
}

TEST_F(Playing, WhatHasGoneFromTheLogAloneIsALack) {
  leads = true;
  run_rounds(3);
  const Played played = play({0, 1}, {}, [this] { empty_the_log(); });
  ASSERT_EQ(played.lacks.size(), 2U);
  EXPECT_EQ(played.lacks[0].federates, Members{1});
  EXPECT_EQ(played.lacks[1].federates, Members{});
  EXPECT_EQ(played.lacks[1].span, WallSpan{origin + played.sealed.rbegin()->second});
}

TEST_F(Playing, ItGoesBackToAStragglersSnapshotOnlyIfThatHasSteps) {
  run_rounds(2);
  const Index checkpoint = round - 3;
  for (int left = 30; left > 0; --left) commit_round({{0, checkpoint + 1}});
  const WallSpan idle{origin + clock - std::chrono::seconds{12}, origin + clock - std::chrono::seconds{10}};
  append(history::Step{.federate = 0});
  const WallSpan busy{origin + clock, origin + clock};
  for (const bool from_log : {true, false}) {
    leads = from_log;
    from_log ? settle() : run_rounds(2);
    const Played played = play({0}, busy);
    for (Index index = checkpoint; index < checkpoint + 120; ++index)
      ASSERT_TRUE(played.sealed.contains(index));
    EXPECT_FALSE(play({0}, idle).sealed.contains(checkpoint + 80));
  }
}

TEST_F(Playing, ADamagedLabelCostsOneBlockAndIsNamed) {
  run_rounds(5);
  const fs::path file =
      steps_in(shard_path(generation_path(box_of(folder, spec), folder.identity()), 0)).at(0).path;
  const Bytes sound = folder::read_file(file);
  std::map<Index, Time> rest = play({0}).sealed;
  rest.erase(rest.begin(), rest.find(6));
  for (const std::size_t place : {0, 10, 30}) {
    Bytes damaged = sound;
    damaged[place] ^= 1U;
    folder::write_file(file, damaged);
    const Played played = play({0});
    EXPECT_EQ(played.sealed, rest) << place;
    EXPECT_THAT(played.warnings, testing::Contains(testing::HasSubstr(".steps is damaged")));
  }
}

TEST_F(Playing, EachNoteOfAMomentIsKeptOnce) {
  for (const char* note : {"", "near miss", "crane swung", "near miss", ""})
    std::ignore = source.ask(AddMark{{origin, note}});
  EXPECT_THAT(source.ask(GetContents{}).marks,
              testing::ElementsAre(Mark{origin, "near miss"}, Mark{origin, "crane swung"}));
}

}  // namespace
}  // namespace tw::black_box
