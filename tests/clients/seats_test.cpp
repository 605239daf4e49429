// Seats and pools, on real processes.

#include "clients/seats_fixture.hpp"

namespace tw::test {
namespace {

TEST_F(Seats, EachHolderStartsAfreshAndBillingIsExactAcrossTheLossOfEachNode) {
  launch(3, terminal("", billed));
  Client client = connect();
  std::string signs;
  for (NodeId node = 0; node < 3; ++node) {
    const std::string name = fmt::format("AGV-{}", node);
    Rider rider{client, "near[1]", name};
    EXPECT_EQ(rider.seat.members, (std::vector<std::string>{"moves[C]", "shift[C]"}));
    EXPECT_EQ(to_bytes(rider.move(1)), to_bytes(Statement{1, name}));
    kill_node(node);
    expect_throw<PoolFull>([&] { client.publisher()->take_seat("near[1]", "another"); }, "1 seats are held");
    EXPECT_EQ(to_bytes(rider.move(10)), to_bytes(Statement{11, name}));
    rider.leave();
    signs += "o2 l2 ";
    EXPECT_EQ(to_bytes(statement_after(client, rider.seat.first_tag.time + 1ms)),
              to_bytes(Statement{std::int64_t{11} * (node + 1), signs}));
    run_node(node);
    await_health();
  }
  stop_and_check();
  for (const json& step : records("step"))
    EXPECT_THAT(step.at("federate"), testing::AnyOf("office", "moves[C]", "shift[C]"));
}

TEST_F(Seats, AHolderGetsItsLastMessageHoweverSoonTheNextComes) {
  launch(1, terminal());
  Client client = connect();
  const auto gateway = client.publisher();
  const auto take = [&](int holder) {
    while (true) {
      try {
        return gateway->take_seat("near[1]", fmt::format("AGV-{}", holder));
      } catch (const PoolFull&) {  // NOLINT(bugprone-empty-catch): the last holder's step is yet to run.
      }
    }
  };
  Seat seat = take(0);
  for (int holder = 1; holder <= 20; ++holder) {
    const auto sums = client.subscribe<Charge>({.ports = {"shift.sum"}, .from_start = true, .seat = seat});
    const auto moves = gateway->port<Charge>(seat.name_of("moves"));
    gateway->publish(moves, {holder}, seat.first_tag);
    gateway->sign_off(moves, Sign::left);
    seat = take(holder);
    EXPECT_EQ(sums->next(long_enough).value().as<Charge>().amount, holder);
  }
}

TEST_F(Seats, ASubscriptionBeginsWhereItsSeatWasTakenThoughANodeIsLostMeanwhile) {
  launch(3, terminal());
  Client client = connect();
  Rider rider{client, "near[1]", "AGV-1"};
  rider.move(5);
  const auto first_tag = [&](bool from_start) {
    const auto sums = client.subscribe<Statement>(
        {.ports = {"shift.so_far"}, .from_start = from_start, .seat = rider.seat});
    rider.move(0);
    return sums->next(long_enough).value().tag;
  };
  const Tag first = first_tag(true);
  for (NodeId node = 0; node < 3; ++node) {
    kill_node(node);
    EXPECT_EQ(first_tag(false), first);
    run_node(node);
    await_health();
  }
}

TEST_F(Seats, ARebootedHolderWithANamedSessionGetsNoOldMessages) {
  launch(1, terminal());
  Client client = connect();
  for (const std::int64_t amount : {1, 2}) {
    const auto vehicle = client.publisher({.session = "AGV-1"});
    const Seat seat = vehicle->take_seat("near[1]", "AGV-1");
    const auto echoes = client.subscribe<Charge>({.ports = {"moves.out"}, .seat = seat});
    vehicle->wait_saved(
        vehicle->publish(vehicle->port<Charge>(seat.name_of("moves")), {amount}, seat.first_tag));
    EXPECT_EQ(echoes->next(long_enough).value().as<Charge>().amount, amount);
  }
}

TEST_F(Seats, AHoldersTenuresFollowEachOtherThoughItsSeatsDiffer) {
  launch(1, terminal());
  Client client = connect();
  const auto vehicle = client.publisher();
  Tag last_move;
  for (int shift = 0; shift < 10; ++shift) {
    if (shift % 2 == 0) await_free("near[0]", 2);
    const Seat seat = vehicle->take_seat("near[0]", "AGV");
    EXPECT_GT(seat.first_tag, last_move);
    const auto moves = vehicle->port<Charge>(seat.name_of("moves"));
    last_move = std::max(seat.first_tag, Tag{client.now() + 150ms});
    vehicle->publish(moves, {shift}, last_move);
    vehicle->wait_saved(vehicle->sign_off(moves, Sign::left));
  }
}

TEST_F(Seats, AHoldersSubscriptionResumesToItsEndAfterHandoversAndTheLossOfEachNode) {
  launch(3, terminal());
  Client client = connect();
  Rider first{client, "near[1]", "AGV-1"};
  const SubscriptionOptions sum{.ports = {"shift.sum"}, .seat = first.seat};
  SubscriptionOptions resumed = sum;
  resumed.cursor = client.subscribe<Charge>(sum)->cursor();
  first.move(5);
  first.leave();
  for (const char* name : {"AGV-2", "AGV-1", "AGV-3"}) {
    await_free("near[1]", 1);
    Rider next{client, "near[1]", name};
    next.move(100);
    next.leave();
  }
  for (NodeId node = 0; node < 3; ++node) {
    kill_node(node);
    const auto sums = client.subscribe<Charge>(resumed);
    EXPECT_EQ(sums->next(long_enough).value().as<Charge>().amount, 5);
    expect_throw<ClientError>([&] { sums->next(long_enough); }, "that tenure is over");
    run_node(node);
    await_health();
  }
  resumed.seat.value().holder = "AGV-2";
  expect_throw<ClientError>([&] { client.subscribe<Charge>(resumed); }, "no such tenure");
}

TEST_F(Seats, WhatComesAfterASignOffIsOnRecordOnceAndNeverReachesTheNextHolder) {
  std::string tipped = terminal("maxwait = \"300ms\"", R"(
[ingress.tips]
tags = "client"
[[connect]]
from = "tips"
to = "shift.tips"
[[connect]]
from = "tips"
to = "shift.tips"
after = "1h")");
  tipped.replace(tipped.find("Shift"), 5, "Tipped");
  launch(1, tipped);
  Client client = connect();
  const auto tipper = client.publisher();
  const auto tips = tipper->port<Charge>("tips");
  const Rider first{client, "near[1]", "AGV-1"};
  first.publisher->advance(first.moves, Tag{first.seat.since.time + 10ms});
  first.leave();
  await_free("near[1]", 1);
  tipper->wait_saved(tipper->publish(tips, {100}, first.seat.since));
  Rider next{client, "near[1]", "AGV-2"};
  tipper->wait_saved(tipper->publish(tips, {100}, Tag{first.seat.since.time + 1ms}));
  next.seat.first_tag = std::max(next.seat.first_tag, Tag{client.now() + 20ms});
  EXPECT_EQ(next.move(0).total, 0);
  stop_and_check();

  const auto time_of = [](const json& tag) { return Time{tag.at("time_ns").get<std::int64_t>()}; };
  std::vector<json> tardy = records("tardy");
  std::erase_if(tardy, [](const json& record) { return record.at("sender") != "tips"; });
  const std::vector<json> dropped = records("dropped");
  ASSERT_EQ(tardy.size(), 2U);
  ASSERT_EQ(dropped.size(), 3U);
  EXPECT_EQ(dropped[0].at("input"), nullptr);
  EXPECT_EQ(dropped[0].at("count"), 2);
  for (int tip = 0; tip < 2; ++tip) {
    EXPECT_EQ(time_of(tardy[tip].at("intended")), first.seat.since.time + tip * 1ms);
    EXPECT_EQ(tardy[tip].at("delivered"), dropped[0].at("signed_off"));
    EXPECT_EQ(time_of(dropped[tip + 1].at("first")), first.seat.since.time + tip * 1ms + 1h);
  }
}

TEST_F(Seats, ARebootedHolderGetsItsSeatAgainAndAPastHolderReachesNothing) {
  launch(1, terminal("", billed));
  Client client = connect();
  Rider before{client, "near[1]", "AGV-1"};
  before.move(1);
  Rider after{client, "near[1]", "AGV-1"};
  EXPECT_EQ(after.seat.since, before.seat.since);
  expect_throw<MessageRefused>([&] { before.move(100); }, "another publisher has taken over");
  EXPECT_EQ(after.move(2).total, 3);
  EXPECT_EQ(pool_status("near[1]").at("held").at(0).at("holder"), "AGV-1");

  EXPECT_EQ(output_of({"force-off", "--holder=AGV-1", "--json"}).at(0).at("port"), "moves[C]");
  await_free("near[1]", 1);
  // A gateway's one publisher gets the same seat for another vehicle, and still has the first one's port.
  const Seat next = after.publisher->take_seat("near[1]", "AGV-2");
  after.publisher->publish(after.moves, {100}, next.first_tag);
  expect_throw<MessageRefused>([&] { after.publisher->flush(); }, "is over");
  expect_throw<ClientError>(
      [&] {
        while (const auto got = after.sums->next(long_enough)) EXPECT_LT(got->tag, next.since);
      },
      "another holder");

  const auto stranger = client.publisher();
  stranger->publish(stranger->port<Charge>("moves[C]"), {100}, next.first_tag);
  expect_throw<MessageRefused>([&] { stranger->flush(); }, "is in a seat of near[1]");
  expect_throw<ClientError>([&] { client.publisher()->take_seat("far", "AGV-3"); }, "there is no pool");
  write("lines", R"({"port": "moves", "sign": "left"})");
  EXPECT_EQ(output_of({"publish", "--pool=near[1]", "--holder=AGV-2", "--input=lines"}).size(), 2U);
  EXPECT_EQ(to_bytes(statement_after(client, client.now())), to_bytes(Statement{3, "o2 f2 o2 l2 "}));
  stop_and_check();
}

TEST_F(Seats, AReplayBeginsNoTenureThatItsSessionHasSignedOff) {
  launch(1, terminal());
  Client client = connect();
  std::vector<Seat> first_run;
  // Makes a move in each tenure, and stays in the last.
  const auto run = [&](std::size_t tenures) {
    auto publisher = client.publisher({.session = "monday", .replays = true});
    for (std::size_t each = 0; each < tenures; ++each) {
      const Seat seat = publisher->take_seat("near[0]", "AGV-1");
      if (each == first_run.size()) first_run.push_back(seat);
      EXPECT_EQ(seat.members, first_run[each].members);
      EXPECT_EQ(seat.since, first_run[each].since);
      const auto moves = publisher->port<Charge>(seat.name_of("moves"));
      publisher->publish(moves, {1}, first_run[each].first_tag);
      if (each + 1 < tenures || tenures == 1) publisher->sign_off(moves, Sign::parked);
    }
    publisher->flush();
    EXPECT_TRUE(publisher->replay_confirmed());
  };
  run(1);
  await_free("near[0]", 2);
  run(1);
  EXPECT_EQ(pool_status("near[0]").at("free"), 2);

  // Nor does it take the seat from the holder's next session.
  Rider tuesday{client, "near[0]", "AGV-1"};
  run(1);
  EXPECT_EQ(tuesday.move(5).total, 5);
  tuesday.leave();
  await_free("near[0]", 2);

  run(2);
  kill_node(0);
  run_node(0);
  await_health();
  run(2);
  await_free("near[0]", 1);
  stop_and_check();
}

class LostSeat : public Seats {
 protected:
  /// The first run ends after two of its three moves, and its vehicle is forced off and readmitted.
  LostSeat() {
    launch(1, terminal());
    client_ = connect();
    first_ = run(2);
    lose_seat();
  }

