// Real nodes with certificates, and the callers that they must serve or refuse.

#include <boost/asio/write.hpp>

#include "client/canvass.hpp"
#include "clients/fixture.hpp"
#include "framing/inlet.hpp"
#include "protocol/client_frames.hpp"
#include "protocol/directory.hpp"
#include "protocol/handshake.hpp"

namespace tw::test {
namespace {

using boost::asio::ip::tcp;
using protocol::Reply;
using protocol::Request;

/// Holds a certificate, and speaks to a node without the library's checks.
class Caller {
 public:
  Caller(tcp::socket socket, const fs::path& identity, const protocol::Hello& hello)
      : socket_(std::move(socket)),
        session_(std::make_shared<trust::Credentials>(identity), trust::Session::Side::caller) {
    inlet_.pour(0, session_, reader_);
    while (!session_.peer()) exchange();
    greeting = ask<protocol::HelloReply>(hello);
  }

  void send(const Bytes& bytes) {
    session_.seal(bytes);
    write();
  }

  template <class Answer, class Question>
  Answer ask(const Question& question) {
    Bytes frame;
    framing::append_frame(frame, question);
    session_.seal(frame);
    while (true) {
      if (const auto answer = reader_.next()) return from_bytes<Answer>(*answer);
      exchange();
    }
  }

  std::string refusal_of(const Request& request) {
    return std::get<protocol::Refused>(ask<Reply>(request)).reason;
  }

  /// For a call to the directory.
  bool is_answered() try {
    ask<protocol::Answer>(protocol::Question{protocol::Describe{}});
    return true;
  } catch (const boost::system::system_error&) {
    return false;
  }

  protocol::HelloReply greeting;
  Bytes recording;

 private:
  void write() {
    append(recording, session_.outgoing);
    boost::asio::write(socket_, boost::asio::buffer(session_.outgoing.data(), session_.outgoing.size()));
    session_.outgoing.clear();
  }

  void exchange() {
    write();
    const auto space = inlet_.space(1 << 16);
    inlet_.pour(socket_.read_some(boost::asio::buffer(space.data(), space.size())), session_, reader_);
  }

  tcp::socket socket_;
  trust::Session session_;
  framing::Inlet inlet_;
  framing::FrameReader reader_{1 << 20};
};

class Security : public BooksTest {
 protected:
  void secure(std::uint32_t nodes) {
    create(nodes);
    certify({"--client=gatehouse", "--publish=gate", "--session=gate-*", "--subscribe=ledger.balance"});
    certify({"--client=clerk", "--durable=books"});
    run_all();
  }

  void certify(Arguments arguments) {
    arguments.insert(arguments.begin(), "certify");
    Program& program = command(arguments);
    ASSERT_EQ(program.exit_code(), 0) << program.err();
  }

  [[nodiscard]] fs::path identity(const std::string& label) const {
    return folder_ / "keys" / (label + ".pem");
  }

  [[nodiscard]] Client connect_as(const std::string& label) const {
    return Client{addresses_, {.timeout = long_enough, .identity = identity(label)}};
  }

  tcp::socket dial(NodeId node = 0) {
    tcp::socket socket{io_};
    socket.connect({boost::asio::ip::address_v4::loopback(), ports_[node].number()});
    ::fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);  // Or a node that starts later would keep it open.
    return socket;
  }

  Caller call(const std::string& label, decltype(protocol::Hello::purpose) purpose) {
    return {dial(), identity(label), {.purpose = std::move(purpose)}};
  }

  protocol::PortEntry find_port(const std::string& name) {
    const auto answer = call("operator-admin", protocol::DirectoryPurpose{})
                            .ask<protocol::Answer>(protocol::Question{protocol::FindPorts{{name}}});
    return std::get<protocol::Ports>(answer).ports.at(0);
  }

