#include "gather/digests.hpp"

#include <gmock/gmock.h>

#include "audit/fixtures/example_history.hpp"

namespace tw::gather {
namespace {

using namespace audit::example;
using testing::HasSubstr;

class DigestsTest : public testing::Test {
 protected:
  [[nodiscard]] Digests digest(ShardId shard, std::size_t trimmed = 0) const {
    DigestReader reader{plan_.shards[shard], false, stop_};
    for (const storage::Entry& entry : logs_.at(shard).entries()) {
      if (entry.index > trimmed) reader.feed(entry);
    }
    return reader.take();
  }

  [[nodiscard]] audit::Findings links(bool stop_completed, std::size_t trimmed = 0) const {
    const Digests sender = digest(0, trimmed);
    const Digests receiver = digest(1);
    audit::Findings findings{.shards = std::vector<audit::Coverage>(2)};
    compare_links(plan_, std::array{&sender, &receiver}, stop_completed, findings);
    return findings;
  }

  Tag stop_{30ms};
  Plan plan_ = plan();
  std::array<Log, 2> logs_ = honest_logs();
};

TEST_F(DigestsTest, AnHonestLinkPasses) {
  EXPECT_EQ(links(true).violations.count, 0);
  EXPECT_EQ(links(true).shards[1].messages_unchecked, 0);
}

TEST_F(DigestsTest, AChangedMessageIsFound) {
  logs_[1].at<Arrive>(2).payload = byte(9);
  ASSERT_EQ(links(false).violations.count, 1);
  EXPECT_THAT(links(false).violations.first[0].text, HasSubstr("from shard 0 are not the 4"));
}

TEST_F(DigestsTest, AMissingMessageIsLostAfterAStopAndPendingOtherwise) {
  logs_[1].erase<Arrive>(3);
  EXPECT_EQ(links(true).violations.count, 1);
  EXPECT_EQ(links(false).violations.count, 0);
  EXPECT_EQ(links(false).pending, 1);
  EXPECT_EQ(links(false).shards[1].messages_unchecked, 3);
}

TEST_F(DigestsTest, AMessagePastTheStopMayBeOnItsWayButNotChanged) {
  stop_ = {25ms};
  logs_[1].at<Arrive>(3).payload = byte(9);
  EXPECT_EQ(links(true).violations.count, 1);
  logs_[1].erase<Arrive>(3);
  EXPECT_EQ(links(true).violations.count, 0);
  EXPECT_EQ(links(true).pending, 1);
  logs_[1].erase<Arrive>(2);
  EXPECT_EQ(links(true).violations.count, 1);
}

TEST_F(DigestsTest, ATrimmedSenderLeavesItsLinksUnchecked) {
  EXPECT_EQ(links(true, 1).violations.count, 0);
  EXPECT_EQ(links(true, 1).shards[1].messages_unchecked, 4);
}

TEST_F(DigestsTest, ATrimmedReceiverIsUncheckedTooAndIsNotPassed) {
  const Digests sender = digest(0);
  const Digests receiver = digest(1, 1);
  audit::Findings findings{.shards = std::vector<audit::Coverage>(2)};
  compare_links(plan_, std::array{&sender, &receiver}, true, findings);
  EXPECT_EQ(findings.shards[1].messages_unchecked, 3);
  require_whole_log(plan_.shards[0], sender, findings);
  EXPECT_EQ(findings.violations.count, 0);
  require_whole_log(plan_.shards[1], receiver, findings);
  EXPECT_EQ(findings.violations.count, 1);
}

TEST_F(DigestsTest, ACopyMayBeShorterButNotDifferent) {
  const Digests whole = digest(0);
  audit::Findings findings;
  logs_[0].records.resize(logs_[0].records.size() - 4);
  compare_copies(0, whole, digest(0), "a and b", findings);
  EXPECT_EQ(findings.violations.count, 0);

  logs_[0].at<Emit>(1).payload = byte(9);
  compare_copies(0, whole, digest(0), "a and b", findings);
  ASSERT_EQ(findings.violations.count, 1);
  EXPECT_EQ(findings.violations.first[0].entry, 2);
}

}  // namespace
}  // namespace tw::gather
