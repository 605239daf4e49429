#include "launch/reserved_port.hpp"

#include <gtest/gtest.h>

namespace tw::launch {
namespace {

using Tcp = boost::asio::ip::tcp;

TEST(ReservedPort, IsNotSharedWithAnotherThatPrefersIt) {
  boost::asio::io_context io;
  const ReservedPort first{io};
  const ReservedPort second{io, first.number()};
  EXPECT_NE(second.number(), first.number());
}

TEST(ReservedPort, LetsItsNodeListen) {
  boost::asio::io_context io;
  const ReservedPort port{io};
  const Tcp::acceptor node{io, {boost::asio::ip::address_v4::loopback(), port.number()}};
  EXPECT_EQ(node.local_endpoint().port(), port.number());
}

}  // namespace
}  // namespace tw::launch
