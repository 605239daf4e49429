// The state of a tenure that begins around the stop of a change.

#include "change/simulated.hpp"
#include "config/load.hpp"
#include "tagwarden/module.hpp"

namespace tw::changes::late_sign_on {
namespace {

struct Shift : Federate {
  struct Params {
    std::uint64_t price = 0;
  };
  struct State {
    std::uint64_t price = 0;
  };
  Input<std::uint64_t> move{this, "move"};

  static State initial(const Params& params) { return {params.price}; }

  void declare(Reactions<State, Params>& react) const {
    react.on(move).run([](const Event<std::uint64_t>&) {});
  }
};

/// A change raises the price from 5 to 7. Returns the one that the tenure has afterwards.
std::uint64_t price_after_change(Time sign_on, Time stop) {
  const abi::Catalog code = catalog_of<Shift>();
  const auto plan = [&](int price) {
    const std::string file = fmt::format(R"(ingress.move.count = 1
                                            federate.shift = {{ type = "Shift", count = 1, params.price = {} }}
                                            pool.yard.federates = ["move", "shift"]
                                            connect = [{{ from = "move", to = "shift" }}])",
                                         price);
    return config::prepare_text(file, code, config::local_cluster(3)).plan;
  };
  sim::Cluster before{plan(5), code};
  before.start_all();
  before.run_until(1s);
  if (stop < sign_on) expect_clean_stop(before, stop);
  before.run_until(sign_on);
  const ShardId shard = before.find("shift[0]").shard;
  const auto client = before.connect(shard, before.leader_of(shard).value(), [](const auto&) {});
  before.request(client, protocol::OpenSession{"AGV-1"});
  before.request(client, protocol::TakeSeat{"yard", "AGV-1"});
  before.run_for(100ms);
  expect_clean_stop(before, stop);
  EXPECT_EQ(before.records<history::Tenure>(shard).at(0).first.time > stop, sign_on > stop);

  const Plan next = plan(7);
  const auto after = start_after_change(next, code, carry(before, code, next, code), 5s, 5s);
  expect_clean_stop(*after, 7s);
  const change::Atlas atlas{next};
  change::Standstill still = change::settle(atlas, read_copies(*after, code));
  return from_bytes<Shift::State>(still.snapshot(atlas, atlas.find("shift[0]")).state).price;
}

TEST(SignOns, AfterTheStopStartFromTheParamsOfTheChange) { EXPECT_EQ(price_after_change(3s, 2s), 7U); }

TEST(SignOns, BeforeTheStopKeepTheirState) { EXPECT_EQ(price_after_change(2s, 4s), 5U); }

}  // namespace
}  // namespace tw::changes::late_sign_on
