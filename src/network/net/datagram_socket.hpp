#pragma once

#include "courier/datagram_batches.hpp"
#include "net/connection.hpp"

namespace tw::net {

/// The sockets of one node share its address. SO_REUSEADDR would let any user's join them, and this only
/// ours.
void open_shared(Udp::socket& socket, const asio::ip::address& address);

/// The UDP twin of a TCP connection, with the same addresses and ports at both ends. So a node still has one
/// port number, each peer has a buffer of its own, and the kernel drops what comes from anywhere else.
class DatagramSocket {
 public:
  static constexpr std::size_t max_burst_bytes = 65'487;
  static constexpr std::size_t max_burst_datagrams = 64;

  using OnDatagram = std::function<void(std::span<std::uint8_t> datagram, Duration unread)>;

  enum class Outcome : std::uint8_t { gone, no_room, too_large };

  /// It stays closed if the system will not have it.
  DatagramSocket(EventLoop& loop, const Tcp::socket& twin);

  [[nodiscard]] bool is_open() const { return socket_.is_open(); }
  /// The largest datagram that the route takes whole, as far as the kernel knows. Zero if it is closed.
  [[nodiscard]] std::size_t largest();
  /// The kernel otherwise looks the route up again only when something is sent.
  void refresh_route();
  /// How many bytes of datagrams it holds while nobody reads.
  [[nodiscard]] std::size_t capacity() const { return capacity_; }

  /// Sends `burst` as datagrams of `each` bytes, in one call. The last may be shorter.
  Outcome send(ByteView burst, std::size_t each);
  /// Reads once into `space`, and passes on each datagram. Returns whether more may be waiting.
  bool receive(Bytes& space, const OnDatagram& on_datagram);

  template <class Handler>
  void when_readable(Handler&& handler) {
    socket_.async_wait(Udp::socket::wait_read, std::forward<Handler>(handler));
  }
  void close();

 private:
  bool set(int level, int option, int value);
  int send_once(ByteView burst, std::size_t each);

  Udp::socket socket_;
  std::size_t capacity_ = 0;
  bool v6_ = false;
  bool kernel_splits_ = true;
};

}  // namespace tw::net
