#include "protocol/permit.hpp"

#include <gmock/gmock.h>

namespace tw::protocol {
namespace {

using namespace std::chrono_literals;

TEST(Permit, LeavesAClientWhatItNeedsToFindCopiesAndToAgeCommands) {
  ShardStatus status{.role = "halted", .detail = "/data is damaged"};
  status.holders = {0, 4, 2};
  status.earlier_leads = {{.after = 1s, .through = 5s, .by = 3s}};
  const Leadership told = Permit{}.leadership_in(status);
  EXPECT_EQ(told.state, "halted");
  EXPECT_EQ(Permit::unlimited().leadership_in(status).state, "halted, /data is damaged");
  EXPECT_THAT(told.holders, testing::ElementsAre(0, 4, 2));
  EXPECT_THAT(told.earlier_leads, testing::ElementsAre(testing::Field(&EarlierLead::by, 3s)));
}

TEST(Permit, LetsASpoolAskAnyShardForItsCount) {
  const std::string number(32, 'a');
  const Permit elsewhere{.publishes = true};
  EXPECT_FALSE(elsewhere.objection_to(OpenSession{"spool~" + number}, ShardSpec{}));
  EXPECT_TRUE(elsewhere.objection_to(OpenSession{"~" + number}, ShardSpec{}));
  EXPECT_TRUE(Permit{}.objection_to(OpenSession{"spool~" + number}, ShardSpec{}));
}

}  // namespace
}  // namespace tw::protocol
