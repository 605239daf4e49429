#include "change/coverage.hpp"

#include <gtest/gtest.h>

namespace tw::change {
namespace {

/// Two of a shard's three copies have stopped together.
class TwoExports : public testing::Test {
 protected:
  TwoExports() {
    plan_.shards = {{.copies = {{0}, {1}, {2}}}};
    for (std::uint32_t copy = 0; copy < exports_.size(); ++copy) {
      SavedShard& saved = exports_[copy].shards.emplace_back();
      saved.term = 3;
      saved.last = 50;
      saved.copy = copy;
      saved.tables.stop = Tag{Time{7}};
      saved.wrote_as = 10 + copy;
      saved.places = {Place{10}, Place{11}, Place{12}};
      exports_[copy].is_current = true;
    }
  }

  [[nodiscard]] Coverage coverage() const { return coverage_of(plan_, exports_); }
  void let_the_second_miss_the_stop() {
    exports_[1].shards[0].last = 40;
    exports_[1].shards[0].tables.stop.reset();
  }

  Plan plan_;
  std::array<Export, 2> exports_;
};

TEST_F(TwoExports, AreEnoughEvenIfOneLags) {
  EXPECT_EQ(coverage(), Coverage::enough);
  let_the_second_miss_the_stop();
  EXPECT_EQ(coverage(), Coverage::enough);
}

TEST_F(TwoExports, AreTooFewIfOneIsEmpty) {
  exports_[1].shards[0].last = 0;
  EXPECT_EQ(coverage(), Coverage::too_few);
}

TEST_F(TwoExports, AreDoubtfulIfOneMayBeOld) {
  exports_[1].is_current = false;
  EXPECT_EQ(coverage(), Coverage::doubtful);
}

TEST_F(TwoExports, AreDoubtfulIfOneHasLostItsPlaceOrHasYetToTakeItAgain) {
  let_the_second_miss_the_stop();
  exports_[0].shards[0].places[1].stage = Place::Stage::vacant;
  EXPECT_EQ(coverage(), Coverage::doubtful);
  exports_[0].shards[0].places[1] = {21};
  EXPECT_EQ(coverage(), Coverage::doubtful);
}

}  // namespace
}  // namespace tw::change
