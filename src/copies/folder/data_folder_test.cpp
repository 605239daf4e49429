#include "folder/data_folder.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/scratch_directory.hpp"
#include "folder/files.hpp"
#include "storage/sim/log_rig.hpp"
#include "storage/state_file.hpp"

namespace tw::folder {
namespace {

namespace fs = std::filesystem;
using replication::Origin;
using testing::ElementsAre;
using testing::HasSubstr;

auto refused(const std::string& cause) { return testing::ThrowsMessage<Error>(HasSubstr(cause)); }

Plan two_node_plan() {
  Plan plan{.name = "port"};
  plan.cluster.nodes = {{"north", "127.0.0.1", 1}, {"south", "127.0.0.1", 2}};
  plan.shards = {
      {.id = 0, .copies = {{0, 1}, {1, 1}}}, {.id = 1, .copies = {{1, 0}}}, {.id = 2, .copies = {{0, 0}}}};
  plan.shards[2].federates = {{.name = "ledger"}};
  return plan;
}

class Folder : public testing::Test {
 protected:
  Folder() { DataFolder::create(north, Packer{plan}.kit_for(0), identity); }

  static Origin start(const fs::path& path, ShardId shard = 0) {
    return DataFolder{path}.open_log(shard).origin;
  }

  static void join_a_term(const fs::path& path) {
    DataFolder folder{path};
    const auto opened = folder.open_log(0);
    opened.log->save_ballot({1, 0, 1});
    opened.log->append(storage::sample_entry(1));
  }

  static void overwrite(const fs::path& file, std::string_view text) { std::ofstream{file} << text; }

