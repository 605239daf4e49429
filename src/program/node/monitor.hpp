#pragma once

#include "metrics/recorder.hpp"
#include "node/controls.hpp"
#include "node/incident_news.hpp"
#include "node/setup.hpp"
#include "web/dashboard.hpp"
#include "web/server.hpp"

namespace tw::node {

/// Serves the node's metrics and the page. It reads only what the workers have published.
class Monitor {
 public:
  /// `workers` is complete before the first call, and does not change afterwards.
  Monitor(const Setup& setup, const std::map<std::uint32_t, WorkerThread>& workers, const Controls& controls,
          const Holdings& holdings)
      : setup_(setup), workers_(workers), controls_(controls), holdings_(holdings) {}
  ~Monitor();
  Monitor(const Monitor&) = delete;
  Monitor& operator=(const Monitor&) = delete;

  /// Listens, if the cluster file gives the node a `web_port`. Throws Error.
  void serve(const Options& options);
  /// For one thread alone. It may wait for the disk.
  protocol::Reading read(const protocol::GetReading& asked);

 private:
  [[nodiscard]] metrics::Figures figures() const;
  [[nodiscard]] web::Response scrape() const;
  [[nodiscard]] bool is_ready() const;
  /// What needs no token.
  [[nodiscard]] std::optional<web::Response> answer_anyone(const web::Request& request) const;

  const Setup& setup_;
  const std::map<std::uint32_t, WorkerThread>& workers_;
  const Controls& controls_;
  const Holdings& holdings_;
  IncidentNewsReader incidents_{setup_.folder};
  std::optional<web::Server> server_;
  std::optional<web::Dashboard>
      dashboard_;  // It ends first, since it holds some of the server's connections.
};

}  // namespace tw::node
