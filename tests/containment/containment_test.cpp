#include "folder/data_folder.hpp"
#include "folder/files.hpp"
#include "process/harness.hpp"

namespace tw::test {
namespace {

using testing::HasSubstr;
using testing::Not;

struct Case {
  std::string how;
  std::string where;
  std::string reason;
};

void PrintTo(const Case& mischief, std::ostream* out) {
  *out << mischief.how;
}  // NOLINT(readability-identifier-naming)

std::size_t occurrences(const std::string& text, const std::string& part) {
  std::size_t count = 0;
  for (std::size_t at = text.find(part); at != std::string::npos; at = text.find(part, at + 1)) ++count;
  return count;
}

class OneShard : public ProcessTest {
 protected:
  void write(const std::string& module, const Case& mischief, const std::string& limit = "400ms",
             const Case& other = {}) const {
    const auto params_for = [](const Case& deed) {
      return fmt::format(R"(params = {{ how = "{}", where = "{}" }})", deed.how, deed.where);
    };
    const bool sink = mischief.where == "sink";
    std::ofstream{folder_ / "counting.toml"} << fmt::format(
        R"(
module = "{0}"
federate.counter.type = "Counter"
federate.gossip.type = "Counter"
federate.bystander.type = "Bystander"
connect = [{{ from = "counter", to = "adder.count" }},
           {{ from = "gossip", to = "adder.gossip", absent_after = "5ms" }},
           {{ from = "adder", to = "printer" }},
           {{ from = "counter", to = "bystander" }}]
together = [{{ federates = ["counter", "gossip", "adder", "printer", "bystander"] }}]
budget.all = {{ federates = ["printer", "bystander"], within = "100ms" }}

[federate.adder]
type = "Adder"
time_limit = "{1}"
{2}

[federate.printer]
type = "Printer"
time_limit = "{1}"
{3}
)",
        module, limit, params_for(sink ? other : mischief), params_for(sink ? mischief : other));
  }

  Program& up(int nodes, Arguments options = {}) {
    options.insert(options.begin(), {"up", "counting.toml", "--data=data", "--no-realtime", "--verbose",
                                     fmt::format("--nodes={}", nodes)});
    return start(options);
  }

  static void await_beats(const Program& run) {
    const std::size_t before = occurrences(run.out(), "beat");
    await("the bystander", [&] { return occurrences(run.out(), "beat") > before + 30; });
  }

  void await_sums() {
    const std::uint64_t before = sums_printed();
    await("more sums", [&] { return sums_printed() > std::max<std::uint64_t>(before, 60) + 30; });
  }

  static void expect_clean_stop(Program& run) {
    run.signal(SIGINT);
    EXPECT_EQ(run.exit_code(), 0);
  }

  static void expect_only_quarantine(Program& run, const std::string& culprit, const std::string& reason) {
    run.await_text(culprit + " is quarantined");
    EXPECT_THAT(run.err(), testing::ContainsRegex(culprit + " is quarantined[^\n]*" + reason));
    await_beats(run);
    EXPECT_EQ(occurrences(run.err(), " is quarantined"), occurrences(run.err(), culprit + " is quarantined"));
  }

  void mend(const Program& run, const std::string& culprit) {
    run.await_text("ready after");
    await("the mend", [&] {
      return start({"mend", "counting.toml", culprit, "--cluster=data/cluster.toml"}).exit_code() == 0;
    });
  }

