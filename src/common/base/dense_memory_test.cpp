#include "base/dense_memory.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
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

}  // namespace
}  // namespace tw
