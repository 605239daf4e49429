// What an operator sees of a fleet and does to it, on real processes.

#include "clients/fixture.hpp"

namespace tw::test {
namespace {

constexpr std::string_view zones_apart = R"(
[ingress.moves]
tags = "client"
rows = [{ seat = "A", zone = 0 }, { seat = "B", zone = 1 }]
key = "seat"
pin = { column = "zone" }
[federate.shift]
type = "Shift"
rows = [{ seat = "A", zone = 0 }, { seat = "B", zone = 1 }]
key = "seat"
pin = { column = "zone" }
maxwait = "5ms"
[[connect]]
from = "moves"
to = "shift.charge"
[[connect]]
from = "moves.presence"
to = "shift.presence"
[pool.near]
federates = ["moves", "shift"]
by = { column = "zone" }
)";

class Fleet : public BooksTest {
 protected:
  json vehicle(const std::string& name) {
    return output_of({"fleet", name, "--json", "--timeout=90s"}).at(0).at("vehicles").at(0);
  }
};

TEST_F(Fleet, ListsAVehicleAsItDrivesFallsSilentAndParks) {
  launch(3, zones_apart);
  EXPECT_EQ(command({"fleet", "AGV-1"}).exit_code(), 1);
  Client client = connect();
  const auto publisher = client.publisher();
  const Seat seat = publisher->take_seat("near[0]", "AGV-1");
  publisher->take_seat("near[1]", "AGV-1");
  const auto ports = publisher->ports<Charge>("moves");
  const auto commands = client.subscribe<Statement>({.ports = {"shift.so_far"}, .seat = seat});
  ASSERT_TRUE(commands->next(long_enough));
  json told;
  await("a connected vehicle", [&] {
    for (const RawPort& port : ports) publisher->wait_saved(publisher->advance(port, Tag{client.now()}));
    told = vehicle("AGV-*");
    return told.at("state") == "connected";
  });
  EXPECT_EQ(told.at("seats"), json::parse(R"([{"pool": "near[0]", "seat": "moves[A]", "state": "connected"},
                                              {"pool": "near[1]", "seat": "moves[B]", "state": "connected"}])"));
  Program& release = start({"--version"});
  ASSERT_EQ(release.exit_code(), 0);
  EXPECT_EQ(told.at("version").get<std::string>() + "\n", release.out());
  EXPECT_EQ(told.at("protocol"), 7);
  EXPECT_TRUE(told.at("clock_ahead_ns").is_number());
  EXPECT_GT(told.at("command_age_ns"), 0);
  EXPECT_LE(told.at("command_age_ns"), (client.now() - seat.since.time).count());

  await("its silence", [&] { return vehicle("AGV-1").at("state") == "silent"; });
  publisher->sign_off(ports[0], Sign::left);
  publisher->sign_off(ports[1], Sign::parked);
  publisher->flush();
  await("its seat to change hands", [&] {
    return !testing::Value([&] { publisher->take_seat("near[1]", "AGV-2"); }, testing::Throws<PoolFull>());
  });
  EXPECT_EQ(vehicle("AGV-1").at("state"), "parked");

  kill_node(0);
  const json partly = output_of({"fleet", "AGV-9", "--json", "--timeout=1s"}, 2).at(0);
  EXPECT_THAT(partly.at("unanswered_shards"), testing::Not(testing::IsEmpty()));
}

TEST_F(Fleet, AHolderThatIsForcedOffIsBarredFromEveryPoolUntilItIsReadmitted) {
  launch(3, zones_apart);
  const auto take = [&](const char* pool) { connect().publisher()->take_seat(pool, "AGV-1"); };
  EXPECT_EQ(command({"force-off", "--holder=AGV-1"}).exit_code(), 1);
  take("near[0]");
  EXPECT_EQ(command({"force-off", "moves[A]"}).exit_code(), 0);
  for (NodeId node = 0; node < 3; ++node) kill_node(node);
  run_all();
  for (const char* pool : {"near[0]", "near[1]"}) expect_throw<ClientError>([&] { take(pool); }, "readmit");
  EXPECT_EQ(vehicle("AGV-1").at("state"), "forced_off");
  EXPECT_EQ(command({"readmit", "moves[A]"}).exit_code(), 1);
  EXPECT_EQ(command({"readmit", "--holder=AGV-1"}).exit_code(), 0);
  for (const char* pool : {"near[0]", "near[1]"}) take(pool);
}

TEST_F(Fleet, AForceOffThatSucceedsBarsAHolderWhoIsBetweenSeats) {
  launch(3, zones_apart);
  const auto take = [&](const char* pool) { connect().publisher()->take_seat(pool, "AGV-1"); };
  const auto expect_bar = [&] {
    EXPECT_EQ(command({"force-off", "--holder=AGV-1"}).exit_code(), 0);
    for (const char* pool : {"near[0]", "near[1]"}) expect_throw<ClientError>([&] { take(pool); }, "readmit");
    EXPECT_EQ(command({"readmit", "--holder=AGV-1"}).exit_code(), 0);
  };
  take("near[0]");
  expect_bar();
  // The seat still has the tenure that was forced to end, but nobody sits there.
  EXPECT_EQ(command({"force-off", "moves[A]"}).exit_code(), 1);
  expect_bar();

  Client client = connect();
  const auto publisher = client.publisher();
  publisher->take_seat("near[1]", "AGV-1");
  publisher->sign_off(publisher->ports<Charge>("moves[B]").at(0));
  publisher->flush();
  ASSERT_EQ(vehicle("AGV-1").at("state"), "parked");
  expect_bar();
}

TEST_F(Fleet, AForceOffDoesNotReportOneThatAReadmissionHasEnded) {
  launch(3, zones_apart);
  connect().publisher()->take_seat("near[0]", "AGV-1");
  const auto force_off = [&] { return output_of({"force-off", "--holder=AGV-1", "--json"}); };
  const std::vector<json> forced = force_off();
  ASSERT_EQ(forced.size(), 1U);
  EXPECT_EQ(force_off(), forced);
  ASSERT_EQ(command({"readmit", "--holder=AGV-1"}).exit_code(), 0);
  EXPECT_THAT(force_off(), testing::IsEmpty());
  EXPECT_EQ(vehicle("AGV-1").at("state"), "forced_off");
}

TEST_F(Fleet, ListsAHolderWhoIsBarredAfterItHasSignedOff) {
  launch(3, zones_apart);
  Client client = connect();
  for (const auto& [pool, holder, why] :
       {std::tuple{"near[0]", "AGV-1", Sign::parked}, {"near[1]", "AGV-2", Sign::left}}) {
    const auto publisher = client.publisher();
    publisher->sign_off(publisher->port<Charge>(publisher->take_seat(pool, holder).name_of("moves")), why);
    publisher->flush();
    ASSERT_EQ(command({"force-off", "--holder", holder}).exit_code(), 0);
    EXPECT_EQ(vehicle(holder).at("state"), "forced_off");
  }
}

TEST_F(Fleet, OneCommandCertifiesAListAndNeverBringsBackAWithdrawnOne) {
  write_cluster(1);
  const auto certify = [&](std::string_view list) -> Program& {
    write("fleet.txt", list);
    Program& program = command({"certify", "--clients=fleet.txt", "--publish=gate", "--session={}-*"});
    program.exit_code();
    return program;
  };
  EXPECT_THAT(certify("AGV-1\nAGV 2\n").err(), HasSubstr("fleet.txt:2"));
  EXPECT_FALSE(std::filesystem::exists(folder_ / "keys/client-AGV-1.pem"));
  EXPECT_THAT(certify("# Carriers\r\nAGV-1\r\n\r\nAGV-2\r\n").out(), HasSubstr("client-AGV-2.pem"));
  EXPECT_EQ(certify("AGV-1\nAGV-2\nAGV-3").out(), "keys/client-AGV-3.pem\n");
  EXPECT_EQ(command({"certify", "--withdraw=client-AGV-2"}).exit_code(), 0);
  EXPECT_THAT(certify("AGV-1\nAGV-2\n").err(), HasSubstr("client-AGV-2 has been withdrawn"));

  write("books.toml", fmt::format("module = \"{}\"\n{}", module_, two_ledgers));
  ASSERT_EQ(command({"init", "books.toml"}).exit_code(), 0);
  nodes_.resize(1);
  run_all();
  Client client{addresses_, {.timeout = long_enough, .identity = folder_ / "keys/client-AGV-3.pem"}};
  charge(*client.publisher({.session = "AGV-3-monday"}), 1, 1);
  expect_throw<ClientError>([&] { charge(*client.publisher({.session = "AGV-1-monday"}), 2, 2); }, "may not");
}

}  // namespace
}  // namespace tw::test
