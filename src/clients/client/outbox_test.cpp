#include "client/outbox.hpp"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "framing/frame.hpp"

namespace tw::client {
namespace {

using testing::ElementsAre;

/// It lasts until the next call.
protocol::ItemView item(std::uint64_t value) {
  static Bytes payload;
  payload = to_bytes(value);
  return {.federate = 3, .payload = payload};
}

struct Frame {
  std::uint64_t first_number = 0;
  std::vector<protocol::PublishItem> items;
};

std::optional<Frame> next_frame(Outbox& outbox) {
  Bytes out;
  if (!outbox.take_frame(out)) return std::nullopt;
  ByteView frame = out;
  EXPECT_EQ(from_bytes<std::uint32_t>(take(frame, framing::frame_prefix_bytes)),
            out.size() - framing::frame_prefix_bytes);
  const auto publish = std::get<protocol::Publish>(from_bytes<protocol::Request>(frame));
  Bytes items = to_bytes(publish.count);
  append(items, publish.items);
  return Frame{publish.first_number, from_bytes<std::vector<protocol::PublishItem>>(items)};
}

std::vector<std::uint64_t> settle(Outbox& outbox, bool earlier = false) {
  std::vector<Receipt> receipts;
  outbox.settle(receipts);
  std::vector<std::uint64_t> numbers;
  for (const Receipt receipt : receipts) {
    EXPECT_EQ(receipt.earlier, earlier);
    numbers.push_back(receipt.number);
  }
  return numbers;
}

/// Each value was also its item's number.
history::PortCount saved_items(std::initializer_list<std::uint64_t> values) {
  history::PortCount count{.federate = 3};
  for (const std::uint64_t value : values) {
    protocol::ItemView saved = item(value);
    saved.mark = {protocol::hash_of(saved, count.items), value};
    count.add(protocol::count_of(saved));
  }
  return count;
}

// After a change, one shard may have two ports of which only the second had saved anything.
TEST(Outbox, NamesTheLastUnsavedPlaceOfEachPort) {
  Outbox outbox{false};
  outbox.opened(10);
  std::uint64_t number = 0;
  for (const std::uint32_t port : {5, 3, 4, 3}) outbox.add(++number, {.federate = port, .progress = Tag{}});
  next_frame(outbox);
  outbox.saved(11);
  settle(outbox);
  EXPECT_THAT(outbox.unsaved(), ElementsAre(testing::FieldsAre(3, 14), testing::FieldsAre(4, 13)));
}

TEST(Outbox, WhatWasResentBeforeAnOpeningKeepsItsPlaceThoughItGoesStale) {
  using namespace std::chrono_literals;
  Outbox outbox{false};
  outbox.opened(10);
  outbox.add(1, item(1), 5s);
  outbox.add(2, item(2), 6s);
  EXPECT_FALSE(outbox.take_for_resend(5s));
  const protocol::Publish resent = outbox.take_for_resend(4s).value();
  EXPECT_EQ(resent.first_number, 11U);
  EXPECT_EQ(resent.count, 2U);
  outbox.add(3, item(3), 7s);
  outbox.opened(10);
  EXPECT_EQ(outbox.drop_stale(8s, true), 1U);
  EXPECT_EQ(next_frame(outbox).value().items.size(), 2U);
  outbox.saved(12);
  EXPECT_THAT(settle(outbox), ElementsAre(1, 2));
}

TEST(Outbox, WhatWasResentInVainGoesStaleOnceALaterConnectionIsOpen) {
  using namespace std::chrono_literals;
  Outbox outbox{false};
  outbox.opened(0);
  outbox.add(1, item(1), 5s);
  EXPECT_TRUE(outbox.take_for_resend(4s));
  EXPECT_FALSE(outbox.take_for_resend(6s));
  EXPECT_EQ(outbox.drop_stale(6s, false), 0U);
  outbox.opened(0);
  EXPECT_EQ(outbox.drop_stale(6s, true), 1U);
}

TEST(Outbox, EachStaleReadingIsSavedOrCountedAndThePortKeepsItsProgress) {
  using namespace std::chrono_literals;
  Outbox outbox{false};
  outbox.opened(0);
  const auto read = [&](std::uint64_t number, Duration stale_at) {
    protocol::ItemView reading = item(number);
    reading.tag = Tag{Time{number}};
    outbox.add(number, reading, stale_at);
  };
  read(1, 10s);
  read(2, 10s);
  next_frame(outbox);
  read(3, 10s);
  outbox.add(4, {.federate = 9, .progress = Tag::never()});
  read(5, 10s);
  read(6, 30s);
  EXPECT_EQ(outbox.drop_stale(9s, false), 0U);
  EXPECT_EQ(outbox.drop_stale(20s, false), 2U);  // Nobody knows yet what became of the first two.
  outbox.opened(1);
  EXPECT_THAT(settle(outbox), ElementsAre(1));
  EXPECT_EQ(outbox.drop_stale(20s, true), 1U);
  const Frame frame = next_frame(outbox).value();
  EXPECT_EQ(frame.first_number, 2U);
  ASSERT_EQ(frame.items.size(), 3U);
  EXPECT_EQ(frame.items[0].federate, 9U);
  EXPECT_FALSE(frame.items[1].payload || frame.items[1].tag);
  EXPECT_EQ(frame.items[1].progress, Tag{Time{5}}.next());
  EXPECT_EQ(frame.items[2].tag, Tag{Time{6}});
  outbox.saved(4);
  EXPECT_THAT(settle(outbox), ElementsAre(4, 6));
}

TEST(Outbox, StaleDeclarationsTravelAsOneAndEachGetsItsReceipt) {
  using namespace std::chrono_literals;
  Outbox outbox{false};
  outbox.opened(0);
  outbox.add(1, {.federate = 3, .progress = Tag{1s}}, 5s);
  outbox.add(2, item(2), 5s);
  EXPECT_EQ(outbox.drop_stale(6s, false), 1U);
  outbox.add(3, {.federate = 3, .progress = Tag{2s}}, 7s);
  outbox.add(4, {.federate = 3, .progress = Tag::never()}, 7s);
  EXPECT_EQ(outbox.drop_stale(8s, true), 0U);
  EXPECT_EQ(next_frame(outbox).value().items.size(), 1U);
  EXPECT_EQ(outbox.oldest(), 1U);
  outbox.saved(1);
  EXPECT_THAT(settle(outbox), ElementsAre(1, 3, 4));
  EXPECT_FALSE(outbox.oldest());
}

TEST(Outbox, AReplayIsPassedOverPortByPort) {
  Outbox outbox{true};
  outbox.add(1, {.federate = 7, .progress = Tag{}});
  outbox.add(2, item(2));
  outbox.opened(2, {saved_items({2, 3})});
  outbox.add(3, item(3));
  outbox.add(4, item(40));
  EXPECT_EQ(outbox.oldest(), 1U);
  EXPECT_THAT(settle(outbox, true), ElementsAre(2, 3));
  const Frame frame = next_frame(outbox).value();
  EXPECT_EQ(frame.first_number, 3U);
  ASSERT_EQ(frame.items.size(), 2U);
  EXPECT_EQ(frame.items[0].federate, 7U);
  EXPECT_EQ(frame.items[1].payload, to_bytes(std::uint64_t{40}));
  outbox.saved(4);
  EXPECT_THAT(settle(outbox), ElementsAre(1, 4));
}

Outbox with_three(bool replays) {
  Outbox outbox(replays);
  for (const std::uint64_t number : {2, 4, 6}) outbox.add(number, item(number));
  return outbox;
}

TEST(Outbox, NewMessagesFollowThoseOfAnEarlierPublisher) {
  Outbox outbox = with_three(false);
  outbox.opened(10);
  EXPECT_THAT(settle(outbox), ElementsAre());
  EXPECT_EQ(next_frame(outbox)->first_number, 11);
  outbox.saved(12);
  EXPECT_THAT(settle(outbox), ElementsAre(2, 4));
  EXPECT_EQ(outbox.oldest(), 6);
}

TEST(Outbox, AReplayPassesOverWhatIsSaved) {
  Outbox outbox = with_three(true);
  outbox.opened(2, {saved_items({2, 4})});
  EXPECT_THAT(settle(outbox, true), ElementsAre(2, 4));
  const Frame frame = *next_frame(outbox);
  EXPECT_EQ(frame.first_number, 3);
  ASSERT_EQ(frame.items.size(), 1);
  EXPECT_EQ(frame.items[0].payload, to_bytes(std::uint64_t{6}));
}

TEST(Outbox, AReplaysReceiptsWaitForItsComparison) {
  for (const std::uint64_t middle : {4, 5}) {
    Outbox outbox = with_three(true);
    outbox.opened(4, {saved_items({2, middle, 6, 8})});
    EXPECT_THAT(settle(outbox, true), ElementsAre(2));
    EXPECT_EQ(outbox.oldest_doubt()->number, 4U);
    outbox.add(8, item(8));
    const bool equal = middle == 4;
    EXPECT_EQ(settle(outbox, true),
              (equal ? std::vector<std::uint64_t>{4, 6, 8} : std::vector<std::uint64_t>{}));
    EXPECT_NE(outbox.differing_port().has_value(), equal);
    EXPECT_NE(outbox.oldest_doubt().has_value(), equal);
  }
}

TEST(Outbox, ItemsOfFormatOneAreComparedAsFarAsTheyCanBeAndLaterOnesInFull) {
  const auto tagged = [](std::uint64_t value) {
    protocol::ItemView view = item(value);
    if (value <= 3) view.tag = Tag{Time{value}};
    return view;
  };
  history::PortCount saved{.federate = 3};
  for (const std::uint64_t value : {1, 2, 3}) {
    const std::uint64_t hash = protocol::hash_of(tagged(value), std::nullopt);
    saved.add({3, 1, history::ItemsDigest{hash, hash}});
  }
  const auto replay = [&](const std::vector<std::uint64_t>& values) {
    Outbox outbox{true};
    outbox.opened(saved.items, {saved});
    for (std::size_t place = 0; place < values.size(); ++place) outbox.add(place + 1, tagged(values[place]));
    return outbox;
  };
  EXPECT_TRUE(replay({1, 3, 2}).differing_port());
  Outbox longer = replay({1, 2, 3, 4, 5});
  EXPECT_THAT(settle(longer, true), ElementsAre(1, 2, 3));
  const Frame news = next_frame(longer).value();
  for (const protocol::PublishItem& each : news.items)
    saved.add(
        protocol::count_of({3, each.payload, each.tag, each.progress, std::get<protocol::Mark>(each.mark)}));

  EXPECT_TRUE(replay({1, 2, 3, 5, 4}).differing_port());
  Outbox same = replay({1, 2, 3, 4, 5});
  EXPECT_THAT(settle(same, true), ElementsAre(1, 2, 3, 4, 5));
}

TEST(Outbox, ASkippedItemKeepsItsPlaceAndGetsNoReceipt) {
  Outbox outbox = with_three(false);
  outbox.opened(0);
  next_frame(outbox);
  outbox.skip(2);
  outbox.opened(0);
  const Frame frame = *next_frame(outbox);
  ASSERT_EQ(frame.items.size(), 3);
  EXPECT_EQ(frame.items[1].payload, std::nullopt);
  EXPECT_EQ(frame.items[2].payload, to_bytes(std::uint64_t{6}));
  outbox.saved(3);
  EXPECT_THAT(settle(outbox), ElementsAre(2, 6));
}

TEST(Outbox, NothingAfterATruncationIsSentAgain) {
  Outbox outbox = with_three(false);
  outbox.opened(0);
  next_frame(outbox);
  outbox.truncate(2);
  outbox.opened(0);
  EXPECT_EQ(next_frame(outbox)->items.size(), 1);
}

TEST(Outbox, NoticesACountThatItCannotExplain) {
  Outbox outbox = with_three(false);
  outbox.opened(5);
  next_frame(outbox);
  EXPECT_THROW(outbox.opened(9), ClientError);
  EXPECT_THROW(outbox.opened(4), ClientError);
}

TEST(Outbox, SavesEachMessageOnceThroughLostFramesAndReplies) {
  std::mt19937 random(7);
  Outbox outbox(false);
  outbox.opened(0);
  std::vector<std::uint64_t> stored;
  std::vector<std::uint64_t> receipts;
  std::vector<std::uint64_t> sent(5000);
  std::iota(sent.begin(), sent.end(), 1);
  for (std::size_t added = 0; receipts.size() < sent.size();) {
    for (auto burst = random() % 5; burst > 0 && added < sent.size(); --burst, ++added) {
      outbox.add(sent[added], item(sent[added]));
    }
    const std::optional<Frame> frame = next_frame(outbox);
    const bool lost = random() % 8 == 0;
    if (frame && !lost) {
      ASSERT_EQ(frame->first_number, stored.size() + 1);
      for (const auto& one : frame->items) stored.push_back(from_bytes<std::uint64_t>(*one.payload));
    }
    if (lost) outbox.opened(stored.size());
    if (random() % 3 == 0) outbox.saved(stored.size() - std::min<std::size_t>(stored.size(), random() % 3));
    std::ranges::copy(settle(outbox), std::back_inserter(receipts));
  }
  EXPECT_EQ(stored, sent);
  EXPECT_EQ(receipts, sent);
  EXPECT_EQ(outbox.bytes(), 0);
}

}  // namespace
}  // namespace tw::client
