#pragma once

#include <string>
#include <string_view>

namespace tw::protocol {

/// SeatsFound lists a pool once for each ingress port of the seat, with this before the pool's name.
/// `port` is a bank, or a member or output of it.
inline std::string found_seat_prefix(std::string_view port) {
  return std::string{port.substr(0, port.find_first_of("[."))} + " in ";
}

}  // namespace tw::protocol
