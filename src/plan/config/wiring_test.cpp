#include "config/fixtures/loading.hpp"

namespace tw::config {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

class Connections : public Loading {
 protected:
  Federation wired(const std::string& more) {
    return load(more + R"(
      [federate]
      s = { type = "Sensor", rows = [{ zone = 1, peer = 2 }, { zone = 0 }, { zone = 1, peer = 0 }] }
      st = { type = "Stage", count = 3, optional = "in" }
      y = { type = "Stage", count = 6, optional = "in" }
      h = { type = "Hub", count = 2 })");
  }

  /// Each as "sender>receiver", with "#slot" after a sender whose slot is not the first.
  std::vector<std::string> edges(const std::string& keys) {
    const Federation federation = wired("connect = [{" + keys + "}]");
    std::vector<std::string> found;
    found.reserve(federation.connections.size());
    for (const Connection& edge : federation.connections) {
      found.push_back(fmt::format("{}{}>{}", federation.federates[edge.from].name,
                                  edge.output_slot > 0 ? fmt::format("#{}", edge.output_slot) : "",
                                  federation.federates[edge.to].name));
    }
    return found;
  }

  static std::vector<std::vector<FederateId>> members(const std::vector<Grouping>& groups) {
    std::vector<std::vector<FederateId>> found;
    found.reserve(groups.size());
    for (const Grouping& group : groups) found.push_back(group.federates);
    return found;
  }
};

TEST_F(Connections, OneToOneOneToManyAndManyToOne) {
  EXPECT_THAT(edges("from = 's.scan', to = 'st.in'"), ElementsAre("s[0]>st[0]", "s[1]>st[1]", "s[2]>st[2]"));
  EXPECT_THAT(edges("from = 's[2]', to = 'y[1.. by 3]'"), ElementsAre("s[2]>y[1]", "s[2]>y[4]"));
  EXPECT_THAT(edges("from = 's[0..1].scan', to = 'h[1].scans'"), ElementsAre("s[0]>h[1]", "s[1]>h[1]"));
}

TEST_F(Connections, AColumnOfTheOtherEndPicksTheMember) {
  EXPECT_THAT(edges("from = 's', to = 'h[zone].scans'"), ElementsAre("s[0]>h[1]", "s[1]>h[0]", "s[2]>h[1]"));
  EXPECT_THAT(edges("from = 's[1..]', to = 'h[zone].scans'"), ElementsAre("s[1]>h[0]", "s[2]>h[1]"));
  EXPECT_THAT(edges("from = 's', to = 'st[peer]'"), ElementsAre("s[0]>st[2]", "s[2]>st[0]"));
}

TEST_F(Connections, ChainsAndAllPairs) {
  EXPECT_THAT(edges("from = 'st', to = 'st', chain = true"), ElementsAre("st[0]>st[1]", "st[1]>st[2]"));
  EXPECT_THAT(edges("from = 'y', to = 'y', chain = 3"),
              ElementsAre("y[0]>y[1]", "y[1]>y[2]", "y[3]>y[4]", "y[4]>y[5]"));
  EXPECT_THAT(edges("from = 's[0, 2]', to = 'h.scans', all_pairs = true"),
              ElementsAre("s[0]>h[0]", "s[0]>h[1]", "s[2]>h[0]", "s[2]>h[1]"));
}

TEST_F(Connections, AWideOutputHandsOutSlotsInOrderUnlessToldWhich) {
  EXPECT_THAT(edges("from = 'h[0].routed', to = 'st'"),
              ElementsAre("h[0]>st[0]", "h[0]#1>st[1]", "h[0]#2>st[2]"));
  EXPECT_THAT(edges("from = 'h[0].routed[4]', to = 'st[..1]'"), ElementsAre("h[0]#4>st[0]", "h[0]#4>st[1]"));
  write("e.csv", "hub,slot,stage\n1,7,5\n0,1,2\n");
  const std::string keys = "rows = 'e.csv', from = 'h[hub].routed[slot]', to = 'y[stage]'";
  EXPECT_THAT(edges(keys), ElementsAre("h[1]#7>y[5]", "h[0]#1>y[2]"));
  EXPECT_THAT(wired("connect = [{" + keys + "}]").federates.back().output_widths, ElementsAre(8, 1));
}

TEST_F(Connections, AFixedWidthOutlastsTheWiring) {
  const Federation federation = load(R"(
    federate.h = { type = "Hub", widths.routed = 5 }
    subscriber.first.from = "h.routed"
    subscriber.second.from = "h.routed[3]")");
  EXPECT_THAT(federation.federates[0].output_widths, ElementsAre(5, 1));
  EXPECT_EQ(federation.subscribers[0].output_slot, 0);
  EXPECT_EQ(federation.subscribers[1].name, "second");
  EXPECT_EQ(federation.subscribers[1].output_slot, 3);
}

TEST_F(Connections, DelaysAndAbsence) {
  const Federation federation = wired(R"(connect = [
    { from = "s[0..1]", to = "st[0..1]", after = { start = "1ms", step = "2ms" } },
    { from = "h[0].total", to = "h[1].charges", microstep = true, absent_after = "7ms" }])");
  const auto& all = federation.connections;
  EXPECT_EQ(all[1].delay.after, 3ms);
  EXPECT_EQ(all[1].absent_after, forever);
  EXPECT_TRUE(all[2].delay.microstep);
  EXPECT_EQ(all[2].absent_after, 7ms);
  EXPECT_EQ(all[2].output, 1);
  EXPECT_EQ(all[2].input, 1);
  EXPECT_EQ(all[2].location.line, 3);
}

TEST_F(Connections, GroupsAndBudgets) {
  const Federation federation = wired(R"(
    connect = [{ from = "s[0]", to = "y[0]", apart = true }]
    apart = [{ each = ["s[1..]", "st[1..]"] }]
    together = [{ federates = ["h", "s[0]", "h[0]"] }, { each = ["s", "st[peer]"] }]
    budget.avoid = { federates = ["y[2.. by 3]", "st[0]"], within = "40ms" })");
  using Ids = std::vector<FederateId>;
  EXPECT_THAT(members(federation.apart), ElementsAre(Ids{0, 6}, Ids{1, 4}, Ids{2, 5}));
  EXPECT_THAT(members(federation.together), ElementsAre(Ids{0, 12, 13}, Ids{0, 5}, Ids{2, 3}));
  EXPECT_EQ(federation.budgets[0].name, "avoid");
  EXPECT_EQ(federation.budgets[0].within, 40ms);
  EXPECT_THAT(federation.budgets[0].federates, ElementsAre(3, 8, 11));
}

}  // namespace
}  // namespace tw::config
