#pragma once

// Many datagrams in one system call, on a socket that may serve many peers.

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <functional>

#include "tagwarden/bytes.hpp"

namespace tw::net {

using Udp = boost::asio::ip::udp;

/// Asks for buffers of that size, and returns how many bytes the socket now holds while nobody reads.
std::size_t widen_buffers(Udp::socket& socket, int wanted_bytes);
/// The largest datagram that the route of that connection takes whole, as far as the kernel knows.
std::size_t largest_datagram_beside(boost::asio::ip::tcp::socket& connection);

/// One thread's room for datagrams that arrive.
class DatagramReader {
 public:
  using OnDatagram = std::function<void(std::span<std::uint8_t> datagram, const Udp::endpoint& from)>;

  DatagramReader(std::size_t at_once, std::size_t max_datagram_bytes);

  /// Reads once. Returns whether more may be waiting.
  bool read(int socket, const OnDatagram& on_datagram);
  /// For `on_datagram`: the one that comes so many later, or no bytes.
  [[nodiscard]] ByteView ahead(std::size_t by) const;

 private:
  std::size_t count_ = 0;
  std::size_t current_ = 0;
  Bytes space_;
  std::vector<Udp::endpoint> senders_;
  std::vector<iovec> pieces_;
  std::vector<mmsghdr> reads_;
};

/// One thread's datagrams that are about to leave.
class DatagramWriter {
 public:
  /// Append a datagram here, and then `address` it.
  Bytes& bytes() { return bytes_; }
  void address(const Udp::endpoint& to) { datagrams_.push_back({bytes_.size(), to}); }
  /// For a connected socket, which then need not look its route up.
  void address_to_peer() { address({}); }
  [[nodiscard]] bool is_full() const;

  /// Any that the kernel does not take are lost. Returns the last errno, or zero.
  int send(int socket);

 private:
  struct Datagram {
    std::size_t end = 0;
    Udp::endpoint to;
  };

  Bytes bytes_;
  std::vector<Datagram> datagrams_;
  std::vector<iovec> pieces_;
  std::vector<mmsghdr> writes_;
};

}  // namespace tw::net
