#include "net/transport.hpp"

#include <gmock/gmock.h>
#include <net/if.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <boost/asio/write.hpp>
#include <fstream>
#include <thread>

#include "net/network_fixture.hpp"

namespace tw::net {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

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

/// Node 2 has just been added, and the path between it and node 0 is broken.
class NewNodeBehindABrokenPath : public Network {
 protected:
  void learn(NodeId node_id, bool of_new_node) {
    Cluster believed = cluster_;
    if (node_id != 1) believed.nodes[2 - node_id].port = silent_.local_endpoint().port();
    if (!of_new_node) believed.nodes.pop_back();
    node(node_id).station.nodes.set(NodeMap{believed});
  }

  void expect_detour_once_it_is_known(NodeId unaware, NodeId from, NodeId to) {
    bool asks_for_list = false;
    node(unaware).station.met_unknown_node = [&] { asks_for_list = true; };
    for (const NodeId each : {0, 1, 2}) learn(each, each != unaware);
    connect(from, 1);
    const auto complains = testing::Contains(testing::HasSubstr("malformed"));
    run_until([&] {
      node(from).send(to, "parcel");
      return asks_for_list || testing::Value(node(unaware).warnings, complains);
    });
    ASSERT_THAT(node(unaware).warnings, testing::Not(complains));
    EXPECT_THAT(node(to).frames, IsEmpty());
    learn(unaware, true);
    run_until([&] {
      node(from).send(to, "parcel");
      return !node(to).frames.empty();
    });
    EXPECT_THAT(node(to).frames, testing::Each(fmt::format("{}.0: parcel", from)));
  }

  Tcp::acceptor silent_{io_, {asio::ip::address_v4::loopback(), 0}};
};

TEST_F(NewNodeBehindABrokenPath, TheThirdNodeAsksForTheList) { expect_detour_once_it_is_known(1, 0, 2); }

TEST_F(NewNodeBehindABrokenPath, TheReceiverAsksForTheList) { expect_detour_once_it_is_known(0, 2, 0); }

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
  Tcp::socket newer = call(0, framed(protocol::Hello{.versions = {99, 99}}));
  EXPECT_THAT(std::get<protocol::Rejection>(reply_on(newer)).reason, HasSubstr("version 99"));
  Tcp::socket outsider =
      call(0, framed(protocol::Hello{.federation = 42, .purpose = protocol::PeerPurpose{7, {9, 0}, {0, 0}}}));
  EXPECT_THAT(std::get<protocol::Rejection>(reply_on(outsider)).reason, HasSubstr("none of the cluster's"));
  EXPECT_THAT(node(0).warnings, Contains(HasSubstr("does not speak")));
}

TEST_F(Network, AClientGetsTheNewestVersionThatBothSpeak) {
  const auto reply_to = [&](protocol::Versions versions) {
    Tcp::socket socket =
        call(0, framed(protocol::Hello{.versions = versions, .purpose = protocol::ShardPurpose{5}}));
    return reply_on(socket);
  };
  node(0).station.versions = {.newest = 9, .oldest = 7};
  EXPECT_EQ(std::get<protocol::Welcome>(reply_to({7, 7})).version, 7);
  EXPECT_EQ(std::get<protocol::Welcome>(reply_to({8, 7})).version, 8);
  EXPECT_EQ(std::get<protocol::Welcome>(reply_to({12, 8})).version, 9);
  EXPECT_EQ(std::get<protocol::Rejection>(reply_to({12, 10})).reason,
            "the caller speaks protocol versions 10 to 12 and the node versions 7 to 9, so upgrade the nodes "
            "first");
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
