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

}  // namespace
}  // namespace tw::containment
