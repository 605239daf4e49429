#include <random>

#include "black_box/fixtures/box_rig.hpp"
#include "folder/code_bundle.hpp"
#include "folder/modules.hpp"
#include "folder/packed_file.hpp"

namespace tw::black_box {
namespace {

/// Sizes are in thousandths of the box. Block N is sealed at second N.
class Storing : public BoxRig {
 protected:
  Storing() {
    spec.around = {};
    restart();
  }

  void restart() { store.emplace(folder, spec); }

  Bytes noise(std::size_t size) {
    Bytes bytes(spec.size_bytes * size / 1000);
    std::ranges::generate(bytes, [this] { return static_cast<std::uint8_t>(random()); });
    return bytes;
  }

  void release(std::size_t size) {
    const fs::path file = scratch.path() / module::library_name;
    folder::write_file(file, noise(size));
    const module::Source made{{{file.filename(), file}}};
    folder::store_module(folder.path(), {code = made.id, folder::files_of(made)});
  }

  [[nodiscard]] WallTime now() const { return origin + std::chrono::seconds{blocks}; }

  Index add(ShardId shard, std::size_t size) {
    ++blocks;
    store->add(
        shard,
        {.label = {blocks, blocks, {now(), now()}, true, {0}}, .batches = {noise(size)}, .codes = {code}});
    store->expire();
    code_of[blocks] = code;
    return blocks;
  }

  void mark() const { std::ignore = source.ask(AddMark{{now(), "near miss"}}); }

  /// It also checks the size, and that each block has its code.
  [[nodiscard]] std::set<Index> kept(ShardId shard) const {
    const fs::path generation = generation_path(box_of(folder, spec), folder.identity());
    std::set<Index> found;
    const Offers offers = source.ask(FindBlocks{folder.identity(), shard, {}, {0}});
    for (const Offer& block : offers.blocks) {
      found.insert(block.first);
      EXPECT_TRUE(fs::exists(generation / folder::bundle_name(code_of.at(block.first)))) << block.first;
    }
    std::uint64_t bytes = 0;
    for (const auto& file : fs::recursive_directory_iterator{generation})
      bytes += file.is_regular_file() ? file.file_size() : 0;
    EXPECT_LE(bytes, spec.size_bytes);
    return found;
  }

  std::optional<Store> store;
  std::mt19937 random{1};
  CodeId code = unknown_code;
  Index blocks = 0;
  std::map<Index, CodeId> code_of;
};

TEST_F(Storing, OldCodeGoesWithItsStepsAndAMarkStays) {
  release(210);
  const Index marked = add(0, 20);
  mark();
  for (int version = 0; version < 8; ++version) {
    if (version == 5) restart();
    release(210);
    const Index newest = add(0, 1);
    ASSERT_TRUE(kept(0).contains(newest));
    ASSERT_TRUE(kept(0).contains(marked));
  }
}

TEST_F(Storing, AQuietShardReachesAboutAsFarBackAsABusyOne) {
  release(1);
  for (int turn = 0; turn < 70; ++turn) {
    add(0, 0);
    add(1, 20);
    ASSERT_FALSE(kept(0).empty());
    ASSERT_NEAR(static_cast<double>(*kept(0).begin()), static_cast<double>(*kept(1).begin()), 12);
  }
}

TEST_F(Storing, ABlockThatCannotFitCostsNothingElse) {
  release(1);
  const Index marked = add(0, 400);
  mark();
  const Index plain = add(0, 20);
  add(1, 1100);
  add(1, 700);
  const Index later = add(0, 20);
  EXPECT_EQ(kept(0), (std::set{marked, plain, later}));
}

TEST_F(Storing, MarksGoOnceTheyFillOverHalfWithTheirCode) {
  for (int version = 0; version < 8; ++version) {
    release(210);
    const Index newest = add(0, 1);
    mark();
    ASSERT_TRUE(kept(0).contains(newest));
  }
}

TEST_F(Storing, OrdinaryStepsGoBeforeSmallMarksWithLargeCode) {
  std::set<Index> marked;
  for (int version = 0; version < 3; ++version) {
    release(180);
    marked.insert(add(0, 1));
    mark();
  }
  release(180);
  for (int turn = 0; turn < 30; ++turn) {
    const Index newest = add(0, 20);
    const std::set<Index> found = kept(0);
    ASSERT_TRUE(found.contains(newest) && std::ranges::includes(found, marked)) << turn;
  }
}

TEST_F(Storing, SmallMarksAndTheNewestStepsOutlastRandomUse) {
  release(50);
  std::set<Index> marked;
  for (int turn = 0; turn < 150; ++turn) {
    if (random() % 4 == 0) release(random() % 90);
    if (random() % 20 == 0) restart();
    add(1, random() % 40);
    const Index newest = add(0, random() % 5);
    if (turn % 50 == 10) {
      mark();
      marked.insert(newest);
    }
    const std::set<Index> found = kept(0);
    ASSERT_TRUE(found.contains(newest) && std::ranges::includes(found, marked)) << turn;
  }
}

}  // namespace
}  // namespace tw::black_box
