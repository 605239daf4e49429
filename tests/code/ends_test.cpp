// Two ends that would read one message differently. The modules are versions of module/stays.cpp.

#include "base/facts.hpp"
#include "clients/fixture.hpp"
#include "folder/files.hpp"
#include "node/create.hpp"

namespace tw::test {
namespace {

using namespace std::chrono;

// NOLINTBEGIN(readability-identifier-naming): a client may have a style of its own.
enum class Styled : std::uint8_t { kCharge, kRefund, kGift };
// NOLINTEND(readability-identifier-naming)
enum class Fewer : std::uint8_t { charge };
enum class Swapped : std::uint8_t { refund, charge };
enum class WithFine : std::uint8_t { charge, refund, fine };

template <class Span, class Kind>
struct Stay {
  Span span;
  Kind kind;
};

constexpr std::string_view in_a_row = R"(
module = ["stays.so", "till.so"]
ingress.stays = {}
federate.desk.type = "Desk"
federate.till.type = "Till"
connect = [{ from = "stays", to = "desk" }, { from = "desk", to = "till" }]
)";

constexpr std::string_view side_by_side = R"(
module = ["stays.so", "till.so"]
ingress.stays = {}
federate.desk.type = "Desk"
federate.till.type = "Till"
connect = [{ from = "stays", to = "desk" }, { from = "stays", to = "till" }]
subscriber.books.from = "desk.passed"
)";

class Ends : public BooksTest {
 protected:
  Ends() { write_cluster(1); }

  void put(int desk, int till) const {
    for (const auto& [name, version] : {std::pair{"stays", desk}, std::pair{"till", till}}) {
      fs::copy_file(fmt::format(VERSIONS "/{}_{}.so", name, version), folder_ / fmt::format("{}.so", name),
                    fs::copy_options::overwrite_existing);
    }
  }

  void run(std::string_view federation, int desk, int till) {
    put(desk, till);
    write("books.toml", federation);
    ASSERT_EQ(command({"init", "books.toml", "--start-in=0s"}).exit_code(), 0);
    nodes_.resize(1);
    run_all();
  }

  void stop() {
    EXPECT_EQ(command({"stop"}).exit_code(), 0);
    std::exchange(nodes_[0], nullptr)->exit_code();
  }

  void end(NodeId node) {
    if (!nodes_[node]) return;
    nodes_[node]->signal(SIGKILL);
    nodes_[node]->exit_code();
    nodes_[node] = nullptr;
  }

  void apply(int desk, int till) {
    put(desk, till);
    Program& applying = command({"apply", "books.toml", "--trial=0s"});
    EXPECT_EQ(applying.exit_code(), 0) << applying.out() << applying.err();
  }

  std::string refusal_to_apply() {
    Program& applying = command({"apply", "books.toml", "--trial=0s"});
    EXPECT_NE(applying.exit_code(), 0);
    return applying.out() + applying.err();
  }

  std::string refusal_to_apply(int desk, int till) {
    put(desk, till);
    return refusal_to_apply();
  }

  /// Returns what a node with an older folder says before it gives up.
  std::string refusal_to_migrate(NodeId node, int desk, int till) {
    end(node);
    put(desk, till);
    run_node(node);
    return last_words(node);
  }

  std::string last_words(NodeId node) {
    Program& program = *std::exchange(nodes_[node], nullptr);
    EXPECT_EQ(program.exit_code(), 1);
    return program.err();
  }

  /// An older folder takes those modules.
  void restart_all_with(int desk, int till) {
    for (NodeId node = 0; node < nodes_.size(); ++node) end(node);
    put(desk, till);
    run_all();
  }

  void create_on_three_nodes(std::string_view federation = in_a_row) {
    addresses_.clear();
    write_cluster(3);
    put(1, 1);
    write("books.toml", federation);
    EXPECT_EQ(command({"init", "books.toml", "--start-in=0s"}).exit_code(), 0);
    nodes_.resize(3);
  }

  /// `source` gives the plan.
  Program& replace_first_disk(const std::string& source) {
    end(0);
    fs::remove_all(folder_ / "tagwarden-data/node0");
    const folder::FolderView other{folder_ / "tagwarden-data/node1"};
    return command({"init", source, "--name=node0", "--replace=" + node::to_ticket(other.identity())});
  }

