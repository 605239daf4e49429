// The log on a real file system, with its own threads.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "base/scratch_directory.hpp"
#include "storage/log_reader.hpp"
#include "storage/sim/log_rig.hpp"
#include "storage/sim/write_log.hpp"
#include "storage/waiter.hpp"

namespace tw::storage {
namespace {

class HostLog : public testing::Test {
 protected:
  void open() {
    log.reset();
    log = open_log(path, {.min_segment_bytes = 16'384,
                          .max_segment_bytes = 65'536,
                          .cache_bytes = 4096,
                          .wake = waiter.wake()});
  }

  Entry fetch(Index index) {
    std::optional<Entry> entry;
    waiter.until(*log, [&] { return (entry = log->read(index)).has_value(); });
    return *entry;
  }

  ScratchDirectory scratch;
  std::filesystem::path path = scratch.path() / "some" / "log";
  Waiter waiter;
  std::unique_ptr<Log> log;
};

// To a disk with sectors of over 4 KiB, whole blocks are as unaligned as these bytes are to any.
TEST_F(HostLog, AFileGoesThroughThePageCacheIfDirectAccessIsRefused) {
  const std::unique_ptr<Disk> disk = open_disk(scratch.path());
  const Bytes written(100, 7);
  disk->open("file", Access::create, Caching::direct)->write(1, written);
  Bytes read(written.size(), 0);
  EXPECT_EQ(disk->open("file", Access::read, Caching::direct)->read(1, read), written.size());
  EXPECT_EQ(read, written);
}

TEST_F(HostLog, KeepsEntriesAndBallotAcrossReopening) {
  open();
  log->save_ballot({3, 1, 9});
  for (Index index = 1; index <= 300; ++index) {
    log->append(sample_entry(index, 3, index * 7));
    if (index % 10 == 0 && index < 250) waiter.until_synced(*log);
  }
  open();  // Closing finishes the writes.
  EXPECT_EQ(log->synced(), 300);
  EXPECT_EQ(log->ballot().incarnation, 9);
  for (Index index = 1; index <= 300; ++index)
    ASSERT_TRUE(same(fetch(index), sample_entry(index, 3, index * 7)));
}

TEST_F(HostLog, HoldsAnEntryOfTheLargestSize) {
  Bytes payload(max_entry_bytes, 0x5A);
  payload.back() = 1;
  const Entry largest{2, 1, 1, false, std::make_shared<const Bytes>(std::move(payload))};
  open();
  log->append(sample_entry(1));
  log->append(largest);
  log->append(sample_entry(3));
  open();
  EXPECT_TRUE(same(fetch(2), largest));
  EXPECT_TRUE(same(fetch(3), sample_entry(3)));
}

TEST_F(HostLog, AReaderFollowsWhileTheLogIsWrittenThinnedAndTrimmed) {
  constexpr Index total = 1500;
  open();
  std::atomic<Index> followed = 0;
  std::jthread follower{[&](const std::stop_token& stop) {
    LogReader reader{path};
    while (followed < total && !stop.stop_requested()) {
      if (const auto entry = reader.next()) {
        const Entry expected = sample_entry(++followed, 1, 1000);
        EXPECT_TRUE(same(*entry, entry->thin ? sample_thinned(expected) : expected)) << entry->index;
      } else {
        std::this_thread::sleep_for(std::chrono::milliseconds{1});
        reader.refresh();
      }
    }
  }};
  for (Index index = 1; index <= total; ++index) {
    log->append(sample_entry(index, 1, 1000));
    log->thin_before(index, sample_thinner);
    log->trim_before(followed / 2);
    if (index % 5 == 0) waiter.until_synced(*log);
    if (index % 100 == 0) {
      EXPECT_EQ(LogReader{path}.last(), index);
    }
  }
  follower.join();
  EXPECT_EQ(followed, total);
}

TEST_F(HostLog, AHistoryCanBeDoctored) {
  open();
  log->save_ballot({5, 0, 1});
  for (Index index = 1; index <= 5; ++index) log->append(sample_entry(index));
  log.reset();

  std::vector<Entry> entries = read_log(path);
  entries.erase(entries.begin());
  entries[1] = sample_entry(3, 1, 7);
  write_log(path, entries, 1);

  EXPECT_TRUE(std::ranges::equal(read_log(path), entries, same));
  EXPECT_EQ(LogReader{path}.ballot().term, 5);
  EXPECT_EQ(LogReader{path}.term_before(), 1);
}

TEST_F(HostLog, AReaderNamesADirectoryThatHasNoLog) {
  using testing::HasSubstr;
  using testing::ThrowsMessage;
  EXPECT_THAT([&] { LogReader{path}; }, ThrowsMessage<Error>(HasSubstr("No such file")));
  EXPECT_THAT([&] { LogReader{scratch.path()}; }, ThrowsMessage<Error>(HasSubstr("there is no log")));
}

}  // namespace
}  // namespace tw::storage
