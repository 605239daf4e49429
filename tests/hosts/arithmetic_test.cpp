// Hosts whose processors or C libraries differ.

#include "clients/fixture.hpp"
#include "folder/data_folder.hpp"
#include "hosts/module/waves.hpp"

namespace tw::test {
namespace {

const Arguments old_processor{"GLIBC_TUNABLES=glibc.cpu.hwcaps=-FMA,-AVX2,-FMA4"};

Arguments other_libm() {
  const char* options = std::getenv("ASAN_OPTIONS");
  return {"LD_PRELOAD=" OTHER_LIBM,
          fmt::format("ASAN_OPTIONS={}:verify_asan_link_order=0", options != nullptr ? options : "")};
}

std::string plotted_waves(std::string_view plotter = "") {
  return fmt::format(R"(
federate.wave.type = "Wave"
federate.plotter = {{ type = "Plotter", params = {{ {} }} }}
connect = [{{ from = "wave", to = "plotter" }}]
together = [{{ federates = ["wave", "plotter"] }}]
)",
                     plotter);
}

class Arithmetic : public BooksTest {
 protected:
  Arithmetic() { module_ = HOSTS_MODULE; }

  [[nodiscard]] Plan plan() const { return folder::FolderView{folder_ / "tagwarden-data/node0"}.load_plan(); }

  /// By tick. No tick may have had two.
  [[nodiscard]] std::map<std::uint64_t, std::uint64_t> plotted() const {
    std::map<std::uint64_t, std::uint64_t> digests;
    for (const Program& program : programs_) {
      const std::string text = program.out();
      std::istringstream lines{text.substr(0, text.rfind('\n') + 1)};
      for (std::string line; std::getline(lines, line);) {
        std::uint64_t tick = 0;
        std::uint64_t digest = 0;
        if (!(std::istringstream{line} >> tick >> digest)) continue;
        EXPECT_EQ(digests.emplace(tick, digest).first->second, digest) << "tick " << tick;
      }
    }
    return digests;
  }

  [[nodiscard]] std::string complaints() const {
    std::string text;
    for (const Program* node : nodes_) text += node != nullptr ? node->err() : "";
    return text;
  }

  void expect_more_waves() {
    const std::size_t before = plotted().size();
    const auto quarantined = [&] { return complaints().find("quarantined") != std::string::npos; };
    await("more waves", [&] { return plotted().size() > before + 20 || quarantined(); });
    EXPECT_FALSE(quarantined());
  }

  void expect_same_replay(Arguments host) {
    next_wrapper_ = std::move(host);
    Program& replay = start({"replay", "tagwarden-data", "--module=" + module_});
    EXPECT_EQ(replay.exit_code(), 0) << replay.out();
  }
};

TEST_F(Arithmetic, ACopyOnAnOlderProcessorTakesOverWithTheSameBytes) {
  create(3, plotted_waves());
  const NodeId leader = plan().shards.at(0).copies.front().node;
  for (NodeId node = 0; node < 3; ++node) {
    if (node != leader) next_wrapper_ = old_processor;
    run_node(node);
  }
  await_health();
  expect_more_waves();
  kill_node(leader);
  expect_more_waves();
  for (const NodeId node : {(leader + 1) % 3, (leader + 2) % 3}) kill_node(node);
  expect_same_replay({});
  expect_same_replay(old_processor);
}

TEST_F(Arithmetic, ARoundingModeThatOneCallSetsDoesNotReachTheNext) {
  launch(1, plotted_waves("delivery.how = 'round'"));
  expect_more_waves();
  kill_node(0);
  expect_same_replay({});
}

TEST_F(Arithmetic, AHostWhoseLibraryGivesOtherResultsIsRefusedByName) {
  create(3, plotted_waves());
  vouch_for(0);
  vouch_for(1);
  next_wrapper_ = other_libm();
  run_node(2);
  await("a verdict", [&] {
    return nodes_[2]->err().find("refuses") != std::string::npos || command({"status"}).exit_code() == 0;
  });
  EXPECT_THAT(nodes_[2]->err(),
              testing::ContainsRegex("node2 and node[01] would compute other bytes.*: sin\\. "));
  expect_more_waves();
  EXPECT_EQ(command({"status"}).exit_code(), 2);
}

TEST_F(Arithmetic, ALibraryMayChangeAfterAStopButNotAfterACrash) {
  launch(1, plotted_waves());
  expect_more_waves();
  kill_node(0);
  next_wrapper_ = other_libm();
  run_node(0);
  await("a verdict", [&] {
    return nodes_[0]->err().find("tagwarden: ") != std::string::npos ||
           nodes_[0]->err().find("ready on") != std::string::npos;
  });
  ASSERT_THAT(nodes_[0]->err(), HasSubstr("other bytes than those in its logs. These differ: sin. "));
  EXPECT_EQ(nodes_[0]->exit_code(), 1);

  run_all();
  ASSERT_EQ(command({"stop"}).exit_code(), 0);
  ASSERT_EQ(nodes_[0]->exit_code(), 0);
  next_wrapper_ = other_libm();
  run_all();
  expect_more_waves();
}

TEST_F(Arithmetic, APlanOfFormatOneGoesOnWithThatOfItsHost) {
  create(1, plotted_waves());
  Plan old = plan();
  old.plain_math = false;
  const fs::path path = folder_ / "tagwarden-data/node0";
  const folder::Identity identity = folder::FolderView{path}.identity();
  fs::remove_all(path);
  folder::DataFolder::create(path, folder::Packer{old, identity.plan_fingerprint}.kit_for(0), identity);
  for (int run = 0; run < 2; ++run) {
    run_all();
    expect_more_waves();
    kill_node(0);
  }
  for (const auto& [tick, digest] : plotted()) ASSERT_EQ(digest, waves(tick)) << "tick " << tick;
  expect_same_replay({});
}

TEST_F(Arithmetic, AHostWithAnotherLibraryMayRunCodeThatCallsNoneOfThoseFunctions) {
  module_ = BOOKS_MODULE;
  create(3);
  next_wrapper_ = other_libm();
  run_all();
  charge(*connect().publisher(), 1, 3);
  expect_balances(*connect().subscribe<Balance>({.durable = "books"}), 1, 3);
}

}  // namespace
}  // namespace tw::test
