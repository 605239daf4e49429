// Runs federations on real nodes, and archives their folders after a kill and after a stop: one in C++, one
// in Python and one behind an MQTT bridge. Another is killed in mid-stream, with the disks behind.

#include "base/text.hpp"
#include "folder/data_folder.hpp"
#include "os/system_clock.hpp"
#include "stored_format/depot_fixture.hpp"

namespace tw::test {
namespace {

/// The nodes' clocks are set back by this, so every run of the test finds the folders years old.
constexpr Duration age = std::chrono::days{3000};

constexpr std::string_view federation = R"(module = "depot.so"
retention = { replay_window = "2s", incidents = "forever" }

ingress.gate = {}
ingress.booking = { tags = "client", max_ahead = "240h" }
ingress.stray = { tags = "client" }

federate.counter = { type = "Counter" }
federate.planner = { type = "Counter" }
federate.inspector = { type = "Inspector", maxwait = "20ms", timers.round.skip = true }
federate.display = { type = "Display", pin = "node0" }

connect = [
  { from = "gate", to = "counter", apart = true },
  { from = "booking", to = "planner", apart = true },
  { from = "stray", to = "inspector", apart = true },
  { from = "inspector.rounds", to = "display" },
]

budget.count = { federates = "counter", within = "100ms" }

subscriber.tallies = { from = "counter.tally" }
subscriber.late = { from = "inspector.late" }
)";
constexpr std::string_view added_by_the_change = "subscriber.planned = { from = \"planner.tally\" }\n";

/// Its timers never skip, so its shards are in the middle of work whenever they are killed.
constexpr std::string_view busy_federation = R"(module = "depot.so"

federate.conveyor = { type = "Conveyor" }
federate.counter = { type = "Counter" }
federate.inspector = { type = "Inspector", maxwait = "200ms" }

connect = [
  { from = "conveyor", to = "counter", apart = true },
  { from = "conveyor", to = "inspector", apart = true },
]

budget.count = { federates = "counter", within = "400ms" }
budget.inspect = { federates = "inspector", within = "400ms" }

subscriber.tallies = { from = "counter.tally" }
)";

constexpr std::string_view python_federation = R"(module = "cashier.py"
files = ["tariff.py"]

ingress.gate = {}
federate.cashier = { type = "Cashier" }
connect = [{ from = "gate", to = "cashier", apart = true }]

subscriber.tallies = { from = "cashier.tally" }
subscriber.reminders = { from = "cashier.reminder" }
)";

constexpr std::string_view bridged_federation = R"(module = "depot.so"

ingress.gate = {}
ingress.booking = { tags = "client", max_ahead = "240h" }

federate.counter = { type = "Counter" }
federate.planner = { type = "Counter" }

connect = [
  { from = "gate", to = "counter", apart = true },
  { from = "booking", to = "planner", apart = true },
]

subscriber.tallies = { from = "counter.tally" }
subscriber.planned = { from = "planner.tally" }
)";

fs::path archive;

class Depot : public DepotFixture {
 protected:
  void create_folders(std::string_view text) {
    fs::remove_all(folder_ / "data");
    write("depot.toml", text);
    const Plan plan = config::prepare(folder_ / "depot.toml", write_cluster(depot_nodes)).plan;
    const auto identity = folder::new_identity(folder::fingerprint(plan), (os::wall_time() - age).count());
    fs::create_directory(folder_ / "data");
    for (NodeId node = 0; node < depot_nodes; ++node) {
      folder::DataFolder::create(folder_ / "data" / plan.cluster.nodes[node].name,
                                 folder::Packer{plan}.kit_for(node), identity);
    }
  }

  void start_in_the_past() { start_nodes({"--fault=at=0s,node=all,skew=" + to_text(-age)}); }

  static void make_tardy(Client& client, std::int64_t number) {
    ASSERT_TRUE(client.subscribe<std::int64_t>({.ports = {"inspector.rounds"}})->next(long_enough));
    send_stray(client, number);
    expect_tallies(*client.subscribe<Tally>({.durable = "late"}), 1, number);
  }

  static void acknowledge_tallies(Client& client, std::int64_t first, std::int64_t last) {
    const auto tallies = client.subscribe<Tally>({.durable = "tallies"});
    expect_tallies(*tallies, first, last);
    tallies->acknowledge();
    tallies->flush();
  }

  void run_first_generation() {
    start_in_the_past();
    Client client = connect();
    const auto publisher = client.publisher();
    const auto booking = publisher->port<Crate>("booking");
    for (std::int64_t number = 1; number <= stored::bookings; ++number)
      publisher->publish(booking, crate(number), Tag{std::chrono::days{number}});
    publisher->flush();
    send_crates(client, 20);
    acknowledge_tallies(client, 1, 10);
    make_tardy(client, 1);
    stop_nodes();
  }

  void run_second_generation() {
    start_in_the_past();
    Client client = connect();
    make_tardy(client, 2);
    for (std::int64_t last = 50; last < stored::crates; last += 50) send_crates(client, last);
    acknowledge_tallies(client, 11, stored::acknowledged);
    await("thin segments on each node", [&] {
      return std::ranges::all_of(folder::find_folders({folder_ / "data"}), [](const auto& node) {
        return std::any_of(fs::recursive_directory_iterator{node.path()}, {},
                           [](const auto& file) { return file.path().extension() == ".thin"; });
      });
    });
    require(command({"drain", "node2"}));
    make_tardy(client, stored::strays);
    send_crates(client, stored::crates);
  }

