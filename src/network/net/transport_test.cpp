#include "net/transport.hpp"

#include <gmock/gmock.h>
#include <net/if.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <boost/asio/write.hpp>
#include <fstream>
#include <thread>

#include "base/error.hpp"
#include "base/scratch_directory.hpp"
#include "net/listener.hpp"
#include "shard/worker/envelope.hpp"
#include "trust/authority.hpp"

namespace tw::net {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

ByteView view(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

/// A frame that begins with "parcel" is one between shards.
Flow one_flow(ByteView head) {
  const bool is_parcel =
      std::ranges::equal(head.first(std::min<std::size_t>(head.size(), 6)), view("parcel"));
  return is_parcel ? Flow{static_cast<std::uint8_t>(shard::Envelope::Kind::parcel)} << 56U : 0;
}

/// That option of each of this process's TCP connections to or from the port.
std::vector<int> tcp_options(std::uint16_t port, int option) {
  std::vector<int> values;
  for (int descriptor = 0; descriptor < 1024; ++descriptor) {
    std::array<sockaddr_in, 2> ends{};
    socklen_t size = sizeof(sockaddr_in);
    int value = 0;
    socklen_t value_size = sizeof value;
    if (::getsockname(descriptor, reinterpret_cast<sockaddr*>(ends.data()), &size) == 0 &&
        ::getpeername(descriptor, reinterpret_cast<sockaddr*>(&ends[1]), &size) == 0 &&
        std::ranges::count(ends, htons(port), &sockaddr_in::sin_port) > 0 &&
        ::getsockopt(descriptor, IPPROTO_TCP, option, &value, &value_size) == 0)
      values.push_back(value);
  }
  return values;
}

/// A node with one worker, which writes down what happens to it.
struct TestNode : Receiver {
  explicit TestNode(NodeId id, std::uint16_t port = 0)
      : station{.federation = 42,
                .plan = 7,
                .node = id,
                .now = [this] { return clock; },
                .warn = [this](const std::string& text) { warnings.push_back(text); }},
        listener(loop, station, "127.0.0.1", port, std::bind_front(&TestNode::route, this)) {}

  std::optional<std::string> route(const protocol::Hello& hello, Stream& stream) {
    if (const auto* peer = std::get_if<protocol::PeerPurpose>(&hello.purpose)) {
      transport.answer_peer(*peer, std::move(stream));
    } else {
      transport.answer_client(std::get<protocol::ShardPurpose>(hello.purpose).shard, std::move(stream),
                              std::make_shared<protocol::Permit>());
    }
    return std::nullopt;
  }

  void on_peer_frame(WorkerAddress from, ByteView frame) override {
    const std::string text{frame.begin(), frame.end()};
    if (text == "nonsense") throw DecodeError("it is nonsense");
    frames.push_back(fmt::format("{}.{}: {}", from.node, from.worker, text));
  }
  void on_peer_connected(WorkerAddress peer) override {
    events.push_back(fmt::format("connected {}", peer.node));
  }
  void on_peer_lost(WorkerAddress peer) override { events.push_back(fmt::format("lost {}", peer.node)); }
  void on_client_frame(std::uint64_t client, ShardId shard, ByteView frame,
                       const protocol::Permit& /*permit*/) override {
    frames.push_back(fmt::format("client {} to {}: {}", client, shard, from_bytes<std::string>(frame)));
  }
  void on_client_closed(std::uint64_t client, ShardId /*shard*/) override {
    events.push_back(fmt::format("closed {}", client));
  }

  void send(NodeId to, std::string_view text) { transport.send(WorkerAddress{to, 0}, view(text), nullptr); }

  Time clock{};
  std::vector<std::string> frames;
  std::vector<std::string> events;
  std::vector<std::string> warnings;
  Station station;
  EventLoop loop;
  Transport transport{loop, station, 0, *this, one_flow};
  Listener listener;
};

class Network : public testing::Test {
 protected:
  Network() {
    for (NodeId id = 0; id < nodes_.size(); ++id) {
      cluster_.nodes.push_back({fmt::format("n{}", id), "127.0.0.1", nodes_[id].emplace(id).listener.port()});
    }
    for (auto& node : nodes_) node->station.nodes.set(NodeMap{cluster_});
  }

  TestNode& node(NodeId id) { return *nodes_[id]; }

  void misdirect(NodeId caller, NodeId called, std::uint16_t port) {
    Cluster believed = cluster_;
    believed.nodes[called].port = port;
    node(caller).station.nodes.set(NodeMap{believed});
  }

  void restart(NodeId id) {
    nodes_[id].emplace(id);
    cluster_.nodes[id].port = node(id).listener.port();
    node(id).station.nodes.set(NodeMap{cluster_});
  }

  void run_until(const std::function<bool()>& done) {
    const auto deadline = std::chrono::steady_clock::now() + 60s;
    while (!done()) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      for (auto& node : nodes_) {
        if (!node || &*node == frozen_) continue;
        node->transport.flush();
        node->loop.turn(100us);
      }
    }
  }

  void connect(NodeId from, NodeId to) {
    node(from).transport.keep_connected({to, 0});
    run_until([&] { return !node(from).events.empty() && !node(to).events.empty(); });
  }

  /// Node 0's first complaint about node 1, while its link to node 2 works.
  std::string complaint() {
    node(0).send(1, "never arrives");
    node(0).send(2, "arrives");
    run_until([&] { return !node(0).warnings.empty() && !node(2).frames.empty(); });
    EXPECT_THAT(node(1).frames, IsEmpty());
    EXPECT_THAT(node(0).events, ElementsAre("connected 2"));
    return node(0).warnings.at(0);
  }

  Tcp::socket call(NodeId id, const Bytes& bytes) {
    Tcp::socket socket{io_};
    socket.connect({asio::ip::address_v4::loopback(), node(id).listener.port()});
    asio::write(socket, asio::buffer(bytes.data(), bytes.size()));
    return socket;
  }

  template <class... Values>
  static Bytes framed(const Values&... values) {
    Bytes bytes;
    (framing::append_frame(bytes, values), ...);
    return bytes;
  }

  protocol::HelloReply reply_on(Tcp::socket& socket) {
    run_until([&] { return socket.available() > 0; });
    framing::FrameReader reader{protocol::max_handshake_bytes};
    const auto space = reader.space();
    reader.filled(socket.read_some(asio::buffer(space.data(), space.size())));
    return from_bytes<protocol::HelloReply>(reader.next().value());
  }

  asio::io_context io_;
  Cluster cluster_;
  std::array<std::optional<TestNode>, 3> nodes_;
  TestNode* frozen_ = nullptr;
};

const protocol::Hello client_hello{.purpose = protocol::ShardPurpose{5}};

TEST_F(Network, ASendMakesTheConnectionAndTheAnswerSharesIt) {
  node(0).send(1, "one");
  node(0).transport.send(WorkerAddress{1, 0}, view("tw"), std::make_shared<Bytes>(1, 'o'));
  run_until([&] { return node(1).frames.size() == 2; });
  node(1).send(0, "three");
  run_until([&] { return !node(0).frames.empty(); });
  EXPECT_THAT(node(1).frames, ElementsAre("0.0: one", "0.0: two"));
  EXPECT_THAT(node(0).frames, ElementsAre("1.0: three"));
  EXPECT_THAT(node(0).events, ElementsAre("connected 1"));
  EXPECT_THAT(node(1).events, ElementsAre("connected 0"));
  EXPECT_THAT(node(2).events, IsEmpty());
}

TEST_F(Network, AnIdleConnectionEndsAndTheNextSendMakesAnother) {
  node(0).send(1, "one");
  run_until([&] { return node(1).frames.size() == 1; });
  node(1).transport.close_idle_links();
  for (int review = 0; review < 2; ++review) node(0).transport.close_idle_links();
  run_until([&] { return node(0).events.size() == 2; });
  node(1).send(0, "two");
  run_until([&] { return !node(0).frames.empty(); });
  EXPECT_THAT(node(0).events, ElementsAre("connected 1", "lost 1", "connected 1"));
  EXPECT_THAT(node(1).frames, ElementsAre("0.0: one"));
  for (const NodeId id : {0, 1}) EXPECT_THAT(node(id).warnings, IsEmpty());
}

TEST_F(Network, AConnectionStaysWhileItIsUsedOrOneEndKeepsIt) {
  const auto send_after_reviews = [this](int reviews) {
    for (; reviews > 0; --reviews) {
      for (const NodeId id : {0, 1}) node(id).transport.close_idle_links();
    }
    node(1).frames.clear();
    node(0).send(1, "still there");
    run_until([&] { return !node(1).frames.empty() || node(1).events.size() > 1; });
  };
  for (int round = 0; round < 3; ++round) send_after_reviews(1);
  node(1).transport.keep_open({0, 0});
  send_after_reviews(3);
  EXPECT_THAT(node(1).events, ElementsAre("connected 0"));
}

TEST_F(Network, CallsThatCrossEndInOneConnection) {
  node(1).transport.keep_connected({0, 0});
  connect(0, 1);
  for (std::size_t round = 1; round <= 50; ++round) {
    node(0).send(1, "ping");
    node(1).send(0, "ping");
    run_until([&] { return node(0).frames.size() == round && node(1).frames.size() == round; });
  }
  EXPECT_THAT(node(0).events, ElementsAre("connected 1"));
  EXPECT_THAT(node(1).events, ElementsAre("connected 0"));
}

TEST_F(Network, ANodeThatComesBackAtAnotherAddressIsHeard) {
  connect(0, 1);
  restart(1);
  node(1).transport.keep_connected({0, 0});
  run_until([&] { return node(0).events.size() == 3; });
  node(0).send(1, "again");
  run_until([&] { return !node(1).frames.empty(); });
  EXPECT_THAT(node(0).events, ElementsAre("connected 1", "lost 1", "connected 1"));
}

TEST_F(Network, APeerThatTakesNothingCostsBoundedMemoryAndIsGivenUp) {
  connect(0, 1);
  frozen_ = &node(1);
  const auto body = std::make_shared<const Bytes>(1 << 20, 'x');
  for (int i = 0; i < 500; ++i) node(0).transport.send(WorkerAddress{1, 0}, {}, body);
  EXPECT_LE(body.use_count(), 2 + (max_unsent_bytes >> 20U));
  run_until([&] { return node(0).events.back() == "lost 1"; });
  EXPECT_EQ(body.use_count(), 1);

  frozen_ = nullptr;
  run_until([&] { return node(0).events.back() == "connected 1"; });
  node(0).send(1, "again");
  run_until([&] { return !node(1).frames.empty() && node(1).frames.back() == "0.0: again"; });
}

TEST_F(Network, OneRoundReadsAllThatHasArrived) {
  connect(0, 1);
  for (int i = 0; i < 2000; ++i) node(0).send(1, "0123456789");
  node(0).transport.flush();
  std::this_thread::sleep_for(100ms);
  node(1).loop.receive();
  EXPECT_EQ(node(1).frames.size(), 2000);
}

TEST_F(Network, FramesBetweenShardsGoRoundABrokenPath) {
  const Tcp::acceptor silent{io_, {asio::ip::address_v4::loopback(), 0}};
  misdirect(0, 1, silent.local_endpoint().port());
  misdirect(1, 0, silent.local_endpoint().port());
  connect(0, 2);
  connect(1, 2);
  run_until([&] {
    for (const NodeId from : {0, 1}) {
      node(from).send(1 - from, "vote");
      node(from).send(1 - from, "parcel");
    }
    return !node(0).frames.empty() && !node(1).frames.empty();
  });
  EXPECT_THAT(node(0).frames, testing::Each("1.0: parcel"));
  EXPECT_THAT(node(1).frames, testing::Each("0.0: parcel"));
  EXPECT_THAT(node(2).frames, IsEmpty());
}

TEST_F(Network, NoFrameGoesRoundARefusal) {
  connect(0, 2);
  connect(1, 2);
  node(1).clock = 2h;
  node(0).send(1, "parcel");
  run_until([&] { return !node(0).warnings.empty(); });
  node(0).send(1, "parcel");
  node(0).send(2, "after");
  run_until([&] { return !node(2).frames.empty(); });
  node(2).send(1, "after");
  run_until([&] { return !node(1).frames.empty(); });
  EXPECT_THAT(node(1).frames, ElementsAre("2.0: after"));
}

TEST_F(Network, ALinksTcpSendsNoLargePacketsAndOnceQuietOutlastsALostKeepalive) {
  connect(0, 1);
  const std::uint16_t port = node(1).listener.port();
  EXPECT_THAT(tcp_options(port, TCP_MAXSEG), ElementsAre(testing::Le(1200), testing::Le(1200)));
  EXPECT_THAT(tcp_options(port, TCP_USER_TIMEOUT), testing::Contains(testing::Gt(0)));
  run_until([&] { return tcp_options(port, TCP_USER_TIMEOUT) == std::vector{0, 0}; });
}

/// Moves this thread to a network of its own for a while, if it may.
class OwnLoopback {
 public:
  OwnLoopback() {
    if (granted_) change(SIOCSIFFLAGS, {.ifr_ifru = {.ifru_flags = IFF_UP}});
  }
  ~OwnLoopback() {
    ::setns(before_, CLONE_NEWNET);
    ::close(before_);
  }
  OwnLoopback(const OwnLoopback&) = delete;
  OwnLoopback& operator=(const OwnLoopback&) = delete;

