#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/code_id.hpp"
#include "tagwarden/time.hpp"

namespace tw::node {

/// The command line of `tagwarden node`.
struct Options {
  std::filesystem::path federation;  // It or `modules` may be given: see host_modules.hpp.
  std::vector<std::filesystem::path> modules;
  std::filesystem::path cluster;
  std::filesystem::path data;  // Holds the node's folder, under the node's name.
  std::filesystem::path keys;  // Empty: the folder beside the cluster file, if there is one.
  std::string name;
  std::string listen;  // Empty: the cluster file's address. Beyond loopback it needs keys.
  std::filesystem::path vm_clock = "/dev/vmclock0";
  bool vouch = false;
  std::vector<CodeId> stands_in_for;  // An operator lets those modules make their steps again.
  bool realtime = true;
  bool quiet = false;
  bool measure = false;  // Note in the folder what the process uses.
  std::optional<Time> stop_at;
  std::optional<Time> resume_at;
  Duration ahead{};                 // Added to the wall clock.
  std::vector<std::string> faults;  // Their times count from `resume_at`, or else from the origin.
  std::filesystem::path releases;   // Where to record release times, if anywhere.
  std::filesystem::path bookmarks;  // Of a checker that follows the logs, if there is one.
  std::optional<int> status_fd;     // See bulletin.hpp. The node dies with the process that started it.
};

/// A node with a `status_fd` leaves it to its parent to start it again after a change.
inline constexpr int exit_after_change = 4;

/// Runs a node until it is told to exit, and returns its exit code. Throws Error if it cannot start.
/// After a federate has crashed or hung in it, the process replaces itself with a fresh one.
int run(const Options& options);

}  // namespace tw::node
