#include "mqtt/pinger.hpp"

#include <mqtt_protocol.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>

namespace tw::mqtt {

Pinger::Pinger(mosquitto* client, Duration period)
    : client_(client), thread_([this, period](const std::stop_token& stop) {
        std::condition_variable_any never;
        std::unique_lock lock(mutex_);
        while (!never.wait_for(lock, stop, period, [&] { return stop.stop_requested(); })) {
          if (allowed_) ping();
        }
      }) {}

void Pinger::allow(bool allowed) {
  const std::scoped_lock lock(mutex_);
  allowed_ = allowed;
}

// A failure is left for the library's next read to find.
void Pinger::ping() const {
  constexpr std::array<std::uint8_t, 2> request{CMD_PINGREQ, 0};
  pollfd socket{.fd = mosquitto_socket(client_), .events = POLLOUT};
  if (::poll(&socket, 1, 0) != 1 || socket.revents != POLLOUT) return;
  if (auto* const tls = static_cast<SSL*>(mosquitto_ssl_get(client_))) {
    SSL_write(tls, request.data(), request.size());
  } else {
    ::send(socket.fd, request.data(), request.size(), MSG_NOSIGNAL);
  }
}

}  // namespace tw::mqtt
