#pragma once

// A member of a bank is named BANK[KEY]. In a bank without a key column, its index is its key.

#include <string>
#include <string_view>

namespace tw {

/// For a federate that is in no bank, its name.
constexpr std::string_view bank_of(std::string_view name) { return name.substr(0, name.find('[')); }

/// Empty for a federate that is in no bank.
constexpr std::string_view key_of(std::string_view name) {
  const std::size_t open = name.find('[');
  return open == std::string_view::npos ? "" : name.substr(open + 1, name.size() - open - 2);
}

/// The session in which the driver of an ingress port publishes.
inline std::string driver_session(const std::string& port) { return "driver of " + port; }

}  // namespace tw
