#pragma once

// Creating a federation's folders, which is always an explicit step.

#include <filesystem>
#include <string>
#include <vector>

#include "folder/data_folder.hpp"

namespace tw::node {

/// A federation's identity as one word, to carry from host to host. It is no secret.
std::string to_ticket(const folder::Identity& identity);
/// Throws Error.
folder::Identity parse_ticket(const std::string& ticket);

std::string describe_missing_folder(const std::filesystem::path& path);

/// The command line of `tagwarden init`.
struct InitOptions {
  std::filesystem::path federation;  // Empty: the parts are taken from `pack`, or else from running nodes.
  std::filesystem::path pack;
  std::filesystem::path cluster;
  std::filesystem::path data;
  std::vector<std::string> names;  // Empty: every node.
  std::optional<Duration> start_in;
  std::string join;     // The ticket of a new federation whose first folders were made elsewhere.
  std::string replace;  // The ticket of a federation that has lost these folders.
};

/// Makes the folders, and returns whose they are. Throws Error.
folder::Identity init(const InitOptions& options);

}  // namespace tw::node
