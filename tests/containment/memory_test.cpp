#include "containment/appetite.hpp"
#include "containment/memory_gauge.hpp"
#include "process/harness.hpp"

namespace tw::containment {
namespace {

constexpr std::int64_t mib = 1 << 20;

/// After 20 looks, at each of which the call's thread and the others took that many mebibytes.
Appetite after_taking(std::int64_t own, std::int64_t others) {
  Appetite appetite;
  for (std::int64_t look = 1; look <= 20; ++look)
    appetite.note({look * (own + others) * mib, look * (own + others) * 256, look * own * 256});
  return appetite;
}

TEST(Appetite, ACallMayTakeMostOfTheMemory) {
  EXPECT_FALSE(after_taking(50, 0).runs_away_with(400 * mib));
  EXPECT_TRUE(after_taking(50, 0).runs_away_with(300 * mib));
}

TEST(Appetite, ACallIsNotChargedForOtherThreadsOrProcesses) {
  EXPECT_FALSE(after_taking(1, 50).runs_away_with(0));
  EXPECT_FALSE(after_taking(10, 0).runs_away_with(0));
}

TEST(Appetite, ACallThatHasEnoughIsLeftAlone) {
  Appetite appetite;
  for (int look = 0; look < 2; ++look) appetite.note({1000 * mib, 1000, 1000});
  EXPECT_FALSE(appetite.runs_away_with(0));
}

TEST(Appetite, WhatIsGivenBackDoesNotCount) {
  Appetite appetite;
  for (std::int64_t look = 1; look < 100; ++look) {
    appetite.note({look % 2 * 100 * mib, look * 1000, look * 1000});
    EXPECT_FALSE(appetite.runs_away_with(0));
  }
}

class Room : public test::ProcessTest {
 protected:
  std::int64_t with(const std::string& file, const std::string& text) {
    const std::filesystem::path root = folder_ / "root";
    std::filesystem::create_directories((root / file).parent_path());
    std::ofstream{root / file} << text;
    return MemoryGauge{root}.room();
  }
};

TEST_F(Room, IsTheLeastThatTheHostAndEachGroupLeave) {
  EXPECT_EQ(with("proc/meminfo", "MemTotal: 99 kB\nMemAvailable:    8 kB\nSwapFree:  2 kB\n"), 10'240);
  with("proc/self/cgroup", "4:memory:/docker/1\n0::/slice/unit\n");
  EXPECT_EQ(with("sys/fs/cgroup/slice/unit/memory.max", "max\n"), 10'240);
  with("sys/fs/cgroup/slice/memory.max", "9000\n");
  EXPECT_EQ(with("sys/fs/cgroup/slice/memory.stat", "anon 1000\nfile 7000\nshmem 500\nanon_thp 9\n"), 7'500);
  EXPECT_EQ(with("sys/fs/cgroup/memory/memory.stat", "hierarchical_memory_limit 5000\ntotal_rss 1000\n"),
            4'000);
}

}  // namespace
}  // namespace tw::containment
