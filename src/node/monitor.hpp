#pragma once

#include "metrics/recorder.hpp"
#include "node/controls.hpp"
#include "node/setup.hpp"
#include "web/server.hpp"

namespace tw::node {

/// Serves the node's metrics. It reads only what the workers have published.
class Monitor {
 public:
  /// `workers` is complete before the first call, and does not change afterwards.
  Monitor(const Setup& setup, const std::map<std::uint32_t, WorkerThread>& workers, const Controls& controls)
      : setup_(setup), workers_(workers), controls_(controls) {}

  /// Listens, if the cluster file gives the node a `web_port`. Throws Error.
  void serve(const Options& options);

 private:
  [[nodiscard]] metrics::Figures figures() const;
  [[nodiscard]] web::Response scrape() const;

  const Setup& setup_;
  const std::map<std::uint32_t, WorkerThread>& workers_;
  const Controls& controls_;
  std::optional<web::Server> server_;
};

}  // namespace tw::node
