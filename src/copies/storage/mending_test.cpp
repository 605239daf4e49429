// A log that other copies can mend opens with its damage, and gives up no sound entry.

#include <gmock/gmock.h>

#include "storage/repairs.hpp"
#include "storage/sealed.hpp"
#include "storage/sim/log_rig.hpp"
#include "storage/state_file.hpp"

namespace tw::storage {
namespace {

constexpr Index entries = 24;

Term term_of(Index index) { return 1 + index / 5; }
Entry original(Index index) { return sample_entry(index, term_of(index), 40); }

class Mending : public testing::Test, public LogRig {
 protected:
  Mending() {
    options.opens_damaged = true;
    for (Index index = 1; index <= entries; ++index) {
      log->append(original(index));
      if (index % 3 == 0) settle();
    }
    log.reset();
  }

  /// Scrubs the whole log, and mends what that finds as a sound copy would.
  void mend() {
    Repairs& repairs = *log->repairs();
    for (int round = 0; round < 60; ++round) {
      if (!repairs.is_in_doubt()) repairs.scrub();
      settle();
      for (const Damage& damage : repairs.damage()) {
        std::vector<Entry> lent;
        for (Index index = damage.first; index <= damage.last; ++index) lent.push_back(original(index));
        if (damage.anchor) {
          EXPECT_EQ(damage.anchor->term, term_of(damage.anchor->index));
        }
        repairs.mend(lent);
      }
      settle();
    }
  }

  void expect_whole() {
    ASSERT_EQ(log->last(), entries);
    for (Index index = 1; index <= entries; ++index) {
      EXPECT_EQ(log->term_at(index), term_of(index));
      EXPECT_TRUE(same(fetch(index).value(), original(index))) << index;
    }
  }

  /// Spoils each place of each file in turn. Returns how many left the log in doubt, and yet were mended.
  int try_everywhere(void (SimDisk::*spoil)(const std::string&, std::uint64_t), std::uint64_t step) {
    const SimDisk sound = disk.clone();
    int doubts = 0;
    for (const std::string& name : disk.list()) {
      disk = sound.clone();
      const Bytes content = read_whole(*disk.open(name, Access::read, Caching::cached));
      const auto records_at = static_cast<std::uint64_t>(
          name == StateFile::name ? 0 : round_up(sealed_size(content).value_or(0), record_alignment));
      for (std::uint64_t at = round_up(records_at, step); at < content.size() && !HasFailure(); at += step) {
        SCOPED_TRACE(name + " at " + std::to_string(at));
        disk = sound.clone();
        (disk.*spoil)(name, at);
        reopen();
        reopen();  // A crash before it is mended changes nothing.
        log->repairs()->take_on();
        doubts += log->repairs()->is_in_doubt() ? 1 : 0;
        mend();
        EXPECT_FALSE(log->repairs()->has_damage());
        expect_whole();
        log->append(original(entries + 1));  // Its segment's header describes the mended one.
        settle();
        lose_power(at);
        log->truncate_after(entries);
        expect_whole();
        log.reset();
      }
    }
    return doubts;
  }
};

TEST_F(Mending, AnySpoiledRecordIsMendedAtAStart) { EXPECT_GT(try_everywhere(&SimDisk::corrupt, 8), 0); }

TEST_F(Mending, SoIsAnyUnreadableBlock) {
  EXPECT_GT(try_everywhere(&SimDisk::make_unreadable, disk.block_bytes()), 0);
}

TEST_F(Mending, ALogThatCannotBeOpenedIsLeftAloneUntilItIsGivenUp) {
  disk.remove(StateFile::name);
  const std::vector<std::string> before = disk.list();
  reopen();
  settle();
  EXPECT_TRUE(log->repairs()->is_in_doubt());
  EXPECT_FALSE(log->failure());
  log->repairs()->give_up(log->repairs()->damage().at(0).text);
  EXPECT_TRUE(log->damaged());
  EXPECT_EQ(disk.list(), before);
}

}  // namespace
}  // namespace tw::storage