 protected:
  static void set_mtu(int bytes) { change(SIOCSIFMTU, {.ifr_ifru = {.ifru_mtu = bytes}}); }

  static std::uint64_t datagrams_received() {
    std::ifstream counters{"/proc/thread-self/net/snmp"};
    std::string word;
    for (int headings = 0; headings < 2 && counters >> word;) headings += word == "Udp:" ? 1 : 0;
    std::uint64_t count = 0;
    counters >> count;
    return count;
  }

  int before_ = ::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC);
  bool granted_ = ::unshare(CLONE_NEWNET) == 0;

 private:
  static void change(unsigned long what, ifreq request) {
    std::ranges::copy("lo", request.ifr_name);
    const int any = ::socket(AF_INET, SOCK_DGRAM, 0);
    EXPECT_EQ(::ioctl(any, what, &request), 0);
    ::close(any);
  }
};

class OwnNetwork : public OwnLoopback, public Network {};

TEST_F(OwnNetwork, ALinkReturnsToDatagramsWhenTheMtuIsMended) {
  if (!granted_) GTEST_SKIP() << "it needs root";
  const auto exchange = [&] {
    node(1).frames.clear();
    node(0).send(1, std::string(3000, 'x'));
    run_until([&] { return !node(1).frames.empty(); });
  };
  const auto await_datagrams = [&] {
    run_until([&, enough = datagrams_received() + 200] {
      exchange();
      return datagrams_received() > enough;
    });
  };
  await_datagrams();
  set_mtu(1200);
  run_until([&] {
    exchange();
    return !node(0).warnings.empty();
  });
  set_mtu(1500);
  const std::size_t before = node(0).events.size();
  await_datagrams();
  EXPECT_EQ(node(0).events.size(), before);
}

