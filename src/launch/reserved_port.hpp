#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

namespace tw::launch {

/// A loopback port that stays bound, without listening, so that the kernel gives it to nobody else while its
/// node is starting or dead. The node can still listen on it.
class ReservedPort {
 public:
  /// Takes `preferred` if that is free, and otherwise any.
  explicit ReservedPort(boost::asio::io_context& io, std::uint16_t preferred = 0) : socket_(io, Tcp::v4()) {
    const auto loopback = boost::asio::ip::address_v4::loopback();
    socket_.set_option(Tcp::socket::reuse_address{true});
    boost::system::error_code busy;
    socket_.bind({loopback, preferred}, busy);
    if (busy) socket_.bind({loopback, 0});
  }

  [[nodiscard]] std::uint16_t number() const { return socket_.local_endpoint().port(); }

 private:
  using Tcp = boost::asio::ip::tcp;

  Tcp::socket socket_;
};

}  // namespace tw::launch
