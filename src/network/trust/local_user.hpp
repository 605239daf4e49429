#pragma once

// Without certificates, the two ends of a loopback connection know each other by who owns their sockets.

#include <sys/types.h>

#include <boost/asio/ip/tcp.hpp>
#include <optional>
#include <string>

namespace tw::trust {

struct LocalUser {
  std::optional<uid_t> id;  // Unknown if that end has hung up, or has not accepted the call yet.

  /// This process's own user, or root.
  [[nodiscard]] bool is_trusted() const;
  /// Why a caller says no more to a listener that is not trusted.
  [[nodiscard]] std::string objection_as_listener() const;
};

struct Ends {
  explicit Ends(const boost::asio::ip::tcp::socket& connection);

  boost::asio::ip::tcp::endpoint near;
  boost::asio::ip::tcp::endpoint far;
};

/// Who has the far end.
LocalUser user_behind(const Ends& connection);

/// False on a kernel without `sock_diag`.
bool kernel_names_user_of(const boost::asio::ip::tcp::acceptor& listener);

}  // namespace tw::trust
