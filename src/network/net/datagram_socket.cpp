#include "net/datagram_socket.hpp"

#include <netinet/udp.h>

namespace tw::net {
namespace {

constexpr int wanted_buffer_bytes = 2 << 20;
constexpr std::size_t reads_at_once = 8;
constexpr std::size_t read_bytes = std::size_t{64} << 10U;
constexpr std::size_t v4_header_bytes = 28;
constexpr std::size_t v6_header_bytes = 48;

/// Room for the size of a burst's datagrams, and for when it came.
struct Control {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))> bytes{};
};

template <class Value>
std::optional<Value> find_control(msghdr& message, int level, int type) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr;
       control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level != level || control->cmsg_type != type) continue;
    Value value{};
    std::memcpy(&value, CMSG_DATA(control), sizeof value);
    return value;
  }
  return std::nullopt;
}

Duration unread_for(msghdr& message, Duration wall_time) {
  const auto came = find_control<timespec>(message, SOL_SOCKET, SCM_TIMESTAMPNS);
  if (!came) return {};
  return std::max(Duration{}, wall_time - std::chrono::seconds{came->tv_sec} - Duration{came->tv_nsec});
}

}  // namespace

void open_shared(Udp::socket& socket, const asio::ip::address& address) {
  socket.open(address.is_v6() ? Udp::v6() : Udp::v4());
  const int yes = 1;
  ::setsockopt(socket.native_handle(), SOL_SOCKET, SO_REUSEPORT, &yes, sizeof yes);
}

DatagramSocket::DatagramSocket(EventLoop& loop, const Tcp::socket& twin)
    : socket_(loop.io()), capacity_(wanted_buffer_bytes) {
  try {
    const Tcp::endpoint local = twin.local_endpoint();
    const Tcp::endpoint remote = twin.remote_endpoint();
    v6_ = local.address().is_v6();
    open_shared(socket_, local.address());
    capacity_ = widen_buffers(socket_, wanted_buffer_bytes);
    set(SOL_UDP, UDP_GRO, 1);
    set(SOL_SOCKET, SO_TIMESTAMPNS, 1);
    set(IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
    if (v6_) set(IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_DO);
    socket_.bind({local.address(), local.port()});
    socket_.connect({remote.address(), remote.port()});
    // The peer has not been greeted yet, so what came between those two calls is somebody else's.
    while (::recv(socket_.native_handle(), nullptr, 0, MSG_DONTWAIT) >= 0) {
    }
  } catch (const boost::system::system_error&) {
    close();
  }
}

bool DatagramSocket::set(int level, int option, int value) {
  return ::setsockopt(socket_.native_handle(), level, option, &value, sizeof value) == 0;
}

void DatagramSocket::close() {
  ErrorCode ignored;
  socket_.close(ignored);
}

std::size_t DatagramSocket::largest() {
  int mtu = 0;
  socklen_t size = sizeof mtu;
  if (::getsockopt(socket_.native_handle(), v6_ ? IPPROTO_IPV6 : IPPROTO_IP, v6_ ? IPV6_MTU : IP_MTU, &mtu,
                   &size) != 0)
    return 0;
  return std::min(max_burst_bytes, mtu - (v6_ ? v6_header_bytes : v4_header_bytes));
}

void DatagramSocket::refresh_route() {
  ErrorCode error;
  const Udp::endpoint peer = socket_.remote_endpoint(error);
  if (!error) socket_.connect(peer, error);
}

DatagramSocket::Outcome DatagramSocket::send(ByteView burst, std::size_t each) {
  int error = kernel_splits_ ? send_once(burst, each) : 0;
  // Before Linux 6.11 a burst is refused on a device that cannot compute checksums, and under IPsec.
  if (error == EIO) kernel_splits_ = false;
  while (!kernel_splits_ && !burst.empty())
    error = send_once(take(burst, std::min(each, burst.size())), each);
  if (error == EMSGSIZE || error == EINVAL) return Outcome::too_large;
  return error == EAGAIN && kernel_splits_ ? Outcome::no_room : Outcome::gone;  // Any other is a loss.
}

int DatagramSocket::send_once(ByteView burst, std::size_t each) {
  iovec piece{const_cast<std::uint8_t*>(burst.data()), burst.size()};  // NOLINT(*-const-cast): only read.
  msghdr message{.msg_iov = &piece, .msg_iovlen = 1};
  Control control;
  if (burst.size() > each) {
    const auto size = static_cast<std::uint16_t>(each);
    message.msg_control = control.bytes.data();
    message.msg_controllen = CMSG_SPACE(sizeof size);
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(sizeof size);
    header->cmsg_level = SOL_UDP;
    header->cmsg_type = UDP_SEGMENT;
    std::memcpy(CMSG_DATA(header), &size, sizeof size);
  }
  return ::sendmsg(socket_.native_handle(), &message, MSG_DONTWAIT) < 0 ? errno : 0;
}

bool DatagramSocket::receive(Bytes& space, const OnDatagram& on_datagram) {
  space.resize(reads_at_once * read_bytes);
  std::array<mmsghdr, reads_at_once> reads{};
  std::array<iovec, reads_at_once> pieces{};
  std::array<Control, reads_at_once> controls;
  for (std::size_t i = 0; i < reads_at_once; ++i) {
    pieces[i] = {&space[i * read_bytes], read_bytes};
    reads[i].msg_hdr = {.msg_iov = &pieces[i],
                        .msg_iovlen = 1,
                        .msg_control = controls[i].bytes.data(),
                        .msg_controllen = controls[i].bytes.size()};
  }
  const int count = ::recvmmsg(socket_.native_handle(), reads.data(), reads_at_once, MSG_DONTWAIT, nullptr);
  // Any other error is the network's report on something that was sent, and stands ahead of the datagrams.
  if (count < 0) return errno != EAGAIN && is_open();
  const Duration wall_time = std::chrono::system_clock::now().time_since_epoch();
  for (int i = 0; i < count; ++i) {
    std::span<std::uint8_t> burst = std::span{space}.subspan(i * read_bytes, reads[i].msg_len);
    const std::size_t each = find_control<int>(reads[i].msg_hdr, SOL_UDP, UDP_GRO).value_or(burst.size());
    const Duration unread = unread_for(reads[i].msg_hdr, wall_time);
    for (std::size_t size = 0; !burst.empty(); burst = burst.subspan(size)) {
      size = std::min(each, burst.size());
      on_datagram(burst.first(size), unread);
    }
  }
  return count == reads_at_once;
}

}  // namespace tw::net