TEST_F(Network, ASilentProgramIsNamed) {
  frozen_ = &node(1);
  EXPECT_THAT(complaint(), AllOf(HasSubstr("node n1 (127.0.0.1:"), HasSubstr("says nothing")));
}

TEST_F(Network, AnotherFederationIsNamed) {
  node(1).station.federation = 43;
  EXPECT_THAT(complaint(), AllOf(HasSubstr("node n1"), HasSubstr("another federation")));
}

TEST_F(Network, AnotherPlanIsNamed) {
  node(1).station.plan = 8;
  EXPECT_THAT(complaint(), AllOf(HasSubstr("node n1"), HasSubstr("different plans")));
}

TEST_F(Network, AnAddressThatIsAnotherNodesIsNamed) {
  misdirect(0, 1, cluster_.nodes[2].port);
  EXPECT_THAT(complaint(), AllOf(HasSubstr("node n1"), HasSubstr("is node n2's")));
}

TEST_F(Network, AHostWhoseClockIsHoursOffIsRefused) {
  node(1).clock = 2h;
  node(2).clock = -1s;
  EXPECT_THAT(complaint(), AllOf(HasSubstr("node n1"), HasSubstr("7200 s ahead")));
  EXPECT_THAT(node(1).events, IsEmpty());
}

