#include "black_box/fresh_entries.hpp"

#include <gtest/gtest.h>

namespace tw::black_box {
namespace {

TEST(FreshEntries, AnEntryThatWasReplacedIsNeverGivenForItsSuccessor) {
  FreshEntries fresh;
  const auto offer = [&](Term term, Index index) {
    fresh.offer({.index = index, .term = term, .payload = std::make_shared<const Bytes>()});
  };
  EXPECT_FALSE(fresh.take({1, 1}));
  offer(1, 1);
  offer(1, 2);
  EXPECT_TRUE(fresh.take({1, 1}));
  EXPECT_FALSE(fresh.take({2, 2}));
  offer(2, 2);
  offer(2, 4);
  EXPECT_EQ(fresh.take({2, 2}).value_or(storage::Entry{}).term, 2U);
  EXPECT_FALSE(fresh.take({2, 3}));
  EXPECT_TRUE(fresh.take({2, 4}));
}

}  // namespace
}  // namespace tw::black_box
