#include "containment/legacy.hpp"

#include <gtest/gtest.h>

namespace tw::containment {
namespace {

TEST(Legacy, CallsThatFailInOneProcessAreOneOffence) {
  Legacy legacy{std::nullopt};
  legacy.convict({7, Offence::blocked});
  legacy.convict({7, Offence::spun});
  EXPECT_EQ(legacy.convictions(7), 1U);
  legacy.pardon(7);
  EXPECT_EQ(legacy.convictions(7), 0U);
  legacy.convict({7, Offence::spun});
  EXPECT_EQ(legacy.convictions(7), 1U);
}

TEST(Legacy, AVerdictKeepsItsLatestDateUntilTheFederateFailsAgain) {
  Legacy legacy{std::nullopt};
  legacy.convict({7, Offence::spun});
  legacy.date_verdict(7, {40});
  legacy.date_verdict(7, {42, true});
  EXPECT_EQ(legacy.verdicts().at(0).date, (order::BarDate{42, true}));
  legacy.convict({7, Offence::spun});
  EXPECT_EQ(legacy.verdicts().at(0).date, std::nullopt);
}

}  // namespace
}  // namespace tw::containment
