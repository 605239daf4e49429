#include "history/batch.hpp"

#include <gmock/gmock.h>

namespace tw::history {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

TEST(Batch, IsWrittenAsDocumented) {
  Writer batch;
  batch.step(3, Tag{10ms}, false, 1);
  batch.emit(5, Tag{10ms}, Bytes{0xAB, 0xCD});
  EXPECT_THAT(copy_of(batch.view()),
              ElementsAre(0x00, 0x80, 0x96, 0x98, 0, 0, 0, 0, 0, 0x32, 0x01, 0x54, 0x02, 0xAB, 0xCD));
}

TEST(Batch, WritesANearTagAsADifferenceAndGoesOnFromTheLastIds) {
  Writer batch;
  batch.step(300, Tag{10ms}, false, 1);
  const std::size_t first = batch.size();
  batch.step(301, Tag{10ms - 3ns}, false, 0);
  EXPECT_THAT(copy_of(batch.view().subspan(first)), ElementsAre(0x29, 0x12, 0x00));
}

TEST(Batch, KeepsAnyTagAfterAnyOtherAcrossJoinedRuns) {
  const std::vector<Tag> tags{Tag{},
                              Tag{0ns, 1},
                              Tag{1ns},
                              Tag{-1ns},
                              Tag{2147483647ns},
                              Tag{2147483648ns},
                              Tag{-2147483648ns},
                              Tag{Time::min()},
                              Tag{forever - 1ns},
                              Tag{5ms, 2}};
  Bytes joined;
  std::vector<std::pair<std::uint32_t, Tag>> written;
  for (const Tag first : tags) {
    for (const Tag second : tags) {
      Writer batch;
      batch.arrive(7, first, {});
      batch.clock(1s);
      batch.arrive(9, second, {});
      append(joined, batch.view());
      written.insert(written.end(), {{7, first}, {9, second}});
    }
  }
  std::vector<std::pair<std::uint32_t, Tag>> read;
  scan_records(joined, [&](const Arrive& arrive) { read.emplace_back(arrive.channel, arrive.tag); });
  EXPECT_TRUE(read == written);
}

TEST(Batch, KeepsIdsThatJumpEitherWayAcrossJoinedRuns) {
  const std::vector<std::uint32_t> ids{7, 0, 0xFFFF'FFFE, 1, 0x8000'0001, 0x8000'0001, 5};
  Writer batch;
  for (const std::uint32_t id : ids) batch.arrive(id, Tag{}, {});
  Bytes twice = copy_of(batch.view());
  append(twice, batch.view());

  std::vector<std::uint32_t> read;
  scan_records(twice, [&](const Arrive& arrive) { read.push_back(arrive.channel); });
  std::vector<std::uint32_t> expected = ids;
  expected.insert(expected.end(), ids.begin(), ids.end());
  EXPECT_EQ(read, expected);
}

TEST(Batch, KeepsNotesOfAnySizeAndExtremeTimes) {
  for (const std::size_t size : {0, 60, 100, 128, 16'300, 16'384, 3'000'000}) {
    const Snapshot snapshot{.federate = none,
                            .floor = Tag::never(),
                            .maxwait = forever,
                            .open_tag = OpenTag{.inputs = ~std::uint64_t{0}},
                            .next_ticks = {Time::min(), -1ns, 0ns, forever - 1ns},
                            .inputs = {{.input = 2, .queue = {{Tag{1s, 3}, Bytes{1, 2}}}}},
                            .state = Bytes(size, 0xEE)};
    Writer batch;
    batch.note(snapshot);
    batch.note(snapshot);
    std::vector<Bytes> read;
    scan_records(batch.view(), [&](const Snapshot& each) { read.push_back(to_bytes(each)); });
    EXPECT_TRUE(read == std::vector(2, to_bytes(snapshot))) << size;
  }
}

std::vector<Bytes> payloads_in(ByteView records) {
  std::vector<Bytes> found;
  scan_records(records, [&](const auto& record) -> decltype(void(record.payload.subspan(0))) {
    found.push_back(copy_of(record.payload));
  });
  return found;
}

TEST(Batch, SharesAnEqualPayloadOnceAcrossJoinedRuns) {
  for (const std::size_t size : {8, 127, 128, 1'000'000}) {
    const Bytes payload(size, 7);
    Writer batch;
    batch.arrive(1, Tag{}, payload);
    batch.clear();
    Spot spot = batch.arrive(1, Tag{}, payload);
    const std::size_t first = batch.size();
    EXPECT_EQ(batch.emit(2, Tag{}, payload, &spot), Spot{});
    EXPECT_EQ(batch.size(), first + 6);
    spot = batch.emit(3, Tag{}, payload, &spot);
    const std::size_t third = batch.size();
    EXPECT_GT(third, first + 6 + size);
    batch.effect(0, 0, false, Tag{}, payload, &spot);
    EXPECT_EQ(batch.size(), third + 7);

    Bytes twice = copy_of(batch.view());
    append(twice, batch.view());
    EXPECT_TRUE(payloads_in(twice) == std::vector(8, payload)) << size;
  }
}

TEST(Batch, KeepsAPayloadWhateverSpotItIsOffered) {
  const std::vector<Bytes> payloads{Bytes(9, 9), Bytes(8, 9), Bytes(10, 9), Bytes{9, 9, 9, 9, 9, 9, 9, 9, 1}};
  for (const Bytes& payload : payloads) {
    for (std::uint32_t place = 0; place < 80; ++place) {
      Writer batch;
      batch.arrive(1, Tag{}, payload);
      batch.clear();
      batch.arrive(1, Tag{}, payloads.front());
      Spot spot{place};
      batch.emit(2, Tag{}, payload, &spot);
      EXPECT_TRUE(payloads_in(batch.view()) == (std::vector{payloads.front(), payload})) << place;
    }
  }
}

TEST(Batch, RefusesASharedPayloadThatIsNotWhollyBeforeItsRecord) {
  const auto after_two_bytes = [](std::uint64_t distance) {
    Bytes records{0x04, 0x02, 0x7B, 0x7C, 0x04};
    append_varint(records, shared_payload + distance);
    return payloads_in(records);
  };
  EXPECT_TRUE(after_two_bytes(4) == std::vector(2, Bytes{0x7B, 0x7C}));
  for (const std::uint64_t distance : {0UL, 1UL, 2UL, 3UL, 6UL, 1UL << 63U})
    EXPECT_THROW(after_two_bytes(distance), DecodeError) << distance;
}

TEST(Packed, RefusesWhatDoesNotFit) {
  EXPECT_THROW(from_packed<bool>(Bytes{2}), DecodeError);
  EXPECT_THROW(from_packed<std::uint16_t>(Bytes{0x80, 0x80, 0x04}), DecodeError);
  EXPECT_THROW(from_packed<std::vector<Time>>(Bytes{0xFF, 0xFF, 0xFF, 0xFF, 0x7F, 0}), DecodeError);
  EXPECT_THROW(from_packed<Bytes>(Bytes{3, 1, 2}), DecodeError);
  EXPECT_THROW(from_packed<Release>(Bytes{1, 0}), DecodeError);
}

}  // namespace
}  // namespace tw::history
