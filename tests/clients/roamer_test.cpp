#include <fcntl.h>

#include <future>

#include "clients/seats_fixture.hpp"
#include "os/priority.hpp"
#include "tagwarden/client_roamer.hpp"

namespace tw::test {
namespace {

using PoolNames = std::vector<std::string>;

/// Its commands are the sums of what each seat was sent, and the larger is the stricter.
struct Wanderer {
  explicit Wanderer(const Client& its, Duration deadline = 1s)
      : client(its),
        roamer(
            client,
            {.holder = "AGV-1",
             .commands = "shift.so_far",
             .schedule = {10ms, deadline},
             .fail_safe =
                 [this] {
                   ++stops;
                   obeyed = stopped;
                 },
             .has_own_watchdog = true,
             .on_trouble = [this](const std::string& told) { trouble = told; },
             .on_command =
                 [this](const std::string& pool, const Received& command, bool is_fresh) {
                   oldest = std::max(oldest, client.now() - command.tag.time);
                   fresh[pool] += is_fresh ? 1 : 0;
                 }},
            [](const Statement& one, const Statement& other) {
              return one.total < other.total ? other : one;
            },
            [this](const Statement& command) { obeyed = command.total; }) {}

  void send(std::int64_t amount) {
    const Tag tag = next;
    roamer.publish(moves, {amount}, tag, next = Tag{std::max(tag.time + 1ns, client.now() + 150ms)});
  }

  template <class Done>
  [[nodiscard]] bool drive_until(Done done) {
    for (const Duration end = boot_time() + long_enough; boot_time() < end;
         std::this_thread::sleep_for(5ms)) {
      send(0);
      roamer.poll();
      if (done()) return true;
    }
    return false;
  }
  [[nodiscard]] bool enter(const std::string& pool) {
    return drive_until([&] { return roamer.counts(pool); });
  }
  [[nodiscard]] bool comes_to_obey(std::int64_t total) {
    return drive_until([&] { return obeyed == total; });
  }
  [[nodiscard]] bool hears_more_from(const std::string& pool) {
    return drive_until([&, before = fresh[pool]] { return fresh[pool] > before + 5; });
  }

  /// Sends 1 again and again while `event` runs, and returns how many were not dropped.
  std::int64_t count_through(const std::function<void()>& event) {
    std::future<void> running = std::async(std::launch::async, event);
    std::int64_t taken = 0;
    for (; running.wait_for(5ms) != std::future_status::ready; roamer.poll()) {
      const std::uint64_t before = roamer.dropped();
      send(1);
      taken += roamer.dropped() == before ? 1 : 0;
    }
    running.get();
    return taken;
  }

  static constexpr std::int64_t stopped = -1;

