#pragma once

#include <spdlog/spdlog.h>

#include <string>

namespace tw::node {

/// While this lasts, spdlog's default logger writes to stderr from a thread of its own. No caller waits for
/// it: when its queue is full the oldest lines go. A warning that recurs is shown once in ten seconds.
class Logging {
 public:
  Logging(const std::string& node_name, bool quiet);
  ~Logging() { finish(); }
  Logging(const Logging&) = delete;
  Logging& operator=(const Logging&) = delete;

  /// Writes what is still queued, and logs no more. False if nobody reads it: a thread then stays blocked, so
  /// the process must end without its static destructors.
  bool finish();

 private:
  std::shared_ptr<spdlog::details::thread_pool> writer_;
};

/// The same for what sinks have left in the buffer of stdout.
bool finish_printing();

}  // namespace tw::node
