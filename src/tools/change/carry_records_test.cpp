#include "change/carry_records.hpp"

#include <gmock/gmock.h>

#include "audit/carried_records.hpp"

namespace tw::change {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Key;

history::Excerpt excerpt(Index index, Time sealed = {}, std::size_t bytes = 100) {
  history::Excerpt made{.index = index, .batch = to_bytes(history::BatchHeader{sealed, 0, index})};
  made.batch.resize(bytes);
  return made;
}

class CarryRecords : public testing::Test {
 protected:
  CarryRecords() {
    after_.shards.resize(2);
    after_.shards[1].id = 1;
    after_.shards[0].copies.resize(1);
    after_.shards[1].copies.resize(3);
    after_.shards[1].retention.incidents = 1h;
    after_.shards[1].retention.incident_quota_bytes = std::uint64_t{1} << 20U;
    for (std::size_t place = 0; place < 10'000; ++place)
      plan_.push_back(static_cast<std::uint8_t>(place % 251));
  }

  [[nodiscard]] GenerationRecords generation(std::uint32_t number, std::vector<SavedRecords> copies = {
                                                                       {0, 1, 1, {excerpt(1)}}}) const {
    GenerationRecords records{{}, plan_, std::move(copies), true, {1U << 20U, 1U << 20U}};
    records.identity.generation = number;
    return records;
  }

  [[nodiscard]] audit::CarriedRecords carry(std::vector<SavedRecords> copies) const {
    return carry_all({generation(0, std::move(copies))});
  }

  /// What the shard with three copies gets.
  [[nodiscard]] audit::CarriedRecords carry_all(std::vector<GenerationRecords> generations) const {
    audit::CarriedRecords records;
    const std::vector<WrappedPieces> shards = carry_records(std::move(generations), after_);
    for (const history::Excerpt& piece : shards.at(1)) records.add(piece);
    return records;
  }

  Plan after_;
  Bytes plan_;
};

TEST_F(CarryRecords, HaveWhatAnyCopyKeptAndOnlyTheLatestCopysTail) {
  const audit::CarriedGeneration carried =
      carry({{0, 1, 9, {excerpt(1)}, {excerpt(9)}}, {0, 2, 8, {excerpt(3)}, {excerpt(8)}}}).take().at(0);
  EXPECT_THAT(carried.shards.at(0), ElementsAre(Key(1), Key(3), Key(8)));
  EXPECT_EQ(carried.plan, plan_);
}

TEST_F(CarryRecords, LeaveOutWhatHasExpired) {
  audit::CarriedRecords records = carry({{0, 1, 2, {excerpt(1, 0h), excerpt(2, 2h)}}});
  EXPECT_EQ(records.carried_from(), 0);
  EXPECT_THAT(records.take().at(0).shards.at(0), ElementsAre(Key(2)));
}

TEST_F(CarryRecords, KeepTheNewestWithinTheQuotaAndSayThatOthersWereLeftBehind) {
  audit::CarriedRecords records =
      carry({{0, 1, 1, {excerpt(1, 2s, 600'000)}}, {1, 1, 1, {excerpt(1, 1s, 600'000)}}});
  EXPECT_EQ(records.carried_from(), 1);
  EXPECT_THAT(records.take().at(0).shards, ElementsAre(Key(0)));
}

TEST_F(CarryRecords, SayThatRecordsHadBeenCrowdedOut) {
  const auto piece = [](Index index) { return history::wrap({}, index, {}); };
  const history::Excerpt large = excerpt(9, {}, 600'000);
  const SavedRecords crowded{0, 1, 9, {piece(2), large}};
  EXPECT_EQ(carry({crowded}).carried_from(), 1);
  EXPECT_EQ(carry({crowded, {0, 1, 9, {piece(1), piece(2), large}}}).carried_from(), 0);
  EXPECT_EQ(carry({{0, 1, 9, {piece(2), excerpt(9)}}}).carried_from(), 0) << "the first has expired";

  history::Excerpt later = large;
  later.before = history::BatchHeader{{}, 0, 5};
  EXPECT_EQ(carry({{0, 1, 9, {later}}}).carried_from(), 1);
}

TEST_F(CarryRecords, SayThatNoCopyCouldPassOnAll) {
  const SavedRecords partial{0, 1, 9, {excerpt(9)}, {}, true};
  EXPECT_EQ(carry({partial, partial}).carried_from(), 1);
  EXPECT_EQ(carry({partial, {0, 1, 9, {excerpt(1), excerpt(9)}}}).carried_from(), 0);
}

TEST_F(CarryRecords, TakeUpGenerationsThatWereLeftBehindAndHideNoGap) {
  audit::CarriedRecords all = carry_all({generation(0), generation(1), generation(2)});
  EXPECT_EQ(all.carried_from(), 0);
  EXPECT_THAT(all.take(), ElementsAre(Key(0), Key(1), Key(2)));

  audit::CarriedRecords with_gap = carry_all({generation(0), generation(2)});
  EXPECT_EQ(with_gap.carried_from(), 2);
  EXPECT_THAT(with_gap.take(), ElementsAre(Key(0), Key(2)));

  GenerationRecords partial = generation(0);
  partial.has_all_copies = false;
  EXPECT_EQ(carry_all({partial, generation(1)}).carried_from(), 1);
}

}  // namespace
}  // namespace tw::change
