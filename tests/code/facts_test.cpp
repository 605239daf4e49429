// New code that would read saved bytes as something else.

#include "clients/fixture.hpp"
#include "folder/data_folder.hpp"

namespace tw::test {
namespace {

using testing::AllOf;

constexpr std::string_view billing = R"(
ingress.stays = { tags = "client", max_ahead = "2h" }
federate.ledger.type = "Ledger"
connect = [{ from = "stays", to = "ledger" }]
)";

constexpr std::string_view python_ledger = R"(
import enum
from dataclasses import dataclass
import tagwarden as tw

Kind = enum.IntEnum("Kind", "{}", start=0)

@dataclass
class Stay:
    span: int
    kind: Kind

class Ledger(tw.Federate):
    @dataclass
    class State:
        {}: int = 0
        {}: int = 0
    stays = tw.Input(Stay)
    balance = tw.Output(int)

    @tw.on(stays, writes=[balance])
    def book(self, stay):
        self.state.owed += stay.span // 1000
        self.balance.set(self.state.owed - self.state.credit)
)";

class SameBytes : public BooksTest, public testing::WithParamInterface<std::string> {
 protected:
  SameBytes() {
    module_ = GetParam() == "python" ? "stays.py" : "stays.so";
    put(1);
    launch(1, billing);
    EXPECT_EQ(balance_after("0s", 60'000), 60);
  }

  /// The versions are those of module/stays.cpp.
  void put(int version) const {
    if (GetParam() != "python") {
      fs::copy_file(fmt::format(VERSIONS "/stays_{}.so", version), folder_ / module_,
                    fs::copy_options::overwrite_existing);
      return;
    }
    const char* const kinds = version == 3   ? "REFUND CHARGE"
                              : version == 5 ? "CHARGE REFUND GIFT"
                              : version == 6 ? "CHARGE REFUND FINE"
                                             : "CHARGE REFUND";
    write(module_, fmt::format(python_ledger, kinds, version == 4 ? "credit" : "owed",
                               version == 4 ? "owed" : "credit"));
  }

  void send(std::string_view tag, int span) {
    write("lines",
          fmt::format(R"({{"port": "stays", "tag": "{}", "value": {{"span": {}, "kind": 0}}}})", tag, span));
    next_wrapper_ = {"sh", "-c", R"(exec "$0" "$@" <lines)"};
    Program& publish = command({"publish"});
    EXPECT_EQ(publish.exit_code(), 0) << publish.err();
  }

  std::int64_t balance_after(std::string_view tag, int span) {
    Client client = connect();
    const auto balances = client.subscribe<std::int64_t>({.ports = {"ledger.balance"}});
    send(tag, span);
    return balances->next(long_enough).value().as<std::int64_t>();
  }

  void stop_with_a_message_queued() {
    send("1h", 1000);
    EXPECT_EQ(command({"stop"}).exit_code(), 0);
    nodes_[0]->exit_code();
  }

  std::string apply(int version, int exit_code) {
    put(version);
    Program& applying = command({"apply", "books.toml", "--trial=0s"});
    EXPECT_EQ(applying.exit_code(), exit_code) << applying.out() << applying.err();
    return applying.out();
  }

  std::string change_to(int version, int exit_code) {
    put(version);
    Program& change = command({"change", "books.toml"});
    EXPECT_EQ(change.exit_code(), exit_code) << change.out() << change.err();
    return change.out() + change.err();
  }
};

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
const auto languages = testing::Values("cpp");  // Python is not built with sanitizers.
#else
const auto languages = testing::Values("cpp", "python");
#endif

INSTANTIATE_TEST_SUITE_P(Languages, SameBytes, languages, [](const auto& info) { return info.param; });

TEST_P(SameBytes, AFederateKeepsItsCodeIfTheNewOneHasItsFieldsInAnotherOrder) {
  EXPECT_THAT(apply(4, 2), HasSubstr("State was {owed, credit}, and is now {credit, owed}"));
  EXPECT_EQ(balance_after("1ms", 1000), 61);
}

TEST_P(SameBytes, TheyAreRefusedAlsoWhereTheEarlierCodeIsGone) {
  stop_with_a_message_queued();
  fs::remove_all(folder_ / "tagwarden-data/node0/code");
  EXPECT_THAT(change_to(4, 2), HasSubstr("State was {owed, credit}"));
}

TEST_P(SameBytes, AStandInDoesNotGetAStateThatItWouldMisread) {
  stop_with_a_message_queued();
  const fs::path kept = fs::directory_iterator(folder_ / "tagwarden-data/node0/code")->path();
  put(4);
  nodes_[0] = &command(
      {"node", "books.toml", "--name=node0", "--no-realtime", "--stand-in-for=" + kept.filename().string()});
  EXPECT_EQ(nodes_[0]->exit_code(), 1);
  EXPECT_THAT(nodes_[0]->err(), HasSubstr("State was {owed, credit}"));
}

TEST_P(SameBytes, NeitherAnApplyNorAChangeGivesSavedMessagesAnotherMeaning) {
  stop_with_a_message_queued();
  if (GetParam() != "python") {
    EXPECT_THAT(change_to(2, 2),
                AllOf(HasSubstr("stays.span unit was 1/1000 s"), HasSubstr("--drop-messages")));
  }
  EXPECT_THAT(change_to(3, 2),
              AllOf(HasSubstr("stays.kind name charge was 0"), HasSubstr("--drop-messages")));
  run_all();
  EXPECT_THAT(apply(3, 2), HasSubstr("stays.kind name charge was 0, and is now 1"));
}

TEST_P(SameBytes, AValueThatCameAfterThePlanKeepsItsMeaningToo) {
  apply(5, 0);
  EXPECT_THAT(apply(6, 2), HasSubstr("stays.kind value 2 was gift, and is now fine"));
  stop_with_a_message_queued();
  EXPECT_THAT(change_to(6, 2), AllOf(HasSubstr("value 2 was gift"), HasSubstr("--drop-messages")));
}

TEST_P(SameBytes, AnEnumMayGainValuesAndLoseThemAgain) {
  for (const int version : {5, 1}) apply(version, 0);
  EXPECT_EQ(balance_after("1ms", 1000), 61);
}

constexpr std::string_view python_till = R"(
import enum
from dataclasses import dataclass
import tagwarden as tw

Kind = enum.IntEnum("Kind", "CHARGE REFUND {}", start=0)

@dataclass
class Stay:
    span: int
    kind: Kind

class Till(tw.Sink):
    stays = tw.Input(Stay)

    @tw.on(stays)
    def book(self, got):
        pass
)";

/// A module with nothing but a sink, whose enum has gained a value since the plan.
class GrownSink : public BooksTest, public testing::WithParamInterface<std::string> {
 protected:
  GrownSink() {
    module_ = GetParam() == "python" ? "till.py" : "till.so";
    put(1);
    launch(1, R"(
ingress.stays = {}
federate.till.type = "Till"
connect = [{ from = "stays", to = "till" }]
)");
    apply(5);
  }

