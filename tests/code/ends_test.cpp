// Two ends that would read one message differently. The modules are versions of module/stays.cpp.

#include "clients/fixture.hpp"
#include "folder/data_folder.hpp"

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
    nodes_[0]->exit_code();
  }

  void end(NodeId node) {
    if (!nodes_[node]) return;
    nodes_[node]->signal(SIGKILL);
    nodes_[node]->exit_code();
    nodes_[node] = nullptr;
  }

  /// Returns what the node says until it is ready, or has given up.
  std::string start(NodeId node) {
    end(node);
    run_node(node);
    std::string said;
    await("a verdict", [&] {
      said = nodes_[node]->err();
      return said.find("ready on") != std::string::npos || said.find("Undo") != std::string::npos;
    });
    if (said.find("Undo") != std::string::npos) std::exchange(nodes_[node], nullptr)->exit_code();
    return said;
  }

  std::string start_with(NodeId node, int desk, int till) {
    end(node);
    put(desk, till);
    return start(node);
  }

  /// Gives each node a new folder, whose plan has no facts, as that of an earlier release has none.
  void forget_facts_and_code() const {
    fs::rename(folder_ / "tagwarden-data", folder_ / "earlier");
    fs::create_directory(folder_ / "tagwarden-data");
    const folder::FolderView earlier{folder_ / "earlier/node0"};
    Plan plan = earlier.load_plan();
    for (ShardSpec& shard : plan.shards) shard.facts.clear();
    const auto identity = folder::new_identity(folder::fingerprint(plan), earlier.identity().origin_ns);
    for (NodeId node = 0; node < nodes_.size(); ++node) {
      folder::DataFolder::create(folder_ / fmt::format("tagwarden-data/node{}", node),
                                 folder::Packer{plan}.kit_for(node), identity);
    }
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
  stop();
  put(6, 7);
  run_node(0);
  await("a verdict", [&] {
    const std::string said = nodes_[0]->err();
    return said.find("ready on") != std::string::npos || said.find("Undo") != std::string::npos;
  });
  EXPECT_THAT(nodes_[0]->err(), HasSubstr("value 2 was fine, and is now gift"));
}

TEST_F(Ends, ThatAnEarlierReleaseConnectedStartOnANewDisk) {
  run(side_by_side, 1, 1);
  stop();
  forget_facts_and_code();
  put(6, 7);
  run_node(0);
  await("a verdict", [&] {
    const std::string said = nodes_[0]->err();
    return said.find("ready on") != std::string::npos || said.find("Undo") != std::string::npos;
  });
  EXPECT_THAT(nodes_[0]->err(), HasSubstr("ready on"));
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
    stop();
    put(version, version);
    run_all();
    EXPECT_THAT((refusal_to_publish<milliseconds, WithFine>()), HasSubstr("kind value 2 is gift"));
    EXPECT_THAT((refusal_to_read<milliseconds, WithFine>({.durable = "books"})),
                HasSubstr("value 2 is gift"));
    EXPECT_EQ((refusal_to_publish<milliseconds, Styled>()), "");
    EXPECT_EQ((refusal_to_read<milliseconds, Fewer>({.ports = {"desk.passed"}})), "");
  }
}

TEST_F(Ends, ANameOutlastsTheCodeThatHadIt) {
  run(in_a_row, 1, 1);
  for (const int version : {6, 1}) ASSERT_THAT(start_with(0, 1, version), HasSubstr("ready on"));
  end(0);
  fs::remove_all(folder_ / "tagwarden-data/node0/code");
  EXPECT_THAT(start_with(0, 1, 7), HasSubstr("value 2 was fine, and is now gift"));
  EXPECT_THAT(start_with(0, 7, 1), HasSubstr("value 2 was fine, and is now gift"));
  ASSERT_THAT(start_with(0, 1, 1), HasSubstr("ready on"));
  stop();
  put(7, 7);
  ASSERT_EQ(command({"change", "books.toml"}).exit_code(), 0);
  EXPECT_THAT(start(0), HasSubstr("ready on"));
}

/// Node 0 is down while the desk gains `fine`.
class MissedVersion : public Ends {
 protected:
  MissedVersion() {
    addresses_.clear();
    Cluster cluster = write_cluster(3);
    for (NodeSpec& node : cluster.nodes) node.host = "localhost";  // A name takes longer to call.
    write("cluster.toml", config::cluster_file_text(cluster));
    put(1, 1);
    write("books.toml", in_a_row);
    EXPECT_EQ(command({"init", "books.toml", "--start-in=0s"}).exit_code(), 0);
    nodes_.resize(3);
    run_all();
    end(0);
    for (const NodeId node : {1, 2}) EXPECT_THAT(start_with(node, 6, 1), HasSubstr("ready on"));
  }
};

