// New code through `apply`, in the simulator.

#include "apply/simulated.hpp"

namespace tw::terminal {
namespace {

using testing::ElementsAre;
using testing::Pair;

TEST(AppliedCode, StartsAtOneTagForAllBillingThoughAnAccountIsBehind) {
  Terminal terminal;
  terminal.set_lag("account[1]", 10s);
  const apply::Outcome there = terminal.deploy(later_code<1>(), {.price = 2});
  const apply::Outcome back = terminal.deploy({first_code, terminal_code()}, {.price = 3});
  terminal.set_lag("account[1]", {});
  terminal.run_for(1s);
  EXPECT_THAT(terminal.margins_of("guard[1]"), ElementsAre(100, 1'100, 100));
  EXPECT_THAT(terminal.stop_and_read_prices(),
              ElementsAre(Pair(0s, 1), Pair(first_tick_from(there.from.value()), 1'002),
                          Pair(first_tick_from(back.from.value()), 3)));
}

TEST(AppliedCode, OutlastsAStartWithTheOldModuleButNotWithAnother) {
  Terminal terminal;
  ASSERT_EQ(terminal.deploy(later_code<1>()).kind, Kind::in_force);
  for (const sim::Module& module : {sim::Module{first_code, terminal_code()}, later_code<2>()}) {
    for (NodeId node = 0; node < Terminal::nodes; ++node) {
      terminal.lose_power(node);
      terminal.host(node).module = module;
    }
    terminal.start_all();
    terminal.run_for(3s);
  }
  EXPECT_THAT(terminal.margins_of("guard[0]"), ElementsAre(100, 1'100, 2'100));
}

TEST(AppliedCode, ThatFailsItsTrialNeverReachesBilling) {
  Terminal terminal;
  const apply::Outcome outcome = terminal.deploy(later_code<guards_throw>(), {.price = 2});
  EXPECT_EQ(std::pair(outcome.kind, outcome.reason),
            std::pair(Kind::went_back, std::string{"a bug in the guards"}));
  EXPECT_THAT(terminal.stop_and_read_prices(), ElementsAre(Pair(0s, 1)));
  EXPECT_THAT(terminal.margins_of("guard[0]"), ElementsAre(100));
}

TEST(AppliedCode, ThatFailsLaterGoesBackWithItsSettings) {
  Terminal terminal;
  EXPECT_EQ(terminal.deploy(later_code<accounts_throw>(), {.margin = 5}).kind, Kind::went_back);
  EXPECT_THAT(terminal.stop_and_read_prices(), ElementsAre(Pair(0s, 1)));
  EXPECT_THAT(terminal.margins_of("guard[0]"), testing::Contains(14'005));
  EXPECT_EQ(terminal.last_decision().margin, 100);
}

TEST(AppliedCode, EndsItsTrialByItselfIfApplyDies) {
  Terminal terminal;
  terminal.die_before<protocol::HoldForSettings>();
  EXPECT_THROW(terminal.deploy(later_code<1>()), ApplyDied);
  terminal.run_for(25s);
  EXPECT_THAT(terminal.margins_of("guard[0]"), ElementsAre(100, 1'100, 100));
  EXPECT_THAT(terminal.stop_and_read_prices(), ElementsAre(Pair(0s, 1)));
}

TEST(AppliedCode, IsRunByAnotherCopyWhileANodeLacksIt) {
  Terminal terminal;
  const ShardId shard = terminal.find("account[0]").shard;
  const NodeId home = terminal.leader_of(shard).value();
  const sim::Module module = later_code<1>();
  const apply::Outcome outcome = terminal.deploy(module, {}, home);
  terminal.run_for(3s);
  EXPECT_NE(terminal.leader_of(shard).value(), home);
  terminal.host(home).kept_code.emplace(module.id, module.catalog);
  terminal.run_for(10s);
  EXPECT_EQ(terminal.leader_of(shard), home);
  EXPECT_THAT(terminal.stop_and_read_prices(),
              ElementsAre(Pair(0s, 1), Pair(first_tick_from(outcome.from.value()), 1'001)));
}

}  // namespace
}  // namespace tw::terminal