TEST_F(Network, AMalformedFrameIsNamedAndTheLinkGoesOn) {
  node(0).send(1, "nonsense");
  node(0).send(1, "sense");
  run_until([&] { return !node(1).frames.empty(); });
  EXPECT_THAT(node(1).warnings, ElementsAre(AllOf(HasSubstr("node n0"), HasSubstr("it is nonsense"))));
}

TEST_F(Network, AnOversizedFrameFromAPeerEndsItsConnection) {
  Bytes bytes =
      framed(protocol::Hello{.federation = 42, .purpose = protocol::PeerPurpose{7, {0, 0}, {1, 0}}});
  encode(bytes, std::array<std::uint32_t, 2>{0, 0xffffffff});
  const Tcp::socket socket = call(1, bytes);
  run_until([&] { return node(1).events.size() == 2; });
  EXPECT_THAT(node(1).warnings, ElementsAre(AllOf(HasSubstr("node n0"), HasSubstr("over the limit"))));
}

TEST_F(Network, StrangersAreTurnedAway) {
  const Tcp::socket browser = call(0, copy_of(view("GET / HTTP/1.1\r\n\r\n")));
  Tcp::socket newer = call(0, framed(protocol::Hello{.version = 99}));
  EXPECT_THAT(std::get<protocol::Rejection>(reply_on(newer)).reason, HasSubstr("version 99"));
  Tcp::socket outsider =
      call(0, framed(protocol::Hello{.federation = 42, .purpose = protocol::PeerPurpose{7, {9, 0}, {0, 0}}}));
  EXPECT_THAT(std::get<protocol::Rejection>(reply_on(outsider)).reason, HasSubstr("none of the cluster's"));
  EXPECT_THAT(node(0).warnings, Contains(HasSubstr("does not speak")));
}

