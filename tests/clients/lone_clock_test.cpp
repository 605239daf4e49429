// A node that starts while its peers are down believes its clock only if its host bears that out.

#include "clients/fixture.hpp"
#include "folder/packed_file.hpp"
#include "node/clock_record.hpp"

namespace tw::test {
namespace {

class LoneClock : public BooksTest {
 protected:
  LoneClock() {
    module_ = COUNTING_MODULE;
    copies_ = 1;
    launch(2, R"(
federate.counter = { type = "Counter", pin = 0 }
federate.adder = { type = "Adder", pin = 0 }
federate.printer = { type = "Printer", pin = 0 }
federate.far = { type = "Adder", pin = 1 }
connect = [{ from = "counter", to = "adder" }, { from = "adder", to = "printer" },
           { from = "counter", to = "far" }]
)");
    await_sums();
    await("a record of the clock", [this] { return exists(record_); });
    kill_node(1);
    kill_node(0);
  }

  void await_sums() {
    await("more sums", [this, enough = sums_printed() + 30] { return sums_printed() > enough; });
  }

  /// Far enough ahead for a doubt, and near enough for the shortest wait for peers.
  Program& start_ahead() {
    return *(nodes_[0] = &command(
                 {"node", "books.toml", "--name=node0", "--no-realtime", "--fault=at=0s,node=0,skew=100s"}));
  }

  fs::path record_ = folder_ / "tagwarden-data/node0/clock";
};

TEST_F(LoneClock, OneThatWasSetAheadMakesNoTag) {
  Program& ahead = start_ahead();
  await("a verdict",
        [&] { return !ahead.out().empty() || ahead.err().find("set ahead") != std::string::npos; });
  kill_node(0);
  EXPECT_EQ(ahead.out(), "");
  run_all();
  await_sums();
}

TEST_F(LoneClock, OneThatRanOnIsBelievedAfterAnOutage) {
  std::this_thread::sleep_for(skew::far_off + 1s);
  run_node(0);
  await_sums();
}

TEST_F(LoneClock, AfterABootItTakesAnOperatorsWord) {
  folder::store(record_, node::LastClock{"an earlier boot", forever}, 0);
  start_ahead().await_text("the host has booted");
  kill_node(0);
  EXPECT_EQ(nodes_[0]->out(), "");
  fs::remove(record_);
  start_ahead();
  await_sums();
}

TEST_F(LoneClock, ALeadThatNoPeerHeardCountsAfterAnOutageAsLong) {
  const Duration right = folder::load<node::LastClock>(record_, 0).booted_at;
  nodes_[0] =
      &command({"node", "books.toml", "--name=node0", "--no-realtime", "--fault=at=0s,node=0,skew=3s"});
  await_sums();
  await("a record of the lead",
        [&] { return folder::load<node::LastClock>(record_, 0).booted_at > right + 2s; });
  kill_node(0);
  std::this_thread::sleep_for(3s);
  run_all();
  Client client = connect();
  const auto commands = client.subscribe<std::uint64_t>({.ports = {"counter.count"}});
  const auto has_lead = [&](Time time) {
    const Time by_that_tag = time + client.age(Tag{time});
    return by_that_tag > 1h + client.age(Tag{1h}) + 2s;
  };
  await("the lead in the age of a tag that was made under it", [&] {
    for (Time time{}; time < client.now(); time += 1s) {
      if (has_lead(time)) return true;
    }
    return false;
  });
  EXPECT_FALSE(has_lead({}));
}

using OnlyNode = BooksTest;

TEST_F(OnlyNode, ItsLeadCountsAfterAnOutageAsLong) {
  module_ = COUNTING_MODULE;
  create(1, R"(
federate.counter.type = "Counter"
federate.adder.type = "Adder"
connect = [{ from = "counter", to = "adder" }]
)");
  nodes_[0] =
      &command({"node", "books.toml", "--name=node0", "--no-realtime", "--fault=at=0s,node=0,skew=3s"});
  await("a record of the clock", [this] { return exists(folder_ / "tagwarden-data/node0/clock"); });
  kill_node(0);
  std::this_thread::sleep_for(3s);
  run_all();
  Client client = connect();
  const auto commands = client.subscribe<std::uint64_t>({.ports = {"counter.count"}});
  await("the lead in the age of an old tag", [&] {
    const Duration old = client.age(Tag{});
    const Duration later = client.age(Tag{1h});
    return old > later + 1h + 2s;
  });
}

}  // namespace
}  // namespace tw::test
