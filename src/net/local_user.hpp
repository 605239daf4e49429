#pragma once

#include <sys/types.h>

#include <boost/asio/ip/tcp.hpp>
#include <optional>

namespace tw::net {

/// The user whose open socket on this host has these two ends, by sock_diag(7). A listener's `remote` is
/// empty.
std::optional<uid_t> owner_of_socket(const boost::asio::ip::tcp::endpoint& local,
                                     const boost::asio::ip::tcp::endpoint& remote);

}  // namespace tw::net
