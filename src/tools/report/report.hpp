#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>

#include "report/run_record.hpp"

namespace tw::report {

/// Follows a running federation's logs on low-priority threads, so that the report, and the check of the
/// promises, cover the whole run however much of it has been trimmed by the end.
class Watcher {
 public:
  /// `data` holds the nodes' folders, which exist by now. Start it before the nodes. With `verify` it
  /// makes the file of `bookmarks` for them.
  Watcher(const std::filesystem::path& data, bool verify, const std::filesystem::path& bookmarks);
  ~Watcher();

  /// From now on it sums up all that is over a minute old, so that neither memory nor files grow. `planned`
  /// has the run's start, its stop or `forever`, its faults and its releases.
  void keep_closing(RunRecord planned, std::function<Time()> now);

  /// Call once, when every node has exited. Reads the rest of the logs and returns the report. With `verify`,
  /// `verify.violations` is zero only if all of the run was checked and no promise was broken.
  nlohmann::ordered_json finish(RunRecord run);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

/// A report in a few lines, for a terminal.
std::string summary(const nlohmann::ordered_json& report);

}  // namespace tw::report
