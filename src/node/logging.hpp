#pragma once

#include <spdlog/spdlog.h>

#include <string>

namespace tw::node {

/// While this lasts, spdlog's default logger writes to stderr from a thread of its own. No caller waits for
/// it: when its queue is full the oldest lines go. A warning that recurs is shown once in ten seconds.
class Logging {
 public:
  Logging(const std::string& node_name, bool quiet);
  /// Writes what is still queued.
  ~Logging();
  Logging(const Logging&) = delete;
  Logging& operator=(const Logging&) = delete;
};

}  // namespace tw::node
