#include "model/shard_spec.hpp"

#include <gtest/gtest.h>

#include <random>

#include "base/error.hpp"

namespace tw {
namespace {

TEST(ShardSpec, FindsEachWriterAmongSinksAndOutputsOfNoWidth) {
  for (std::uint32_t seed = 0; seed < 500; ++seed) {
    std::mt19937 random{seed};
    ShardSpec shard{.federates = std::vector<FederateSpec>(random() % 40)};
    std::vector<std::uint32_t> writers;
    for (std::uint32_t federate = 0; federate < shard.federates.size(); ++federate) {
      for (std::uint64_t outputs = random() % (2 + seed % 8) == 0 ? 1 + random() % 3 : 0; outputs > 0;
           --outputs) {
        const auto width = static_cast<std::uint32_t>(random() % 3);
        shard.federates[federate].outputs.push_back({static_cast<Channel>(writers.size()), width});
        writers.insert(writers.end(), width, federate);
      }
    }
    for (Channel channel = 0; channel < writers.size(); ++channel)
      ASSERT_EQ(shard.writer_of(channel), writers[channel]) << seed;
    EXPECT_THROW(std::ignore = shard.writer_of(shard.own_channels()), Error);
  }
}

}  // namespace
}  // namespace tw
