#include "base/dense_memory.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>
#include <thread>

#include "base/prefetch.hpp"

namespace tw {
namespace {

TEST(DenseMemory, BlocksOfAnySizeBeginALineAndNeverOverlapWhicheverThreadsUseThem) {
  std::vector<std::jthread> threads;
  for (const std::uint8_t seed : {1, 2, 3}) {
    threads.emplace_back([seed] {
      std::mt19937 random{seed};
      std::vector<DenseBytes> held(500);
      for (int round = 0; round < 5'000; ++round) {
        const std::size_t place = random() % held.size();
        const auto mark = static_cast<std::uint8_t>(place * 4 + seed);
        ASSERT_EQ(std::ranges::count(held[place], mark), std::ssize(held[place]));
        held[place] = DenseBytes(1 + random() % (1U << (random() % 16)), mark);
        ASSERT_EQ(reinterpret_cast<std::uintptr_t>(held[place].data()) % cache_line_bytes, 0U);
      }
    });
  }
}

TEST(DenseMemory, AThreadThatEndsLeavesItsSparesToTheOthers) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer's heap has all the blocks";
#endif
  constexpr std::size_t bytes = 13'000;
  std::set<void*> seen;
  for (int round = 0; round < 50; ++round) {
    std::jthread{[&] {
      // Every other thread needs only one of the spares that it takes.
      std::vector<void*> blocks(round % 2 == 0 ? 8 : 1);
      for (void*& block : blocks) seen.insert(block = take_dense(bytes));
      for (void* block : blocks) give_back_dense(block, bytes);
    }}.join();
  }
  EXPECT_LT(seen.size(), 50U);
}

}  // namespace
}  // namespace tw
