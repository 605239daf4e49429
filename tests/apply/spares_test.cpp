#include "apply/faults.hpp"
#include "protocol/client_frames.hpp"

namespace tw::terminal {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// The first customer is always in use. Each has a meter of its own, on another node than its account.
File with_customers(int in_use, int price = 1, bool apart = true) {
  const std::string spare =
      fmt::format("count = 3, spare = {{ cycle = [false, {}, {}] }}", in_use < 2, in_use < 3);
  return {.price = price,
          .more = fmt::format(R"(federate.crane = {{ type = "Meter", {0} }}
                                 federate.customer = {{ type = "Account", params.price = {1}, {0} }}
                                 federate.office = {{ type = "Office", complete = true }})",
                              spare, price),
          .more_connections = fmt::format(R"({{ from = "crane", to = "customer", apart = {} }},
                                             {{ from = "customer", to = "office" }},)",
                                          apart)};
}

/// Each tick of the crane is billed once, and reaches the office. Returns the customer's first bill.
std::pair<Time, Bill> expect_all_billed(Terminal& terminal, int customer) {
  const auto ticks = terminal.output_of<std::int64_t>(fmt::format("crane[{}]", customer));
  const auto bills = terminal.output_of<Bill>(fmt::format("customer[{}]", customer));
  const auto office = terminal.output_of<std::vector<std::int64_t>>("office");
  EXPECT_EQ(ticks.size(), bills.size());
  std::int64_t total = 0;
  for (std::int64_t count = 0; const auto& [tag, number] : ticks) {
    EXPECT_EQ(tag, ticks.begin()->first + count * 20ms);
    EXPECT_EQ(number, ++count);
    EXPECT_EQ(office.at(tag).at(customer), total += bills.at(tag).price);
    if (testing::Test::HasFailure()) break;
  }
  EXPECT_FALSE(bills.empty());
  return bills.empty() ? std::pair<Time, Bill>{} : std::pair<Time, Bill>{*bills.begin()};
}

TEST(Spares, DoNothingUntilTheyArePutInUseAndThenMissNothing) {
  for (const bool apart : {true, false}) {
    Terminal terminal{1, 3, with_customers(1, 1, apart)};
    EXPECT_GT(terminal.output_of<std::vector<std::int64_t>>("office").size(), 10U);
    const Time asked = terminal.now();
    EXPECT_EQ(terminal.apply(with_customers(2, 5, apart)).kind, Kind::in_force);
    terminal.stop_and_read_prices();
    const auto [tag, bill] = expect_all_billed(terminal, 1);
    EXPECT_GT(tag, asked);
    EXPECT_EQ(bill.price, 5);
    EXPECT_EQ(expect_all_billed(terminal, 0).first, 0s);
    EXPECT_TRUE(terminal.output_of<std::int64_t>("crane[2]").empty());
  }
}

TEST(Spares, ThatAreInUseStaySo) {
  Terminal terminal{1, 3, with_customers(1)};
  terminal.apply(with_customers(2));
  const Plan wanted = terminal.fit(with_customers(1).text()).plan;
  EXPECT_THAT(apply::SpareEdit(terminal.plan(), terminal.in_force(), wanted).obstacles(),
              ElementsAre(HasSubstr("crane[1] is in use"), HasSubstr("customer[1] is in use")));
}

TEST(Spares, KeepTheirStatesThroughAChangeWhichMayPutMoreInUse) {
  Terminal terminal{1, 3, with_customers(1)};
  terminal.apply(with_customers(2));
  terminal.stop_and_read_prices();
  const auto before = terminal.output_of<std::vector<std::int64_t>>("office").rbegin()->second;
  const auto plan_of = [](int in_use) {
    return sim::plan_text(with_customers(in_use).text(), terminal_code(), Terminal::nodes, 3);
  };
  const auto carry_to = [&](const Plan& plan) {
    return changes::carry(terminal, terminal_code(), plan, terminal_code());
  };
  EXPECT_THAT(carry_to(plan_of(1)).review.obstacles, testing::Contains(HasSubstr("crane[1] is in use")));

  const Plan plan = plan_of(3);
  const change::Carried carried = carry_to(plan);
  ASSERT_FALSE(carried.review.refused()) << to_text(carried.review);
  const auto next = changes::start_after_change(plan, terminal_code(), carried, 9s, 10s);
  next->run_until(10s);
  changes::expect_clean_stop(*next, 11s);
  const Placement place = next->find("office");
  const Channel channel = plan.shards[place.shard].federates[place.federate].outputs[0].first_channel;
  std::vector<std::int64_t> totals;
  for (const storage::Entry& entry : next->history(place.shard)) {
    history::scan_batch(*entry.payload, [&](const history::Emit& emit) {
      if (emit.channel == channel) totals = from_bytes<std::vector<std::int64_t>>(emit.payload);
    });
  }
  EXPECT_THAT(totals, ElementsAre(before[0] + 51, before[1] + 51, 51));
}

