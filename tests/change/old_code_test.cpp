// A change makes a federate's last steps again only with the code that made them.

#include "change/change.hpp"
#include "process/harness.hpp"

namespace tw::test {
namespace {

using testing::HasSubstr;

class OldCode : public ProcessTest {
 protected:
  OldCode() {
    write_ledger(1);
    Program& up =
        start({"up", "ledger.toml", "--data=data", "--nodes=3", "--no-realtime", "--stop-timeout=5s"});
    up.await_text("a bug");
    up.signal(SIGINT);
    up.exit_code();
    write_ledger(2);
  }

  static std::string module(int version) { return fmt::format("{0}{1}/billed_{1}.so", BILLED, version); }

  void write_ledger(int version) const {
    std::ofstream{folder_ / "ledger.toml"}
        << fmt::format("module = '{}'\nfederate.ledger.type = 'Ledger'\nretention.replay_window = '{}min'\n",
                       module(version), version);
  }

  void lose_code(const std::vector<std::string>& nodes) const {
    for (const std::string& node : nodes) ASSERT_GT(fs::remove_all(folder_ / "data" / node / "code"), 0U);
  }

  std::string run(const Arguments& arguments, int code = 0) {
    Program& program = start(arguments);
    EXPECT_EQ(program.exit_code(), code) << program.out();
    return program.out();
  }

  [[nodiscard]] history::Snapshot ledger() const {
    return change::read_folder(folder::FolderView{folder_ / "data/node0"}, {}).shards.at(0).federates.at(0);
  }

  void expect_ten_steps_at_the_old_tariff() const {
    const folder::FolderView view{folder_ / "data/node0"};
    EXPECT_EQ(view.identity().generation, 1U);
    EXPECT_EQ(ledger().state, to_bytes(std::array<std::uint64_t, 2>{10, 10}));
  }
};

TEST_F(OldCode, KeepsTheWorkFromBeforeTheStopUnlessItsFederateIsNamed) {
  const CodeId earlier = ledger().schedule.last().module;
  EXPECT_THAT(run({"change", "ledger.toml", "--data=data", "--nodes=2"}),
              HasSubstr("keep their earlier code"));
  EXPECT_EQ(ledger().schedule.at(Time{}).module, earlier);
  EXPECT_NE(ledger().schedule.last().module, earlier);
  expect_ten_steps_at_the_old_tariff();
}

TEST_F(OldCode, ComesFromWhicheverFolderHasIt) {
  lose_code({"node0", "node1"});
  run({"change", "ledger.toml", "--data=data", "--apply-to-backlog=ledger"});
  expect_ten_steps_at_the_old_tariff();
  EXPECT_THAT(ledger().schedule.spans, testing::IsEmpty());
}

TEST_F(OldCode, ComesFromWhicheverExportHadIt) {
  lose_code({"node0", "node1"});
  for (const std::string node : {"node0", "node1", "node2"})
    run({"change", "export", "data/" + node, "--out", node});
  run({"change", "combine", "ledger.toml", "node0", "node1", "node2", "--out=pack",
       "--apply-to-backlog=ledger"});
  run({"change", "install", "pack", "--data=data", "--name=node0"});
  expect_ten_steps_at_the_old_tariff();
}

TEST_F(OldCode, IsNotReplacedUnaskedAndRunsWithItsOwnLibraryWhenGiven) {
  lose_code({"node0", "node1", "node2"});
  EXPECT_THAT(run({"change", "ledger.toml", "--data=data", "--dry-run"}, 2), HasSubstr("--old-module"));
  expect_refusal({"change", "ledger.toml", "--data=data", "--old-module=missing.so"}, "missing.so");
  run({"change", "ledger.toml", "--data=data", "--old-module=" + module(1), "--apply-to-backlog=ledger"});
  expect_ten_steps_at_the_old_tariff();
}

}  // namespace
}  // namespace tw::test