  /// As format 3 did at each start.
  void note_as_format_3(const std::vector<TypeFacts>& names) const {
    const folder::FolderView data{folder_ / "tagwarden-data/node0"};
    folder::store(data.path() / folder::facts_file, names, folder::seed_of(data.identity(), 0));
  }

  /// Gives each node a new folder, with no list of modules and the plan that an earlier release would have
  /// made.
  void replan(const std::function<void(ShardSpec&)>& edit) const {
    fs::rename(folder_ / "tagwarden-data", folder_ / "earlier");
    fs::create_directory(folder_ / "tagwarden-data");
    const folder::FolderView earlier{folder_ / "earlier/node0"};
    Plan plan = earlier.load_plan();
    std::ranges::for_each(plan.shards, edit);
    const auto identity = folder::new_identity(folder::fingerprint(plan), earlier.identity().origin_ns);
    for (NodeId node = 0; node < nodes_.size(); ++node) {
      folder::DataFolder::create(folder_ / fmt::format("tagwarden-data/node{}", node),
                                 folder::Packer{plan}.kit_for(node), identity);
    }
  }

  void forget_facts() const {
    replan([](ShardSpec& shard) { shard.facts.clear(); });
  }

  /// Empty if the call is not refused.
  static std::string refusal_of(const std::function<void()>& call) {
    try {
      call();
      return {};
    } catch (const ClientError& error) {
      return error.what();
    }
  }

  template <class Span, class Kind>
  std::string refusal_to_publish() {
    return refusal_of([&] { connect().publisher()->port<Stay<Span, Kind>>("stays"); });
  }

  template <class Span, class Kind>
  std::string refusal_to_read(const SubscriptionOptions& options) {
    return refusal_of([&] { connect().subscribe<Stay<Span, Kind>>(options); });
  }
};

TEST_F(Ends, ThatGiveANumberTwoNamesAreNotConnected) {
  for (const std::string_view federation : {in_a_row, side_by_side}) {
    write("books.toml", federation);
    put(3, 1);
    for (const char* verb : {"check", "init"}) {
      Program& program = command({verb, "books.toml"});
      EXPECT_NE(program.exit_code(), 0);
      EXPECT_THAT(program.out() + program.err(), HasSubstr("till.stays.kind value 0 is charge, but"));
    }
    for (const auto& [desk, till] : {std::pair{6, 1}, std::pair{1, 6}}) {
      put(desk, till);
      EXPECT_EQ(command({"check", "books.toml"}).exit_code(), 0);
    }
  }
}

TEST_F(Ends, NorDoesAChangeConnectThem) {
  run(in_a_row, 1, 1);
  stop();
  put(6, 7);
  Program& change = command({"change", "books.toml"});
  EXPECT_NE(change.exit_code(), 0);
  EXPECT_THAT(change.out() + change.err(), HasSubstr("value 2 is gift, but for desk.passed it is fine"));
}

TEST_F(Ends, ThatOneIngressPortFeedsGainNoValueUnderTwoNames) {
  run(side_by_side, 1, 1);
  EXPECT_THAT(refusal_to_apply(6, 7),
              testing::AllOf(HasSubstr("kind value 2"), HasSubstr("gift"), HasSubstr("fine")));
}

TEST_F(Ends, ThatAnEarlierReleaseNeverComparedMustAgreeToo) {
  run(in_a_row, 1, 1);
  stop();
  forget_facts();
  EXPECT_THAT(refusal_to_migrate(0, 6, 7), HasSubstr("value 2 is gift, but for Desk.passed it is fine"));
  restart_all_with(7, 7);
  EXPECT_EQ((refusal_to_publish<milliseconds, Styled>()), "");
  EXPECT_THAT((refusal_to_publish<milliseconds, WithFine>()), HasSubstr("kind value 2 is gift"));
}

TEST_F(Ends, AClientWithOtherUnitsOrEnumeratorsIsRefused) {
  run(side_by_side, 1, 7);
  EXPECT_THAT((refusal_to_publish<seconds, Fewer>()),
              HasSubstr("stays.span unit is 1/1000 s, but in this program it is 1/1 s"));
  EXPECT_THAT((refusal_to_publish<milliseconds, Swapped>()), HasSubstr("kind value 0 is charge"));
  // Only the port's second reader knows of that value.
  EXPECT_THAT((refusal_to_publish<milliseconds, WithFine>()), HasSubstr("kind value 2 is gift"));
  for (const SubscriptionOptions& options :
       {SubscriptionOptions{.ports = {"desk.passed"}}, SubscriptionOptions{.durable = "books"}}) {
    EXPECT_THAT((refusal_to_read<seconds, Fewer>(options)), HasSubstr("span unit"));
    EXPECT_THAT((refusal_to_read<milliseconds, Swapped>(options)), HasSubstr("kind value 0"));
  }
}

