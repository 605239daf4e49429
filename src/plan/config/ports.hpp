#pragma once

#include <optional>
#include <string>

#include "tagwarden/abi.hpp"

namespace tw::config {

enum class Side { input, output };

/// The position of the named port, or of the only one if no name is given. Throws Error, with a suggestion.
std::uint16_t find_port(const abi::TypeInfo& type, Side side, const std::optional<std::string>& name);

}  // namespace tw::config
