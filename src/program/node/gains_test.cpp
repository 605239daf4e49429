#include "node/gains.hpp"

#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <csignal>

#include "containment/dismissal.hpp"

namespace tw::node {
namespace {

void ask_a_silent_node_after_sigterm() {
  boost::asio::io_context io;
  const boost::asio::ip::tcp::acceptor silent{io, {boost::asio::ip::address_v4::loopback(), 0}};
  net::Station station;
  station.node = 0;
  station.cluster.nodes.resize(2);
  for (NodeSpec& node : station.cluster.nodes) {
    node.host = "127.0.0.1";
    node.port = silent.local_endpoint().port();
  }
  containment::heed_dismissal(false);
  ASSERT_EQ(std::raise(SIGTERM), 0);
  ask_for_facts(station);
}

TEST(GainsDeathTest, ANodeThatIsToldToLeaveWaitsForNoAnswer) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(ask_a_silent_node_after_sigterm(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tw::node