  void expect_service() {
    charge(*connect_as("client-gatehouse").publisher(), 1, 3);
    expect_balances(*connect_as("client-clerk").subscribe<Balance>({.durable = "books"}), 1, 3);
  }
};

TEST_F(Security, AClientGoesOnlyWhereItsCertificateSays) {
  secure(3);
  Client gatehouse = connect_as("client-gatehouse");
  Client clerk = connect_as("client-clerk");
  const auto seen = gatehouse.subscribe<Balance>({.ports = {"ledger.balance"}});
  charge(*gatehouse.publisher({.session = "gate-monday"}), 1, 3);
  expect_balances(*seen, 1, 3);

  expect_throw<ClientError>([&] { charge(*gatehouse.publisher({.session = "payroll"}), 9, 9); },
                            "may not use");
  expect_throw<ClientError>([&] { charge(*clerk.publisher(), 9, 9); }, "client-clerk may not publish");
  expect_throw<ClientError>([&] { gatehouse.subscribe<Balance>({.ports = {"metered"}}); },
                            "may not subscribe to metered.balance");
  expect_throw<ClientError>([&] { gatehouse.subscribe<Balance>({.durable = "books"}); }, "may not act as");
  expect_throw<ClientError>([&] { clerk.subscribe<Balance>({.ports = {"ledger"}}); }, "may not subscribe");
  charge(*gatehouse.publisher(), 4, 5);
  expect_balances(*clerk.subscribe<Balance>({.durable = "books"}), 1, 5);
}

TEST_F(Security, APatternCoversOnlyItsPartOfABank) {
  create(1, R"(
ingress.gate = { count = 4 }
federate.ledger = { type = "Ledger", count = 4 }
connect = [{ from = "gate", to = "ledger" }]
)");
  certify({"--client=west", "--publish=gate[0, 2]", "--publish=nothing"});
  run_all();
  Client west = connect_as("client-west");
  std::vector<std::string> refusals;
  const auto publisher = west.publisher(
      {.on_refused = [&](const MessageRefused& refusal) { refusals.emplace_back(refusal.what()); }});
  for (const auto& gate : publisher->ports<Charge>("gate")) publisher->publish(gate, {1});
  publisher->flush();
  EXPECT_THAT(refusals, testing::UnorderedElementsAre(HasSubstr("may not publish to gate[1]"),
                                                      HasSubstr("may not publish to gate[3]")));
  nodes_[0]->await_text("the pattern \"nothing\", which allows nothing");
}

TEST_F(Security, OperatorsRequestsNeedTheirRole) {
  secure(1);
  for (Arguments arguments : {Arguments{"status"}, Arguments{"stop"}, Arguments{"release", "ledger"},
                              Arguments{"apply", "books.toml"}, Arguments{"backup", "monday"}}) {
    arguments.insert(arguments.end(), {"--cluster=cluster.toml", "--identity=keys/client-gatehouse.pem"});
    expect_refusal(arguments, "client-gatehouse is not an operator");
  }
  Caller shard = call("client-gatehouse", protocol::ShardPurpose{0});
  EXPECT_THAT(shard.refusal_of(protocol::StopAt{Tag{1s}}), HasSubstr("not an operator"));
  EXPECT_THAT(shard.refusal_of(protocol::Release{0}), HasSubstr("not an operator"));
  for (const Request& request : {Request{protocol::GetSettings{}}, Request{protocol::ProposeSettings{}},
                                 Request{protocol::HoldForSettings{}}, Request{protocol::DecideSettings{}},
                                 Request{protocol::CutShard{1}}, Request{protocol::KeepLog{1, 1}},
                                 Request{protocol::ReadLog{1, 0, 1}}})
    EXPECT_THAT(shard.refusal_of(request), HasSubstr("not an operator"));
  EXPECT_THAT(shard.refusal_of(protocol::GetStatus{}), HasSubstr("not an operator"));
  EXPECT_TRUE(std::get<protocol::Leadership>(shard.ask<Reply>(Request{protocol::Ping{}})).serving);
  const auto answer = call("client-gatehouse", protocol::DirectoryPurpose{})
                          .ask<protocol::Answer>(protocol::Question{protocol::Exit{}});
  EXPECT_THAT(std::get<protocol::Unknown>(answer).reason, HasSubstr("needs an operator's"));
  expect_service();

  certify({"--operator=night"});
  expect_throw<ClientError>([&] { charge(*connect_as("operator-night").publisher(), 9, 9); },
                            "may not publish");
  EXPECT_EQ(command({"stop", "--identity=keys/operator-night.pem", "--timeout=90s"}).exit_code(), 0);
}

TEST_F(Security, NobodyPassesForAnotherNode) {
  secure(3);
  const auto welcome = std::get<protocol::Welcome>(call("node-node1", protocol::DirectoryPurpose{}).greeting);
  certify({"--client=node2"});
  for (const std::string label : {"node-node1", "client-node2"}) {
    const Caller caller{
        dial(),
        identity(label),
        {.federation = welcome.federation, .purpose = protocol::PeerPurpose{welcome.plan, {2, 0}, {0, 0}}}};
    EXPECT_THAT(std::get<protocol::Rejection>(caller.greeting).reason,
                HasSubstr("claims to be node node2, but its certificate is " + label));
  }
  kill_node(2);
  fs::copy(identity("node-node1"), identity("node-node2"), fs::copy_options::overwrite_existing);
  run_node(2);
  EXPECT_EQ(nodes_[2]->exit_code(), 1);
  EXPECT_THAT(nodes_[2]->err(), HasSubstr("is the identity of node-node1"));
}

TEST_F(Security, CallersWithNoCertificateOrAForeignOneAreTurnedAway) {
  secure(1);
  expect_throw<ClientError>([&] { std::ignore = connect(); }, "only callers with a certificate");
  certify({"--keys=other"});
  const ClientOptions foreign{.timeout = long_enough, .identity = folder_ / "other/operator-admin.pem"};
  expect_throw<ClientError>([&] { const Client client(addresses_, foreign); }, "from another authority");
  std::ofstream{folder_ / "other/trusted.pem", std::ios::app} << read_text(folder_ / "keys/trusted.pem");
  expect_throw<ClientError>([&] { const Client client(addresses_, foreign); }, "it refuses us: unknown CA");
  expect_service();
}

TEST_F(Security, ARecordedCallDoesNothingWhenItIsSentAgain) {
  secure(1);
  const protocol::PortEntry gate = find_port("gate");
  Caller caller = call("client-gatehouse", protocol::ShardPurpose{gate.shard});
  caller.ask<Reply>(Request{protocol::OpenSession{"gate-once"}});
  caller.ask<Reply>(Request{protocol::publish_of(1, {{gate.federate, to_bytes(Charge{1})}})});
  caller.ask<Reply>(Request{protocol::CloseSession{}});  // So only TLS stands between a copy and the ledger.

  tcp::socket again = dial();
  boost::asio::write(again, boost::asio::buffer(caller.recording.data(), caller.recording.size()));
  nodes_[0]->await_text("bad record mac");
  charge(*connect_as("client-gatehouse").publisher(), 2, 3);
  expect_balances(*connect_as("client-clerk").subscribe<Balance>({.durable = "books"}), 1, 3);
}

TEST_F(Security, OversizedRequestsAreRefusedUnread) {
  secure(1);
  Caller caller = call("client-gatehouse", protocol::ShardPurpose{0});
  EXPECT_THAT(caller.refusal_of(protocol::publish_of(1, std::vector<protocol::PublishItem>(40'000))),
              HasSubstr("32768 messages at most"));
  caller.send(to_bytes(std::uint32_t{3} << 20U));
  nodes_[0]->await_text("disconnected client-gatehouse: a frame of 3145728 bytes is over the limit");
  expect_service();
}

TEST_F(Security, SilentCallersAndOneClientsManyConnectionsCrowdNobodyOut) {
  secure(1);
  certify({"--client=greedy"});
  std::vector<tcp::socket> silent;
  std::generate_n(std::back_inserter(silent), 100, [&] { return dial(); });
  std::list<Caller> held;
  const protocol::Hello hello{.purpose = protocol::ShardPurpose{find_port("gate").shard}};
  while (held.size() < 257) held.emplace_back(dial(), identity("client-greedy"), hello);
  EXPECT_THAT(std::get<protocol::Rejection>(held.back().greeting).reason, HasSubstr("256 connections"));
  expect_service();

  boost::system::error_code closed;
  std::array<char, 1> byte{};
  silent.front().read_some(boost::asio::buffer(byte), closed);
  EXPECT_EQ(closed, boost::asio::error::eof);
}

TEST_F(Security, AFleetThatFillsAThreadLeavesRoomForOperators) {
  client::raise_open_file_limit();
  secure(1);
  const protocol::Hello hello{.purpose = protocol::DirectoryPurpose{}};
  std::list<Caller> held;
  for (int holder = 0; held.empty() || std::holds_alternative<protocol::Welcome>(held.back().greeting);
       ++holder) {
    certify({fmt::format("--client=idle{}", holder)});
    for (int calls = 0; calls < 242; ++calls)
      held.emplace_back(dial(), identity(fmt::format("client-idle{}", holder)), hello);
  }
  EXPECT_TRUE(call("operator-admin", protocol::DirectoryPurpose{}).is_answered());
}

class FewFiles : public Security {
 protected:
  FewFiles() {
    client::raise_open_file_limit();
    create(3);
    Cluster cluster = config::read_cluster(folder_ / "cluster.toml");
    web_port_ = cluster.nodes[0].web_port = ports_.emplace_back(io_).number();
    write("cluster.toml", config::cluster_file_text(cluster));
    certify({"--client=gatehouse", "--publish=gate"});
    certify({"--client=clerk", "--durable=books"});
    next_wrapper_ = {"prlimit", "--nofile=1024"};
    run_all();
  }

  [[nodiscard]] std::ptrdiff_t open_files() const {
    return std::distance(fs::directory_iterator{fmt::format("/proc/{}/fd", nodes_[0]->pid())}, {});
  }

  /// A peer that restarts gets its links back, and the operator hears from every node.
  void expect_peers_and_operators_to_get_in() {
    EXPECT_LT(open_files(), 1024 - 256);
    kill_node(1);
    run_node(1);
    await_health();
    EXPECT_THAT(nodes_[0]->err(), testing::Not(HasSubstr("Too many open files")));
  }

  std::uint16_t web_port_ = 0;
};

TEST_F(FewFiles, StrangersCannotTakeThoseThatTheLogsAndPeersNeed) {
  std::vector<tcp::socket> silent;
  for (int i = 0; i < 200; ++i)
    silent.emplace_back(io_).connect({boost::asio::ip::address_v4::loopback(), web_port_});
  std::generate_n(std::back_inserter(silent), 1100, [&] { return dial(); });
  EXPECT_TRUE(call("operator-admin", protocol::DirectoryPurpose{}).is_answered());
  expect_peers_and_operators_to_get_in();
  expect_service();
}

TEST_F(FewFiles, NorCanClientsWithCertificates) {
  std::list<Caller> held;
  for (int holder = 0; holder < 12 && open_files() < 1000; ++holder) {
    const std::string name = fmt::format("greedy{}", holder);
    certify({"--client=" + name});
    do {
      held.emplace_back(dial(), identity("client-" + name),
                        protocol::Hello{.purpose = protocol::DirectoryPurpose{}});
    } while (std::holds_alternative<protocol::Welcome>(held.back().greeting) && open_files() < 1000);
  }
  ASSERT_TRUE(std::holds_alternative<protocol::Rejection>(held.back().greeting));
  EXPECT_THAT(std::get<protocol::Rejection>(held.back().greeting).reason, HasSubstr("limit of open files"));
  expect_peers_and_operators_to_get_in();
  held.clear();
  await("room", [&] {
    return std::holds_alternative<protocol::Welcome>(
        call("client-clerk", protocol::DirectoryPurpose{}).greeting);
  });
  expect_service();
}

TEST_F(Security, ALimitOfFilesThatIsTooLowForTheNodeIsRefused) {
  create(1);
  next_wrapper_ = {"prlimit", "--nofile=100"};
  run_node(0);
  await("a verdict",
        [&] { return testing::Value(nodes_[0]->err(), testing::ContainsRegex("may open|ready on")); });
  ASSERT_THAT(nodes_[0]->err(), testing::ContainsRegex("may open 100 files, and needs at least [0-9]+"));
  EXPECT_EQ(nodes_[0]->exit_code(), 1);
}

TEST_F(Security, AClientThatFloodsAndNeverReadsLeavesTheOthersServed) {
  secure(1);
  certify({"--client=greedy"});
  Caller greedy = call("client-greedy", protocol::ShardPurpose{find_port("gate").shard});
  Bytes requests;
  for (int i = 0; i < 100'000; ++i) framing::append_frame(requests, Request{protocol::Ping{}});
  std::jthread flood{[&] {
    expect_throw<boost::system::system_error>(
        [&] {
          while (true) greedy.send(requests);
        },
        "write");
  }};
  EXPECT_NO_THROW(expect_service());
  kill_node(0);
}

TEST_F(Security, EverythingRotatesUnderARunningStream) {
  secure(3);
  fs::create_directory(folder_ / "old");
  for (const char* file : {"trusted.pem", "client-gatehouse.pem"})
    fs::copy(folder_ / "keys" / file, folder_ / "old");
  Client gatehouse = connect_as("client-gatehouse");
  const auto publisher = gatehouse.publisher();
  const auto seen = gatehouse.subscribe<Balance>({.ports = {"ledger.balance"}});
  std::list<Caller>
      outdated;  // These never call again, so each shows when its node has dropped the old authority.
  for (NodeId node = 0; node < 3; ++node)
    outdated.emplace_back(dial(node), identity("client-clerk"),
                          protocol::Hello{.purpose = protocol::DirectoryPurpose{}});
  std::int64_t charged = 0;
  for (const char* step : {"--new-authority", "--renew", "--withdraw-replaced"}) {
    certify({step});
    for (int i = 0; i < 30; ++i) {  // Each party looks at its files once a second.
      ++charged;
      charge(*publisher, charged, charged);
      expect_balances(*seen, charged, charged);
      std::this_thread::sleep_for(50ms);
    }
  }
  for (Caller& caller : outdated) {
    await("a hang-up", [&] { return !caller.is_answered(); });
  }
  await_health();
  charge(*publisher, charged + 1, charged + 5);
  expect_balances(*seen, charged + 1, charged + 5);
  expect_refusal({"tail", "ledger", "--cluster=cluster.toml", "--identity=old/client-gatehouse.pem"},
                 "another authority");
}

TEST_F(Security, AWithdrawnClientIsCutOff) {
  secure(1);
  fs::copy(folder_ / "keys", folder_ / "old");
  const Arguments tail{"tail", "ledger", "--cluster=cluster.toml", "--identity=old/client-gatehouse.pem"};
  Client thief{addresses_, {.timeout = long_enough, .identity = folder_ / "old/client-gatehouse.pem"}};
  const auto stolen = thief.subscribe<Balance>({.ports = {"ledger.balance"}});
  certify({"--withdraw=client-gatehouse"});
  nodes_[0]->await_text("disconnected client-gatehouse: its certificate has expired or been withdrawn");
  expect_refusal(tail, "certificate revoked");

  charge(*connect_as("operator-admin").publisher(), 1, 3);
  expect_balances(*connect_as("client-clerk").subscribe<Balance>({.durable = "books"}), 1, 3);
  EXPECT_FALSE(stolen->next(300ms));
}

TEST_F(Security, UpMakesCertificatesUnaskedAndCommandsFindThem) {
  start({"up", "counting.toml", "--nodes=3", "--data=data", "--no-realtime"}).await_text("ready");
  Program& tail = start({"tail", "counter.count", "--count=3", "--cluster=data/cluster.toml"});
  EXPECT_EQ(tail.exit_code(), 0) << tail.err();
  const NodeSpec node = config::read_cluster(folder_ / "data/cluster.toml").nodes.front();
  expect_refusal({"stop", fmt::format("--connect={}:{}", node.host, node.port)}, "with a certificate");
}

}  // namespace
}  // namespace tw::test