  /// The only code that has run so far still fails in a step that must be made again, or in giving up the
  /// state.
  void expect_a_stand_in_to_go_on(int nodes, const std::string& culprit) {
    const std::vector<fs::path> kept{fs::directory_iterator{folder_ / "data/node0" / folder::code_directory},
                                     {}};
    ASSERT_EQ(kept.size(), 1U);
    Program& run = up(nodes, {"--stand-in-for=" + kept[0].filename().string()});
    mend(run, culprit);
    await_sums();
    expect_clean_stop(run);
    EXPECT_THAT(run.err(), Not(HasSubstr("was stopped")));
    Program& verify = start({"verify", "data"});
    EXPECT_EQ(verify.exit_code(), 0) << verify.out();
  }
};

class Containment : public OneShard, public testing::WithParamInterface<std::tuple<Case, int>> {};

TEST_P(Containment, ItIsNamedTheOthersGoOnAndAMendedModuleLosesNothing) {
  const auto& [mischief, nodes] = GetParam();
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  if (mischief.how == "heap") GTEST_SKIP() << "this is about the C library's allocator";
#endif
  const std::string culprit = mischief.where == "sink" ? "printer" : "adder";
  write(COUNTING_MODULE, mischief);
  if (mischief.where == "load" || mischief.where == "start") {
    // New code that fails to load a state is merely refused, so this must be the code that saved it.
    write(MISBEHAVING_MODULE, mischief);
    ASSERT_EQ(up(nodes, {"--for=200ms"}).exit_code(), 0);
    std::ofstream{folder_ / "cursed"} << '!';
  } else if (mischief.where == "replay") {
    // A step is replayed by the code that made it, so that fails only while there is a certain file.
    write(MISBEHAVING_MODULE, mischief);
    Program& first = up(nodes, {"--stop-timeout=1ms"});
    await("a step to replay", [&] { return sums_printed() > 2; });
    first.signal(SIGKILL);
    first.exit_code();
    for (const folder::FolderView& view : folder::find_folders({folder_ / "data"})) {
      await("the nodes to die", [&] {
        try {
          return folder::DataFolder{view.path()}.node() == view.node();
        } catch (const std::exception&) {
          return false;
        }
      });
    }
    std::ofstream{folder_ / "cursed"} << '!';
  }

  write(MISBEHAVING_MODULE, mischief);
  Program& broken = up(nodes, {"--stop-timeout=300ms", "--fault=at=0s,federates=gossip,delay=50ms"});
  broken.await_text(culprit + " is quarantined");
  EXPECT_THAT(broken.err(), testing::ContainsRegex(culprit + " is quarantined[^\n]*" + mischief.reason));
  EXPECT_EQ(folder::find_folders({folder_ / "data"}).at(0).load_plan().shards.size(), 1U);
  await_beats(broken);
  await("a node to restart", [&] { return occurrences(broken.err(), "ready on") > std::size_t(nodes); });
  await_beats(broken);
  broken.signal(SIGINT);
  EXPECT_EQ(broken.exit_code(), 2) << "suspended, since the culprit has work left";

  write(COUNTING_MODULE, mischief);
  if (mischief.where == "replay" || mischief.where == "save")
    return expect_a_stand_in_to_go_on(nodes, culprit);
  Program& mended = up(nodes, {"--verify"});
  await_beats(mended);
  mend(mended, culprit);
  await_sums();
  expect_clean_stop(mended);
  EXPECT_THAT(mended.err(), Not(HasSubstr("was stopped")));
}

INSTANTIATE_TEST_SUITE_P(
    Process, Containment,
    testing::Combine(
        testing::Values(Case{"segfault", "reaction", "bad address"},
                        Case{"overflow", "reaction", "its stack"}, Case{"abort", "reaction", "aborted"},
                        Case{"exit", "reaction", "called exit"}, Case{"spin", "reaction", "ran for longer"},
                        Case{"churn", "reaction", "ran for longer"},
                        Case{"block", "reaction", "blocked for longer"}, Case{"heap", "reaction", "aborted"},
                        Case{"segfault", "replay", "bad address"}, Case{"spin", "replay", "ran for longer"},
                        Case{"abort", "tardy", "aborted"}, Case{"_exit", "save", "called exit"},
                        Case{"segfault", "load", "bad address"}, Case{"abort", "start", "aborted"},
                        Case{"block", "start", "blocked for longer"},
                        Case{"block", "constructor", "blocked for longer"},
                        Case{"pool", "reaction", "aborted"}, Case{"segfault", "sink", "bad address"},
                        Case{"spin", "sink", "ran for longer"}),
        testing::Values(1, 3)),
    [](const auto& info) {
      const Case& mischief = std::get<Case>(info.param);
      return fmt::format("{}_in_{}_{}_copies", mischief.how, mischief.where, std::get<int>(info.param));
    });

TEST_F(OneShard, ACrashCostsOnlyTheCopyThatRanIt) {
  write(MISBEHAVING_MODULE, {"segfault", "reaction"});
  Program& run = up(3, {"--stop-timeout=300ms"});
  run.await_text("restarting");
  await_beats(run);
  const std::string code = fs::directory_iterator(folder_ / "data/node0/code")->path().filename();
  EXPECT_EQ(occurrences(run.err(), "adder was stopped at " + code + "/module.so+0x"), 1U);

  await("the release to fail", [&] {
    Program& release = start({"release", "adder", "--cluster=data/cluster.toml"});
    return release.exit_code() == 1 && occurrences(release.err(), "adder is in quarantine again") == 1;
  });
  await("a second crash", [&] { return occurrences(run.err(), "adder was stopped") >= 2; });
  await_beats(run);
}

using LostThread = OneShard;

TEST_F(LostThread, ConvictsTheCallThatStartedItAndWaitsForIt) {
  write(MISBEHAVING_MODULE, {"async", "reaction"}, "5s");
  Program& run = up(3);
  expect_only_quarantine(run, "adder", "bad address");
}

TEST_F(LostThread, ConvictsASinkWhoseThreadThrows) {
  write(MISBEHAVING_MODULE, {"thread", "sink"}, "5s");
  expect_only_quarantine(up(1), "printer", "aborted");
}

TEST_F(LostThread, OfAPoolConvictsWhoWaitsAndNotWhoStartedIt) {
  write(MISBEHAVING_MODULE, {"pool", "sink"}, "1s", {"start_pool", "constructor"});
  expect_only_quarantine(up(1), "printer", "aborted");
}

TEST_F(LostThread, ThatTheModuleStartedAsItLoadedConvictsWhoWaits) {
  std::ofstream{folder_ / "early_pool"} << '!';
  write(MISBEHAVING_MODULE, {"pool", "reaction"}, "1s");
  expect_only_quarantine(up(1), "adder", "aborted");
}

TEST_F(LostThread, DoesNotConvictASlowCallThatIsUnderWay) {
  std::ofstream{folder_ / "ready"} << '!';
  write(MISBEHAVING_MODULE, {"witness", "sink"}, "forever", {"background", "constructor"});
  Program& run = up(1);
  run.await_text("a thread that adder started was stopped at ");
  await("the restart", [&] { return occurrences(run.err(), "ready on") > 1; });
  await_sums();
  EXPECT_THAT(run.err(), Not(HasSubstr("quarantined")));
}

TEST_F(LostThread, ThatNobodyWaitsForConvictsItsStarterTheThirdTime) {
  write(MISBEHAVING_MODULE, {"background", "constructor"}, "forever");
  Program& run = up(1);
  for (std::size_t crashes = 0; crashes < 3; ++crashes) {
    await("the node", [&] { return occurrences(run.err(), "ready on") > crashes; });
    await_sums();
    EXPECT_THAT(run.err(), Not(HasSubstr("quarantined")));
    std::ofstream{folder_ / "strike"} << '!';
  }
  expect_only_quarantine(run, "adder", "aborted");
}

TEST_F(OneShard, ACallThatIsAboutToTakeAllMemoryIsConvicted) {
  write(MISBEHAVING_MODULE, {"hoard", "reaction"}, "forever");
  expect_only_quarantine(up(1), "adder", "memory");
}

TEST_F(OneShard, MemoryThatAFederatesOwnThreadTakesCountsToo) {
  write(MISBEHAVING_MODULE, {"hoard_aside", "reaction"}, "forever");
  expect_only_quarantine(up(1), "adder", "memory");
}

class StrayWrite : public OneShard, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Copies, StrayWrite, testing::Values(1, 3));