TEST_F(Network, ACallThatWasGivenUpIsNotTakenForAnotherUsers) {
  call(0, framed(client_hello));
  Tcp::socket impatient = call(0, {});
  Tcp::socket patient = call(0, framed(client_hello));
  reply_on(patient);
  // This one was still there when the node took the call.
  const Bytes hello = framed(client_hello);
  asio::write(impatient, asio::buffer(hello.data(), hello.size()));
  impatient.close();
  patient = call(0, hello);
  EXPECT_TRUE(std::holds_alternative<protocol::Welcome>(reply_on(patient)));
  EXPECT_THAT(node(0).warnings, IsEmpty());
}

TEST_F(Network, ABusyPortIsNamed) {
  EXPECT_THAT([&] { const TestNode second(0, node(0).listener.port()); },
              testing::ThrowsMessage<Error>(HasSubstr("Address already in use")));
}

TEST_F(Network, AClientMaySendRightBehindItsHello) {
  Tcp::socket socket = call(1, framed(client_hello, std::string{"first"}, std::string{"second"}));
  EXPECT_EQ(std::get<protocol::Welcome>(reply_on(socket)).node, 1);
  socket.close();
  run_until([&] { return !node(1).events.empty(); });
  EXPECT_THAT(node(1).frames, ElementsAre("client 1 to 5: first", "client 1 to 5: second"));
  EXPECT_THAT(node(1).events, ElementsAre("closed 1"));
}

