// A power loss, and then damage to a log's last write on both disks that have it.

#include <gmock/gmock.h>

#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

TEST(LastWrite, ThatIsDamagedOnBothDisksDoesNotPassForATornOne) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    sim::Cluster cluster{"federate.counter.type = \"Counter\"", catalog_of<Counter>(), 3, 3, seed};
    ASSERT_FALSE(cluster.plan().shards[0].realtime);
    for (NodeId node = 0; node < 3; ++node) cluster.host(node).log_options = {};
    cluster.start_all();
    cluster.run_until(200ms);
    cluster.kill(2);
    cluster.run_until(405ms);
    storage::Log& log = *cluster.host(0).log(0);
    const storage::Entry last = log.read(log.last()).value();
    for (const NodeId node : {0, 1}) {
      ASSERT_EQ(cluster.host(node).log(0)->synced(), last.index);
      cluster.lose_power(node);
      storage::SimDisk& disk = cluster.host(node).volumes().at(0).disk;
      for (const std::string& name : disk.list()) {
        const Bytes bytes = read_whole(*disk.open(name, storage::Access::read, storage::Caching::cached));
        if (const auto found = std::ranges::search(bytes, *last.payload))
          disk.corrupt(name, static_cast<std::uint64_t>(found.begin() - bytes.begin()));
      }
    }
    cluster.happenings = {};
    cluster.start_all();
    cluster.run_for(5s);
    const auto status = std::get<protocol::ShardStatus>(cluster.ask(0, 0, protocol::GetStatus{}, 1s).value());
    EXPECT_THAT(status.damage, testing::HasSubstr(std::to_string(last.index)));
    EXPECT_TRUE(cluster.happenings.takeovers.empty());
  }
}

}  // namespace
}  // namespace tw::recovery