TEST_F(Ends, AClientIsAlsoComparedOnAValueThatCameAfterThePlan) {
  run(side_by_side, 1, 1);
  for (const int version : {7, 1}) {  // Messages with that value may outlast a rollback.
    apply(version, version);
    stop();
    run_all();
    EXPECT_THAT((refusal_to_publish<milliseconds, WithFine>()), HasSubstr("kind value 2 is gift"));
    EXPECT_THAT((refusal_to_read<milliseconds, WithFine>({.durable = "books"})),
                HasSubstr("value 2 is gift"));
    EXPECT_EQ((refusal_to_publish<milliseconds, Styled>()), "");
    EXPECT_EQ((refusal_to_read<milliseconds, Fewer>({.ports = {"desk.passed"}})), "");
  }
}

TEST_F(Ends, ANameOutlastsTheCodeThatHadItAndTheNodesNoteOfIt) {
  run(in_a_row, 1, 1);
  for (const int version : {6, 1}) apply(1, version);
  end(0);
  write("tagwarden-data/node0/claims", "garbled");
  run_all();
  EXPECT_THAT(refusal_to_apply(1, 7), HasSubstr("value 2 was fine, and is now gift"));
  EXPECT_THAT(refusal_to_apply(7, 1), HasSubstr("value 2 is fine, but for Desk.passed it is gift"));
  stop();
  put(7, 7);
  ASSERT_EQ(command({"change", "books.toml"}).exit_code(), 0);
  run_all();
}

TEST_F(Ends, KeepANameThatFormatThreeNoted) {
  run(in_a_row, 1, 1);
  stop();
  fs::remove(folder_ / "tagwarden-data/node0/modules");
  note_as_format_3({{"Till", {{"stays", ".kind name fine", "2"}, {"stays", ".kind value 2", "fine"}}}});
  put(1, 7);
  Program& change = command({"change", "books.toml", "--dry-run"});
  EXPECT_EQ(change.exit_code(), 0);
  EXPECT_THAT(change.out(), HasSubstr("value 2 was fine, and is now gift"));
  EXPECT_THAT(refusal_to_migrate(0, 1, 7), HasSubstr("value 2 was fine, and is now gift"));
  restart_all_with(1, 1);
  EXPECT_EQ((refusal_to_publish<milliseconds, Fewer>()), "");
  fs::remove(folder_ / "tagwarden-data/node0/facts");
  restart_all_with(1, 1);
  EXPECT_THAT(refusal_to_apply(1, 7), HasSubstr("value 2 was fine, and is now gift"));
}

/// Node 0 is down while the desk gains `fine`.
class MissedVersion : public Ends {
 protected:
  MissedVersion() {
    create_on_three_nodes();
    run_all();
    end(0);
    await("two nodes in charge", [&] { return refusal_to_publish<milliseconds, Fewer>().empty(); });
    put(6, 1);
    await("the apply", [&] { return command({"apply", "books.toml", "--trial=0s"}).exit_code() == 0; });
    put(1, 1);
    run_node(0);
    await_health();
  }
};

TEST_F(MissedVersion, ItsNodeLetsAClientHaveTheName) {
  addresses_.resize(1);
  EXPECT_EQ((refusal_to_publish<milliseconds, WithFine>()), "");
  EXPECT_THAT((refusal_to_publish<milliseconds, Styled>()), HasSubstr("value 2 is fine"));
}

TEST_F(MissedVersion, ItBindsLaterCodeAlsoAfterARollback) {
  EXPECT_THAT(refusal_to_apply(7, 1), HasSubstr("Desk (given.kind value 2 was fine, and is now gift)"));
  apply(1, 1);
  EXPECT_THAT(refusal_to_apply(1, 7), HasSubstr("value 2 is gift, but for Desk.passed it is fine"));
  apply(6, 6);
}

TEST_F(Ends, ANewDiskIsHeldToNamesThatItsPlanLacks) {
  create_on_three_nodes();
  forget_facts();
  restart_all_with(6, 6);
  ASSERT_EQ(replace_first_disk("--pack=tagwarden-data/node1").exit_code(), 0);
  restart_all_with(7, 7);
  addresses_.resize(1);
  EXPECT_THAT((refusal_to_publish<milliseconds, Styled>()), HasSubstr("value 2 is fine"));
  EXPECT_THAT(refusal_to_apply(7, 7), HasSubstr("value 2 was fine, and is now gift"));
}

