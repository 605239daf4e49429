#include "config/select.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"

namespace tw::config {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::SizeIs;
using ::testing::ThrowsMessage;

/// The ledger, then lidar[0] to lidar[11].
std::vector<FederateId> chosen(std::string_view pattern) {
  Federation federation;
  federation.federates.push_back({.name = "ledger"});
  for (int i = 0; i < 12; ++i) federation.federates.push_back({.name = fmt::format("lidar[{}]", i)});
  return select(federation, pattern);
}

TEST(Select, NamesRangesStepsAndLists) {
  EXPECT_THAT(chosen("ledger"), ElementsAre(0));
  EXPECT_THAT(chosen("lidar"), SizeIs(12));
  EXPECT_THAT(chosen("*"), SizeIs(13));
  EXPECT_THAT(chosen("lidar[0..2]"), ElementsAre(1, 2, 3));
  EXPECT_THAT(chosen(" lidar[ 10.. ] "), ElementsAre(11, 12));
  EXPECT_THAT(chosen("lidar[3.. by 4]"), ElementsAre(4, 8, 12));
  EXPECT_THAT(chosen("lidar[7, ..1]"), ElementsAre(8, 1, 2));
}

TEST(Select, NamesMayComeInAnyOrder) {
  std::vector<std::string> names;
  for (int i = 11; i >= 0; --i) names.push_back(fmt::format("lidar[{}]", i));
  EXPECT_THAT(select(names, "lidar[2, 10]"), ElementsAre(9, 1));
}

TEST(Select, ABadPatternNamesItsCause) {
  for (const auto& bad :
       std::vector<std::pair<std::string, std::string>>{{"lidra[0]", "did you mean \"lidar\"?"},
                                                        {"crane", "known: ledger, lidar"},
                                                        {"lidar[12]", "the bank has 12"},
                                                        {"lidar[5..2]", "backwards"},
                                                        {"lidar[0.. by 0]", "a step above 0"},
                                                        {"lidar[-1]", "expected an index"},
                                                        {"lidar[99999999999]", "expected an index"},
                                                        {"lidar[1", "brackets"},
                                                        {"lidar[]", "empty"},
                                                        {"ledger[0]", "not a bank"},
                                                        {"", "a name is missing"}}) {
    EXPECT_THAT([&] { chosen(bad.first); }, ThrowsMessage<Error>(HasSubstr(bad.second))) << bad.first;
  }
}

}  // namespace
}  // namespace tw::config
