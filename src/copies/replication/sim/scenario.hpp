#pragma once

#include <gmock/gmock.h>

#include "replication/sim/group.hpp"

namespace tw::replication::sim {

/// A fixture for tests that tell one story. All time in them is simulated.
class Scenario : public testing::Test {
 protected:
  explicit Scenario(Shape shape = {}) : group(shape) {}

  /// Creates the shard, and runs it until it has some history.
  void found() {
    group.start_all(Origin::created);
    ASSERT_TRUE(group.run_until([&] { return group.committed() > 50; }));
  }
  bool commits_within(Duration limit) {
    const Index next = furthest() + 1;
    return group.run_until([&] { return group.committed() >= next; }, limit);
  }
  bool commits() { return commits_within(std::chrono::seconds{3}); }
  bool becomes_leader(CopyId copy) {
    return group.run_until([&] { return group.leader() == copy; });
  }
  bool becomes_healthy() {
    return group.run_until([&] { return group[0].status().current_copies == group.shape().copies; });
  }
  void kill(CopyId copy) {
    group.power_off(copy);
    group.suspect(copy);
  }
  void pause(CopyId copy, Duration time) {
    group.member(copy).paused = true;
    group.run(time);
    group.member(copy).paused = false;
  }
  MemoryLog& log(CopyId copy) { return group.member(copy).log; }
  Role role(CopyId copy) { return group[copy].status().role; }
  std::string detail(CopyId copy) { return group[copy].status().detail; }

  Group group;

 private:
  Index furthest() {
    return std::max({log(0).last(), log(1).last(), log(2).last(), log(3).last(), log(4).last()});
  }
};

}  // namespace tw::replication::sim
