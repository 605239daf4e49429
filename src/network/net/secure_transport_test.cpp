// The transport between nodes that have certificates.

#include "base/scratch_directory.hpp"
#include "net/network_fixture.hpp"
#include "net/twin_port_fixture.hpp"
#include "trust/authority.hpp"

namespace tw::net {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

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

class CallingFleet : public SecureNetwork {
 protected:
  CallingFleet() { authority_.issue(vehicle_); }

  Bytes first_bytes_of(const trust::Holder& holder, bool can_wait = false) {
    trust::Session session{std::make_shared<trust::Credentials>(trust::identity_file(keys_.path(), holder)),
                           trust::Session::Side::caller, can_wait};
    ByteView nothing;
    session.open(nothing, {});
    return session.outgoing;
  }

  void call_all(bool can_wait) {
    const Bytes first = first_bytes_of(vehicle_, can_wait);
    while (fleet_.size() < 100) fleet_.push_back(call(0, first));
  }

  [[nodiscard]] std::ptrdiff_t answered() const {
    return std::ranges::count_if(fleet_, [](const Tcp::socket& each) { return each.available() > 0; });
  }

  void expect_to_go_ahead(const trust::Holder& holder) {
    const Tcp::socket last = call(0, first_bytes_of(holder));
    run_until([&] { return last.available() > 0; });
    EXPECT_LT(answered(), 50);
    run_until([&] { return answered() == 100; });
  }

  const trust::Holder vehicle_{trust::Role::client, "AGV-1"};
  std::list<Tcp::socket> fleet_;
};

TEST_F(CallingFleet, ANodeGoesAheadOfTheClientsThatCalledBeforeIt) {
  call_all(false);
  expect_to_go_ahead(trust::node_holder("n1"));
}

TEST_F(CallingFleet, AClientGoesAheadOfThoseThatCanWait) {
  call_all(true);
  expect_to_go_ahead(vehicle_);
}

TEST_F(CallingFleet, NoCallExpiresWhileItWaitsForItsTurn) {
  call_all(true);
  run_until([&] { return answered() >= 20; });
  std::this_thread::sleep_for(5100ms);
  run_until([&] { return answered() == 100; });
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
    bind_twin(acceptor_, udp_[0]);
    acceptor_.non_blocking(true);
  }

  [[nodiscard]] std::uint16_t port() const { return acceptor_.local_endpoint().port(); }

  /// Passes on what has come. `meddle` says which datagrams go on in place of each.
  void relay(const std::function<std::vector<Bytes>(Bytes)>& meddle) {
    accept();
    if (!tcp_[0].is_open()) return;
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
  /// A node calls again if the port that TCP chose for it is taken for UDP, and so does this.
  void accept() {
    ErrorCode error;
    Tcp::socket call = acceptor_.accept(error);
    if (error) return;
    tcp_[0] = std::move(call);
    do {
      tcp_[1] = Tcp::socket{io_, Tcp::endpoint{loopback_, 0}};
      udp_[1] = Udp::socket{io_, Udp::v4()};
      udp_[1].bind({loopback_, tcp_[1].local_endpoint().port()}, error);
    } while (error);
    tcp_[1].connect({loopback_, target_});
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

}  // namespace
}  // namespace tw::net
