// Whatever lies on the hosts, a federation runs what `init`, `apply`, `change` and `restore` have given it.

#include <boost/algorithm/string/replace.hpp>

#include "clients/fixture.hpp"

namespace tw::test {
namespace {

using testing::Not;

// A bill is 100 times the version of the code, plus the price.
constexpr std::string_view python_books = R"(
import pathlib
from dataclasses import dataclass
import tagwarden as tw

def tell(word):
    with open("FOLDER/device", "a") as line:
        line.write(word + "\n")

class Ledger(tw.Federate):
    @dataclass(frozen=True)
    class Params:
        price: int = 0
    params: Params
    moves = tw.WideInput(int)
    charge = tw.Output(int)

    @tw.on(moves, writes=[charge])
    def book(self, move):
        self.charge.set(100 * VERSION + self.params.price)

class Shift(tw.Federate):
    @dataclass
    class State:
        version: int = VERSION
    move = tw.Input(int)
    charge = tw.Output(int)

    @tw.on(move, writes=[charge])
    def book(self, move):
        self.charge.set(100 * self.state.version)

class Guard(tw.Federate):
    tick = tw.Timer(period=100 * tw.ms)
    go = tw.Output(int)

    @tw.on(tick, writes=[go])
    def decide(self):
        self.go.set(1)

class Drive(tw.Sink):
    go = tw.Input(int)

    def open(self):
        keys = list(pathlib.Path("FOLDER").glob("key-*.txt"))
        if keys and max(keys).read_text() != pathlib.Path("FOLDER/wanted").read_text():
            tell("bad login")
            raise PermissionError("the drive refuses this key")

    @tw.on(go)
    def apply(self, command):
        tell("stopped" if command.stale else "running VERSION")

    def fail_safe(self):
        tell("stopped")
)";

constexpr std::string_view one_ledger = R"(
ingress.gate = {}
federate.ledger = { type = "Ledger", complete = true, params.price = PRICE }
subscriber.bills.from = "ledger.charge"
connect = [{ from = "gate", to = "ledger.moves" }]
)";

constexpr std::string_view one_drive = R"(
federate.guard = { type = "Guard", pin = "node0" }
federate.drive = { type = "Drive", pin = "node0", deadline = "2s", command_period = "100ms", time_limit = "30s" }
connect = [{ from = "guard.go", to = "drive.go" }]
)";

class HostsFiles : public BooksTest {
 protected:
  void SetUp() override {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    GTEST_SKIP() << "Python is not built with sanitizers";
#endif
  }

  /// The nodes are started with the files in ".". Returns the federation file.
  std::string put(const std::string& place, std::string_view federation, int version, int price = 5) const {
    fs::create_directory(folder_ / place);
    write(place + "/books.py",
          boost::replace_all_copy(
              boost::replace_all_copy(std::string{python_books}, "VERSION", std::to_string(version)),
              "FOLDER", folder_.string()));
    write(place + "/books.toml",
          "module = 'books.py'" +
              boost::replace_all_copy(std::string{federation}, "PRICE", std::to_string(price)));
    return place + "/books.toml";
  }

  void begin(std::string_view federation) {
    write_cluster(3);
    succeed({"init", put(".", federation, 1), "--start-in=0s"});
    nodes_.resize(3);
    run_all();
  }

  void succeed(const Arguments& arguments) {
    Program& program = command(arguments);
    ASSERT_EQ(program.exit_code(), 0) << program.out() << program.err();
  }

  void lose_all_disks() {
    for (NodeId node = 0; node < 3; ++node) kill_node(node);
    fs::remove_all(folder_ / "tagwarden-data");
  }

  void await_exits() {
    for (Program* node : nodes_) node->exit_code();
  }

  void publish(std::string_view lines, Arguments options = {}) {
    write("lines", lines);
    next_wrapper_ = {"sh", "-c", R"(exec "$0" "$@" <lines)"};
    options.insert(options.begin(), "publish");
    succeed(options);
  }

  void move() { publish(R"({"port": "gate", "value": 1})"); }

  std::vector<std::int64_t> first_bills(std::size_t count, const std::string& subscriber = "bills") {
    Client client = connect();
    const auto bills = client.subscribe<std::int64_t>({.durable = subscriber});
    std::vector<std::int64_t> all;
    while (all.size() < count) all.push_back(bills->next(long_enough).value().as<std::int64_t>());
    return all;
  }

  void await_device(const std::string& word) const {
    await(word, [&] { return read_text(folder_ / "device").ends_with(word + '\n'); });
  }
};