  void put(int version) const {
    if (GetParam() == "python")
      return write(module_, fmt::format(python_till, version == 5 ? "GIFT" : version == 6 ? "FINE" : ""));
    fs::copy_file(fmt::format(VERSIONS "/till_{}.so", version), folder_ / module_,
                  fs::copy_options::overwrite_existing);
  }

  void apply(int version) {
    put(version);
    Program& applying = command({"apply", "books.toml", "--trial=0s"});
    EXPECT_EQ(applying.exit_code(), 0) << applying.out() << applying.err();
  }

  void stop() {
    EXPECT_EQ(command({"stop"}).exit_code(), 0);
    nodes_[0]->exit_code();
  }

  /// Leaves a stopped folder whose plan has no facts. It has run version 6, and keeps 5 as well.
  void inherit_both_names() {
    stop();
    const fs::path data = folder_ / "tagwarden-data/node0";
    fs::rename(data, folder_ / "earlier");
    const folder::FolderView earlier{folder_ / "earlier"};
    Plan plan = earlier.load_plan();
    for (ShardSpec& shard : plan.shards) shard.facts.clear();
    folder::DataFolder::create(data, folder::Packer{plan}.kit_for(0),
                               folder::new_identity(folder::fingerprint(plan), earlier.identity().origin_ns));
    put(6);
    run_all();
    stop();
    fs::copy(earlier.path() / "code", data / "code", fs::copy_options::recursive);
  }

