// A sign-off is never refused, and the last step follows all that the holder had saved.

#include "base/overloaded.hpp"
#include "order/settings.hpp"
#include "recovery/zone.hpp"

namespace tw::recovery::zone {
namespace {

/// The tally has timed the holder out by the time that it has so many moves to send.
Seat fall_behind(Zone& zone, Zone::Caller& caller, int moves) {
  Seat seat = caller.take_seat("AGV-1");
  zone.run_for(2s);
  for (int move = 0; move < moves; ++move) caller.move(seat, seat.first_tag.time + move * 1us);
  return seat;
}

void release(Zone& zone, const std::string& federate) {
  Filter::throws = Tally::throws = false;
  ASSERT_TRUE(zone.ask(zone.shard(), protocol::Release{zone.find(federate).federate}));
  zone.run_for(2s);
}

/// The tally books one move, and makes its last step while the filter holds 20 more.
Seat leave_moves_in_quarantine(Zone& zone, Zone::Caller& vehicle) {
  Seat seat = vehicle.take_seat("AGV-1");
  vehicle.move(seat, seat.first_tag.time);
  vehicle.send();
  zone.run_for(1s);
  Filter::throws = true;
  for (int move = 0; move < 20; ++move) vehicle.move(seat, zone.now() + move * 1us);
  vehicle.sign_off(seat);
  vehicle.send();
  zone.run_for(2s);
  EXPECT_EQ(Tally::bills.at("AGV-1").moves, 1);
  return seat;
}

std::size_t corrections(Zone& zone) { return zone.records<history::Stamp>(zone.shard()).size(); }

TEST(SeatEnding, MovesThatAreTardyOnlyAfterTheSignOffAreBookedBeforeTheLastStep) {
  for (const bool is_forced : {false, true}) {
    Zone zone;
    Zone::Caller& vehicle = zone.caller();
    const Seat seat = fall_behind(zone, vehicle, 1500);
    zone.set_lag(seat.name_of("filter"), 2100ms);
    if (!is_forced) vehicle.sign_off(seat);
    vehicle.send();
    ASSERT_EQ(vehicle.saved, vehicle.items.size());
    if (is_forced) zone.ask(zone.shard(), protocol::ForceOff{.holder = "AGV-1"});
    zone.run_for(4s);
    EXPECT_EQ(Tally::bills.at("AGV-1").moves, 1500);
    EXPECT_TRUE(zone.records<history::Dropped>(zone.shard()).empty());
    zone.expect_sound();
  }
}

/// Gives the federate the module 2 from about 200 ms on.
void rebind(Zone& zone, const std::string& federate) {
  zone.ship({2, catalog_of<Filter, Tally, Picture, Office, Counter>()});
  const auto opened = zone.ask(zone.decider(), protocol::ProposeSettings{1, 0, 200ms}).value();
  const auto& proposed = std::get<protocol::Proposed>(opened);
  const Placement place = zone.find(federate);
  const FederateSpec& spec = zone.plan().shards[place.shard].federates[place.federate];
  const history::Stretch stretch{1, proposed.from, forever, history::Binding{2}};
  const Bytes part =
      order::pack_settings({{place.federate, 1, spec.maxwait, spec.latest_start, 0, {stretch}}});
  const history::Edition edition{1, 1, {{place.shard, part}}, order::shared_settings_of(zone.plan())};
  zone.ask(zone.decider(), protocol::DecideSettings{proposed.proposal, edition});
  zone.ask(place.shard, protocol::GetSettings{1});
}

TEST(SeatEnding, ALastStepFromBeforeAReleaseHasTheEarlierCodeThoughItsInputsArePastThat) {
  Zone zone{{.pool = R"(
[federate.tally.timers.tick]
period = "1h"
[ingress.bell]
[federate.idler]
type = "Filter"
count = 2
[federate.picture]
type = "Picture"
complete = true
[[connect]]
from = "bell"
to = "idler.move"
[[connect]]
from = "filter.passed"
to = "picture.moves"
)",
             .banks = R"("idler")",
             .horn = R"(tags = "client")"}};
  Zone::Caller& vehicle = zone.caller();
  const Seat seat = vehicle.take_seat("AGV-1");
  rebind(zone, seat.name_of("idler"));
  zone.run_for(25s);
  const history::Rebind release = zone.records<history::Rebind>(zone.shard()).back();
  ASSERT_EQ(release.binding.module, 2U);
  vehicle.sign_off(seat);
  vehicle.send();
  ASSERT_LT(zone.records<history::Tenure>(zone.shard()).back().last.time, release.from);
  zone.run_for(1s);
  CodeId module = unknown_code;
  std::vector<CodeId> steps;
  for (const storage::Entry& entry : zone.history(zone.shard())) {
    history::scan_batch(*entry.payload, Overloaded{[&](const history::Switch& note) {
                                                     if (note.federate == release.federate)
                                                       module = note.binding.module;
                                                   },
                                                   [&](const history::Step& step) {
                                                     if (step.federate == release.federate)
                                                       steps.push_back(module);
                                                   }});
  }
  EXPECT_EQ(steps, std::vector{sim::first_module});
}

TEST(SeatEnding, AQuarantinedSeatHoldsUpNoOtherOfItsGatewayAndLosesNothing) {
  Zone zone;
  Tally::throws = true;
  Zone::Caller& gateway = zone.caller();
  const Seat other = gateway.take_seat("AGV-2");
  const Seat seat = fall_behind(zone, gateway, 20);
  gateway.send();
  ASSERT_EQ(zone.records<history::Quarantine>(zone.shard()).size(), 1U);
  gateway.sign_off(seat);
  gateway.advance(other, zone.now());
  gateway.send();
  EXPECT_EQ(gateway.saved, gateway.items.size());

  zone.fail_over();
  EXPECT_TRUE(zone.caller().ask_for_seat("AGV-3").is_full);
  release(zone, seat.name_of("tally"));
  EXPECT_EQ(Tally::bills["AGV-1"].moves, 20);
  EXPECT_TRUE(zone.caller().ask_for_seat("AGV-3").seat);
  zone.expect_sound();
}

TEST(SeatEnding, TheLastStepKeepsItsMaxwaitThoughItsSenderIsInQuarantine) {
  Zone zone;
  Filter::throws = true;
  Zone::Caller& vehicle = zone.caller();
  const Seat seat = fall_behind(zone, vehicle, 20);
  vehicle.sign_off(seat);
  vehicle.send();
  zone.run_for(300ms);
  EXPECT_TRUE(Tally::bills.contains("AGV-1"));
  release(zone, seat.name_of("filter"));
  EXPECT_EQ(zone.records<history::Tardy>(zone.shard()).size(), 20U);
  zone.expect_sound();
}

TEST(SeatEnding, MovesThatComeAfterTheLastStepAreCorrectedWithTheirHoldersState) {
  for (const bool fails_over : {false, true}) {
    Zone zone{{.seats = 1}};
    const Seat seat = leave_moves_in_quarantine(zone, zone.caller());
    if (fails_over) zone.fail_over();
    EXPECT_TRUE(zone.caller().ask_for_seat("AGV-2").is_full);
    release(zone, seat.name_of("filter"));
    EXPECT_EQ(Tally::corrected_moves, 21);
    EXPECT_EQ(corrections(zone), 20U);
    EXPECT_EQ(Tally::bills.at("AGV-1").startups, 1);

    Zone::Caller& next = zone.caller();
    next.sign_off(next.take_seat("AGV-2"));
    next.send();
    zone.run_for(1s);
    EXPECT_EQ(Tally::bills.at("AGV-2").moves, 0);
    zone.expect_sound();
  }
}

TEST(SeatEnding, AnEpilogueOutlastsAQuarantineAndAFailover) {
  Zone zone{{.seats = 1}};
  const Seat seat = leave_moves_in_quarantine(zone, zone.caller());
  Filter::throws = false;
  Tally::throws = true;
  ASSERT_TRUE(zone.ask(zone.shard(), protocol::Release{zone.find(seat.name_of("filter")).federate}));
  zone.run_for(2s);
  zone.fail_over();
  EXPECT_TRUE(zone.caller().ask_for_seat("AGV-2").is_full);
  release(zone, seat.name_of("tally"));
  EXPECT_EQ(Tally::corrected_moves, 21);
  EXPECT_EQ(corrections(zone), 20U);
  EXPECT_TRUE(zone.caller().ask_for_seat("AGV-2").seat);
  zone.expect_sound();
}

TEST(SeatEnding, AnEpilogueKeepsWhatIsBookedForTheNextHolder) {
  for (const bool fails_over : {false, true}) {
    Zone zone{{.seats = 1, .fees = R"(after = "30s")"}};
    Zone::Caller& office = zone.caller("fees");
    office.book(1, zone.now());  // Before the first holder's last step, so it is dropped.
    office.send();
    const Seat seat = leave_moves_in_quarantine(zone, zone.caller());
    const Time booked = zone.now();
    office.book(20, booked);
    office.send();
    release(zone, seat.name_of("filter"));
    ASSERT_EQ(corrections(zone), 20U);
    office.book(300, booked + 1ms);  // It is from before the epilogue too, but comes after it.
    office.send();
    if (fails_over) zone.fail_over();

    Zone::Caller& next = zone.caller();
    const Seat again = next.take_seat("AGV-2");
    if (fails_over) zone.fail_over();
    zone.run_until(booked + 31s);
    next.advance(again, zone.now());
    next.sign_off(again);
    next.send();
    zone.run_for(1s);
    EXPECT_EQ(Tally::bills.at("AGV-2").fees, 320);
    zone.expect_sound();
  }
}

TEST(SeatEnding, SoDoesASecondEpilogue) {
  for (const bool fails_over : {false, true}) {
    Zone zone{{.seats = 1,
               .pool = R"([federate.total]
                          type = "Tally"
                          count = 1
                          maxwait = "400ms"
                          optional = ["fee", "presence"]
                          [[connect]]
                          from = "tally.corrected"
                          to = "total.move")",
               .fees = R"(after = "30s")",
               .banks = R"("total")"}};
    Zone::Caller& office = zone.caller("fees");
    const Seat seat = leave_moves_in_quarantine(zone, zone.caller());
    const Time booked = zone.now();
    office.book(20, booked);
    office.send();
    Filter::throws = false;
    Tally::throws = true;  // So `total` ends the first epilogue without the corrections.
    ASSERT_TRUE(zone.ask(zone.shard(), protocol::Release{zone.find(seat.name_of("filter")).federate}));
    zone.run_for(2s);
    if (fails_over) zone.fail_over();
    release(zone, seat.name_of("tally"));
    std::set<Tag> epilogues;
    for (const history::Tenure& tenure : zone.records<history::Tenure>(zone.shard())) {
      if (tenure.is_epilogue) epilogues.insert(tenure.first);
    }
    ASSERT_EQ(epilogues.size(), 2U);
    office.book(300, booked + 1ms);
    office.send();
    if (fails_over) zone.fail_over();

    Zone::Caller& next = zone.caller();
    const Seat again = next.take_seat("AGV-2");
    if (fails_over) zone.fail_over();
    zone.run_until(booked + 31s);
    next.advance(again, zone.now());
    next.sign_off(again);
    next.send();
    zone.run_for(1s);
    EXPECT_EQ(Tally::bills.at("AGV-2").fees, 320);
    EXPECT_TRUE(zone.records<history::Dropped>(zone.shard()).empty());
    zone.expect_sound();
  }
}

