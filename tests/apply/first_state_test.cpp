// The state with which a tenure begins, beside `apply`, crashes and changes.

#include <ranges>

#include "apply/simulated.hpp"

namespace tw::terminal::first_state {
namespace {

using testing::ElementsAre;

/// Each bill's total tells which code and price began the tenure, and its price which made the step.
template <int Version>
struct Teller : Account {
  static constexpr auto type_name = "Account";

  static State initial(const Params& params) { return {std::int64_t{1'000} * Version + params.price}; }

  void declare(Reactions<State, Params>& react) const {
    react.on(use).writes(bill).run([](State& state, const Params& params, Writer<Bill> out) {
      out.set({initial(params).total, state.total});
    });
  }
};

template <int Version>
sim::Module tellers() {
  return {first_code + Version, catalog_of<Meter, Teller<Version>, Ledger, Guard, Siren, Office>()};
}

File with_seats(int price) {
  return {.more = fmt::format(R"(ingress.gate.count = 4
                                 federate.toll = {{ type = "Account", count = 4 }}
                                 federate.clock = {{ type = "Meter", count = 4 }}
                                 federate.teller = {{ type = "Account", count = 4, params.price = {} }}
                                 federate.office = {{ type = "Office", complete = true }}
                                 pool.yard.federates = ["gate", "toll", "clock", "teller"])",
                              price),
          .more_connections = R"({ from = "gate", to = "toll" }, { from = "clock", to = "teller" },
                                 { from = "teller", to = "office" },)"};
}

/// It runs version 1 with the price 5. A round of snapshots comes only every 10 s.
class Yard : public Terminal {
 public:
  explicit Yard(bool python) : Terminal(1, 3, with_seats(5), python) {
    options.snapshot_interval = 10s;
    EXPECT_EQ(deploy(tellers<1>(), with_seats(5)).kind, Kind::in_force);
    cut_power();
  }

  [[nodiscard]] ShardId shard() const { return find("gate[0]").shard; }

  void cut_power() {
    for (NodeId node = 0; node < nodes; ++node) lose_power(node);
    start_all();
    run_for(2s);
  }

  bool take_seat(const std::string& holder) {
    auto has_seat = std::make_shared<bool>();
    const auto client = connect(shard(), leader_of(shard()).value(), [has_seat](const auto& reply) {
      if (const auto* told = reply ? std::get_if<protocol::SeatTaken>(&*reply) : nullptr)
        *has_seat = told->seat.has_value();
      if (const auto* told = reply ? std::get_if<protocol::Refused>(&*reply) : nullptr) {
        EXPECT_TRUE(told->temporary);
      }
    });
    request(client, protocol::OpenSession{holder});
    request(client, protocol::TakeSeat{"yard", holder});
    run_for(50ms);
    disconnect(client);
    return *has_seat;
  }

  /// What each tenure so far began with, in order of time. Its first step must have had the same.
  std::vector<std::int64_t> beginnings() {
    std::multimap<Time, std::int64_t> all;
    for (int seat = 0; seat < 4; ++seat) {
      const auto bills = output_of<Bill>(fmt::format("teller[{}]", seat));
      if (bills.empty()) continue;
      EXPECT_EQ(bills.begin()->second.price, bills.rbegin()->second.total);
      all.emplace(bills.begin()->first, bills.rbegin()->second.total);
    }
    const auto totals = std::views::values(all);
    return {totals.begin(), totals.end()};
  }

  void hold_back_tellers(Duration lag) {
    for (int seat = 0; seat < 4; ++seat) set_lag(fmt::format("teller[{}]", seat), lag);
  }
};

class FirstState : public testing::TestWithParam<bool> {};

TEST_P(FirstState, ComesFromTheCodeAndParamsOfItsTag) {
  Yard yard{GetParam()};
  bool is_held = false;
  bool is_decided = false;
  yard.before_asking = [&](const protocol::Request& request) {
    if (is_decided) throw ApplyDied{};
    is_held |= std::holds_alternative<protocol::HoldForSettings>(request);
    is_decided = is_held && std::holds_alternative<protocol::DecideSettings>(request);
  };
  EXPECT_THROW(yard.deploy(tellers<2>(), with_seats(7)), ApplyDied);
  yard.run_for(500ms);
  ASSERT_TRUE(yard.take_seat("early"));
  yard.run_for(1s);
  ASSERT_TRUE(yard.take_seat("late"));
  changes::expect_clean_stop(yard, yard.now() + 1s);
  EXPECT_THAT(yard.beginnings(), ElementsAre(1'005, 2'007));
}

TEST_P(FirstState, WaitsUntilTheSettingsOfItsTagAreKnown) {
  Yard yard{GetParam()};
  // As from a proposal whose end the shard has yet to hear of.
  history::SettingsHold hold{.proposal = 1'000, .from = yard.now() + 1s};
  for (int seat = 0; seat < 4; ++seat)
    hold.federates.push_back(yard.find(fmt::format("teller[{}]", seat)).federate);
  protocol::HoldForSettings request;
  request.based_on = yard.edition().value().version;
  request.hold = hold;
  yard.ask(yard.shard(), request);
  EXPECT_TRUE(yard.take_seat("early"));
  yard.run_for(1s);
  EXPECT_FALSE(yard.take_seat("late"));
}

TEST_P(FirstState, OutlastsNewCodeAndACrashBeforeTheFirstStep) {
  Yard yard{GetParam()};
  yard.hold_back_tellers(1h);
  ASSERT_TRUE(yard.take_seat("early"));
  ASSERT_EQ(yard.deploy(tellers<2>(), with_seats(7)).kind, Kind::in_force);
  yard.cut_power();
  yard.hold_back_tellers({});
  changes::expect_clean_stop(yard, yard.now() + 1s);
  EXPECT_THAT(yard.beginnings(), ElementsAre(1'005));
}

TEST_P(FirstState, IsInTheLogThatAChangeOrARestoreReads) {
  Yard yard{GetParam()};
  yard.hold_back_tellers(1h);
  ASSERT_TRUE(yard.take_seat("early"));
  const NodeId leader = yard.leader_of(yard.shard()).value();
  yard.lose_power(leader);
  sim::Host& host = yard.host(leader);
  const change::SavedShard saved = change::foresee_shard(
      yard.plan().shards[yard.shard()], storage::LogReader{host.volumes().at(yard.shard()).disk}, host.shelf);
  const history::Snapshot& teller = saved.federates.at(yard.find("teller[0]").federate);
  ASSERT_FALSE(teller.is_vacant());
  EXPECT_NE(teller.state_version, change::never_ran);
  EXPECT_EQ(teller.state, to_bytes(Account::State{1'005}));
}

INSTANTIATE_TEST_SUITE_P(Languages, FirstState, testing::Bool(),
                         [](const auto& each) { return each.param ? "Python" : "Cpp"; });

}  // namespace
}  // namespace tw::terminal::first_state
