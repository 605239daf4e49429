// Who keeps a seat, and who loses it.

#include "recovery/zone.hpp"

namespace tw::recovery::zone {
namespace {

TEST(SeatHolding, ASessionThatResumesWithoutItsRightIsRefused) {
  const auto refusal_with = [](const std::string& pool, const std::string& holders) {
    Zone zone;
    Zone::Caller& gateway = zone.caller();
    const Seat seat = gateway.take_seat("AGV-1");
    gateway.permit = {.holder = "the gateway", .sessions = {"caller*", holders}, .pools = {pool}};
    gateway.call();
    gateway.move(seat, seat.first_tag.time);
    gateway.send();
    EXPECT_EQ(gateway.saved, gateway.refusal.empty() ? 1U : 0U);
    return gateway.refusal;
  };
  EXPECT_EQ(refusal_with("near", "AGV-*"), "");
  EXPECT_THAT(refusal_with("workshop", "AGV-*"), testing::HasSubstr("may not hold a seat of that pool"));
  EXPECT_THAT(refusal_with("near", "AGV-2*"), testing::HasSubstr("not under that name"));
}

TEST(SeatHolding, AShardAtItsQuotaExpiresNobodyWhomItRefuses) {
  Zone zone{{.pool = R"(expire_after = "1s"
[federate.counter]
type = "Counter"
count = 2
timers.tick.period = "1ms"
[subscriber.books]
from = "counter.chatter")",
             .head = R"(retention = { replay_window = "200ms", quota = "1MiB" })",
             .banks = R"("counter")"}};
  Zone::Caller& vehicle = zone.caller();
  const Seat seat = vehicle.take_seat("AGV-1");
  for (; zone.now() < 10s; zone.run_for(90ms)) {
    vehicle.move(seat, zone.now() + 100ms);
    vehicle.send();
  }
  EXPECT_LT(vehicle.saved + 30, vehicle.items.size());
  EXPECT_EQ(vehicle.refusal, "");
  EXPECT_TRUE(zone.expiries().empty());
}

TEST(SeatHolding, AVanishedHolderExpiresThoughItsBacklogFillsTheQuota) {
  Zone zone{{.pool = R"(expire_after = "5s"
[federate.picture]
type = "Picture"
[[connect]]
from = "moves"
to = "picture.moves"
together = true)",
             .head = R"(retention = { replay_window = "200ms", quota = "1MiB" })"}};
  Zone::Caller& gateway = zone.caller();
  gateway.take_seat("vanished");
  const Seat seat = gateway.take_seat("sound");
  for (; gateway.saved == gateway.items.size(); gateway.send()) {
    ASSERT_LT(zone.now(), 5s);
    for (int move = 0; move < 1000; ++move) gateway.move(seat, zone.now() + 2s + move * 1us);
  }
  for (; zone.now() < 12s && gateway.saved < gateway.items.size(); zone.run_for(90ms)) gateway.send();
  EXPECT_EQ(gateway.saved, gateway.items.size());
}

TEST(SeatHolding, ALongSilentSeatIsTimedOutOnceForAllTheTagsThatAreDue) {
  Zone zone{{.seats = 20, .pool = R"(expire_after = "10s"
[federate.picture]
type = "Picture"
maxwait = "auto"
[budget.soon]
federates = "picture"
within = "40ms"
[[connect]]
from = "moves"
to = "picture.moves"
together = true)"}};
  Zone::Caller& gateway = zone.caller();
  gateway.take_seat("vanished");
  std::vector<Seat> seats;
  while (seats.size() < 19) seats.push_back(gateway.take_seat(fmt::format("sound-{}", seats.size())));
  zone.run_until(std::max(zone.now(), seats.back().first_tag.time) + 500ms);
  constexpr std::size_t frames = 100;
  for (std::size_t frame = 0; frame < frames; ++frame, zone.run_for(5ms)) {
    for (Time at = zone.now(); const Seat& seat : seats) {
      gateway.move(seat, at -= 100us);
      gateway.advance(seat, zone.now());
    }
    gateway.send();
  }
  const Placement picture = zone.find("picture");
  const auto count = [&](const auto& records) {
    return std::ranges::count_if(records,
                                 [&](const auto& each) { return each.federate == picture.federate; });
  };
  EXPECT_GE(count(zone.records<history::Step>(picture.shard)), 18 * frames);
  EXPECT_THAT(count(zone.records<history::Timeout>(picture.shard)),
              testing::AllOf(testing::Ge(frames), testing::Lt(4 * frames)));
  EXPECT_EQ(zone.verify(false).violations.count, 0U);
}

TEST(SeatHolding, APauseOfTheShardExcusesOnlyItsOwnLength) {
  Zone zone{{.pool = R"(expire_after = "4s")", .copies = 1}};
  const Seat seat = zone.caller().take_seat("AGV-1");
  sim::Host& host = zone.host(zone.leader_of(zone.shard()).value());
  for (int round = 0; round < 4; ++round) {
    zone.run_for(1500ms);
    host.pause();
    zone.run_for(1s);
    host.resume();
  }
  ASSERT_FALSE(zone.expiries().empty());
  EXPECT_GE(zone.expiries().front().last.time, seat.since.time + 5s);
}

TEST(SeatHolding, AHolderThatPromisedFarAheadMovesNoClockAndHoldsUpNobodyElse) {
  Zone zone{{.seats = 3}};
  Zone::Caller& gateway = zone.caller();
  const Seat seat = gateway.take_seat("AGV-1");
  gateway.advance(seat, 5min);
  gateway.sign_off(seat);
  gateway.send();
  EXPECT_GE(gateway.take_seat("AGV-1").since.time, 5min);
  EXPECT_LT(gateway.take_seat("AGV-2").since.time, 2s);
  zone.fail_over();
  const auto status = std::get<protocol::ShardStatus>(zone.ask(zone.shard(), protocol::GetStatus{}).value());
  EXPECT_LE(status.now, zone.now());
}

// Format 4 could log one.
TEST(SeatHolding, ACeilingThatIsFarAheadMovesNoClock) {
  Zone zone{{.copies = 1}};
  const NodeId node = zone.leader_of(zone.shard()).value();
  zone.kill(node);
  storage::SimRunner runner;
  auto log = storage::open_log(zone.host(node).volumes().at(zone.shard()).disk, runner, {});
  history::Writer batch;
  batch.clock(1s);
  batch.note(history::Ceiling{5min});
  log->append({log->last() + 1, log->term_at(log->last()), 1, false,
               std::make_shared<const Bytes>(batch.seal({1s}))});
  for (; log->synced() < log->last(); log->poll()) runner.run_all();
  log.reset();
  zone.start(node);
  zone.run_for(3s);
  const auto status = std::get<protocol::ShardStatus>(zone.ask(zone.shard(), protocol::GetStatus{}).value());
  EXPECT_LE(status.now, zone.now());
  EXPECT_GE(zone.caller().take_seat("AGV-1").since.time, 5min);
}

}  // namespace
}  // namespace tw::recovery::zone
