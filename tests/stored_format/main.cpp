// Runs a federation on real nodes, and archives its folders: after a kill, after a stop, and after a kill
// in mid-stream, with the disks behind.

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
    start_nodes({"--fault=at=0s,node=all,skew=" + to_text(-age),
                 fmt::format("--fault=at={},node=all,sync=2s", to_text(age + slow_from))});
    Client client = connect();
    expect_tallies(*client.subscribe<Tally>({.durable = "tallies"}), 1, stored::made);
    std::this_thread::sleep_until(started + slow_from + std::chrono::milliseconds{600});
  }

  void kill_nodes() {
    for (const Program* node : nodes_) node->signal(SIGKILL);
    for (Program* node : nodes_) node->exit_code();
  }

  void keep_as(const std::string& name) {
    fs::create_directory(folder_ / name);
    fs::copy(folder_ / "data", folder_ / name / "data", fs::copy_options::recursive);
    fs::copy(folder_ / "depot.toml", folder_ / name);
    write(name + "/history.jsonl", history_of("data"));
    write(name + "/incidents.json", require(start({"incidents", "data", "--json"})));
  }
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

  ASSERT_FALSE(HasFailure());
  tar(folder_, {"cJf", archive, "killed", "stopped", "busy"});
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
