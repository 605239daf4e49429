#include <gmock/gmock.h>

#include "replication/consensus.hpp"
#include "replication/sim/memory_log.hpp"

namespace tw::replication {
namespace {

std::unique_ptr<Consensus> start(MemoryLog& log, Origin origin) {
  auto copy = make_consensus({.origin = origin}, log, {}, {});
  log.poll();
  copy->poll({});
  return copy;
}

TEST(SoleCopy, CommitsWhatIsSyncedAndKeepsItThroughAPowerLoss) {
  MemoryLog log;
  const auto copy = start(log, Origin::created);
  log.set_stuck(true);
  copy->propose(std::make_shared<const Bytes>(), 1);
  copy->propose(std::make_shared<const Bytes>(), 1);
  log.finish(1);
  log.poll();
  copy->poll({});
  EXPECT_EQ(copy->committed(), 1);

  MemoryLog after(log.disk());
  const auto next = start(after, Origin::restarted);
  EXPECT_GT(next->term(), copy->term());
  EXPECT_EQ(next->committed(), 1);
  EXPECT_EQ(next->propose(std::make_shared<const Bytes>(), 1), 2);
}

TEST(SoleCopy, LeadsOnlyOnceItsTermIsDurable) {
  MemoryLog log;
  log.set_stuck(true);
  EXPECT_FALSE(start(log, Origin::created)->leading());
}

TEST(SoleCopy, HaltsOnAnEmptyDisk) {
  MemoryLog log;
  EXPECT_EQ(start(log, Origin::empty)->status().role, Role::halted);
}

TEST(SoleCopy, HaltsWhenItsLogFails) {
  MemoryLog log;
  const auto copy = start(log, Origin::created);
  log.fail("a sync failed");
  copy->poll({});
  EXPECT_FALSE(copy->leading());
  EXPECT_EQ(copy->status().detail, "a sync failed");
}

}  // namespace
}  // namespace tw::replication
