#include "health/informed.hpp"

#include <gmock/gmock.h>

namespace tw::health {
namespace {

class InformedShare : public testing::Test {
 protected:
  static ShardSpec guards() {
    ShardSpec shard;
    for (int member = 0; member < 20; ++member)
      shard.federates.push_back({.name = "guard[" + std::to_string(member) + "]", .inputs = {{}}});
    return shard;
  }

  /// The last few of the guards time out in each of their steps.
  protocol::InformedStanding after(int seconds, std::size_t blind, int steps = 100) {
    for (; seconds > 0; --seconds) {
      for (std::size_t member = 0; member < so_far_.size(); ++member) {
        so_far_[member].made += steps;
        so_far_[member].uninformed += member + blind >= so_far_.size() ? steps : 0;
      }
      informed_.review(now_ += std::chrono::seconds{1}, so_far_);
    }
    const std::vector<protocol::InformedStanding> all = informed_.standings();
    return all.empty() ? protocol::InformedStanding{} : all.front();
  }

  ShardSpec shard_ = guards();
  Informed informed_{{.classes = {"guard"}}, shard_};
  std::vector<protocol::Decisions> so_far_{20};
  Time now_{};
};

TEST_F(InformedShare, OneDeadSensorIsCountedAndIsNoTrouble) {
  EXPECT_THAT(after(30, 1), testing::FieldsAre("guard", 20'000, 19'000, "guard[19]", false));
}

TEST_F(InformedShare, ManyAreTroubleOnceThatLastsAndUntilItEnds) {
  after(2, 0);
  EXPECT_FALSE(after(4, 3).keeps_blind);
  EXPECT_TRUE(after(1, 3).keeps_blind);
  EXPECT_FALSE(after(1, 1).keeps_blind);
}

TEST_F(InformedShare, ASlowTimerIsJudgedAndAClassThatHasCeasedIsNot) {
  after(2, 20, 1);
  EXPECT_FALSE(after(6, 20, 0).keeps_blind);
  EXPECT_TRUE(after(1, 20, 1).keeps_blind);
  EXPECT_TRUE(after(6, 20, 0).keeps_blind);
  EXPECT_EQ(after(5, 20, 0).decisions, 0U);
  EXPECT_FALSE(after(1, 20, 1).keeps_blind);
}

}  // namespace
}  // namespace tw::health
