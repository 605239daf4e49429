// Incident records of an earlier release's generations are carried on, or their loss is told.

#include "base/text.hpp"
#include "node/create.hpp"
#include "os/system_clock.hpp"
#include "stored_format/unpacked.hpp"

namespace tw::test {
namespace {

/// Generation 0 was ended by a release that carried no records on.
class Generations : public Unpacked {
 protected:
  Generations() { unpack(2, "stopped"); }

  void edit(const std::string& from, const std::string& to) const {
    std::string text = read_text(folder_ / "depot.toml");
    write("depot.toml", text.replace(text.find(from), from.size(), to));
  }

  void add_subscriber(const std::string& name) const {
    edit("subscriber.late", fmt::format("subscriber.{}.from = \"counter.tally\"\nsubscriber.late", name));
  }

  void remove_from(const std::vector<std::string>& nodes, const std::string& name) const {
    for (const std::string& node : nodes) ASSERT_GT(fs::remove_all(folder_ / "data" / node / name), 0);
  }

  Program& incidents(int exit_code, Arguments arguments = {"data"}) {
    arguments.insert(arguments.begin(), {"incidents", "--json"});
    Program& program = start(arguments);
    EXPECT_EQ(program.exit_code(), exit_code) << program.err();
    return program;
  }

  /// Every record of the first `count` incidents.
  std::string records(std::size_t count) {
    std::string lines;
    for (std::size_t number = 1; number <= count; ++number)
      lines += incidents(0, {"data", fmt::format("--list={}", number)}).out();
    return lines;
  }

  void change_by_exports() {
    Arguments combine{"change", "combine", "depot.toml", "--out=pack"};
    for (const std::string& node : all_) {
      require(start({"change", "export", "data/" + node, "--out=" + node + ".export"}));
      combine.push_back(node + ".export");
    }
    require(command(combine));
    for (const std::string& node : all_)
      require(start({"change", "install", "pack", "--data=data", "--name=" + node}));
  }

  void replace_each_disk() {
    const std::string ticket = node::to_ticket(folder::FolderView{folder_ / "data/node0"}.identity());
    const auto await_copies = [&] {
      await("current copies", [&] { return command({"status", "--copies"}).exit_code() == 0; });
    };
    start_nodes();
    for (NodeId node = 0; node < depot_nodes; ++node) {
      await_copies();
      kill_node(node);
      fs::remove_all(folder_ / "data" / all_[node]);
      require(command({"init", "depot.toml", "--data=data", "--name=" + all_[node], "--replace", ticket}));
      nodes_[node] = &start_node(node);
    }
    await_copies();
    for (NodeId node = 0; node < depot_nodes; ++node) kill_node(node);
  }

  const std::vector<std::string> all_{"node0", "node1", "node2"};
};

TEST_F(Generations, IncidentsSaysWhenDisksHaveLostOneThatWasNotCarriedOn) {
  remove_from({"node0"}, "generation-0");
  EXPECT_THAT(incidents(0).err(), testing::Not(HasSubstr("generation-0")));
  incidents(0, {"data/node1"});
  EXPECT_THAT(incidents(2, {"data/node0"}).err(), HasSubstr("give an older node's folder"));
  remove_from({"node1"}, "generation-0");
  EXPECT_THAT(incidents(2).err(), HasSubstr("generation-0 is gone from some"));
  remove_from({"node2"}, "generation-0");
  EXPECT_THAT(incidents(2).err(), HasSubstr("none of these folders has generation-0"));

  add_subscriber("added");
  require(command({"change", "depot.toml", "--data=data"}));
  incidents(2);
  incidents(0, {"data/node0/generation-1", "data/node1/generation-1", "data/node2/generation-1"});
}

TEST_F(Generations, OneThatHasOutlivedItsRecordsMayGo) {
  remove_from(all_, "generation-0");
  edit("\"forever\"", "\"1h\"");
  require(command({"change", "depot.toml", "--data=data"}));
  start_nodes();  // Years have passed.
  stop_nodes();
  incidents(0);
}

TEST_F(Generations, OneThatIsLostAndHasExpiredIsNamedAndIsNoFailure) {
  remove_from(all_, "generation-0");
  start_nodes();  // Years have passed, so what the change carries on is far younger than what is lost.
  stop_nodes();
  incidents(2);
  edit("\"forever\"", "\"1h\"");
  require(command({"change", "depot.toml", "--data=data"}));
  start_nodes();
  stop_nodes();
  EXPECT_THAT(incidents(0).err(), HasSubstr("none of these folders has generation-0"));
}

TEST_F(Generations, RecordsOutliveTwoChangesAndEveryDisk) {
  remove_from(all_, "generation-0");
  const json before = json::parse(incidents(2).out());
  ASSERT_GT(total(before, "tardy"), 0);
  ASSERT_GT(total(before, "timeouts"), 0);
  const std::string listed = records(before.at("incidents").size());

  add_subscriber("added");
  edit("replay_window", "incident_quota = \"1MiB\", replay_window");
  require(command({"change", "depot.toml", "--data=data"}));
  EXPECT_EQ(json::parse(incidents(2).out()), before) << "none is listed twice";

  add_subscriber("another");
  change_by_exports();

  replace_each_disk();
  EXPECT_EQ(records(before.at("incidents").size()), listed);
}

TEST_F(Generations, OneThatWasLeftBehindIsCarriedOnByTheNextChange) {
  const json before = json::parse(incidents(0).out());
  const std::string listed = records(before.at("incidents").size());
  add_subscriber("added");
  require(command({"change", "depot.toml", "--data=data"}));
  EXPECT_EQ(json::parse(incidents(0).out()), before) << "none is listed twice";
  replace_each_disk();
  EXPECT_EQ(records(before.at("incidents").size()), listed);
}

TEST_F(Generations, OneThatWasLeftBehindIsCarriedOnFromTheExportsOfAMajority) {
  write("data/node0/generation-0/plan", "damaged");
  add_subscriber("added");
  change_by_exports();
  for (const char* name : {"generation-0", "generation-1"}) remove_from(all_, name);
  EXPECT_EQ(total(json::parse(incidents(0).out()), "tardy"), stored::strays);
}

TEST_F(Generations, OneThatOnlyAMinorityHasIsCarriedOnAndStillCountsAsIncomplete) {
  remove_from({"node0", "node1"}, "generation-0");
  add_subscriber("added");
  require(command({"change", "depot.toml", "--data=data"}));
  remove_from({"node2"}, "generation-0");
  EXPECT_EQ(total(json::parse(incidents(2).out()), "tardy"), stored::strays);
}

}  // namespace
}  // namespace tw::test
