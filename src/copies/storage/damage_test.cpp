// A torn tail is dropped. Anything else that is wrong is reported, and never read past.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "storage/log_reader.hpp"
#include "storage/sealed.hpp"
#include "storage/sim/log_rig.hpp"
#include "storage/state_file.hpp"

namespace tw::storage {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

class DamagedLog : public testing::Test, public LogRig {
 protected:
  Bytes content(const std::string& name) {
    return read_whole(*disk.open(name, Access::read, Caching::cached));
  }

  /// Spoils the entry's payload, and returns its file's name.
  std::string corrupt_entry(Index index) {
    const Entry entry = sample_entry(index);
    for (const std::string& name : disk.list()) {
      const Bytes bytes = content(name);
      if (const auto found = std::ranges::search(bytes, *entry.payload)) {
        disk.corrupt(name, static_cast<std::uint64_t>(found.begin() - bytes.begin()));
        return name;
      }
    }
    throw Error("no file holds entry {}", index);
  }

  /// As a power loss may.
  void lose_the_mark() { disk.corrupt(StateFile::name, content(StateFile::name).size() / 3 * 2); }

  /// Returns whether the damage was noticed. If it was not, all must be as it was written.
  bool noticed_or_harmless(SimDisk spoiled, Index last, Index thin_before) {
    SimRunner own_runner;
    try {
      const auto opened = open_log(spoiled, own_runner, options);
      EXPECT_EQ(opened->first(), 1);
      EXPECT_EQ(opened->last(), last);
      EXPECT_EQ(opened->ballot().term, 6);
      for (Index index = 1; index <= opened->last(); ++index) {
        opened->read(index);
        own_runner.run_all();
        opened->poll();
        if (opened->damaged()) return true;
        const Entry entry = opened->read(index).value();
        const Entry whole = sample_entry(index);
        EXPECT_TRUE(same(entry, entry.thin && index < thin_before ? sample_thinned(whole) : whole));
      }
      return false;
    } catch (const Damaged&) {
      return true;
    }
  }
};

TEST_F(DamagedLog, NoSpoiledByteOrMissingFileChangesWhatIsRead) {
  commit_through(10);
  reopen();
  commit_through(25);
  log->thin_before(12, sample_thinner);
  log->save_ballot({6, 1, 1});
  commit_through(28);
  log.reset();

  std::size_t noticed = 0;
  for (const std::string& name : disk.list()) {
    for (std::uint64_t offset = 0, size = content(name).size(); offset < size && !HasFailure(); ++offset) {
      SCOPED_TRACE(name + " at " + std::to_string(offset));
      SimDisk spoiled = disk.clone();
      spoiled.corrupt(name, offset);
      noticed += noticed_or_harmless(std::move(spoiled), 28, 12) ? 1 : 0;
    }
    SCOPED_TRACE("without " + name);
    SimDisk without = disk.clone();
    without.remove(name);
    noticed_or_harmless(std::move(without), 28, 12);
  }
  EXPECT_GT(noticed, 18 * 148);
}

TEST_F(DamagedLog, InTheVeryLastWriteIsNotTakenForATornTail) {
  commit_through(4);
  const std::string name = corrupt_entry(4);
  EXPECT_THAT([&] { reopen(); }, ThrowsMessage<Damaged>(AllOf(HasSubstr(name), HasSubstr("entry 4 "))));
}

TEST_F(DamagedLog, IsShownByALaterWriteWhenTheMarkIsLost) {
  commit_through(4);
  const std::string name = corrupt_entry(3);
  lose_the_mark();
  EXPECT_THAT([&] { reopen(); }, ThrowsMessage<Damaged>(AllOf(HasSubstr(name), HasSubstr("entry 3 "))));
}

TEST_F(DamagedLog, ToTheNewestHeaderIsShownByALaterWriteWhenTheMarkIsLost) {
  commit_through(4);
  disk.corrupt(corrupt_entry(1), 0);
  lose_the_mark();
  EXPECT_THAT([&] { reopen(); }, ThrowsMessage<Damaged>(HasSubstr("entry 1 ")));
}

TEST_F(DamagedLog, AHoleInTheUnsyncedLastWriteIsATornTailAndWhatFollowsItStaysGone) {
  commit_through(2);
  for (const Index index : {3, 4, 5}) log->append(sample_entry(index));
  disk.stop_after(1);
  runner.run_all();
  disk.stop_after(std::nullopt);
  corrupt_entry(4);
  reopen();
  EXPECT_EQ(log->last(), 3);
  commit_through(4);
  reopen();
  EXPECT_EQ(log->last(), 4);
}

TEST_F(DamagedLog, InAnOlderSegmentStopsTheLogWhenItIsRead) {
  commit_through(100);
  const std::string name = corrupt_entry(20);
  reopen();
  EXPECT_FALSE(fetch(20));
  EXPECT_TRUE(log->damaged());
  EXPECT_THAT(log->failure(), testing::Optional(AllOf(HasSubstr(name), HasSubstr("entry 20 "))));

  LogReader reader{disk};
  for (Index index = 1; index < 20; ++index) ASSERT_TRUE(reader.next());
  EXPECT_THAT([&] { reader.next(); }, ThrowsMessage<Damaged>(HasSubstr("entry 20 ")));
}

TEST_F(DamagedLog, IsNotLaunderedByThinning) {
  commit_through(100);
  corrupt_entry(20);
  log->thin_before(90, sample_thinner);
  settle();
  EXPECT_TRUE(log->damaged());
}

TEST_F(DamagedLog, ANewerFormatIsNotDamage) {
  disk.open(StateFile::name, Access::write, Caching::cached)->write(0, seal({}, 0, format_version + 1));
  try {
    reopen();
    FAIL() << "the log opened";
  } catch (const Error& error) {
    EXPECT_THAT(error.what(), HasSubstr("newer"));
    EXPECT_EQ(dynamic_cast<const Damaged*>(&error), nullptr);
  }
}

}  // namespace
}  // namespace tw::storage