  void lose_seat() {
    EXPECT_EQ(command({"force-off", "--holder=AGV-1"}).exit_code(), 0);
    EXPECT_EQ(command({"readmit", "--holder=AGV-1"}).exit_code(), 0);
    await_free("near[0]", 2);
  }

  Seat run(std::size_t moves) {
    publisher_ = client_.value().publisher({.session = "monday", .replays = true});
    Seat seat = publisher_->take_seat("near[0]", "AGV-1");
    const auto port = publisher_->port<Charge>(seat.name_of("moves"));
    for (std::size_t move = 0; move < moves; ++move) {
      if (move == tags_.size()) tags_.push_back(Tag{seat.first_tag.time + 1us * (1 + move)});
      publisher_->publish(port, {1}, tags_[move]);
    }
    if (moves == 3) publisher_->sign_off(port, Sign::parked);
    publisher_->flush();
    return seat;
  }

  std::size_t moves_saved() {
    const auto moves = client_.value().subscribe<Charge>({.ports = {"moves.out"}, .from_start = true});
    std::size_t count = 0;
    while (moves->next(count < 2 ? long_enough : 1s)) ++count;
    return count;
  }

  std::optional<Client> client_;
  std::unique_ptr<Publisher> publisher_;
  std::vector<Tag> tags_;
  Seat first_;
};

TEST_F(LostSeat, ARerunGoesOnInItAndParks) {
  kill_node(0);
  run_node(0);
  const Seat second = run(3);
  EXPECT_EQ(second.members, first_.members);
  EXPECT_GT(second.since, first_.since);
  await_free("near[0]", 2);
  EXPECT_EQ(run(3).since, second.since);
  EXPECT_EQ(pool_status("near[0]").at("free"), 2);
  EXPECT_EQ(moves_saved(), 3U);
  stop_and_check();
}

TEST_F(LostSeat, ARerunSignsNothingOnWhileAnotherHolderHasIt) {
  const Rider elsewhere{client_.value(), "near[0]", "AGV-2"};
  const Rider other{client_.value(), "near[0]", "AGV-3"};
  ASSERT_EQ(other.seat.members, first_.members);
  elsewhere.leave();
  await_free("near[0]", 1);
  expect_throw<MessageRefused>([&] { run(3); }, "in a session of another name");
  EXPECT_EQ(pool_status("near[0]").at("free"), 1);
  EXPECT_EQ(moves_saved(), 2U);
}

TEST_F(LostSeat, ThePublisherThatLostItMayTakeAnyOther) {
  const Seat next = publisher_->take_seat("near[0]", "AGV-1");
  EXPECT_NE(next.members, first_.members);
  EXPECT_EQ(pool_status("near[0]").at("free"), 1);
}

TEST_F(Seats, ASilentHolderIsSoonNotWaitedForAndThenExpires) {
  launch(1, terminal("maxwait = \"auto\"", R"(expire_after = "1s"
[budget.decide]
federates = "shift"
within = "600ms")"));
  Client client = connect();
  const Rider rider{client, "near[1]", "AGV-1"};
  await_free("near[1]", 1);
  rider.publisher->advance(rider.moves, Tag{client.now()});
  expect_throw<MessageRefused>([&] { rider.publisher->flush(); }, "expired");
  stop_and_check();
  expect_a_dropped_wait();
}

TEST_F(Seats, AZoneSoonStopsWaitingForASilentSeatsFederateThatHasNoTimer) {
  launch(1, R"(
[ingress.moves]
tags = "client"
count = 1
[federate.passer]
type = "Passer"
count = 1
[federate.zone]
type = "Clerk"
maxwait = "auto"
[[connect]]
from = "moves"
to = "passer.charge"
[[connect]]
from = "passer"
to = "zone.charge"
[pool.near]
federates = ["moves", "passer"]
expire_after = "1s"
[budget.decide]
federates = "zone"
within = "600ms")");
  Client client = connect();
  client.publisher()->take_seat("near", "AGV-1");
  await_free("near", 1);
  stop_and_check();
  expect_a_dropped_wait();
}

TEST_F(Seats, AChangeKeepsAHeldSeatAndRemovesOnlyAVacantOne) {
  launch(1, terminal());
  {
    Client client = connect();
    Rider{client, "near[0]", "AGV-0"}.move(5);
    Rider{client, "near[1]", "AGV-1"}.move(7);
  }
  stop_and_check();
  const auto change_to = [&](const std::string& federation) -> Program& {
    write("next.toml", fmt::format("name = \"books\"\nmodule = \"{}\"\n{}", module_, federation));
    return command({"change", "next.toml"});
  };
  Program& refused = change_to(terminal("", "", 2));
  EXPECT_EQ(refused.exit_code(), 2);
  EXPECT_THAT(refused.out() + refused.err(), HasSubstr("AGV-1 has the seat of moves[C]"));

  run_all();
  EXPECT_EQ(command({"force-off", "--holder=AGV-1"}).exit_code(), 0);
  await_free("near[1]", 1);
  stop_and_check();
  Program& change = change_to(terminal("", "", 2));
  ASSERT_EQ(change.exit_code(), 0) << change.out() << change.err();
  std::filesystem::rename(folder_ / "next.toml", folder_ / "books.toml");
  run_all();
  Client client = connect();
  Rider rider{client, "near[0]", "AGV-0"};
  EXPECT_EQ(to_bytes(rider.move(1)), to_bytes(Statement{6, "AGV-0"}));
  rider.leave();
  stop_and_check();
}

TEST_F(Seats, AChangeKeepsABookingInVacantSeatsAndGivesItToNewOnes) {
  const auto tipped = [](int seats) {
    std::string file = terminal("", R"(
[ingress.tips]
tags = "client"
[[connect]]
from = "tips"
to = "shift.tips")",
                                seats);
    return file.replace(file.find("Shift"), 5, "Tipped");
  };
  launch(1, tipped(3));
  {
    Client client = connect();
    const auto tipper = client.publisher();
    tipper->wait_saved(tipper->publish(tipper->port<Charge>("tips"), {100}, Tag{client.now() + 9min}));
  }
  for (const auto& [seats, kept] : {std::pair{2, 2}, {3, 2}, {3, 3}}) {
    stop_and_check();
    write("books.toml",
          fmt::format("name = \"books\"\nmodule = \"{}\"\n{}", module_,
                      tipped(seats) + (kept == 3 ? "\n[subscriber.other]\nfrom = 'tips.out'\n" : "")));
    Program& change = command({"change", "books.toml"});
    ASSERT_EQ(change.exit_code(), 0) << change.out() << change.err();
    EXPECT_THAT(change.out(), HasSubstr(fmt::format(" {} messages for federates", kept)));
    run_all();
  }
  Client client = connect();
  const Rider rider{client, "near[1]", "AGV-1"};
  EXPECT_LT(rider.seat.since.time, 9min);
  rider.leave();
  stop_and_check();
}

TEST_F(Seats, TheFileIsRefusedWhereATenureCouldNotBeWhole) {
  EXPECT_THAT(problems_of(terminal("", "expire_after = \"1min\"" + std::string{billed})),
              HasSubstr("office is complete"));
  EXPECT_THAT(problems_of(terminal("copies = 1")), HasSubstr("lives in one shard"));
  EXPECT_THAT(problems_of(terminal("", "[pool.far]\nfederates = [\"shift\"]")),
              HasSubstr("needs an ingress port"));
  EXPECT_THAT(problems_of(terminal("", "[pool.far]\nfederates = [\"moves\"]")),
              HasSubstr("can be in only one"));
  std::string delayed = terminal();
  delayed.insert(delayed.find("to = \"shift.charge\""), "after = \"1ms\"\n");
  EXPECT_THAT(problems_of(delayed), HasSubstr("may have no delay"));
}

TEST_F(Seats, OneCertificateLetsAVehicleHoldASeatAndNothingElse) {
  create(1, terminal());
  ASSERT_EQ(command({"certify"}).exit_code(), 0);
  ASSERT_EQ(command({"certify", "--client=AGV-1", "--pool=near[0]"}).exit_code(), 0);
  run_all();
  Client client{addresses_, {.timeout = long_enough, .identity = folder_ / "keys/client-AGV-1.pem"}};
  Rider rider{client, "near[0]", "AGV-1"};
  EXPECT_EQ(rider.move(4).total, 4);
  expect_throw<ClientError>([&] { client.publisher()->take_seat("near[1]", "AGV-1"); },
                            "may not hold a seat of that pool");
  expect_throw<ClientError>([&] { client.publisher()->take_seat("near[0]", "AGV-2"); },
                            "not under that name");
  expect_throw<ClientError>([&] { client.subscribe<Statement>({.ports = {"shift[B].so_far"}}); },
                            "may not subscribe");
  Seat widened = rider.seat;
  widened.members = {"shift[B]"};
  expect_throw<ClientError>(
      [&] { client.subscribe<Statement>({.ports = {"shift.so_far"}, .seat = widened}); }, "another holder");
}

}  // namespace
}  // namespace tw::test