TEST_F(HostsFiles, DoNotBillAfterARestoreAndAChange) {
  begin(one_ledger);
  succeed({"backup", "backup"});
  succeed({"apply", put(".", one_ledger, 2, 7), "--trial=0s"});
  lose_all_disks();
  succeed({"restore", "backup", put("monday", one_ledger, 1)});
  const std::string with_guard = std::string{one_ledger} + "federate.guard.type = 'Guard'";
  succeed({"change", put("monday", with_guard, 1)});
  put(".", with_guard, 2);
  run_all();
  move();
  EXPECT_EQ(first_bills(1), std::vector<std::int64_t>{105});
}

TEST_F(HostsFiles, GiveNoTenureItsCodeWhetherItsSeatIsTakenInAStopOrAfterIt) {
  constexpr std::string_view shifts = R"(
ingress.move.count = 3
ingress.silent.tags = "client"
ingress.gate = {}
federate.shift = { type = "Shift", count = 3 }
federate.other = { type = "Ledger", complete = true }
pool.yard.federates = ["move", "shift"]
subscriber.bills.from = "shift.charge"
connect = [{ from = "move.out", to = "shift.move" }, { from = "silent", to = "other.moves" },
           { from = "gate", to = "other.moves" }]
)";
  const auto work_as = [&](const std::string& holder) {
    publish(R"({"port": "move", "value": 1})", {"--pool=yard", "--holder=" + holder});
  };
  begin(shifts);
  move();  // It waits for the silent vehicle, and so does the stop.
  Program& stop = command({"stop", "--timeout=15s"});
  await("the stop", [&] {
    Program& status = command({"status"});
    status.exit_code();
    return status.out().find(" stops at ") != std::string::npos;
  });
  std::this_thread::sleep_for(600ms);
  publish("", {"--pool=yard", "--holder=early"});
  ASSERT_EQ(stop.exit_code(), 0) << stop.out();
  await_exits();

  put(".", shifts, 2);
  run_all();
  for (const char* holder : {"early", "late"}) work_as(holder);
  EXPECT_EQ(first_bills(2), (std::vector<std::int64_t>{100, 100}));
}

TEST_F(HostsFiles, DoNotKeepARestoredDeviceFromTheCodeThatIsAppliedAgain) {
  begin(one_drive);
  succeed({"backup", "backup"});
  lose_all_disks();
  put(".", one_drive, 2);
  succeed({"restore", "backup", put("desk", one_drive, 1)});
  write("device", "");
  run_all();
  await_device("running 1");
  succeed({"apply", "books.toml", "--trial=0s"});
  EXPECT_THAT(read_text(folder_ / "device"), Not(HasSubstr("running 2")));
  succeed({"restart", "--allow-outage"});
  await_device("running 2");
}

TEST_F(HostsFiles, DoNotBarAChangeHalfWayThroughARestart) {
  const std::string ledgers = R"(
ingress.gate = {}
ingress.vehicle.tags = "client"
federate.east = { type = "Ledger", complete = true, pin = "node0" }
federate.west = { type = "Ledger", complete = true, pin = "node1" }
subscriber.east.from = "east.charge"
subscriber.west.from = "west.charge"
connect = [{ from = "gate", to = "east.moves" }, { from = "vehicle", to = "east.moves" },
           { from = "gate", to = "west.moves" }, { from = "vehicle", to = "west.moves" }]
)";
  begin(ledgers);
  move();
  put(".", ledgers, 2);
  kill_node(0);
  run_node(0);
  nodes_[0]->await_text("ready on");
  move();
  command({"stop", "--timeout=5s"}).exit_code();
  await_exits();
  succeed({"change", put(".", ledgers + "federate.guard.type = 'Guard'", 2)});

  run_all();
  publish(R"({"port": "vehicle", "sign": "parked"})");
  move();
  for (const char* ledger : {"east", "west"})
    EXPECT_EQ(first_bills(3, ledger), (std::vector<std::int64_t>{100, 100, 200})) << ledger;
}

TEST_F(HostsFiles, AreNotRememberedSoAStoppedDeviceIsNotTriedWithAWithdrawnKey) {
  write("key-1.txt", "one");
  write("wanted", "one");
  begin(one_drive);
  await_device("running 1");
  fs::remove(folder_ / "key-1.txt");
  write("key-2.txt", "two");
  write("wanted", "two");
  kill_node(0);
  nodes_[0]->await_text("has stopped 1 of the 1 devices");
  run_node(0);
  await_device("running 1");
  EXPECT_THAT(read_text(folder_ / "device"), Not(HasSubstr("bad login")));
}

TEST_F(HostsFiles, AreNotNeededToStopADeviceWhoseNodeHasLostItsDisk) {
  begin(one_drive);
  await_device("running 1");
  nodes_[0]->signal(SIGSTOP);
  for (const char* name : {"books.py", "tagwarden-data/node0/code"}) fs::remove_all(folder_ / name);
  kill_node(0);
  nodes_[0]->await_text("has stopped 1 of the 1 devices");
  await_device("stopped");
}

}  // namespace
}  // namespace tw::test
