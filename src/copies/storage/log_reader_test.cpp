#include "storage/log_reader.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "storage/sim/log_rig.hpp"

namespace tw::storage {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class Reading : public testing::Test, public LogRig {
 protected:
  static void expect_rest(LogReader& reader, Index last, Term term = 1) {
    for (Index index = reader.position(); index <= last; ++index) {
      const auto entry = reader.next();
      ASSERT_TRUE(entry && same(*entry, sample_entry(index, term))) << index;
    }
    EXPECT_FALSE(reader.next());
  }
};

TEST_F(Reading, FollowsALogFromEmptyAndThroughARestartOfItsNode) {
  LogReader reader{disk};
  for (Index last = 0; last < 300; last += 7) {
    commit_through(last);
    if (last % 5 == 0) reopen();
    reader.refresh();
    expect_rest(reader, last);
  }
}

TEST_F(Reading, GivesNoTermThatItHasNotSeen) {
  LogReader reader{disk};
  commit_through(3);
  reader.refresh();
  EXPECT_EQ(reader.term_at(3), 1);
  EXPECT_THAT([&] { std::ignore = reader.term_at(2); }, ThrowsMessage<Error>(HasSubstr("is being written")));
}

TEST_F(Reading, SeeksToAnyEntry) {
  options.min_segment_bytes = options.max_segment_bytes = 100'000;
  reopen();
  commit_through(1000);
  LogReader reader{disk};
  for (const Index index : {999, 1, 256, 258, 257, 600, 500, 700}) {
    reader.seek(index);
    EXPECT_TRUE(same(reader.next().value(), sample_entry(index))) << index;
  }
  expect_rest(reader, 1000);
  EXPECT_THAT([&] { reader.seek(1002); }, ThrowsMessage<Error>(HasSubstr("ends with entry 1000")));
}

/// On a disk of this size a retired file goes at once.
constexpr std::uint64_t tight_capacity = 100'000;

TEST_F(Reading, SaysWhenItsNextEntryWasTrimmed) {
  disk.set_capacity(tight_capacity);
  commit_through(100);
  LogReader reader{disk};
  log->trim_before(90);
  commit_through(200);
  EXPECT_THAT([&] { reader.next(); }, ThrowsMessage<Trimmed>(HasSubstr("entry 1 has been trimmed")));
  reader.seek(reader.first());
  expect_rest(reader, 200);
}

TEST_F(Reading, GoesOnWhenItsNextEntryWasThinned) {
  disk.set_capacity(tight_capacity);
  commit_through(100);
  LogReader reader{disk};
  log->thin_before(90, sample_thinner);
  commit_through(200);
  EXPECT_TRUE(same(reader.next().value(), sample_thinned(sample_entry(1))));
}

TEST_F(Reading, SaysWhenEntriesThatItReadWereTakenBack) {
  commit_through(100);
  LogReader reader{disk};
  expect_rest(reader, 100);
  for (const Index kept : {70, 40}) {
    log->truncate_after(kept);
    settle();
    EXPECT_THROW(reader.refresh(), Rewound);
    EXPECT_EQ(reader.position(), kept + 1);
  }
  commit_through(120, 2);
  EXPECT_EQ(reader.last_term(), 1);
  reader.refresh();
  EXPECT_EQ(reader.last_term(), 2);
  expect_rest(reader, 120, 2);
}

TEST_F(Reading, StartsOverWhenTheLogWasWipedAndRefilled) {
  commit_through(20);
  LogReader reader{disk};
  expect_rest(reader, 20);
  log.reset();
  for (const std::string& name : disk.list()) disk.remove(name);
  reader.refresh();
  EXPECT_FALSE(reader.next());

  create_log(disk, 8);
  reopen();
  commit_through(30, 2);
  EXPECT_THROW(reader.refresh(), Rewound);
  EXPECT_EQ(reader.position(), 1);
  expect_rest(reader, 30, 2);
}

}  // namespace
}  // namespace tw::storage
