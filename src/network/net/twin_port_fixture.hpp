#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>

namespace tw::net {

/// Binds `twin` to the acceptor's port. A port that is free for TCP may be taken for UDP, and the acceptor
/// then moves on.
inline void bind_twin(boost::asio::ip::tcp::acceptor& acceptor, boost::asio::ip::udp::socket& twin) {
  const boost::asio::ip::address address = acceptor.local_endpoint().address();
  boost::system::error_code error;
  while (twin.bind({address, acceptor.local_endpoint().port()}, error) == boost::asio::error::address_in_use)
    acceptor = boost::asio::ip::tcp::acceptor{acceptor.get_executor(), {address, 0}};
  if (error) throw boost::system::system_error{error};
}

}  // namespace tw::net