  void run_until_the_disks_fall_behind() {
    const Duration slow_from = stored::made * conveyor_period + std::chrono::seconds{2};
    const auto started = std::chrono::steady_clock::now();
    // It does not wait for health, which a busy host may not reach before the disks turn slow.
    launch_nodes({"--fault=at=0s,node=all,skew=" + to_text(-age),
                  fmt::format("--fault=at={},node=all,sync=2s", to_text(age + slow_from))});
    Client client = connect();
    expect_tallies(*client.subscribe<Tally>({.durable = "tallies"}), 1, stored::made);
    std::this_thread::sleep_until(started + slow_from + std::chrono::milliseconds{600});
  }

  void kill_nodes() {
    for (const Program* node : nodes_) node->signal(SIGKILL);
    for (Program* node : nodes_) node->exit_code();
  }

  void bill_through(std::int64_t last) {
    Client client = connect();
    send_crates(client, last);
    expect_tallies(*client.subscribe<Tally>({.durable = "tallies"}), 1, last);
  }

  void await_bridged(std::int64_t last) {
    Client client = connect();
    expect_tallies(*client.subscribe<Tally>({.durable = "tallies"}), 1, last);
  }

  Program& start_bridged_federation() {
    create_folders(bridged_federation);
    start_in_the_past();
    fs::remove(folder_ / "mosquitto.db");
    start_broker(advised_settings());
    Program& bridge = start_bridge(stored::routes);
    publish_crates(1, stored::bridged);
    await_bridged(stored::bridged);
    await("acknowledgements",
          [&] { return in_broker_log("Received PUBACK from quay-in") == 2 * stored::bridged; });
    return bridge;
  }

  /// The nodes are paused while the bridge sends, so it never hears that they saved.
  void kill_before_it_acknowledges(Program& bridge) {
    for (const Program* node : nodes_) node->signal(SIGSTOP);
    publish_crates(stored::bridged + 1, stored::saved_at_kill);
    std::this_thread::sleep_for(100ms);
    crash(bridge);
    for (const Program* node : nodes_) node->signal(SIGCONT);
    await_bridged(stored::saved_at_kill);
  }

  void stop_broker() {
    ::kill(broker_.id(), SIGTERM);
    broker_.wait();
  }

  void keep_as(const std::string& name, const std::vector<std::string>& files = {}) {
    kept_.push_back(name);
    fs::create_directory(folder_ / name);
    fs::copy(folder_ / "data", folder_ / name / "data", fs::copy_options::recursive);
    fs::copy(folder_ / "depot.toml", folder_ / name);
    for (const std::string& file : files) fs::copy(folder_ / file, folder_ / name);
    write(name + "/history.jsonl", history_of("data"));
    write(name + "/incidents.json", require(start({"incidents", "data", "--json"})));
  }

  Arguments kept_;
};

TEST_F(Depot, IsWritten) {
  fs::create_symlink(DEPOT_MODULE, folder_ / "depot.so");
  create_folders(federation);
  run_first_generation();
  write("depot.toml", fmt::format("{}{}", federation, added_by_the_change));
  require(command({"change", "depot.toml", "--data=data"}));

  run_second_generation();
  kill_nodes();
  keep_as("killed");

  start_in_the_past();
  stop_nodes();
  keep_as("stopped");

  create_folders(busy_federation);
  run_until_the_disks_fall_behind();
  kill_nodes();
  keep_as("busy");

  const std::vector<std::string> python_files{"cashier.py", "tariff.py"};
  for (const std::string& file : python_files) fs::copy(fs::path{FORMATS} / "module" / file, folder_);
  create_folders(python_federation);
  start_in_the_past();
  bill_through(stored::billed_at_stop);
  stop_nodes();
  start_in_the_past();
  bill_through(stored::billed);
  kill_nodes();
  keep_as("python-killed", python_files);
  start_in_the_past();
  stop_nodes();
  keep_as("python-stopped", python_files);

  const std::vector<std::string> bridge_files{"bridge.toml", "mosquitto.db"};
  kill_before_it_acknowledges(start_bridged_federation());
  publish_crates(stored::saved_at_kill + 1, stored::sent_to_broker);
  kill_nodes();
  stop_broker();
  keep_as("bridge-killed", bridge_files);

  counts_at_exit(start_bridged_federation());
  publish_crates(stored::bridged + 1, stored::sent_to_broker);
  stop_nodes();
  stop_broker();
  keep_as("bridge-stopped", bridge_files);

  ASSERT_FALSE(HasFailure());
  kept_.insert(kept_.begin(), {"cJf", archive});
  tar(folder_, kept_);
}

}  // namespace
}  // namespace tw::test

int main(int count, char** words) {
  testing::InitGoogleTest(&count, words);
  if (count != 2) {
    fmt::print(stderr, "Usage: write-stored-folders ARCHIVE.tar.xz\n");
    return 1;
  }
  tw::test::archive = std::filesystem::absolute(words[1]);
  return RUN_ALL_TESTS();
}
