#pragma once

#include <filesystem>

#include "tagwarden/client_subscription.hpp"

namespace tw::mqtt {

/// Keeps an event that the broker will not take in a file of its own, durably. Returns the file. Throws
/// Error.
std::filesystem::path set_aside(const std::filesystem::path& folder, const Received& event);

}  // namespace tw::mqtt
