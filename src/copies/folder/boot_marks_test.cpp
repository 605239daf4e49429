#include "folder/boot_marks.hpp"

#include <gmock/gmock.h>
#include <linux/magic.h>
#include <sys/statfs.h>

#include "base/error.hpp"
#include "base/scratch_directory.hpp"

namespace tw::folder {
namespace {

namespace fs = std::filesystem;

auto refused_for(const std::string& cause) {
  return testing::ThrowsMessage<Error>(testing::HasSubstr(cause));
}

class MarksInMemory : public testing::Test {
 protected:
  MarksInMemory() {
    make_folder(north);
    fs::create_directories(place);
    BootMarks marks{place, FolderView{north}, 0};
    marks.of(2)->writer = 42;
  }
  ~MarksInMemory() override { fs::remove_all(place); }

  static void make_folder(const fs::path& path) {
    Plan plan{.name = "port"};
    plan.cluster.nodes = {{"north", "127.0.0.1", 1}};
    DataFolder::create(path, Packer{plan}.kit_for(0), new_identity(fingerprint(plan), 0));
  }

  std::uint64_t writer_found_by(const fs::path& folder, std::uint64_t resumptions = 0) {
    return BootMarks{place, FolderView{folder}, resumptions}.of(2)->writer;
  }
  [[nodiscard]] fs::path directory() const {
    return fs::directory_iterator { place } -> path();
  }

  ScratchDirectory scratch;
  fs::path north = scratch.path() / "north";
  fs::path place = fs::path{"/dev/shm"} / fmt::format("marks-of-{}", scratch.path().filename().string());
};

TEST_F(MarksInMemory, OutliveTheProcessAndAreEachShardsOwn) {
  EXPECT_EQ(writer_found_by(north), 42);
  EXPECT_EQ(BootMarks(place, FolderView{north}, 0).of(1)->writer, 0);
}

TEST_F(MarksInMemory, AreVoidAfterTheMachineWentBackToASnapshot) { EXPECT_EQ(writer_found_by(north, 1), 0); }

TEST_F(MarksInMemory, AreVoidOnceTheNodeHasRunFromAnotherFolder) {
  fs::copy(north, scratch.path() / "backup", fs::copy_options::recursive);
  EXPECT_EQ(writer_found_by(scratch.path() / "backup"), 0);
  EXPECT_EQ(writer_found_by(north), 0);
}

TEST_F(MarksInMemory, AreVoidInACopyOfTheirFile) {
  const fs::path file = fs::directory_iterator { directory() } -> path();
  fs::copy(file, place / "saved");
  fs::rename(place / "saved", file);
  EXPECT_EQ(writer_found_by(north), 0);
}

TEST_F(MarksInMemory, BelongToOneProcessAtATime) {
  const BootMarks first{place, FolderView{north}, 0};
  EXPECT_THAT([&] { writer_found_by(north); }, refused_for("another process"));
}

TEST_F(MarksInMemory, AreNotKeptWhereOthersCanWrite) {
  fs::permissions(directory(), fs::perms::all);
  EXPECT_THAT([&] { writer_found_by(north); }, refused_for("only this user"));
}

TEST_F(MarksInMemory, AreNotKeptOnADisk) {
  const fs::path on_disk = fs::read_symlink("/proc/self/exe").parent_path() / place.filename();
  fs::create_directory(on_disk);
  struct statfs system {};
  const bool is_disk = ::statfs(on_disk.c_str(), &system) == 0 && system.f_type != TMPFS_MAGIC;
  if (is_disk) {
    EXPECT_THAT([&] { BootMarks(on_disk, FolderView{north}, 0); }, refused_for("not on tmpfs"));
  }
  fs::remove_all(on_disk);
  if (!is_disk) GTEST_SKIP() << "the build is in memory";
}

TEST_F(MarksInMemory, GoWhenTheirFolderHasBeenDeleted) {
  make_folder(scratch.path() / "other");
  writer_found_by(scratch.path() / "other");
  EXPECT_EQ(std::distance(fs::directory_iterator{directory()}, {}), 2);
  fs::remove_all(scratch.path() / "other");
  EXPECT_EQ(writer_found_by(north), 42);
  EXPECT_EQ(std::distance(fs::directory_iterator{directory()}, {}), 1);
}

// As in two containers that each have a volume of their own at one path.
TEST_F(MarksInMemory, StayIfTheirFolderIsOnlyOutOfSight) {
  const fs::path volume = scratch.path() / "volume";
  fs::create_directory(volume);
  make_folder(volume / "other");
  BootMarks(place, FolderView{volume / "other"}, 0).of(2)->writer = 7;
  fs::rename(volume, scratch.path() / "hidden");
  fs::create_directory(volume);
  EXPECT_EQ(writer_found_by(north), 42);
  fs::rename(scratch.path() / "hidden", volume);
  EXPECT_EQ(writer_found_by(volume / "other"), 7);
}

}  // namespace
}  // namespace tw::folder