TEST_F(Network, AClientThatDoesNotReadIsDisconnected) {
  Tcp::socket socket = call(0, framed(client_hello));
  reply_on(socket);
  const Bytes frame(1 << 20, 0);
  node(0).transport.send(1, frame);
  EXPECT_EQ(node(0).transport.unsent(1), frame.size() + framing::frame_prefix_bytes);
  for (int i = 0; i < 70; ++i) node(0).transport.send(1, frame);
  EXPECT_THAT(node(0).events, IsEmpty()) << "a send must not call back";
  run_until([&] { return !node(0).events.empty(); });
  EXPECT_THAT(node(0).events, ElementsAre("closed 1"));
}

TEST_F(Network, WorkersOfOneNodeTalkThroughMemory) {
  Transport second{node(0).loop, node(0).station, 1, node(0), one_flow};
  second.add_neighbour(node(0).transport);
  second.add_neighbour(second);
  second.send(WorkerAddress{0, 0}, view("a"), std::make_shared<Bytes>(1, 'b'));
  second.send(WorkerAddress{0, 0}, view("c"), nullptr);
  second.send(WorkerAddress{0, 1}, view("self"), nullptr);
  second.flush();
  node(0).loop.receive();
  EXPECT_THAT(node(0).frames, ElementsAre("0.1: ab", "0.1: c", "0.1: self"));
}

class SecureNetwork : public Network {
 protected:
  explicit SecureNetwork(bool keys = true) {
    if (!keys) return;
    authority_.provide_for({"n0", "n1", "n2"});
    for (NodeId id = 0; id < nodes_.size(); ++id) certify(id, cluster_.nodes[id].name);
  }

  void certify(NodeId id, const std::string& name) {
    node(id).station.secure_with(
        std::make_shared<trust::Credentials>(trust::identity_file(keys_.path(), trust::node_holder(name))));
  }

  ScratchDirectory keys_;
  trust::Authority authority_{keys_.path()};
};

TEST_F(SecureNetwork, FramesOfEverySizeArriveWholeAndInOrder) {
  std::vector<std::string> sent;
  for (std::size_t size = 1; size < 8'000'000; size = size * 3 / 2 + 1) {
    const auto body = std::make_shared<const Bytes>(size, 'a' + sent.size() % 26);
    node(0).transport.send(WorkerAddress{1, 0}, view("head"), body);
    sent.push_back("0.0: head" + std::string(body->begin(), body->end()));
  }
  run_until([&] { return node(1).frames.size() == sent.size(); });
  EXPECT_TRUE(node(1).frames == sent);
}

TEST_F(SecureNetwork, CallsThatWereGivenUpDuringAPauseAreNotHeldAgainstTheirHost) {
  for (int given_up = 0; given_up < 250; ++given_up) call(0, {});
  Tcp::socket patient = call(0, framed(client_hello));
  run_until([&] { return !node(0).warnings.empty(); });
  EXPECT_THAT(node(0).warnings, ElementsAre(HasSubstr("only callers with a certificate")));
}

TEST_F(SecureNetwork, RehearsedLossAndDelayLoseNoFrame) {
  connect(0, 1);
  for (const NodeId id : {0, 1}) node(id).transport.impair({.delay = 1ms, .loss = 0.2});
  std::vector<std::string> sent;
  for (int i = 0; i < 300; ++i) {
    const std::string text = std::to_string(i) + std::string(3000, '.');
    node(0).send(1, text);
    sent.push_back("0.0: " + text);
  }
  run_until([&] { return node(1).frames.size() == sent.size(); });
  EXPECT_TRUE(node(1).frames == sent);
  EXPECT_THAT(node(0).events, ElementsAre("connected 1"));
}

