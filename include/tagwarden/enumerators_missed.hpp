#pragma once

#include <cstddef>

// A compiler judges no switch in a system header, which an installed one is. The line marker makes this an
// ordinary file again, and the pragma keeps -Wpedantic from objecting to that.
#pragma GCC system_header
# 9 __FILE__

namespace tw::detail {

#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wpedantic"
#pragma GCC diagnostic ignored "-Wswitch-bool"
#pragma GCC diagnostic ignored "-Wswitch-default"
#pragma GCC diagnostic error "-Wswitch"

/// Does not compile if an enumerator lies outside the sorted `Found`, or just before the one at `Place`.
template <class Enum, const auto& Found, std::size_t Place>
void require_none_missed([[maybe_unused]] Enum value) {
  [[maybe_unused]] constexpr auto at = [](std::size_t place) {
    return static_cast<Enum>(Found[place].number);
  };
  if constexpr (Found.empty()) {
    switch (value) {}  // List it in tw::large_enumerators.
  } else if constexpr (Place == 0) {
    switch (value) {  // List it in tw::large_enumerators.
      case at(0)... at(Found.size() - 1):;
    }
  } else if constexpr (at(Place - 1) != at(Place)) {
    switch (value) {  // List it in tw::large_enumerators.
      case at(0)... at(Place - 1):
      case at(Place)... at(Found.size() - 1):;
    }
  }
}

#pragma GCC diagnostic pop

}  // namespace tw::detail
