#include "order/delta.hpp"

#include <gtest/gtest.h>

#include <random>

#include "tagwarden/codec.hpp"

namespace tw::order {
namespace {

Bytes random_bytes(std::mt19937& dice, std::size_t size, unsigned values) {
  Bytes bytes(size);
  for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(dice() % values);
  return bytes;
}

/// Cuts out a few bytes here and there, and puts in a few others.
Bytes edited(std::mt19937& dice, Bytes bytes, std::size_t edits, unsigned values) {
  for (; edits > 0; --edits) {
    const auto place = bytes.begin() + static_cast<std::ptrdiff_t>(dice() % (bytes.size() + 1));
    const auto cut = std::min(static_cast<std::ptrdiff_t>(dice() % 9), bytes.end() - place);
    const Bytes added = random_bytes(dice, dice() % 9, values);
    bytes.insert(bytes.erase(place, place + cut), added.begin(), added.end());
  }
  return bytes;
}

TEST(Delta, MakesTheLaterBytesFromTheEarlier) {
  for (unsigned seed = 0; seed < 2000; ++seed) {
    std::mt19937 dice{seed};
    const unsigned values = seed % 2 == 0 ? 2 : 256;
    const Bytes before = random_bytes(dice, dice() % (seed % 3 == 0 ? 5 : 3000), values);
    const Bytes after = edited(dice, before, dice() % 4, values);
    ASSERT_EQ(apply_delta(before, delta_between(before, after)), after) << seed;
  }
}

TEST(Delta, IsSmallForAFewEditsAllOverALargeState) {
  for (const std::size_t size : {10'000U, 120'000U, 8'000'000U}) {
    std::mt19937 dice{size};
    const Bytes before = random_bytes(dice, size, 256);
    const Bytes after = edited(dice, before, 20, 256);
    const history::Delta delta = delta_between(before, after);
    EXPECT_LT(delta.middle.size(), 3000U) << size;
    EXPECT_TRUE(apply_delta(before, delta) == after);
  }
}

TEST(Delta, ThatDoesNotFitIsRefused) {
  EXPECT_THROW(apply_delta(Bytes(3), {.front = 2, .back = 2}), DecodeError);
  EXPECT_THROW(apply_delta(Bytes(3), {.packed = true, .middle = Bytes(20)}), DecodeError);
}

}  // namespace
}  // namespace tw::order
