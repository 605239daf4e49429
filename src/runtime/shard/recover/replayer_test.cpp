#include "shard/recover/replayer.hpp"

#include <gmock/gmock.h>

#include "storage/sim/sim_shelf.hpp"

namespace tw::shard {
namespace {

using std::chrono::seconds;

TEST(CheckingReplayer, LearnsEarlierGapsThoughALaterOneComesBeforeItsFirstCheckpoint) {
  const ShardSpec spec;
  const abi::Catalog catalog;
  storage::SimShelf shelf;
  Replayer replayer{spec, catalog, shelf, std::vector<bool>{}, 100};
  history::Checkpoint checkpoint;
  checkpoint.gaps = {{seconds{1}, seconds{2}}, {seconds{3}, seconds{4}}};
  history::Writer batch;
  batch.note(checkpoint.gaps.back());
  batch.note(checkpoint);
  replayer.feed({.index = 100, .payload = std::make_shared<const Bytes>(batch.seal({}))});
  EXPECT_EQ(to_bytes(replayer.state().gaps), to_bytes(checkpoint.gaps));
}

TEST(Replayer, GoesNoFurtherThanALevelOrACheckpointOfALaterRelease) {
  const ShardSpec spec;
  const abi::Catalog catalog;
  storage::SimShelf shelf;
  const auto expect_halt = [&](const auto& note) {
    Replayer replayer{spec, catalog, shelf, Round{}, {}, nullptr};
    history::Writer batch;
    batch.note(note);
    batch.note(history::Held{true});
    const storage::Entry entry{.index = 1, .payload = std::make_shared<const Bytes>(batch.seal({}))};
    EXPECT_THAT(
        [&] { replayer.feed(entry); },
        testing::ThrowsMessage<DecodeError>(testing::HasSubstr("is of level " + std::to_string(note.level))));
    EXPECT_FALSE(replayer.tables().held.is_held);
    EXPECT_EQ(replayer.next(), 1);
  };
  expect_halt(history::Level{format_version + 1});
  expect_halt(history::Checkpoint{.level = format_version + 1});
}

}  // namespace
}  // namespace tw::shard