  Client client;
  std::atomic<std::int64_t> obeyed = 0;
  std::atomic<int> stops = 0;
  Duration oldest{};  // Of the commands, as they came.
  std::string trouble;
  std::map<std::string, int> fresh;
  Tag next;
  Roamer<Statement> roamer;
  RoamingPort<Charge> moves = roamer.port<Charge>("moves");
};

class Roaming : public Seats {};

TEST_F(Roaming, AVehicleOnABorderFeedsBothZonesAndObeysTheStricter) {
  launch(1, terminal());
  Wanderer vehicle{connect()};
  ASSERT_TRUE(vehicle.comes_to_obey(Wanderer::stopped));
  vehicle.roamer.stay_in(PoolNames{"near[0]"});
  ASSERT_TRUE(vehicle.enter("near[0]"));
  vehicle.send(5);
  ASSERT_TRUE(vehicle.comes_to_obey(5));

  vehicle.roamer.stay_in(PoolNames{"near[0]", "near[1]"});
  EXPECT_FALSE(vehicle.roamer.counts("near[1]"));
  ASSERT_TRUE(vehicle.enter("near[1]"));
  vehicle.send(2);
  ASSERT_TRUE(vehicle.comes_to_obey(7));
  ASSERT_TRUE(vehicle.drive_until([&, before = vehicle.fresh["near[1]"]] {
    EXPECT_NE(vehicle.obeyed, 2);
    return vehicle.fresh["near[1]"] > before + 20;
  }));
  vehicle.roamer.stay_in(PoolNames{"near[1]"});
  ASSERT_TRUE(vehicle.comes_to_obey(2));

  vehicle.roamer.stay_in({}, Sign::parked);
  ASSERT_TRUE(vehicle.drive_until(
      [&] { return vehicle.roamer.is_signed_off() && vehicle.obeyed == Wanderer::stopped; }));
  EXPECT_EQ(vehicle.trouble, "");
  stop_and_check();
  std::string signs;
  for (const json& tenure : records("tenure")) {
    if (tenure.at("federate").get<std::string>().starts_with("moves"))
      signs += tenure.at("sign").get<std::string>() + ' ';
  }
  EXPECT_EQ(signs, "on on left parked ");
}

TEST_F(Roaming, AVehicleStandsWhileOneSeatThatCountsIsLostAndStaysOutOfAFullZone) {
  launch(1, terminal());
  Client client = connect();
  Wanderer vehicle{client};
  vehicle.roamer.stay_in(PoolNames{"near[0]", "near[1]"});
  ASSERT_TRUE(vehicle.enter("near[0]") && vehicle.enter("near[1]"));
  ASSERT_EQ(command({"force-off", "moves[C]"}).exit_code(), 0);
  await_free("near[1]", 1);
  const Rider other{client, "near[1]", "AGV-2"};
  ASSERT_EQ(command({"readmit", "--holder=AGV-1"}).exit_code(), 0);
  const Duration lapsed = boot_time() + 2s;
  ASSERT_TRUE(vehicle.drive_until(
      [&] { return boot_time() > lapsed && vehicle.trouble.find("is full") != std::string::npos; }));
  ASSERT_TRUE(vehicle.hears_more_from("near[0]"));
  EXPECT_EQ(vehicle.obeyed, Wanderer::stopped);
  EXPECT_GT(vehicle.roamer.dropped(), 0U);

  // Once it has backed out, that zone is only one that it may not enter.
  vehicle.roamer.stay_in(PoolNames{"near[0]"});
  vehicle.roamer.stay_in(PoolNames{"near[0]", "near[1]"});
  ASSERT_TRUE(vehicle.comes_to_obey(0));
  EXPECT_FALSE(vehicle.roamer.counts("near[1]"));
  other.leave();
  EXPECT_TRUE(vehicle.enter("near[1]"));

  ASSERT_TRUE(vehicle.roamer.stop(long_enough));
  int polls = 0;
  ASSERT_TRUE(vehicle.drive_until([&] { return ++polls == 20; }));
  EXPECT_EQ(vehicle.obeyed, Wanderer::stopped);
}

TEST_F(Roaming, ItIsSignedOffOnlyOnceItsSeatIsGoneThoughItsLastReadingIsRefused) {
  launch(1, terminal());
  Wanderer vehicle{connect()};
  vehicle.roamer.stay_in(PoolNames{"near[1]"});
  ASSERT_TRUE(vehicle.enter("near[1]"));
  const Tag too_far{vehicle.client.now() + 1h};
  vehicle.roamer.publish(vehicle.moves, {1}, too_far, too_far.next());
  vehicle.roamer.stay_in({}, Sign::parked);
  vehicle.roamer.poll();
  ASSERT_TRUE(vehicle.drive_until([&] { return vehicle.roamer.is_signed_off(); }));
  EXPECT_THAT(output_of({"fleet", "--json"}).at(0).dump(), HasSubstr(R"("state":"parked")"));
}

TEST_F(Roaming, ItKeepsItsSeatAndEachReadingThroughTheDeathOfEveryNodeInTurn) {
  launch(3, terminal(R"(maxwait = "forever")"));
  Wanderer vehicle{connect()};
  vehicle.roamer.stay_in(PoolNames{"near[1]"});
  ASSERT_TRUE(vehicle.enter("near[1]"));
  std::int64_t total = 0;
  for (NodeId node = 0; node < 3; ++node) {
    total += vehicle.count_through([&] {
      kill_node(node);
      run_node(node);
      await("every copy", [&] { return command({"status", "--copies"}).exit_code() == 0; });
    });
    ASSERT_TRUE(vehicle.comes_to_obey(total));
  }
  EXPECT_EQ(vehicle.trouble, "");
}

TEST_F(Roaming, ItKeepsItsSeatAndEachReadingThroughAChangeThatRenumbersItsPorts) {
  const std::string patient = R"(maxwait = "forever")";
  launch(1, terminal(patient));
  Wanderer vehicle{connect()};
  vehicle.roamer.stay_in(PoolNames{"near[1]"});
  ASSERT_TRUE(vehicle.enter("near[1]"));
  write("books.toml", fmt::format(R"(module = "{}"
[ingress.door]
[federate.account]
type = "Ledger"
[[connect]]
from = "door"
to = "account"
[[together]]
federates = ["door", "account", "shift[C]"]
{})",
                                  module_, terminal(patient)));
  const std::int64_t total = vehicle.count_through([&] {
    Program& apply = command({"apply", "books.toml", "--stop", "--timeout=90s"});
    EXPECT_EQ(apply.exit_code(), 0) << apply.out() << apply.err();
  });
  EXPECT_TRUE(vehicle.comes_to_obey(total) && vehicle.hears_more_from("near[1]"));
  EXPECT_EQ(vehicle.obeyed, total);
  EXPECT_EQ(vehicle.trouble, "");
}

TEST_F(Roaming, AVehicleWhoseRadioIsTooSlowMakesTheStatusUnhealthyAndIsNamed) {
  launch(1, terminal());
  await_health();
  Wanderer vehicle{Client{addresses_, {.timeout = long_enough, .rehearse = {.delay = 53ms}}}, 40ms};
  vehicle.roamer.stay_in(PoolNames{"near[1]"});
  vehicle.count_through([&] {
    await("late commands", [&] {
      const json vehicles = output_of({"fleet", "--json"}).at(0).at("vehicles");
      const json told = vehicles.empty() ? json{} : vehicles.at(0).at("commands");
      return told.is_object() && told.at("starved") == true && told.at("worst_age_ns") >= 53'000'000 &&
             told.at("fresh") == 0 && told.at("stopped") == true;
    });
    Program& status = command({"status"});
    EXPECT_NE(status.exit_code(), 0);
    EXPECT_THAT(status.out(), HasSubstr("AGV-1"));
    await("an account of where they lose their time", [&] {
      Program& why = command({"why", "AGV-1", "--json"});
      return why.exit_code() == 2 && why.out().find("downlink_ns") != std::string::npos;
    });
  });
}

TEST_F(Roaming, AfterARestartItGivesUpTheSeatsThatItNoLongerNames) {
  launch(1, terminal());
  {
    Wanderer vehicle{connect()};
    vehicle.roamer.stay_in(PoolNames{"near[0]", "near[1]"});
    ASSERT_TRUE(vehicle.enter("near[0]") && vehicle.enter("near[1]") && vehicle.hears_more_from("near[0]"));
  }
  {
    Wanderer vehicle{connect()};
    vehicle.roamer.stay_in(PoolNames{"near[0]"});
    EXPECT_TRUE(vehicle.drive_until([&] { return pool_status("near[1]").at("free") == 1; }));
  }
  Wanderer vehicle{connect()};
  vehicle.roamer.stay_in({}, Sign::parked);
  ASSERT_TRUE(vehicle.drive_until([&] { return vehicle.roamer.is_signed_off(); }));
  EXPECT_THAT(output_of({"fleet", "--json"}).at(0).dump(), HasSubstr(R"("state":"parked")"));
}

TEST_F(Roaming, ItParksAndLeavesItsVehiclesSeatInAnotherKindOfPoolAlone) {
  launch(1, terminal("", R"(
[ingress.energy]
count = 1
[federate.meter]
type = "Shift"
count = 1
[[connect]]
from = "energy"
to = "meter.charge"
[[connect]]
from = "energy.presence"
to = "meter.presence"
[pool.charger]
federates = ["energy", "meter"]
[[together]]
federates = ["meter", "shift[C]"]
)"));
  Wanderer vehicle{connect()};
  const auto meter = vehicle.client.publisher();
  const auto energy = meter->port<Charge>(meter->take_seat("charger", "AGV-1").name_of("energy"));
  vehicle.roamer.stay_in(PoolNames{"near[1]"});
  ASSERT_TRUE(vehicle.enter("near[1]"));
  vehicle.roamer.stay_in({}, Sign::parked);
  ASSERT_TRUE(vehicle.drive_until(
      [&] { return vehicle.roamer.is_signed_off() || vehicle.trouble.starts_with("charger"); }));
  ASSERT_TRUE(vehicle.roamer.is_signed_off()) << vehicle.trouble;
  EXPECT_NO_THROW(meter->wait_saved(meter->publish(energy, {1})));
}

TEST_F(Roaming, TheFirstCommandIsNoLongerOwedOnceASeatCounts) {
  launch(1, terminal());
  constexpr Duration deadline = 3s;
  const Client client = connect();
  const Duration start = boot_time();
  Wanderer vehicle{client, deadline};
  vehicle.roamer.stay_in(PoolNames{"near[1]"});
  // A host that is held up for long has a good reason to stop.
  Duration heard = start;
  Duration longest_gap{};
  int stops = 0;
  while (boot_time() < start + deadline + 500ms) {
    ASSERT_TRUE(vehicle.hears_more_from("near[1]"));
    stops = vehicle.stops;
    const Duration now = boot_time();
    longest_gap = std::max(longest_gap, now - std::exchange(heard, now));
  }
  EXPECT_TRUE(stops == 0 || longest_gap + vehicle.oldest > deadline / 2);
}

TEST_F(Roaming, ANewSeatHoldsNobodyUpWhileItIsSetUpNorUntilItsFirstReading) {
  std::string federation = terminal();
  launch(1, federation.insert(federation.find("tags ="), "max_ahead = \"2h\"\n"));
  Wanderer vehicle{connect()};
  const auto ticks = connect().subscribe<Statement>({.ports = {"shift[C].so_far"}});
  const auto ticks_for_half_a_second = [&](const auto& meanwhile) {
    std::optional<Time> until;
    for (const Duration end = boot_time() + long_enough; boot_time() < end; meanwhile()) {
      const std::optional<Received> tick = ticks->next(5ms);
      if (tick && !until) until = vehicle.client.now() + 500ms;
      if (tick && tick->tag.time > until) return true;
    }
    return false;
  };
  vehicle.roamer.advance(vehicle.moves, Tag{vehicle.client.now() + 1h});
  vehicle.roamer.stay_in(PoolNames{"near[1]"});
  vehicle.roamer.poll();
  EXPECT_TRUE(ticks_for_half_a_second([] {}));
  EXPECT_TRUE(ticks_for_half_a_second([&] { vehicle.roamer.poll(); }));
  EXPECT_EQ(vehicle.trouble, "");
}

TEST_F(Roaming, AFailSafeOutranksTheRealTimeThreadThatWaitsForIt) {
  const ClientThread thread;
  if (!thread.make_realtime()) GTEST_SKIP() << "real-time priority is not permitted";
  launch(1, terminal());
  const auto priority_beside = [](const Client& client) {
    std::atomic<int> priority = -1;
    const auto note_priority = [&] {
      sched_param own{};
      ::sched_getparam(0, &own);
      priority = own.sched_priority;
    };
    {
      const Roamer<Statement> roamer{
          client,
          {.schedule = {10ms, 1s}, .fail_safe = note_priority, .has_own_watchdog = true},
          [](const Statement& one, const Statement&) { return one; },
          [](const Statement&) {}};
    }
    return priority.load();
  };
  EXPECT_EQ(priority_beside(connect()), 0);
  EXPECT_GT(priority_beside(Client{addresses_, {.timeout = long_enough, .thread = thread}}),
            static_cast<int>(os::Priority::worker));
}

TEST_F(Roaming, AVehicleWhoseProgramIsKilledIsStoppedAndOneThatWouldRunOnIsRefused) {
  launch(1, terminal());
  const auto make = [&](const RoamerOptions& options) {
    return std::make_unique<Roamer<Statement>>(
        connect(), options, [](const Statement& one, const Statement&) { return one; },
        [](const Statement&) {});
  };
  const auto open_line = [&](const char* name) {
    return StopWrite{::open((folder_ / name).c_str(), O_WRONLY | O_CREAT | O_NONBLOCK, S_IRWXU), "S"};
  };
  // It comes first, while this process has no other thread.
  const pid_t vehicle = ::fork();
  if (vehicle == 0) {
    const auto roamer = make({.schedule = {1h, 1h}, .write = open_line("killed")});
    std::raise(SIGKILL);
  }
  ::waitpid(vehicle, nullptr, 0);
  await("the stop", [&] { return read_text(folder_ / "killed") == "S"; });

  const StopWrite line = open_line("lapsed");
  auto roamer = make({.schedule = {1ms, 1ms}, .write = line});
  await("the stop for want of a first command", [&] { return !read_text(folder_ / "lapsed").empty(); });
  roamer.reset();
  ::close(line.file);
  expect_throw<ClientError>([&] { make({.schedule = {1h, 1h}, .fail_safe = [] {}}); }, "would run on");
}

TEST_F(Roaming, NoCallWaitsForAFederationThatIsDown) {
  launch(1, terminal());
  Wanderer vehicle{connect(forever)};
  vehicle.roamer.stay_in(PoolNames{"near[0]"});
  ASSERT_TRUE(vehicle.enter("near[0]"));
  kill_node(0);
  vehicle.roamer.stay_in(PoolNames{"near[1]"});
  ASSERT_TRUE(vehicle.comes_to_obey(Wanderer::stopped));
  EXPECT_FALSE(vehicle.roamer.is_signed_off());
  expect_throw<ClientError>([&] { vehicle.roamer.stay_in(PoolNames(5)); }, "4 pools at most");
  expect_throw<ClientError>([&] { vehicle.roamer.port<Charge>("more"); }, "before it takes a seat");
}

}  // namespace
}  // namespace tw::test