TEST_F(Ends, ANewDiskGetsNoPlanWithOtherNames) {
  create_on_three_nodes();
  put(7, 7);
  Program& refused = replace_first_disk("books.toml");
  EXPECT_EQ(refused.exit_code(), 1);
  EXPECT_THAT(refused.err(), HasSubstr("--pack"));
  put(1, 1);
  EXPECT_EQ(replace_first_disk("books.toml").exit_code(), 0);
}

// Python is not built with sanitizers.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)

constexpr std::string_view python_ends = R"(
import enum
import tagwarden as tw

Sent = enum.IntEnum("Kind", "{}", start=0)
Read = enum.IntEnum("Kind", "{}", start=0)

class Desk(tw.Federate):
    tick = tw.Timer(period=100 * tw.ms)
    passed = tw.Output(Sent)

    @tw.on(tick, writes=[passed])
    def hand_on(self):
        pass

class Till(tw.Sink):
    stays = tw.Input(Read)

    @tw.on(stays)
    def book(self, got):
        pass
)";

TEST_F(Ends, ThatFormatThreeConnectedByAPrefixRunOnButGainNoMoreSuchNames) {
  write("ends.py", fmt::format(python_ends, "CHARGE", "CHARGE"));
  write("books.toml", R"(
module = "ends.py"
federate.desk.type = "Desk"
federate.till.type = "Till"
connect = [{ from = "desk", to = "till" }]
)");
  ASSERT_EQ(command({"init", "books.toml", "--start-in=0s"}).exit_code(), 0);
  nodes_.resize(1);
  replan([](ShardSpec& shard) {
    for (Facts& facts : shard.facts) {
      if (!about(facts, "stays").empty())
        facts = {{"stays", " name a_charge", "0"},
                 {"stays", " spelling A_CHARGE", "0"},
                 {"stays", " value 0", "a_charge"}};
    }
  });
  note_as_format_3(
      {{"Desk", {{"passed", " spelling FINE", "1"}}}, {"Till", {{"stays", " spelling A_FINE", "1"}}}});
  write("ends.py", fmt::format(python_ends, "CHARGE FINE", "A_CHARGE A_FINE"));
  EXPECT_NE(command({"check", "books.toml"}).exit_code(), 0);
  run_all();
  write("ends.py", fmt::format(python_ends, "CHARGE FINE GIFT", "A_CHARGE A_FINE A_GIFT"));
  EXPECT_THAT(refusal_to_apply(), HasSubstr("`GIFT = 2` to the enum of till.stays"));
}

#endif

TEST_F(Ends, AChangeBringsThePlanAValueThatTheLastCodeHas) {
  run(R"(
module = ["stays.so", "till.so"]
ingress.stays = {}
federate.desk.type = "Desk"
federate.till.type = "Till"
connect = [{ from = "stays", to = "till" }, { from = "stays", to = "desk" }]
)",
      1, 1);
  apply(6, 1);
  stop();
  for (const char* verdict : {"type grown", "nothing to change"}) {
    Program& change = command({"change", "books.toml"});
    EXPECT_EQ(change.exit_code(), 0) << change.err();
    EXPECT_THAT(change.out(), HasSubstr(verdict));
  }
}

TEST_F(Ends, AClientMayKnowFewerValuesOrTakePlainNumbers) {
  run(side_by_side, 1, 7);
  EXPECT_EQ((refusal_to_publish<milliseconds, Styled>()), "");
  EXPECT_EQ((refusal_to_publish<milliseconds, Fewer>()), "");
  EXPECT_EQ((refusal_to_publish<std::int64_t, std::uint8_t>()), "");
}

TEST_F(Ends, AClientMayNotKnowAValueThatNewCodeCouldNameOtherwise) {
  run(side_by_side, 1, 1);
  const auto unknown =
      HasSubstr("kind value 2 is fine in this program, and has no name in the federation. Apply");
  EXPECT_THAT((refusal_to_publish<milliseconds, WithFine>()), unknown);
  EXPECT_THAT((refusal_to_read<milliseconds, WithFine>({.ports = {"desk.passed"}})), unknown);
}

}  // namespace
}  // namespace tw::test
