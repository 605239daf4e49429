#include "backup/file.hpp"

#include <gmock/gmock.h>

#include "base/scratch_directory.hpp"
#include "folder/packed_file.hpp"

namespace tw::backup {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class BackupFile : public testing::Test {
 protected:
  BackupFile() {
    Writer file{path_};
    file.begin({.cuts = {{.last = 1}}});
    file.add(ShardPiece{0, {{.bytes = Bytes(300, 1)}}});
    file.begin({.cuts = {{.last = 2}}});
    file.add(ShardPiece{0, {{.bytes = {1, 2, 3}}}});
    file.finish();
    whole_ = folder::read_file(path_);
  }

  /// Returns how many records stand between the head and the end.
  int read(ByteView content) const {
    std::ofstream{path_}.write(reinterpret_cast<const char*>(content.data()), std::ssize(content));
    int records = 0;
    for (Reader file{path_}; !std::holds_alternative<End>(file.next());) ++records;
    return records;
  }

  ScratchDirectory scratch_{"/dev/shm"};
  std::filesystem::path path_ = scratch_.path() / "monday";
  Bytes whole_;
};

TEST_F(BackupFile, IsRefusedByNameWhereverItIsDamagedOrCutOff) {
  EXPECT_EQ(read(whole_), 1);
  for (std::size_t at = 0; at < whole_.size(); ++at) {
    Bytes damaged = whole_;
    damaged[at] ^= 1U << (at % 8);
    EXPECT_THAT([&] { read(damaged); }, ThrowsMessage<Error>(testing::ContainsRegex("monday is.* damaged")))
        << at;
    EXPECT_THAT([&] { read(ByteView{whole_}.first(at)); },
                ThrowsMessage<Error>(HasSubstr("monday is cut off")))
        << at;
  }
  whole_.push_back(0);
  EXPECT_THAT([&] { read(whole_); }, ThrowsMessage<Error>(HasSubstr("monday is damaged")));
}

TEST_F(BackupFile, ReplacesOnlyABackupAndOnlyOnceItIsWhole) {
  {
    Writer unfinished{path_};
    unfinished.begin({});
    EXPECT_THAT([&] { Writer{path_}; }, ThrowsMessage<Error>(HasSubstr("another backup is writing")));
  }
  EXPECT_EQ(folder::read_file(path_), whole_);
  EXPECT_THAT(storage::open_disk(scratch_.path())->list(), testing::ElementsAre("monday"));
  std::ofstream{path_} << "name = 'port'";
  EXPECT_THAT([&] { Writer{path_}; }, ThrowsMessage<Error>(HasSubstr("is not a backup")));
}

}  // namespace
}  // namespace tw::backup
