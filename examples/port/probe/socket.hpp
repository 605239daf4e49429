#pragma once

#include <netdb.h>
#include <sched.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <span>
#include <stdexcept>
#include <string>
#include <system_error>

namespace probe {

inline int checked(auto result, const char* what) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), what);
  return static_cast<int>(result);
}

/// As the nodes' and the vehicles' threads do, where they are allowed to.
inline void ask_for_priority() {
  const sched_param priority{10};
  sched_setscheduler(0, SCHED_FIFO, &priority);
}

inline sockaddr_in address_of(const std::string& host, int port) {
  const addrinfo hints{.ai_family = AF_INET};
  addrinfo* found = nullptr;
  if (getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &found) != 0)
    throw std::runtime_error(host + " has no IPv4 address");
  sockaddr_in address{};
  std::memcpy(&address, found->ai_addr, sizeof address);
  freeaddrinfo(found);
  return address;
}

class Socket {
 public:
  explicit Socket(const sockaddr_in& own = {.sin_family = AF_INET}) {
    const int room = 8 << 20;
    for (const int option : {SO_RCVBUF, SO_SNDBUF, SO_RCVBUFFORCE, SO_SNDBUFFORCE})
      setsockopt(file_, SOL_SOCKET, option, &room, sizeof room);
    checked(bind(file_, reinterpret_cast<const sockaddr*>(&own), sizeof own), "bind");
  }
  ~Socket() { close(file_); }
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;

  [[nodiscard]] int file() const { return file_; }

  template <class Message>
  void send(const Message& message, const sockaddr_in& to, std::size_t bytes = sizeof(Message)) const {
    sendto(file_, &message, bytes, MSG_DONTWAIT, reinterpret_cast<const sockaddr*>(&to), sizeof to);
  }

  /// Gives `take` each datagram that waits: its first bytes as a `Message`, its sender and its size.
  template <class Message, std::size_t at_once = 64>
  void drain(auto take, int first_flags = MSG_DONTWAIT) const {
    std::array<Message, at_once> messages;
    std::array<sockaddr_in, at_once> senders{};
    std::array<iovec, at_once> places{};
    std::array<mmsghdr, at_once> headers{};
    for (int got = at_once, flags = first_flags; got == at_once; flags = MSG_DONTWAIT) {
      for (std::size_t i = 0; i < at_once; ++i) {
        places[i] = {&messages[i], sizeof(Message)};
        headers[i].msg_hdr = {&senders[i], sizeof senders[i], &places[i], 1};
      }
      got = recvmmsg(file_, headers.data(), at_once, flags | MSG_TRUNC, nullptr);
      for (int i = 0; i < got; ++i) take(messages[i], senders[i], std::size_t{headers[i].msg_len});
    }
  }

 private:
  int file_ = checked(socket(AF_INET, SOCK_DGRAM, 0), "socket");
};

inline constexpr int leaders_port = 7381;
inline constexpr int answers_port = 7382;
inline constexpr std::array<int, 2> followers_ports{7383, 7384};

}  // namespace probe
