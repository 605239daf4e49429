// A short run of each fuzz target on seeded mutations, for builds without libFuzzer.

#include <gtest/gtest.h>

#include <random>

#include "fuzz/targets.hpp"

namespace tw::fuzz {

/// Or each test's name would hold the target's addresses.
void PrintTo(const Target& target, std::ostream* out) { *out << target.name; }  // NOLINT(*-identifier-naming)

namespace {

void mutate(Bytes& bytes, std::mt19937& random) {
  if (bytes.empty()) return;
  const std::size_t at = random() % bytes.size();
  const auto here = bytes.begin() + static_cast<std::ptrdiff_t>(at);
  const auto run =
      static_cast<std::ptrdiff_t>(std::min<std::size_t>(1U << (random() % 4), bytes.size() - at));
  switch (random() % 8) {
    case 0:
      bytes.erase(here, here + run);
      break;
    case 1:
      bytes.insert(here, run, static_cast<std::uint8_t>(random()));
      break;
    case 2:
      bytes.resize(at);
      break;
    case 3:
      std::fill_n(here, run, 0);
      break;
    case 4:
      std::fill_n(here, run, 0xff);
      break;
    default:
      *here ^= 1U << (random() % 8);
  }
}

class Mutations : public testing::TestWithParam<Target> {};

TEST_P(Mutations, AreTakenOrRefusedButBreakNothing) {
  const Target& target = GetParam();
  const std::vector<Bytes> seeds = target.seeds();
  ASSERT_FALSE(seeds.empty());
  for (const Bytes& seed : seeds) ASSERT_NO_THROW(target.run(seed));

  std::mt19937 random{1};
  std::array<int, 2> outcomes{};
  for (int round = 0; round < 4000; ++round) {
    Bytes input = seeds[random() % seeds.size()];
    for (auto changes = 1 + random() % 3; changes > 0; --changes) mutate(input, random);
    ++outcomes.at(target.accepts(input) ? 1 : 0);
  }
  EXPECT_GT(outcomes[0], 0) << "nothing was refused";
  EXPECT_GT(outcomes[1], 0) << "nothing got past the first check";
}

INSTANTIATE_TEST_SUITE_P(Decoders, Mutations, testing::ValuesIn(targets().begin(), targets().end()),
                         [](const auto& info) { return std::string{info.param.name}; });

}  // namespace

}  // namespace tw::fuzz
