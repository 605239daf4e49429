#include "shard/recover/replayer.hpp"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace tw::shard
