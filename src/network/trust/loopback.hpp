#pragma once

#include <algorithm>
#include <boost/asio/ip/tcp.hpp>

namespace tw::trust {

/// Without certificates, nothing listens on or calls any other address.
inline bool all_loopback(const boost::asio::ip::tcp::resolver::results_type& found) {
  return std::ranges::all_of(found,
                             [](const auto& entry) { return entry.endpoint().address().is_loopback(); });
}

inline constexpr const char* beyond_loopback = "it is beyond loopback, and a call there needs a certificate";

}  // namespace tw::trust