  void expect_refusal(int version, const std::string& cause) {
    put(version);
    expect_refusal(cause);
  }

  void expect_refusal(const std::string& cause) {
    run_all();
    Program& applying = command({"apply", "books.toml", "--trial=0s"});
    ASSERT_EQ(applying.exit_code(), 2);
    ASSERT_THAT(applying.out(), HasSubstr(cause));
    stop();
  }
};

INSTANTIATE_TEST_SUITE_P(Languages, GrownSink, languages, [](const auto& info) { return info.param; });

TEST_P(GrownSink, ThatValueGetsAnotherMeaningOnlyByAChange) {
  apply(1);
  stop();
  for (int start = 0; start < 2; ++start)
    ASSERT_NO_FATAL_FAILURE(expect_refusal(6, "stays.kind value 2 was gift, and is now fine"));
  Program& change = command({"change", "books.toml"});
  EXPECT_EQ(change.exit_code(), 0) << change.err();
  EXPECT_THAT(change.out(), HasSubstr("value 2 was gift"));
  run_all();
  stop();
  expect_refusal(5, "stays.kind value 2 was fine, and is now gift");
}

TEST_P(GrownSink, AVersionThatAnEarlierReleaseKeptReturnsOnlyByAChange) {
  inherit_both_names();
  ASSERT_NO_FATAL_FAILURE(expect_refusal(5, "stays.kind value 2 was fine, and is now gift"));
  std::ofstream{folder_ / module_, std::ios::app} << '\n';
  ASSERT_NO_FATAL_FAILURE(expect_refusal("stays.kind value 2 was fine, and is now gift"));
  Program& change = command({"change", "books.toml"});
  EXPECT_EQ(change.exit_code(), 0) << change.err();
  EXPECT_THAT(change.out(), HasSubstr("value 2 was fine"));
  run_all();
}

TEST_P(GrownSink, VersionsThatAnEarlierReleaseKeptBarNoEdit) {
  inherit_both_names();
  std::ofstream{folder_ / module_, std::ios::app} << '\n';
  run_all();
}

TEST_P(GrownSink, ADamagedRecordOfClaimsBarsNoStart) {
  stop();
  write("tagwarden-data/node0/claims", "garbled");
  run_all();
}

/// The sender's enum has gained a value since the plan, and its sink is in another module.
class GrownSender : public BooksTest {
 protected:
  GrownSender() {
    put(1, 1);
    write_cluster(1);
    write("books.toml", R"(
module = ["stays.so", "till.so"]
ingress.stays = {}
federate.desk.type = "Desk"
federate.till.type = "Till"
connect = [{ from = "stays", to = "desk" }, { from = "desk", to = "till" }]
)");
    EXPECT_EQ(command({"init", "books.toml", "--start-in=0s"}).exit_code(), 0);
    nodes_.resize(1);
    run_all();
    apply(6, 1);
  }

  void put(int desk, int till) const {
    for (const auto& [name, version] : {std::pair{"stays", desk}, std::pair{"till", till}}) {
      fs::copy_file(fmt::format(VERSIONS "/{}_{}.so", name, version), folder_ / fmt::format("{}.so", name),
                    fs::copy_options::overwrite_existing);
    }
  }

  void apply(int desk, int till) {
    put(desk, till);
    Program& applying = command({"apply", "books.toml", "--trial=0s"});
    EXPECT_EQ(applying.exit_code(), 0) << applying.out() << applying.err();
  }

  void change_to(int desk, int till) {
    stop();
    put(desk, till);
    write("books.toml", read_text(folder_ / "books.toml") +
                            fmt::format("subscriber.s{}.from = \"desk.passed\"\n", ++changes_));
    Program& change = command({"change", "books.toml"});
    ASSERT_EQ(change.exit_code(), 0) << change.out() << change.err();
    run_all();
  }

  void stop() {
    EXPECT_EQ(command({"stop"}).exit_code(), 0);
    nodes_[0]->exit_code();
  }

