#pragma once

#include <filesystem>

#include "storage/disk.hpp"
#include "tagwarden/client_subscription.hpp"

namespace tw::mqtt {

/// Keeps an event that the broker will not take in a file of its own, durably. Returns the file. Throws
/// Error.
std::filesystem::path set_aside(const std::filesystem::path& folder, const Received& event);

/// Makes the folder and the file, durably, if they are not there. Throws Error.
std::unique_ptr<storage::File> open_to_add(const std::filesystem::path& folder, const std::string& name);

/// A line of JSON for an incoming message that was not saved.
std::string dropped_line(const std::string& topic, ByteView payload, const std::string& cause);
/// Durably. Throws Error, also once the file is too large.
void add_to_dropped(const std::filesystem::path& folder, const std::string& lines);

}  // namespace tw::mqtt
