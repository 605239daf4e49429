#include "audit/kept_incidents.hpp"

#include <gmock/gmock.h>

#include "storage/sim/sim_disk.hpp"
#include "storage/sim/sim_runner.hpp"

namespace tw::audit {
namespace {

using testing::ElementsAre;

Bytes batch(Index index, Index noted) { return to_bytes(history::BatchHeader{Time{index}, 0, noted}); }

history::Excerpt excerpt(Index index, Index noted_before) {
  return {index, history::BatchHeader{Time{index - 1}, 0, noted_before}, batch(index, index)};
}

class Splicing : public testing::Test {
 protected:
  void add_copy(std::vector<history::Excerpt> excerpts, std::vector<history::EntryRange> missing = {}) {
    storage::SimDisk disk;
    storage::SimRunner runner;
    storage::create_log(disk);
    const auto log = storage::open_log(disk, runner, storage::small_log_options());
    const history::IncidentPage page{{}, 50, std::move(missing), std::move(excerpts)};
    log->append({.index = 1, .payload = std::make_shared<const Bytes>(to_bytes(page))});
    runner.run_all();
    EXPECT_EQ(kept_.add(storage::LogReader{disk}), std::nullopt);
  }

  /// The whole entries that come out when the log has only this one.
  std::vector<Index> with_log_at(Index index, Index noted) {
    std::vector<Index> whole;
    const auto note = [&](const storage::Entry& entry) {
      if (!entry.thin) whole.push_back(entry.index);
    };
    kept_.feed({.index = index, .payload = std::make_shared<const Bytes>(batch(index, noted))}, note);
    kept_.finish(note);
    return whole;
  }

  KeptIncidents kept_;
};

TEST_F(Splicing, CopiesFillEachOthersHolesAndNothingComesTwice) {
  add_copy({excerpt(30, 20), excerpt(10, 5), excerpt(50, 30)});
  add_copy({excerpt(20, 10), excerpt(30, 20)});
  EXPECT_THAT(with_log_at(50, 50), ElementsAre(10, 20, 30, 50));
  EXPECT_TRUE(kept_.holes().empty());
}

TEST_F(Splicing, WhatNoCopyKeptIsReported) {
  add_copy({excerpt(10, 5), excerpt(30, 20)});
  EXPECT_THAT(with_log_at(50, 40), ElementsAre(10, 30, 50));
  EXPECT_THAT(kept_.holes(),
              ElementsAre(testing::FieldsAre(Time{10}, Time{29}), testing::FieldsAre(Time{30}, Time{50})));
}

TEST_F(Splicing, WhatNoCopySawBeforeTheFirstRecordIsReportedUntilItWouldHaveExpired) {
  add_copy({excerpt(30, 20)}, {{1, 20}});
  with_log_at(50, 30);
  EXPECT_EQ(kept_.never_kept_before(Duration{100}), Time{29});
  EXPECT_EQ(kept_.never_kept_before(Duration{10}), std::nullopt);
}

TEST_F(Splicing, WhatACopyHasLetGoIsNoHole) {
  add_copy({excerpt(30, 20)}, {{1, 20}});
  add_copy({excerpt(30, 20)});
  with_log_at(50, 30);
  EXPECT_EQ(kept_.never_kept_before(forever), std::nullopt);
}

TEST_F(Splicing, AStretchThatEndsRightBeforeARecordIsReported) {
  add_copy({{10, std::nullopt, batch(10, 10)}, {30, std::nullopt, batch(30, 30)}}, {{1, 9}, {11, 29}});
  with_log_at(50, 30);
  EXPECT_EQ(kept_.never_kept_before(forever), Time{10});
  EXPECT_THAT(kept_.holes(), ElementsAre(testing::FieldsAre(Time{10}, Time{30})));
}

}  // namespace
}  // namespace tw::audit
