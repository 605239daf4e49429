// Folders keep the placement that they were made with, though today's planner would choose another.

#include <sched.h>

#include "base/text.hpp"
#include "folder/data_folder.hpp"
#include "os/system_clock.hpp"
#include "stored_format/depot_fixture.hpp"

namespace tw::test {
namespace {

class StoredPlacement : public DepotFixture, public testing::WithParamInterface<std::string> {
 protected:
  static constexpr std::int64_t counted = 20;

  StoredPlacement() {
    tar(folder_, {"xf", fmt::format("{}/format-3/placements.tar.xz", FORMATS), GetParam()});
    for (const auto& entry : fs::directory_iterator{folder_ / GetParam()})
      fs::rename(entry, folder_ / entry.path().filename());
    fs::create_symlink(DEPOT_MODULE, folder_ / "depot.so");
    cluster_ = write_cluster(depot_nodes);
    // The nodes run an hour after the folders were written, whatever today's date.
    const Duration origin{folder::FolderView{folder_ / "data/node0"}.identity().origin_ns};
    always_.push_back("--fault=at=0s,node=all,skew=" +
                      to_text(origin + std::chrono::hours{1} - os::wall_time()));
  }

  static std::vector<WorkerAddress> homes_in(const Plan& plan) {
    std::vector<WorkerAddress> homes;
    homes.reserve(plan.placements.size());
    for (const Placement& placement : plan.placements)
      homes.push_back(plan.shards[placement.shard].copies.front());
    return homes;
  }

  [[nodiscard]] std::vector<WorkerAddress> stored_homes() const {
    return homes_in(folder::FolderView{folder_ / "data/node0"}.load_plan());
  }

  [[nodiscard]] std::vector<WorkerAddress> fresh_homes() const {
    return homes_in(config::prepare(folder_ / "depot.toml", cluster_).plan);
  }

  void expect_to_count_on() {
    start_nodes();
    {
      Client client = connect();
      const auto publisher = client.publisher();
      publisher->publish(publisher->port<Crate>("gate"), crate(counted + 1));
      publisher->flush();
      expect_tallies(*client.subscribe<Tally>({.durable = "tallies"}), 1, counted + 1);
    }
    stop_nodes();
  }

  Cluster cluster_;
};

INSTANTIATE_TEST_SUITE_P(Released, StoredPlacement, testing::Values("spread", "crowded"),
                         [](const auto& test) { return test.param; });

TEST_P(StoredPlacement, RunsFromTheUnchangedFile) {
  const std::vector<WorkerAddress> before = stored_homes();
  ASSERT_NE(before, fresh_homes());
  expect_to_count_on();
  EXPECT_EQ(stored_homes(), before);
}

TEST_P(StoredPlacement, GivesWayToTodaysInAChange) {
  require(start({"change", "depot.toml", "--data=data", "--threads=auto"}));
  EXPECT_EQ(stored_homes(), fresh_homes());
  expect_to_count_on();
}

TEST_P(StoredPlacement, IsPlannedAlikeOnHostsWithOtherCores) {
  const auto ticket_from = [&](const std::string& node, const std::string& how) {
    return require(command({"init", "depot.toml", "--data=new", "--name=" + node, how})).substr(0, 80);
  };
  const std::string ticket = ticket_from("node0", "--start-in=1h");
  // Programs inherit this. `--join` refuses files that give another plan than the ticket's.
  cpu_set_t all;
  ASSERT_EQ(::sched_getaffinity(0, sizeof all, &all), 0);
  cpu_set_t one{};
  CPU_SET(::sched_getcpu(), &one);
  ASSERT_EQ(::sched_setaffinity(0, sizeof one, &one), 0);
  EXPECT_EQ(ticket_from("node1", "--join=" + ticket), ticket);
  ::sched_setaffinity(0, sizeof all, &all);
}

}  // namespace
}  // namespace tw::test