TEST_F(MissedVersion, TheOtherNodesSpeakForIt) {
  EXPECT_THAT(start_with(0, 7, 1), HasSubstr("Desk (given.kind value 2 was fine, and is now gift)"));
  EXPECT_THAT(start_with(0, 1, 7), HasSubstr("with Desk (passed.kind value 2 was fine, and is now gift)"));
  EXPECT_THAT(start_with(0, 6, 6), HasSubstr("ready on"));
}

TEST_F(MissedVersion, TheyDoSoAfterARollbackToo) {
  for (const NodeId node : {1, 2}) ASSERT_THAT(start_with(node, 1, 1), HasSubstr("ready on"));
  EXPECT_THAT(start_with(0, 1, 7), HasSubstr("value 2 was fine, and is now gift"));
}

TEST_F(MissedVersion, ANodeThatHadNobodyToAskBarsNoOther) {
  for (const NodeId node : {1, 2}) end(node);
  ASSERT_THAT(start_with(0, 7, 1), HasSubstr("ready on"));
  EXPECT_THAT(start_with(1, 6, 1), HasSubstr("ready on"));
}

/// The plan has no facts, and node 0 has yet to start on its disk.
class NewDisk : public Ends {
 protected:
  NewDisk() {
    addresses_.clear();
    write_cluster(3);
    put(1, 1);
    write("books.toml", in_a_row);
    EXPECT_EQ(command({"init", "books.toml", "--start-in=0s"}).exit_code(), 0);
    nodes_.resize(3);
    forget_facts_and_code();
  }
};

TEST_F(NewDisk, TheOtherNodesTellItWhatIsAnEdit) {
  for (const NodeId node : {1, 2}) ASSERT_THAT(start_with(node, 6, 6), HasSubstr("ready on"));
  EXPECT_THAT(start_with(0, 6, 7), HasSubstr("value 2 was fine, and is now gift"));
  EXPECT_THAT(start_with(0, 7, 7), HasSubstr("value 2 was fine, and is now gift"));
  EXPECT_THAT(start_with(0, 6, 6), HasSubstr("ready on"));
}

TEST_F(NewDisk, ItMayStartWithEndsThatDisagreeIfTheOthersRunThem) {
  for (const NodeId node : {1, 2, 0}) EXPECT_THAT(start_with(node, 6, 7), HasSubstr("ready on"));
}

// Python is not built with sanitizers.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)

constexpr std::string_view python_ends = R"(
import tagwarden as tw

# No copy of the module has this file, as none that an earlier release kept has a folder on sys.path.
exec(open("{}").read())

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

TEST_F(Ends, AKeptVersionThatReadsAnEditedFileExcusesNothing) {
  const auto edit = [&](std::string_view read) {
    write("kinds.txt", fmt::format(R"(import enum
Sent = enum.IntEnum("Kind", "CHARGE REFUND FINE", start=0)
Read = enum.IntEnum("Kind", "CHARGE REFUND {}", start=0))",
                                   read));
    write("ends.py", fmt::format(python_ends, (folder_ / "kinds.txt").string()) + "# " + std::string{read});
  };
  edit("");
  write("books.toml", R"(
module = "ends.py"
federate.desk.type = "Desk"
federate.till.type = "Till"
connect = [{ from = "desk", to = "till" }]
)");
  ASSERT_EQ(command({"init", "books.toml", "--start-in=0s"}).exit_code(), 0);
  nodes_.resize(1);
  forget_facts_and_code();
  ASSERT_THAT(start(0), HasSubstr("ready on"));
  edit("GIFT");
  EXPECT_THAT(start(0), HasSubstr("value 2 was FINE, and is now GIFT"));
  edit("FINE");
  EXPECT_THAT(start(0), HasSubstr("ready on"));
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
  stop();
  put(6, 1);
  run_all();
  stop();
  for (const char* verdict : {"type grown", "nothing to change"}) {
    Program& change = command({"change", "books.toml"});
    EXPECT_EQ(change.exit_code(), 0) << change.err();
    EXPECT_THAT(change.out(), HasSubstr(verdict));
  }
}

TEST_F(Ends, AClientMayKnowFewerOrMoreValuesOrTakePlainNumbers) {
  run(side_by_side, 1, 7);
  EXPECT_EQ((refusal_to_publish<milliseconds, Styled>()), "");
  EXPECT_EQ((refusal_to_publish<milliseconds, Fewer>()), "");
  EXPECT_EQ((refusal_to_publish<std::int64_t, std::uint8_t>()), "");
  EXPECT_EQ((refusal_to_read<milliseconds, WithFine>({.ports = {"desk.passed"}})), "");
}

}  // namespace
}  // namespace tw::test
