// A tenure begins at once, and gets all that is due in it.

#include "recovery/zone.hpp"

namespace tw::recovery::zone {
namespace {

Bill leave(Zone& zone, Zone::Caller& caller, const Seat& seat, Time at) {
  zone.run_until(at);
  caller.sign_off(seat);
  caller.send();
  zone.run_for(1s);
  return Tally::bills.at(seat.holder);
}

TEST(SeatBeginning, ABookingGoesToWhoeverHoldsTheSeatAtItsTag) {
  Zone zone{{.seats = 1}};
  Zone::Caller& caller = zone.caller();
  Zone::Caller& office = zone.caller("fees");
  office.book(1, 2s);
  office.book(10, 14s);
  office.book(100, 17s);
  office.book(1000, 25s);
  office.book(10'000, 5min);
  office.send();
  zone.fail_over();
  const Seat first = caller.take_seat("AGV-1");
  ASSERT_LT(first.since.time, zone.now() + 100ms);
  zone.fail_over();
  EXPECT_EQ(leave(zone, caller, first, 15s).fees, 10);
  zone.fail_over();
  EXPECT_EQ(leave(zone, caller, caller.take_seat("AGV-2"), 26s).fees, 1000);
  zone.expect_sound();
}

TEST(SeatBeginning, ADelayedMessageIsReadUnlessItWasSentInAnEarlierTenure) {
  Zone zone{{.seats = 1, .fees = R"(after = "10s")"}};
  Zone::Caller& caller = zone.caller();
  Zone::Caller& office = zone.caller("fees");
  office.book(1, 1s);
  office.send();
  zone.run_until(3s);
  const Seat first = caller.take_seat("AGV-1");
  office.book(10, 2s);
  office.book(100, 8s);
  office.book(1000, 13500ms);
  office.send();
  zone.fail_over();
  EXPECT_EQ(leave(zone, caller, first, 13s).fees, 11);
  EXPECT_EQ(leave(zone, caller, caller.take_seat("AGV-2"), 24s).fees, 1000);
  EXPECT_EQ(zone.records<history::Dropped>(zone.shard()).size(), 1U);
  zone.expect_sound();
}

constexpr const char* answering_office = R"([federate.office]
type = "Office"
maxwait = "2s"
[[connect]]
from = "fees"
to = "office.fee"
[[connect]]
from = "moves"
to = "office.moves"
[[connect]]
from = "office.answer"
to = "tally.fee"
after = "10s"
)";

/// Of those that are sent before the first tenure, after the first sign-off, just before the next sign-on, so
/// that they come after it, and in the next tenure.
std::pair<int, int> answers_of_two_holders(Zone& zone, int seats) {
  Zone::Caller& caller = zone.caller();
  Zone::Caller& office = zone.caller("fees");
  for (const auto& [fee, at] : {std::pair{1, 2s}, {10, 15s}, {20, 24s}, {100, 25s}}) office.book(fee, at);
  office.send();
  zone.run_until(3s);
  const Seat first = caller.take_seat("AGV-1");
  if (seats > 1) caller.take_seat("AGV-3");
  const int of_first = leave(zone, caller, first, 13s).fees / 1000;
  zone.run_until(18s);
  zone.fail_over();
  zone.set_lag("office", 1500ms);
  zone.run_until(24500ms);
  const Seat second = caller.take_seat("AGV-2");
  zone.run_for(2s);
  zone.fail_over();
  return {of_first, leave(zone, caller, second, 36s).fees / 1000};
}

TEST(SeatBeginning, AnAnswerThatWasSentInTheVacancyIsDroppedOnRecord) {
  Zone zone{{.seats = 1, .pool = answering_office}};
  EXPECT_EQ(answers_of_two_holders(zone, 1), std::pair(1, 100));
  EXPECT_EQ(zone.records<history::Dropped>(zone.shard()).size(), 2U);
  zone.expect_sound();
}

TEST(SeatBeginning, WhatGoesToEverySeatIsNoAnswer) {
  Zone zone{{.seats = 2, .pool = answering_office}};
  EXPECT_EQ(answers_of_two_holders(zone, 2), std::pair(1, 130));
  zone.expect_sound();
}

TEST(SeatBeginning, ASpareCountsEachMessageThatItMissesOnceThroughFailovers) {
  Zone zone{{.pool = R"([federate.reserve]
type = "Picture"
spare = true
[[connect]]
from = "fees"
to = "reserve.moves"
)"}};
  Zone::Caller& office = zone.caller("fees");
  for (int fee = 0; fee < 100; ++fee) office.book(fee, 100ms + fee * 100ms);
  office.book(100, 5min);
  office.send();
  const auto [shard, reserve] = zone.find("reserve");
  for (int round = 0; round < 3; ++round) {
    const NodeId leader = zone.leader_of(shard).value();
    zone.kill(leader);
    zone.run_for(1s);
    zone.start(leader);
    zone.run_for(4s);
  }
  zone.run_for(20s);
  history::Missed missed;
  for (const history::Snapshot& snapshot : zone.records<history::Snapshot>(shard)) {
    if (snapshot.federate == reserve) missed = snapshot.missed.value_or(history::Missed{});
  }
  EXPECT_EQ(std::tuple(missed.count, missed.first, missed.last), std::tuple(100U, Tag{100ms}, Tag{10s}));
  EXPECT_TRUE(zone.records<history::Dropped>(shard).empty());
  zone.expect_sound();
}

TEST(SeatBeginning, AStartupTickThatAStopCoversComesAtTheNextStart) {
  Zone zone;
  Zone::Caller& caller = zone.caller();
  ASSERT_TRUE(zone.stop_at({2s}));
  const Seat seat = caller.take_seat("AGV-1");
  ASSERT_TRUE(zone.conclude_stop());
  for (NodeId node = 0; node < 3; ++node) zone.kill(node);
  zone.options.resume_at = 6s;
  zone.start_all();
  zone.run_until(7s);
  zone.fail_over();
  EXPECT_EQ(leave(zone, caller, seat, 13s).startups, 1);
  zone.expect_sound();
}

}  // namespace
}  // namespace tw::recovery::zone
