#include "report/release_scribe.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

namespace tw::report {
namespace {

class Scribe : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(folder_); }

  static history::ReleaseSample sample(std::uint32_t n) {
    return {0, n % 3000, n / 3000 * history::release_grain, {}};
  }
  static void record_many(ReleaseScribe& scribe) {
    for (std::uint32_t n = 0; n < many; ++n) scribe.record(sample(n));
  }

  static constexpr std::uint32_t many = 600'000;  // More than its queue and a block of the file hold.
  std::filesystem::path folder_ =
      std::filesystem::temp_directory_path() / ("scribe-" + std::to_string(::getpid()));
};

TEST_F(Scribe, WritesEverySampleInOrder) {
  {
    ReleaseScribe scribe{folder_};
    record_many(scribe);
  }
  std::uint32_t same = 0;
  history::read_releases(folder_,
                         [&](const history::ReleaseSample& got) { same += got == sample(same) ? 1 : 0; });
  EXPECT_EQ(same, many);
}

TEST_F(Scribe, PassesOnAFailureToWrite) {
  ReleaseScribe scribe{folder_};
  std::filesystem::remove_all(folder_);
  EXPECT_ANY_THROW(record_many(scribe));
}

}  // namespace
}  // namespace tw::report
