#pragma once

#include <boost/asio/ip/address.hpp>

#include "client/address.hpp"

namespace tw::node {

/// Where a node's own clients call it. The cluster file may give a router's address, which it cannot reach.
inline client::Address own_address(const std::string& listen_host, std::uint16_t port) {
  boost::system::error_code is_a_name;
  const auto address = boost::asio::ip::make_address(listen_host, is_a_name);
  if (is_a_name || !address.is_unspecified()) return {listen_host, port};
  return {address.is_v4() ? "127.0.0.1" : "::1", port};
}

}  // namespace tw::node
