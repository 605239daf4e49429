#pragma once

#include <filesystem>

#include "tagwarden/client_subscription.hpp"

namespace tw::mqtt {

/// Keeps an event that the broker will not take in a file of its own, durably. Returns the file. Throws
/// Error.
std::filesystem::path set_aside(const std::filesystem::path& folder, const Received& event);

/// A line of JSON for an incoming message that was not saved.
std::string dropped_line(const std::string& topic, ByteView payload, const std::string& cause);
/// Durably. Throws Error, also once the file is too large.
void add_to_dropped(const std::filesystem::path& folder, const std::string& lines);

}  // namespace tw::mqtt
