#include "gather/usage.hpp"

#include <gmock/gmock.h>

#include "base/scratch_directory.hpp"

namespace tw::gather {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

TEST(UsageFile, ReadingsAfterAHoleAndATornTailAreKept) {
  const ScratchDirectory folder;
  const fs::path file = folder.path() / "usage";
  UsageWriter{folder.path()}.add({.time = 1s});
  fs::resize_file(file, fs::file_size(file) * 5 / 2);
  UsageWriter{folder.path()}.add({.time = 2s});
  EXPECT_THAT(read_usage(folder.path()),
              testing::ElementsAre(testing::Field(&Reading::time, 1s), testing::Field(&Reading::time, 2s)));
}

}  // namespace
}  // namespace tw::gather
