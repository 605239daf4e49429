#include "health/status_text.hpp"

#include <gmock/gmock.h>

namespace tw::health {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;

TEST(StatusText, AThousandNodesFitAScreenOrTwoWithTheTroubleAmongThem) {
  client::Survey survey;
  for (NodeId node = 0; node < 1000; ++node) {
    const protocol::ShardStatus status{.role = "leader",
                                       .current_copies = 1,
                                       .quota_bytes = 1024,
                                       .serving = true,
                                       .now = 100s,
                                       .lag = node == 555 ? 3s : 0s};
    survey.nodes.push_back({.entry = {.name = "n" + std::to_string(node)}});
    survey.shards.push_back({.copies = {{node, status}}});
  }
  survey.nodes[777].failure = "no answer";
  survey.shards[777].copies[0].status.reset();
  const std::string text = status_text(survey, judge(survey, {}), {}, 20);
  EXPECT_LT(std::ranges::count(text, '\n'), 60);
  EXPECT_THAT(text,
              AllOf(HasSubstr("999 of 1000 nodes up"), HasSubstr("n777 is UNREACHABLE: no answer"),
                    HasSubstr("shard 777 has NO LEADER"), HasSubstr("\n555 "), HasSubstr("and 980 more")));
}

TEST(StatusText, NamesTheHeirAndSaysWhyTheLeaderTookOver) {
  const protocol::ShardStatus status{.role = "leader",
                                     .quota_bytes = 1024,
                                     .heir = 1,
                                     .serving = true,
                                     .now = 100s,
                                     .leads_since = 70s,
                                     .cause = TakeoverCause::leader_late};
  client::Survey survey;
  for (const char* name : {"quay", "yard"}) survey.nodes.push_back({.entry = {.name = name}});
  survey.shards.push_back({.copies = {{0, status}}});
  EXPECT_THAT(status_text(survey, judge(survey, {}), {}, 20),
              AllOf(HasSubstr("  yard  0\n"),
                    testing::ContainsRegex("shard 0 went to quay 30.*s ago: the leader was late")));
}

TEST(StatusText, SaysWhenHopsAreLongerThanThePlansAndStaysHealthy) {
  const auto text_with = [](Duration took, bool realtime) {
    const protocol::ShardStatus status{.role = "leader",
                                       .current_copies = 1,
                                       .quota_bytes = 1024,
                                       .serving = true,
                                       .commit_p99 = took,
                                       .hop = 4ms};
    client::Survey survey;
    survey.nodes.push_back({.entry = {.name = "quay"}});
    survey.shards.push_back({.copies = {{0, status}}});
    survey.shards[0].realtime = realtime;
    return status_text(survey, judge(survey, {}), {}, 20);
  };
  EXPECT_THAT(text_with(11ms, true),
              AllOf(HasSubstr(": healthy"), HasSubstr("LONGER THAN THE PLAN'S 4ms in 1 shard"),
                    HasSubstr("shard 0 take 11")));
  EXPECT_THAT(text_with(3ms, true), testing::Not(HasSubstr("HOPS")));
  EXPECT_THAT(text_with(11ms, false), testing::Not(HasSubstr("HOPS")));
}

}  // namespace
}  // namespace tw::health