/// Stands between node 0 and node 1. It passes on the TCP connection, and holds their UDP port.
class Middleman {
 public:
  using Udp = asio::ip::udp;

  explicit Middleman(std::uint16_t target) : target_(target) {
    acceptor_.non_blocking(true);
    for (Udp::socket& socket : udp_) socket.set_option(Udp::socket::reuse_address{true});
    udp_[0].bind({loopback_, port()});
  }

  [[nodiscard]] std::uint16_t port() const { return acceptor_.local_endpoint().port(); }

  /// Passes on what has come. `meddle` says which datagrams go on in place of each.
  void relay(const std::function<std::vector<Bytes>(Bytes)>& meddle) {
    if (!tcp_[0].is_open() && !accept()) return;
    for (const int side : {0, 1}) {
      Bytes bytes(tcp_[side].available());
      if (!bytes.empty())
        asio::write(tcp_[1 - side], asio::buffer(bytes, tcp_[side].read_some(asio::buffer(bytes))));
      while (const std::size_t size = udp_[side].available()) {
        bytes.resize(size);
        udp_[side].receive(asio::buffer(bytes));
        for (const Bytes& datagram : meddle(bytes))
          udp_[1 - side].send_to(asio::buffer(datagram),
                                 {loopback_, tcp_[1 - side].remote_endpoint().port()});
      }
    }
  }

 private:
  bool accept() {
    ErrorCode nobody;
    acceptor_.accept(tcp_[0], nobody);
    if (nobody) return false;
    tcp_[1].connect({loopback_, target_});
    udp_[1].bind({loopback_, tcp_[1].local_endpoint().port()});
    return true;
  }

  std::uint16_t target_;
  asio::ip::address loopback_ = asio::ip::address_v4::loopback();
  asio::io_context io_;
  Tcp::acceptor acceptor_{io_, {loopback_, 0}};
  std::array<Tcp::socket, 2> tcp_{Tcp::socket{io_}, Tcp::socket{io_}};
  std::array<Udp::socket, 2> udp_{Udp::socket{io_, Udp::v4()}, Udp::socket{io_, Udp::v4()}};
};

