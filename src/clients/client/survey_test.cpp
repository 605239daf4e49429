#include "client/survey.hpp"

#include <gmock/gmock.h>

namespace tw::client {
namespace {

using testing::Each;
using testing::ElementsAre;

constexpr auto safe = std::nullopt;

Survey one_shard(std::uint32_t copies) {
  Survey survey{.shards = {ShardState{}}};
  for (NodeId node = 0; node < copies; ++node) {
    survey.nodes.push_back({.entry = {.name = "n" + std::to_string(node)}});
    survey.shards[0].copies.push_back({node, protocol::ShardStatus{.role = node == 0 ? "leader" : "follower",
                                                                   .current_copies = copies,
                                                                   .serving = node == 0}});
  }
  return survey;
}

TEST(Survey, AnyOfThreeCurrentCopiesMayRestart) {
  EXPECT_TRUE(one_shard(3).copies_current());
  EXPECT_THAT(restart_risks(one_shard(3)), Each(safe));
}

TEST(Survey, NoNodeMayRestartWhileAnotherCopyIsDamaged) {
  Survey survey = one_shard(3);
  survey.shards[0].copies[2].status->damage = "a bad sum";
  const std::string risk = "the copy of shard 0 on n2 is damaged";
  EXPECT_THAT(restart_risks(survey), ElementsAre(risk, risk, safe));
}

TEST(Survey, ACopyIsNotCurrentWhileItBorrowsIncidents) {
  Survey survey = one_shard(3);
  survey.shards[0].copies[2].status->borrows_incidents = true;
  EXPECT_FALSE(survey.copies_current());
}

TEST(Survey, WithOneCopyOutOnlyThatOneMayRestart) {
  Survey survey = one_shard(3);
  survey.shards[0].copies[2].status->role = "recovering";
  survey.shards[0].copies[0].status->current_copies = 2;
  const std::string risk = "the copy of shard 0 on n2 is recovering";
  EXPECT_FALSE(survey.copies_current());
  EXPECT_THAT(restart_risks(survey), ElementsAre(risk, risk, safe));
}

TEST(Survey, ARecoveringCopyMayNotRestartUnlessItsShardGoesOnWithoutIt) {
  Survey survey = one_shard(3);
  std::vector<CopyState>& copies = survey.shards[0].copies;
  copies[0].status = protocol::ShardStatus{.role = "recovering"};
  EXPECT_EQ(restart_risks(survey)[0], "shard 0 has no leader");
  copies[1].status = protocol::ShardStatus{.role = "leader", .behind = {0, 2}, .serving = true};
  EXPECT_EQ(restart_risks(survey)[0], "the copy of shard 0 on n2 is behind");
  copies[2].status.reset();
  EXPECT_EQ(restart_risks(survey)[0], "the copy of shard 0 on n2 is unreachable");
}

TEST(Survey, ACopyThatIsBehindMakesRestartsRisky) {
  Survey survey = one_shard(3);
  survey.shards[0].copies[0].status->behind = {1};
  const std::string risk = "the copy of shard 0 on n1 is behind";
  EXPECT_THAT(restart_risks(survey), ElementsAre(risk, safe, risk));
}

TEST(Survey, APinnedOrOnlyCopyTakesItsShardWithIt) {
  Survey survey = one_shard(3);
  survey.shards[0].pinned = true;
  EXPECT_THAT(restart_risks(survey), ElementsAre("shard 0 is pinned to it", safe, safe));
  EXPECT_THAT(restart_risks(one_shard(1)), ElementsAre("it has the only copy of shard 0"));
}

}  // namespace
}  // namespace tw::client
