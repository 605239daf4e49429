#include "courier/datagram_batches.hpp"

namespace tw::net {
namespace {

constexpr std::size_t most_datagrams_at_once = 64;
constexpr std::size_t most_bytes_at_once = std::size_t{256} << 10U;
constexpr int ipv4_udp_header_bytes = 28;
constexpr int ipv6_udp_header_bytes = 48;

}  // namespace

std::size_t widen_buffers(Udp::socket& socket, int wanted_bytes) {
  // Past the system's limit only with privilege.
  for (const int option : {SO_RCVBUF, SO_RCVBUFFORCE, SO_SNDBUF, SO_SNDBUFFORCE})
    ::setsockopt(socket.native_handle(), SOL_SOCKET, option, &wanted_bytes, sizeof wanted_bytes);
  // Asio reports half of the kernel's figure, which leaves the other half for its bookkeeping.
  Udp::socket::receive_buffer_size size{wanted_bytes};
  boost::system::error_code ignored;
  socket.get_option(size, ignored);
  return size.value();
}

std::size_t largest_datagram_beside(boost::asio::ip::tcp::socket& connection) {
  boost::system::error_code ignored;
  const bool v6 = connection.local_endpoint(ignored).address().is_v6();
  int mtu = 0;
  socklen_t size = sizeof mtu;
  ::getsockopt(connection.native_handle(), v6 ? IPPROTO_IPV6 : IPPROTO_IP, v6 ? IPV6_MTU : IP_MTU, &mtu,
               &size);
  return std::max(0, mtu - (v6 ? ipv6_udp_header_bytes : ipv4_udp_header_bytes));
}

DatagramReader::DatagramReader(std::size_t at_once, std::size_t max_datagram_bytes)
    : space_(at_once * max_datagram_bytes), senders_(at_once), pieces_(at_once), reads_(at_once) {
  for (std::size_t i = 0; i < at_once; ++i) {
    pieces_[i] = {&space_[i * max_datagram_bytes], max_datagram_bytes};
    reads_[i].msg_hdr = {.msg_name = senders_[i].data(), .msg_iov = &pieces_[i], .msg_iovlen = 1};
  }
}

bool DatagramReader::read(int socket, const OnDatagram& on_datagram) {
  for (mmsghdr& read : reads_) read.msg_hdr.msg_namelen = senders_.front().capacity();
  const int count = ::recvmmsg(socket, reads_.data(), reads_.size(), MSG_DONTWAIT, nullptr);
  // Any other error is the network's report on something that was sent, and stands ahead of the datagrams.
  if (count < 0) return errno != EAGAIN && errno != EBADF;
  count_ = count;
  for (current_ = 0; current_ < count_; ++current_) {
    on_datagram({static_cast<std::uint8_t*>(pieces_[current_].iov_base), reads_[current_].msg_len},
                senders_[current_]);
  }
  return count == std::ssize(reads_);
}

ByteView DatagramReader::ahead(std::size_t by) const {
  const std::size_t later = current_ + by;
  if (later >= count_) return {};
  return {static_cast<std::uint8_t*>(pieces_[later].iov_base), reads_[later].msg_len};
}

bool DatagramWriter::is_full() const {
  return datagrams_.size() >= most_datagrams_at_once || bytes_.size() >= most_bytes_at_once;
}

int DatagramWriter::send(int socket) {
  pieces_.resize(datagrams_.size());
  writes_.resize(datagrams_.size());
  for (std::size_t i = 0, start = 0; i < datagrams_.size(); start = datagrams_[i++].end) {
    pieces_[i] = {&bytes_[start], datagrams_[i].end - start};
    writes_[i].msg_hdr = {.msg_name = datagrams_[i].to.port() == 0 ? nullptr : datagrams_[i].to.data(),
                          .msg_namelen = static_cast<socklen_t>(datagrams_[i].to.size()),
                          .msg_iov = &pieces_[i],
                          .msg_iovlen = 1};
  }
  int error = 0;
  for (std::size_t next = 0; next < writes_.size();) {
    const int sent = ::sendmmsg(socket, &writes_[next], writes_.size() - next, MSG_DONTWAIT);
    if (sent < 0) error = errno;
    next += std::max(sent, 1);
  }
  datagrams_.clear();
  bytes_.clear();
  return error;
}

}  // namespace tw::net
