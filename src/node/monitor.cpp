#include "node/monitor.hpp"

#include "metrics/exposition.hpp"
#include "node/identity.hpp"
#include "node/logging.hpp"
#include "node/worker_thread.hpp"

namespace tw::node {

void Monitor::serve(const Options& options) {
  const NodeSpec& self = setup_.station.cluster.nodes[setup_.station.node];
  if (self.web_port == 0) return;
  if (!setup_.station.credentials) {
    throw Error("{} has a web_port, and that needs keys. Make them with `tagwarden certify --cluster {}`",
                self.name, options.cluster.string());
  }
  const auto guarded = [this](const web::Request& request, const web::Respond& respond) {
    if (request.path == "/metrics") return respond(scrape());
    respond({web::Status::not_found, "There is nothing here.\n"});
  };
  server_.emplace(web::Server::Options{.host = setup_.listen_host,
                                       .port = self.web_port,
                                       .keys = identity_of(options).parent_path(),
                                       .node = self.name,
                                       .open = [](const web::Request&) { return std::nullopt; },
                                       .guarded = guarded,
                                       .warn = setup_.station.warn});
  spdlog::info("its page is at {0}/ and its metrics at {0}/metrics", server_->address());
}

metrics::Figures Monitor::figures() const {
  metrics::Figures figures;
  for (const auto& [number, worker] : workers_) worker.recorder().add_to(figures, net::monotonic());
  return figures;
}

web::Response Monitor::scrape() const {
  const metrics::NodeFacts node{.federation = setup_.name,
                                .name = setup_.folder.node_name(),
                                .id = setup_.station.node,
                                .drained = controls_.without_copies().drained,
                                .certificate_left = setup_.station.credentials->time_left()};
  return {.body = metrics::exposition(node, setup_.legend, setup_.shards, figures()),
          .type = "text/plain; version=0.0.4; charset=utf-8"};
}

}  // namespace tw::node