TEST(Spares, GoOnPassingOverWhatIsFromBeforeTheyBeganAfterAChange) {
  const auto with_truck = [](bool is_spare) {
    return File{.more = fmt::format(R"(ingress.truck.tags = "client"
                  federate.payer = {{ type = "Account", complete = true, count = 2, spare.cycle = [false, {}] }})",
                                    is_spare),
                .more_connections = R"({ from = "truck", to = "payer" },)"};
  };
  Terminal terminal{1, 3, with_truck(true)};
  terminal.apply(with_truck(false));
  terminal.stop_and_read_prices();
  const Plan plan = sim::plan_text(with_truck(false).text(), terminal_code(), Terminal::nodes, 3);
  const change::Carried carried = changes::carry(terminal, terminal_code(), plan, terminal_code());
  ASSERT_FALSE(carried.review.refused()) << to_text(carried.review);
  const auto next = changes::start_after_change(plan, terminal_code(), carried, 9s, 10s);
  next->run_until(10s);

  const Placement truck = next->find("truck");
  const auto client = next->connect(truck.shard, next->leader_of(truck.shard).value(), [](const auto&) {});
  next->request(client, protocol::OpenSession{"truck"});
  next->run_for(50ms);
  const std::vector<protocol::PublishItem> moves{
      {truck.federate, to_bytes(std::int64_t{1}), Tag{1ms}},
      {truck.federate, to_bytes(std::int64_t{2}), Tag{10s}, Tag{1min}}};
  next->request(client, protocol::publish_of(1, moves));
  changes::expect_clean_stop(*next, 11s);
  const auto tags_of = [&](const char* name) {
    const Placement place = next->find(name);
    std::vector<Time> tags;
    for (const history::Step& step : next->records<history::Step>(place.shard)) {
      if (step.federate == place.federate) tags.push_back(step.tag.time);
    }
    for (const history::Tardy& tardy : next->records<history::Tardy>(place.shard))
      EXPECT_NE(tardy.federate, place.federate);
    return tags;
  };
  EXPECT_THAT(tags_of("payer[0]"), ElementsAre(1ms, 10s));
  EXPECT_THAT(tags_of("payer[1]"), ElementsAre(10s));
}

TEST(Spares, MissNothingThroughRandomFaults) {
  const std::uint64_t first = from_environment("TAGWARDEN_FIRST_SEED", 1);
  for (std::uint64_t seed = first; seed < first + from_environment("TAGWARDEN_SEEDS", 12) && !HasFailure();
       ++seed) {
    SCOPED_TRACE(seed);
    const bool apart = seed % 3 != 0;
    Terminal terminal{seed, 3, with_customers(1, 1, apart), seed % 2 == 1};
    begin_faults(terminal);
    for (int turn = 0; turn < 4; ++turn) {
      try {
        terminal.apply(with_customers(2 + turn / 2, 20 + turn, apart));
      } catch (const ApplyDied&) {
        terminal.run_for(1ms);
      }
      strike(terminal);
    }
    end_faults(terminal);
    ASSERT_EQ(terminal.apply(with_customers(3, 99, apart)).kind, Kind::in_force);
    terminal.stop_and_read_prices();
    for (int customer = 0; customer < 3; ++customer) expect_all_billed(terminal, customer);
  }
}

}  // namespace
}  // namespace tw::terminal
