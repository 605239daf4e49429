// A change between a seat's last step and its epilogue keeps the holder's state.

#include "change/simulated.hpp"
#include "config/load.hpp"
#include "recovery/zone.hpp"

namespace tw::changes {
namespace {

TEST(Epilogues, CorrectWithTheStateFromBeforeAChange) {
  namespace zone = recovery::zone;
  zone::Zone before{{.seats = 1}};
  zone::Zone::Caller& vehicle = before.caller();
  const Seat seat = vehicle.take_seat("AGV-1");
  vehicle.move(seat, seat.first_tag.time);
  vehicle.send();
  before.run_for(1s);
  zone::Filter::throws = true;
  vehicle.move(seat, before.now());
  vehicle.sign_off(seat);
  vehicle.send();
  before.run_for(1s);
  ASSERT_EQ(zone::Tally::bills.at("AGV-1").moves, 1);
  before.stop_at({before.now() + 100ms}, 2s);

  const abi::Catalog code = catalog_of<zone::Filter, zone::Tally>();
  const Plan plan =
      config::prepare_text(zone::Zone::file_of({.seats = 2}), code, config::local_cluster(3)).plan;
  const change::Carried carried = carry(before, code, plan, code);
  ASSERT_FALSE(carried.seeds.empty()) << to_text(carried.review);
  const auto after = start_after_change(plan, code, carried, 10s, 10s);
  after->run_until(12s);
  zone::Filter::throws = false;
  const Placement filter = after->find(seat.name_of("filter"));
  ASSERT_TRUE(after->ask(filter.shard, protocol::Release{filter.federate}));
  expect_clean_stop(*after, 15s);
  EXPECT_EQ(zone::Tally::corrected_moves, 2);
}

}  // namespace
}  // namespace tw::changes