  ScratchDirectory scratch;
  fs::path data = scratch.path() / "data";
  fs::path north = data / "north";
  fs::path south = data / "south";
  Plan plan = two_node_plan();
  Identity identity = new_identity(fingerprint(plan), 1234);
};

TEST_F(Folder, ALogThatIsLostIsEmptyThoughItsMarkerRemains) {
  join_a_term(north);
  for (const auto& file : fs::directory_iterator{north / "shard-0"}) {
    if (file.path().filename() != started_file) fs::remove(file);
  }
  EXPECT_EQ(start(north), Origin::empty);
  EXPECT_EQ(start(north), Origin::empty);
}

TEST_F(Folder, RefusesTheLogOfAnotherShardGenerationOrFederation) {
  join_a_term(north);
  fs::remove_all(north / "shard-2");
  fs::copy(north / "shard-0", north / "shard-2");
  EXPECT_THAT([&] { start(north, 2); }, refused("the log of another shard"));
  EXPECT_THAT([&] { std::ignore = FolderView{north}.read_log(2); }, refused("the log of another shard"));

  Identity later = identity;
  ++later.generation;
  for (const Identity& other : {later, new_identity(fingerprint(plan), 1234)}) {
    fs::remove_all(south);
    DataFolder::create_replacement(south, Packer{plan}.kit_for(0), other);
    fs::copy(north / "shard-0", south / "shard-0");
    EXPECT_THAT([&] { start(south); }, refused((south / "shard-0").string()));
  }
}

TEST_F(Folder, AnUnstartedLogIsNotNewOnALaterFileWithItsInode) {
  const fs::path marker = north / "shard-0" / unstarted_file;
  const auto file = storage::open_disk(marker.parent_path())
                        ->open(unstarted_file, storage::Access::write, storage::Caching::cached);
  const Bytes sealed = storage::read_whole(*file);
  Bytes mark = copy_of(storage::unseal_body(sealed, 0, marker).value().body);
  mark.back() ^= 0x80U;  // Its generation.
  file->write(0, storage::seal(mark));
  EXPECT_EQ(start(north), Origin::empty);
}

TEST_F(Folder, OneThatWasSupersededOpensOnlyOnceAnOperatorSaysSo) {
  DataFolder{north}.set_superseded();
  EXPECT_THAT([&] { start(north); }, refused("delete " + (north / superseded_file).string()));
  fs::remove(north / superseded_file);
  EXPECT_EQ(start(north), Origin::created);
}

TEST_F(Folder, HoldsTheIdentityTheWholePlanAndTheNodesOwnShards) {
  const FolderView folder{north};
  EXPECT_EQ(folder.identity(), identity);
  EXPECT_EQ(folder.node_name(), "north");
  EXPECT_THAT(folder.shard_ids(), ElementsAre(0, 2));
  EXPECT_EQ(to_bytes(folder.load_plan()), to_bytes(plan));
  EXPECT_EQ(to_bytes(folder.load_node_plan().shards), to_bytes(std::vector{plan.shards[0], plan.shards[2]}));
  EXPECT_THAT([&] { (void)folder.read_log(1); }, refused("node north has no copy of shard 1"));
}

TEST_F(Folder, TheFingerprintIgnoresAddressesOnly) {
  plan.cluster.nodes[1].port = 99;
  EXPECT_EQ(fingerprint(plan), identity.plan_fingerprint);
  plan.shards[2].federates[0].name = "other";
  EXPECT_THAT([&] { DataFolder::create(south, Packer{plan}.kit_for(1), identity); },
              refused("the plan is not the one"));
}

TEST_F(Folder, EachLogIsCreatedOnceEvenIfNothingWasWritten) {
  EXPECT_EQ(start(north), Origin::created);
  EXPECT_EQ(start(north), Origin::restarted);
  EXPECT_EQ(start(north, 2), Origin::created);
}

TEST_F(Folder, ACopyMadeBeforeTheFirstStartComesBackAsEmpty) {
  fs::copy(north, data / "backup", fs::copy_options::recursive);
  join_a_term(north);
  fs::remove_all(north);
  fs::copy(data / "backup", north, fs::copy_options::recursive);
  EXPECT_EQ(start(north), Origin::empty);
  EXPECT_EQ(start(north), Origin::empty);
}

TEST_F(Folder, MayBeMovedBeforeTheFirstStart) {
  fs::rename(north, data / "moved");
  EXPECT_EQ(start(data / "moved"), Origin::created);
}

TEST_F(Folder, AReplacementIsEmptyUntilItHasJoinedATerm) {
  DataFolder::create_replacement(south, Packer{plan}.kit_for(1), identity);
  EXPECT_EQ(start(south), Origin::empty);
  EXPECT_EQ(start(south), Origin::empty);
  join_a_term(south);
  EXPECT_EQ(start(south), Origin::restarted);
  EXPECT_EQ(start(south, 1), Origin::empty);
}

TEST_F(Folder, ADamagedLogIsKeptAsideAndAnEmptyOneTakesItsPlace) {
  join_a_term(north);
  DataFolder folder{north};
  overwrite(folder.log_path(0) / storage::StateFile::name, "rubbish");
  EXPECT_THROW(folder.open_log(0), storage::Damaged);

  const fs::path aside = folder.set_log_aside(0);
  EXPECT_TRUE(fs::exists(aside / storage::StateFile::name));
  {
    const OpenedLog opened = folder.open_log(0);
    EXPECT_EQ(opened.origin, Origin::empty);
    EXPECT_EQ(opened.log->last(), 0);
  }
  EXPECT_NE(folder.set_log_aside(0), aside);
  EXPECT_FALSE(fs::exists(aside));
}

TEST_F(Folder, HasOneOwnerButAnyNumberOfReaders) {
  join_a_term(north);
  const DataFolder owner{north};
  EXPECT_THAT([&] { DataFolder{north}; }, refused("in use by another process"));
  EXPECT_EQ(FolderView{north}.read_log(0).last(), 1);
}

TEST_F(Folder, RefusesAnotherNodeOrFederation) {
  EXPECT_THAT([&] { DataFolder(north, {.node_name = "south"}); },
              refused("belongs to node north, not to south"));
  EXPECT_THAT([&] { DataFolder(north, {.identity = new_identity(fingerprint(plan), 1234)}); },
              refused("another federation"));
}

TEST_F(Folder, RefusesANewerFormat) {
  storage::write_atomically(*storage::open_disk(north), label_file, storage::seal({}, 0, format_version + 1));
  EXPECT_THAT([&] { FolderView{north}; }, refused("newer than the format"));
}

TEST_F(Folder, RefusesADamagedOrMisplacedFile) {
  DataFolder::create(south, Packer{plan}.kit_for(1), identity);
  fs::copy_file(south / node_plan_file, north / node_plan_file, fs::copy_options::overwrite_existing);
  EXPECT_THAT([&] { (void)FolderView{north}.load_node_plan(); }, refused("comes from another folder"));
  fs::resize_file(north / plan_file, 40);
  EXPECT_THAT([&] { (void)FolderView{north}.load_plan(); }, refused("plan is damaged"));
}

TEST_F(Folder, IsNeverCreatedOverAnythingElse) {
  EXPECT_THAT([&] { DataFolder::create(north, Packer{plan}.kit_for(0), identity); },
              refused("already holds the data of node north"));

  fs::create_directory(south);
  overwrite(south / "thesis.txt", "precious");
  EXPECT_THAT([&] { DataFolder::create(south, Packer{plan}.kit_for(1), identity); },
              refused("it holds thesis.txt"));
  EXPECT_THAT([&] { DataFolder{south}; }, refused("is not a node's data folder"));
  EXPECT_THAT(storage::open_disk(south)->list(), ElementsAre("thesis.txt"));
  EXPECT_THAT([&] { DataFolder::create(south / "thesis.txt", Packer{plan}.kit_for(1), identity); },
              refused("thesis.txt"));
}

TEST_F(Folder, AnInterruptedCreationIsRepeatedButALogThatHasRunIsKept) {
  fs::remove(north / label_file);
  DataFolder::create(north, Packer{plan}.kit_for(0), identity);
  join_a_term(north);
  fs::remove(north / label_file);
  EXPECT_THAT([&] { DataFolder::create(north, Packer{plan}.kit_for(0), identity); },
              refused("it holds shard-0"));
}

TEST_F(Folder, IsFoundByItselfOrUnderAParent) {
  DataFolder::create(data / "a-south", Packer{plan}.kit_for(1), identity);
  overwrite(data / "cluster.toml", "");
  const auto folders = find_folders({data, north});
  ASSERT_EQ(folders.size(), 2);
  EXPECT_EQ(folders[0].node_name(), "north");
  EXPECT_EQ(folders[1].node_name(), "south");

  EXPECT_THAT([&] { find_folders({scratch.path()}); }, refused("holds none"));
  DataFolder::create(data / "stranger", Packer{plan}.kit_for(1), new_identity(fingerprint(plan), 5));
  EXPECT_THAT([&] { find_folders({data}); }, refused("different federations"));
}

}  // namespace
}  // namespace tw::folder
