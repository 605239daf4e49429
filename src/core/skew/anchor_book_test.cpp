#include "skew/anchor_book.hpp"

#include <gtest/gtest.h>

#include "base/error.hpp"

namespace tw::skew {
namespace {

using namespace std::chrono_literals;
using history::Anchor;

/// A sink reads both channels of one link.
ShardSpec shard_with_sink() {
  ShardSpec shard;
  shard.types.emplace_back().kind = abi::Kind::sink;
  shard.federates.emplace_back().inputs = {{.channel = 0}, {.channel = 1}};
  shard.inbound.emplace_back().imports.resize(2);
  return shard;
}

class Anchors : public testing::Test {
 protected:
  void hear(Duration setting) { book_.add(Anchor{.hosts = {{1, setting}}, .link = 0}); }
  [[nodiscard]] Duration setting_of(Channel channel, Time tag) const {
    return book_.find(channel, tag).anchor.hosts.at(0).least;
  }

  history::Checkpoint save_and_restore() {
    history::Checkpoint checkpoint;
    book_.save(checkpoint);
    book_ = AnchorBook{shard_with_sink()};
    book_.restore(checkpoint);
    return checkpoint;
  }

  AnchorBook book_{shard_with_sink()};
};

TEST_F(Anchors, AMessageKeepsItsAnchorThoughALaterOneHasEarlierTags) {
  hear(3s);
  book_.mark(0, 20s, 5s);
  hear(0s);
  book_.mark(1, 6s, 6s);
  book_.mark(0, 21s, 21s);
  book_.prune(1);
  save_and_restore();
  EXPECT_EQ(setting_of(0, 20s), 3s);
  EXPECT_EQ(book_.find(0, 20s).early, 15s);
  EXPECT_EQ(setting_of(0, 21s), 0s);
  EXPECT_EQ(setting_of(1, 6s), 0s);
}

TEST_F(Anchors, OnlyThoseOfWaitingMessagesAreKept) {
  for (Time time{}; time < 100s; time += 1s) {
    hear(time);
    for (Time tag = time; tag < time + 1s; tag += 10ms) {
      for (const Channel channel : {0, 1}) book_.mark(channel, tag, tag);
    }
  }
  book_.forget_before(0, 97500ms);
  book_.forget_before(1, 100s);
  book_.prune(1);
  const history::Checkpoint checkpoint = save_and_restore();
  EXPECT_EQ(checkpoint.anchor_marks.size(), 4U);
  EXPECT_EQ(std::ranges::count(checkpoint.anchors, 0U, &Anchor::link), 3);
  EXPECT_EQ(setting_of(0, 97500ms), 97s);
}

TEST_F(Anchors, TheShardsOwnLastAsLongAsTheirEntries) {
  for (const Index entry : {1, 10, 20}) book_.add(Anchor{.entry = entry});
  book_.prune(15);
  EXPECT_EQ(book_.own().size(), 2U);
  EXPECT_EQ(book_.of_entry(19).entry, 10U);
  EXPECT_EQ(book_.of_entry(20).entry, 20U);
}

TEST_F(Anchors, ALongSlewLeavesFewAndMakesNothingYounger) {
  constexpr Time end = 2000s;
  for (Time time{}; time <= end; time += 1s) {
    hear(-time / 200);
    book_.mark(0, time, time);
    book_.prune(1);
  }
  const history::Checkpoint checkpoint = save_and_restore();
  EXPECT_LT(checkpoint.anchors.size(), 300U);
  EXPECT_LT(checkpoint.anchor_marks.size(), 300U);
  for (Time time = 1s; time <= end; time += 1s) {
    ASSERT_GE(setting_of(0, time), -time / 200);
    ASSERT_LE(setting_of(0, time), -time / 200 + (end - time) / 200 / 20);
  }
}

TEST_F(Anchors, WhatWaitsUnderALeadOfFormatThreeHasNoKnownAge) {
  book_.restore({.leads = {{.through = 5s, .by = 1s, .link = 0}}});
  book_.add(history::Lead{.through = 7s, .channel = 1});
  book_.mark(1, 7s, 7s);
  hear(0s);
  book_.mark(1, 8s, 8s);
  save_and_restore();
  const Anchor& old = book_.find(1, 7s).anchor;
  EXPECT_EQ(old.inherited_through, 7s);
  EXPECT_EQ(old.inherited_lead, forever);
  EXPECT_EQ(book_.find(1, 8s).anchor.inherited_lead, 0s);
  EXPECT_EQ(book_.own().back().inherited_lead, 0s);
  EXPECT_THROW(book_.add(history::Lead{.link = 1}), Error);
}

}  // namespace
}  // namespace tw::skew
