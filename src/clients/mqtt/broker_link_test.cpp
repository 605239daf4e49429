#include "mqtt/broker_link.hpp"

#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <future>

namespace tw::mqtt {
namespace {

using namespace std::chrono_literals;
namespace asio = boost::asio;
using asio::ip::tcp;

constexpr int ping_kind = 12;
constexpr int acknowledgement_kind = 4;

/// The test plays the broker.
class LinkPings : public testing::Test {
 protected:
  LinkPings() {
    BrokerSettings settings;
    settings.host = "127.0.0.1";
    settings.port = listener_.local_endpoint().port();
    settings.tls = false;
    settings.keepalive = 1h;
    auto welcome = std::async(std::launch::async, [this] {
      listener_.accept(broker_);
      next_kind();
      send({0x20, 3, 0, 0, 0});
    });
    link_ = std::make_unique<BrokerLink>(settings, "quay");
    welcome.get();
  }

  void send(const std::vector<std::uint8_t>& packet) { asio::write(broker_, asio::buffer(packet)); }

  int next_kind() {
    std::array<std::uint8_t, 2> head{};
    asio::read(broker_, asio::buffer(head));
    std::vector<std::uint8_t> body(head[1]);
    asio::read(broker_, asio::buffer(body));
    return head[0] / 16;
  }

  /// How many the link sends now. An acknowledgement marks their end.
  int count_pings() {
    link_->exchange({});
    link_->acknowledge(1, 0);
    link_->exchange({});
    int pings = 0;
    for (int kind = next_kind(); kind != acknowledgement_kind; kind = next_kind())
      pings += kind == ping_kind ? 1 : 0;
    return pings;
  }

  void answer() {
    send({0xD0, 0});
    for (const std::uint64_t before = link_->pongs(); link_->pongs() == before;) link_->exchange(100ms);
  }

  asio::io_context io_;
  tcp::acceptor listener_{io_, {asio::ip::address_v4::loopback(), 0}};
  tcp::socket broker_{io_};
  std::unique_ptr<BrokerLink> link_;
};

TEST_F(LinkPings, OneIsUnderWayAndTheNextServesAllWhoAskedMeanwhile) {
  const std::uint64_t first = link_->ping();
  ASSERT_EQ(count_pings(), 1);
  const std::uint64_t second = link_->ping();
  const std::uint64_t third = link_->ping();
  ASSERT_EQ(count_pings(), 0);
  answer();
  EXPECT_GE(link_->pongs(), first);
  EXPECT_LT(link_->pongs(), second);
  EXPECT_FALSE(link_->answered());
  ASSERT_EQ(count_pings(), 1);
  answer();
  EXPECT_GE(link_->pongs(), third);
  EXPECT_TRUE(link_->answered());
  EXPECT_EQ(count_pings(), 0);
}

}  // namespace
}  // namespace tw::mqtt
