#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/datagram_protocol.hpp>

namespace tw::launch {

/// A loopback port that stays bound, without listening, so that the kernel gives it to nobody else while its
/// node is starting or dead. The node can still listen on it.
class ReservedPort {
 public:
  /// Takes `preferred` if that is free, and otherwise any.
  explicit ReservedPort(boost::asio::io_context& io, std::uint16_t preferred = 0)
      : socket_(io), claim_(io, Local{}) {
    bind(preferred);
    while (!claim()) bind(0);
  }

  [[nodiscard]] std::uint16_t number() const { return socket_.local_endpoint().port(); }

 private:
  using Tcp = boost::asio::ip::tcp;
  using Local = boost::asio::local::datagram_protocol;

  void bind(std::uint16_t preferred) {
    const auto loopback = boost::asio::ip::address_v4::loopback();
    socket_ = Tcp::socket{socket_.get_executor(), Tcp::v4()};
    socket_.set_option(Tcp::socket::reuse_address{true});
    boost::system::error_code busy;
    socket_.bind({loopback, preferred}, busy);
    if (busy) socket_.bind({loopback, 0});
  }

  /// Another reservation can bind the port just as the node can, but only one can bind this abstract name.
  bool claim() {
    boost::system::error_code failure;
    claim_.bind(Local::endpoint{'\0' + ("tagwarden-port-" + std::to_string(number()))}, failure);
    return failure != boost::asio::error::address_in_use;
  }

  Tcp::socket socket_;
  Local::socket claim_;
};

}  // namespace tw::launch