TEST(SeatEnding, WhatWasDueInTheVacancyBeforeAnEpilogueIsNotTardy) {
  for (const bool is_taken_again : {false, true}) {
    Zone zone{{.seats = 1}};
    const Seat seat = leave_moves_in_quarantine(zone, zone.caller());
    const Time vacant = zone.now();
    release(zone, seat.name_of("filter"));
    if (is_taken_again) zone.caller().take_seat("AGV-2");
    const std::size_t tardy = zone.records<history::Tardy>(zone.shard()).size();
    Zone::Caller& office = zone.caller("fees");
    office.book(1, vacant);
    office.send();
    zone.run_for(1s);
    ASSERT_EQ(office.saved, 1U);
    EXPECT_EQ(zone.records<history::Tardy>(zone.shard()).size(), tardy);
    zone.expect_sound();
  }
}

TEST(SeatEnding, ACorrectionGoesThroughALaterStageOfTheSeat) {
  Zone zone{{.seats = 1,
             .pool = R"([federate.picture]
                        type = "Picture"
                        count = 1
                        [[connect]]
                        from = "tally.corrected"
                        to = "picture.moves")",
             .banks = R"("picture")"}};
  const Seat seat = leave_moves_in_quarantine(zone, zone.caller());
  release(zone, seat.name_of("filter"));
  std::uint32_t taken = 0;
  for (const history::Step& step : zone.records<history::Step>(zone.shard()))
    taken += step.federate == zone.find("picture[0]").federate ? step.consumed : 0;
  EXPECT_EQ(taken, 20U);
  zone.expect_sound();
}

}  // namespace
}  // namespace tw::recovery::zone
