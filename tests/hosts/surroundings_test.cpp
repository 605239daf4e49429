// What is round a node: its working folder, its descriptors, and the programs that its devices start.

#include <boost/algorithm/string/replace.hpp>

#include "clients/fixture.hpp"

namespace tw::test {
namespace {

using testing::Not;

class Surroundings : public BooksTest {
 protected:
  Surroundings() { module_ = UNRULY_MODULE; }

  static std::string horn(const std::string& params) {
    return fmt::format(R"(
federate.pulse.type = "Pulse"
federate.horn = {{ type = "Horn", params = {{ {} }} }}
connect = [{{ from = "pulse", to = "horn" }}]
)",
                       params);
  }

  static std::string siren(const std::string& params) {
    return boost::replace_all_copy(horn(params), "Horn", "Siren");
  }

  void await_beats(NodeId node) const {
    const auto beats = [&] { return std::ranges::count(nodes_[node]->out(), '\n'); };
    await("more beats", [&, before = beats()] { return beats() > before + 20; });
  }

  void expect_restart() {
    Program& restart = command({"restart", "--allow-outage", "--trial=200ms"});
    EXPECT_EQ(restart.exit_code(), 0) << restart.out();
  }
};

TEST_F(Surroundings, AProgramThatASinkStartsInheritsNoSocket) {
  create(3, horn("runs = 'ls -l /proc/self/fd/ >> inherited'"));
  ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);  // Those of the test itself.
  run_all();
  await("some programs", [&] { return read_text(folder_ / "inherited").size() > 5000; });
  EXPECT_THAT(read_text(folder_ / "inherited"), Not(HasSubstr("socket:")));
}

TEST_F(Surroundings, AWorkerThatASinkForksKeepsNeitherPortNorFolder) {
  launch(1, siren(""));
  await("the worker", [&] { return fs::exists(folder_ / "at-work"); });
  kill_node(0);
  run_node(0);
  await("its first words", [&] { return !nodes_[0]->err().empty(); });
  ASSERT_THAT(nodes_[0]->err(), Not(HasSubstr("in use")));
  await_beats(0);
}

TEST_F(Surroundings, ASignalThatEndsAForkedWorkerSparesTheNode) {
  create(1, siren("ends_worker = true"));
  run_node(0);
  await("an end", [&] {
    return nodes_[0]->out().find("the worker has ended") != std::string::npos ||
           nodes_[0]->err().find("retiring") != std::string::npos;
  });
  ASSERT_THAT(nodes_[0]->err(), Not(HasSubstr("retiring")));
  await_beats(0);
}

TEST_F(Surroundings, AFolderAboveTheDataMayBeRenamed) {
  module_ = BOOKS_MODULE;
  fs::create_directory(folder_ /= "site");
  create(1);
  ASSERT_EQ(command({"certify"}).exit_code(), 0);
  run_all();
  for (const std::string name : {"moved", "moved-again"}) {
    fs::rename(folder_, scratch_.path() / name);
    folder_ = scratch_.path() / name;
    Program& status = command({"status", "--json"});
    ASSERT_NE(status.exit_code(), 1) << status.err();
    ASSERT_THAT(status.out(), Not(HasSubstr("its files are gone")));
    await_health();
  }
  std::ofstream{folder_ / "keys/trusted.pem", std::ios::app} << '\n';
  await("the node to read its keys", [&] {
    return read_text(folder_ / "2.err").find("has taken up new certificates") != std::string::npos;
  });
  Program& stop = command({"stop"});
  EXPECT_EQ(stop.exit_code(), 0) << stop.out();
  EXPECT_EQ(nodes_[0]->exit_code(), 0);
  EXPECT_FALSE(fs::exists(scratch_.path() / "site"));
  EXPECT_FALSE(fs::exists(folder_ / "tagwarden-data/node0/arithmetic"));
  run_all();
}

TEST_F(Surroundings, ASinkMayChangeTheWorkingFolder) {
  fs::create_directory(folder_ / "spool");
  launch(1, horn("moves_to = 'spool'"));
  await_beats(0);
  ASSERT_EQ(fs::read_symlink(fmt::format("/proc/{}/cwd", nodes_[0]->pid())).filename(), "spool");
  expect_restart();
  await_beats(0);
  EXPECT_EQ(command({"stop"}).exit_code(), 0);
  EXPECT_EQ(nodes_[0]->exit_code(), 0);
}

TEST_F(Surroundings, ASinksLocaleDoesNotReachAFederate) {
  launch(1, horn("locale = 'C.UTF-8'"));
  await_beats(0);
  const std::string beats = nodes_[0]->out();
  EXPECT_THAT(beats, HasSubstr(fmt::format("beat {}\n", std::ranges::count(beats, '\n'))));
  EXPECT_THAT(beats, HasSubstr(fmt::format("beat {}\n", std::ranges::count(beats, '\n') - 1)));
}

TEST_F(Surroundings, AreNotBlamedForAReactionThatSleeps) {
  create(1, R"(federate.napper = { type = "Napper", maxwait = "0ms" })");
  run_node(0);
  // A host that is really starved may get the blame for some.
  await("an overrun that is put down to it", [&] {
    Program& history = start({"history", "tagwarden-data", "--kind=overrun"});
    return history.exit_code() == 0 &&
           std::ranges::any_of(json_lines(history.out()), [](const json& overrun) {
             return overrun.at("cause") == "busy" && overrun.at("held_ns") > Duration{1s}.count();
           });
  });
}

TEST_F(Surroundings, ClosedOutputGoesNowhere) {
  create(1, horn(""));
  next_wrapper_ = {"sh", "-c", "exec $0 $@ <&- >&- 2>&-"};
  run_all();
  for (const int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO})
    EXPECT_EQ(fs::read_symlink(fmt::format("/proc/{}/fd/{}", nodes_[0]->pid(), standard)), "/dev/null");
  expect_restart();
  await_health();
}

TEST_F(Surroundings, ATailWithClosedOutputAcknowledgesNothing) {
  module_ = BOOKS_MODULE;
  launch(1);
  charge(*connect().publisher(), 1, 3);
  next_wrapper_ = {"sh", "-c", "exec $0 $@ >&-"};
  ASSERT_EQ(command({"tail", "--durable=books", "--count=3"}).exit_code(), 1);
  expect_balances(*connect().subscribe<Balance>({.durable = "books"}), 1, 3);
}

TEST_F(Surroundings, WhatSinksPrintedOutlastsAnExitWithoutADriver) {
  launch(1, horn("flushes = false, marks = 'sounded'") +
                "ingress.sensor = { driver = 'Deaf', pin = 'node0' }\n");
  await("a beat", [&] { return fs::exists(folder_ / "sounded"); });
  Program& stop = command({"stop"});
  EXPECT_EQ(stop.exit_code(), 0) << stop.out();
  EXPECT_EQ(nodes_[0]->exit_code(), 0);
  EXPECT_THAT(nodes_[0]->err(), HasSubstr("it exits without the driver"));
  std::string whole;
  for (auto beat = 1; beat <= std::max<std::ptrdiff_t>(1, std::ranges::count(nodes_[0]->out(), '\n')); ++beat)
    whole += fmt::format("beat {}\n", beat);
  EXPECT_EQ(nodes_[0]->out(), whole);
}

}  // namespace
}  // namespace tw::test