TEST_P(StrayWrite, NothingThatACrashHasDamagedIsCommittedAndABankCostsOneRestart) {
  std::ofstream{folder_ / "counting.toml"} << fmt::format(R"(
module = "{}"
federate.counter.type = "Counter"
federate.rogue = {{ type = "Rogue", count = 200 }}
federate.printer.type = "Printer"
connect = [{{ from = "counter", to = "printer" }}]
together = [{{ federates = ["counter", "rogue", "printer"] }}]
)",
                                                          STRAY_MODULE);
  Program& run = up(GetParam());
  run.await_text("rogue[199] is quarantined");
  await_sums();
  EXPECT_EQ(occurrences(run.err(), "restarting"), 1U);
}

TEST_P(StrayWrite, ABankWhoseMembersCrashOneAfterAnotherCostsFewRestarts) {
  std::ofstream{folder_ / "counting.toml"} << fmt::format(R"(
module = "{}"
federate.counter.type = "Counter"
federate.domino = {{ type = "Domino", count = 41 }}
federate.printer.type = "Printer"
connect = [{{ from = "counter", to = "printer" }}]
together = [{{ federates = ["counter", "domino", "printer"] }}]
)",
                                                          STRAY_MODULE);
  Program& run = up(GetParam());
  for (int index = 0; index < 40; ++index) run.await_text(fmt::format("domino[{}] is quarantined", index));
  await_sums();
  EXPECT_LE(occurrences(run.err(), "restarting"), 20U);
  EXPECT_EQ(occurrences(run.err(), "domino[40]"), 0U);
}

class NewCodeCrash : public OneShard, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Copies, NewCodeCrash, testing::Values(1, 3));

TEST_P(NewCodeCrash, ASegfaultInLoadingASoundStateFailsTheTrialAndLosesNothing) {
  const Case mischief{"segfault", "load"};
  write(COUNTING_MODULE, mischief);
  Program& run = up(GetParam(), {"--verify"});
  await_sums();

  std::ofstream{folder_ / "cursed"} << '!';
  write(MISBEHAVING_MODULE, mischief);
  Program& apply = start({"apply", "counting.toml", "--cluster=data/cluster.toml"});
  run.await_text("/module.so+0x");
  EXPECT_EQ(apply.exit_code(), 2);
  // It names whichever harm it sees first.
  EXPECT_THAT(apply.out(), testing::AnyOf(HasSubstr("adder"), HasSubstr("has restarted")));
  EXPECT_THAT(run.err(), HasSubstr("adder was stopped at "));
  await("the restart", [&] { return occurrences(run.err(), "ready on") > std::size_t(GetParam()); });
  await_sums();
  expect_clean_stop(run);
}

TEST_F(OneShard, APauseInTheMiddleOfACallIsNotTheFederatesFault) {
  write(MISBEHAVING_MODULE, {"dawdle", "reaction"}, "600ms");
  Program& run = up(1, {"--fault=at=700ms,node=0,pause=1500ms"});
  run.await_text("resumes");
  await_sums();
  expect_clean_stop(run);
  EXPECT_THAT(run.err(), Not(HasSubstr("was stopped")));
}

TEST_F(OneShard, AReactionThatOutlastsAnElectionIsStillCommitted) {
  write(MISBEHAVING_MODULE, {"dawdle", "reaction"}, "forever");
  Program& run = up(3, {"--verify"});
  await_sums();
  expect_clean_stop(run);
}

}  // namespace
}  // namespace tw::test
