#include "client/address.hpp"

#include <fmt/core.h>

#include <charconv>

#include "tagwarden/client_error.hpp"

namespace tw::client {

Address Address::parse(const std::string& text) {
  const std::size_t colon = text.rfind(':');
  Address address{.host = text.substr(0, colon)};
  if (address.host.starts_with('[') && address.host.ends_with(']')) {
    address.host = address.host.substr(1, address.host.size() - 2);
  }
  const char* const end = text.data() + text.size();
  if (colon == std::string::npos || address.host.empty() ||
      std::from_chars(text.data() + colon + 1, end, address.port).ptr != end || address.port == 0) {
    throw ClientError(fmt::format("\"{}\" is not HOST:PORT, with a port from 1 to 65535", text));
  }
  return address;
}

std::string Address::text() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

}  // namespace tw::client