  void expect_refusal(int desk, int till, const std::string& other_end, const std::string& cause) {
    put(desk, till);
    Program& applying = command({"apply", "books.toml", "--trial=0s"});
    ASSERT_NE(applying.exit_code(), 0);
    ASSERT_THAT(applying.out() + applying.err(), AllOf(HasSubstr(other_end), HasSubstr(cause)));
  }

  void expect_that_only_a_change_brings(int desk, int till) {
    ASSERT_NO_FATAL_FAILURE(expect_refusal(
        desk, till, "Desk",
        desk == 1 ? "value 2 is gift, but for Desk.passed it is fine" : "value 2 was fine, and is now gift"));
    stop();
    Program& change = command({"change", "books.toml"});
    EXPECT_EQ(change.exit_code(), 0) << change.out() << change.err();
    ASSERT_THAT(change.out(), HasSubstr("gift"));
    run_all();
  }

  int changes_ = 0;
};

TEST_F(GrownSender, ItsSinkMayGainTheSameValue) { apply(6, 6); }

TEST_F(GrownSender, ToAChangeItsSinkMaySpellThatValueInItsOwnStyle) {
  stop();
  put(6, 8);
  Program& change = command({"change", "books.toml"});
  EXPECT_EQ(change.exit_code(), 0) << change.err();
  EXPECT_THAT(change.out(), AllOf(HasSubstr("type grown"), testing::Not(HasSubstr("type changed"))));
}

TEST_F(GrownSender, BothGiveThatValueAnotherMeaningOnlyByAChange) { expect_that_only_a_change_brings(5, 5); }

TEST_F(GrownSender, ToAChangeTheSinksInputIsThenAnotherType) {
  EXPECT_EQ(command({"stop"}).exit_code(), 0);
  nodes_[0]->exit_code();
  put(5, 5);
  Program& change = command({"change", "books.toml"});
  EXPECT_EQ(change.exit_code(), 0) << change.err();
  EXPECT_THAT(change.out(), HasSubstr("Till: stays.kind value 2 was fine, and is now gift"));
}

TEST_F(GrownSender, CodeThatTheSenderHasRefusedDoesNotSpeakForIt) {
  ASSERT_NO_FATAL_FAILURE(expect_refusal(7, 1, "changed: Desk", "value 2 was fine, and is now gift"));
  expect_that_only_a_change_brings(7, 7);
}

TEST_F(GrownSender, TheSinkAloneDoesSoOnlyByAChangeAfterTheSenderHasLostIt) {
  apply(1, 1);
  expect_that_only_a_change_brings(1, 7);
}

TEST_F(GrownSender, ItsKeptCodeCannotReturnOnceAChangeHasGivenTheSinkAnotherMeaning) {
  apply(1, 1);
  ASSERT_NO_FATAL_FAILURE(expect_that_only_a_change_brings(1, 7));
  expect_refusal(6, 7, "till", "value 2 is gift, but for desk.passed it is fine");
  expect_refusal(6, 1, "Till", "value 2 is gift, but for Desk.passed it is fine");
}

TEST_F(GrownSender, ItsKeptCodeMayReturnAfterARollbackOrARefusal) {
  apply(6, 6);
  apply(1, 1);
  apply(6, 1);
  ASSERT_NO_FATAL_FAILURE(expect_refusal(7, 1, "changed: Desk", "value 2 was fine, and is now gift"));
  apply(6, 6);
}

TEST_F(GrownSender, ItCannotGiveAValueThatItHasLostAnotherNameThanItsSinkHas) {
  apply(6, 6);
  apply(1, 6);
  expect_refusal(7, 6, "till", "value 2 is fine, but for desk.passed it is gift");
}

TEST_F(GrownSender, TheLastNameOfAValueOutlastsAChangeToCodeThatLacksIt) {
  apply(6, 6);
  ASSERT_NO_FATAL_FAILURE(change_to(7, 7));
  ASSERT_NO_FATAL_FAILURE(change_to(1, 1));
  ASSERT_NO_FATAL_FAILURE(expect_refusal(6, 6, "changed: Desk", "value 2 was gift, and is now fine"));
  apply(7, 7);
}

}  // namespace
}  // namespace tw::test
