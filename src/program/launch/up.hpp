#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/code_store.hpp"
#include "tagwarden/time.hpp"

namespace tw::launch {

/// The command line of `tagwarden up`.
struct Options {
  std::filesystem::path federation;
  std::filesystem::path data;
  std::optional<std::uint32_t> nodes;  // These five default to what the data folder was created with.
  std::optional<std::uint32_t> copies;
  std::optional<std::uint32_t> racks;
  std::optional<std::uint32_t> threads;
  std::optional<Duration> hop;
  std::optional<Duration> run_for;
  Duration start_in{};  // After the nodes should be ready.
  Duration stop_timeout = std::chrono::seconds{20};
  std::vector<std::string> faults;
  std::vector<CodeId> stands_in_for;
  bool follows_change = false;  // `apply --stop` has just ended a run, so the file may be an earlier one.
  bool verify = false;
  bool realtime = true;
  bool verbose = false;
  std::filesystem::path report;
};

inline constexpr int exit_suspended = 2;

/// Runs a whole cluster on this machine until it stops, and returns the exit code. Throws Error.
int up(const Options& options);

}  // namespace tw::launch