class EitherNetwork : public SecureNetwork, public testing::WithParamInterface<bool> {
 protected:
  EitherNetwork() : SecureNetwork(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(Keys, EitherNetwork, testing::Bool());

TEST_P(EitherNetwork, DatagramsHideTheirFramesAndForgedOrReplayedOnesChangeNothing) {
  Middleman middleman{cluster_.nodes[1].port};
  misdirect(0, 1, middleman.port());
  const std::string secret(5000, 's');
  std::vector<Bytes> recorded;
  std::size_t carriers = 0;
  const auto meddle = [&](const Bytes& datagram) {
    EXPECT_TRUE(std::ranges::search(datagram, secret.substr(0, 8)).empty());
    carriers += datagram.size() > secret.size() && datagram.size() < 2 * secret.size() ? 1 : 0;
    Bytes forged = datagram;
    forged[forged.size() / 2] ^= 1U;
    recorded.push_back(datagram);
    return std::vector{forged, Bytes{1}, datagram, datagram, recorded[recorded.size() / 2]};
  };
  std::size_t sent = 0;
  while (carriers < 20 && !HasFailure()) {
    node(0).send(1, secret);
    ++sent;
    run_until([&] {
      middleman.relay(meddle);
      return node(1).frames.size() >= sent;
    });
  }
  EXPECT_TRUE(node(1).frames == std::vector(sent, "0.0: " + secret));
  EXPECT_THAT(node(1).events, ElementsAre("connected 0"));
}

TEST_P(EitherNetwork, SignsAreRepeatedWhileTheirWorkerTakesNoTurn) {
  connect(0, 1);
  frozen_ = &node(0);
  node(0).transport.repeat_signs(
      {{{1, 0}, copy_of(view("alive")), forever}, {{1, 0}, copy_of(view("spent")), 1ns}});
  node(0).send(1, "meanwhile");
  run_until([&] { return node(1).frames.size() > 10; });
  node(0).transport.stop_repeating();
  node(0).transport.send_signs({{{1, 0}, copy_of(view("last"))}});
  frozen_ = nullptr;
  run_until([&] { return std::ranges::count(node(1).frames, "0.0: last") > 0; });
  for (int round = 0; round < 3; ++round) std::this_thread::sleep_for(shard::between_signs);
  node(0).send(1, "end");
  run_until([&] { return node(1).frames.back() == "0.0: end"; });
  EXPECT_EQ(node(1).frames.end()[-2], "0.0: last");
  EXPECT_THAT(node(1).frames, AllOf(Contains("0.0: meanwhile"), testing::Not(Contains("0.0: spent"))));
}

TEST_F(SecureNetwork, SignsAreRepeatedOverTcpToo) {
  Middleman middleman{cluster_.nodes[1].port};
  misdirect(0, 1, middleman.port());
  const auto relay = [&] { middleman.relay([](const Bytes& /*datagram*/) { return std::vector<Bytes>{}; }); };
  run_until([&] {
    relay();
    node(0).send(1, "ping");
    return !node(0).warnings.empty() && !node(1).frames.empty();
  });
  frozen_ = &node(0);
  node(0).transport.repeat_signs({{{1, 0}, copy_of(view("alive")), forever}});
  run_until([&] {
    relay();
    return std::ranges::count(node(1).frames, "0.0: alive") > 10;
  });
  node(0).transport.stop_repeating();
}

TEST_F(SecureNetwork, WhereDatagramsAreBlockedFramesStillArriveAndTheCauseIsNamed) {
  Middleman middleman{cluster_.nodes[1].port};
  misdirect(0, 1, middleman.port());
  run_until([&] {
    middleman.relay([](const Bytes& /*datagram*/) { return std::vector<Bytes>{}; });
    node(0).send(1, "ping");
    return !node(0).warnings.empty() && !node(1).frames.empty();
  });
  EXPECT_THAT(node(0).warnings, ElementsAre(AllOf(HasSubstr("node n1"), HasSubstr("open for UDP"))));
}

TEST_F(SecureNetwork, ANodeWithAnothersCertificateIsNotSpokenTo) {
  certify(1, "n2");
  EXPECT_THAT(complaint(),
              AllOf(HasSubstr("node n1"), HasSubstr("certificate at that address is node n2's")));
}

TEST_F(SecureNetwork, ALinkMovesToRenewedCertificatesBeforeTheOldOnesAreWithdrawn) {
  connect(0, 1);
  for (const NodeId id : {0, 1}) {
    authority_.issue(trust::node_holder(cluster_.nodes[id].name));
    run_until([&] { return node(0).events.size() >= 2 + id && node(1).events.size() >= 2 + id; });
  }
  authority_.withdraw_replaced();
  for (const NodeId id : {0, 1}) node(id).station.credentials->refresh();
  node(0).send(1, "still here");
  run_until([&] { return !node(1).frames.empty(); });
  EXPECT_THAT(node(0).events, testing::Each("connected 1"));
  EXPECT_THAT(node(1).events, testing::Each("connected 0"));
}

TEST(EventLoop, SleepsUntilItsLatestAlarmOrAWake) {
  EventLoop loop;
  const std::jthread waker{[&] { loop.wake(); }};
  loop.sleep(forever);
  const auto before = std::chrono::steady_clock::now();
  loop.sleep(3ms);
  EXPECT_GE(std::chrono::steady_clock::now() - before, 3ms) << "moving the alarm must not end the sleep";
}

}  // namespace
}  // namespace tw::net
