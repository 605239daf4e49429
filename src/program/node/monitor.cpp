#include "node/monitor.hpp"

#include "metrics/exposition.hpp"
#include "node/black_box.hpp"
#include "node/identity.hpp"
#include "node/logging.hpp"
#include "node/own_address.hpp"
#include "node/worker_thread.hpp"
#include "web/page.hpp"

namespace tw::node {

Monitor::~Monitor() {
  if (server_) server_->stop();
}

void Monitor::serve(const Options& options) {
  const NodeSpec self = setup_.station.spec_of(setup_.station.node);
  if (self.web_port == 0) return;
  if (!setup_.station.credentials) {
    throw Error("{} has a web_port, and that needs keys. Make them with `tagwarden certify --cluster {}`",
                self.name, options.cluster.string());
  }
  const net::Station& station = setup_.station;
  const std::uint64_t process = controls_.without_copies().process;
  dashboard_.emplace(
      web::Site{.node = station.node,
                .address = own_address(setup_.listen_host, self.port),
                .process = process,
                .topology = {{}, station.federation, station.plan, station.origin, station.credentials},
                .identity = identity_of(options),
                .load_plan = [this] { return setup_.load_plan(); },
                .nodes = [&station] { return station.nodes.get(); },
                .now = station.now,
                .warn = station.warn});
  const auto guarded = [this](const web::Request& request, const web::Respond& respond) {
    if (request.path == "/metrics") return respond(scrape());
    if (!request.path.starts_with("/api/")) return respond(web::nothing_here());
    dashboard_.value().answer(request, respond);
  };
  server_.emplace(web::Server::Options{.host = setup_.listen_host,
                                       .port = self.web_port,
                                       .keys = identity_of(options).parent_path(),
                                       .node = self.name,
                                       .door = web::Door::of(self, process),
                                       .open = std::bind_front(&Monitor::answer_anyone, this),
                                       .guarded = guarded,
                                       .warn = setup_.station.warn});
  spdlog::info("its page is at {0}/ and its metrics at {0}/metrics", server_->address());
}

metrics::Figures Monitor::figures() const {
  metrics::Figures figures;
  for (const auto& [number, worker] : workers_) worker.recorder().add_to(figures, net::monotonic());
  for (auto& [shard, status] : figures.copies) status.black_box_failure = controls_.black_box().failure();
  return figures;
}

protocol::Reading Monitor::read(const protocol::GetReading& asked) {
  metrics::Figures now = figures();
  protocol::Reading reading{controls_.without_copies(), std::move(now.counts),
                            now.traffic.data_bytes + now.traffic.progress_bytes + now.traffic.copy_bytes};
  for (const ShardSpec* held : holdings_.held()) {
    const ShardSpec& shard = *held;
    protocol::CopyStatus& copy = reading.status.copies.emplace_back(protocol::CopyStatus{.shard = shard.id});
    if (now.copies.contains(shard.id)) copy.status = std::move(now.copies[shard.id]);
    const auto cursor = std::ranges::find(asked.incidents, shard.id, &protocol::PageCursor::shard);
    if (cursor != asked.incidents.end()) reading.incidents.push_back(incidents_.read(*cursor));
  }
  return reading;
}

bool Monitor::is_ready() const {
  const metrics::Figures now = figures();
  return !controls_.without_copies().drained &&
         std::ranges::all_of(holdings_.held(), [&](const ShardSpec* shard) {
           const auto copy = now.copies.find(shard->id);
           if (copy == now.copies.end()) return false;
           const protocol::ShardStatus& status = copy->second;
           return status.serving ||
                  (status.role == "follower" && status.leader != none && status.detail.empty());
         });
}

std::optional<web::Response> Monitor::answer_anyone(const web::Request& request) const {
  const auto verdict = [](bool is_so) {
    return is_so ? web::Response{.body = "yes\n"} : web::Response{web::Status::unavailable, "no\n"};
  };
  if (request.path == "/healthz") return verdict(figures().silence < metrics::Recorder::patience);
  if (request.path == "/readyz") return verdict(is_ready());
  return web::page_file(request);
}

web::Response Monitor::scrape() const {
  const metrics::NodeFacts node{.federation = setup_.name,
                                .name = setup_.folder.node_name(),
                                .id = setup_.station.node,
                                .drained = controls_.without_copies().drained,
                                .certificate_left = setup_.station.credentials->time_left()};
  std::vector<ShardSpec> shards;
  for (const ShardSpec* held : holdings_.held())
    shards.emplace_back(*held).copies = setup_.station.nodes.get()->sites_of(held->id, held->copies).homes;
  return {.body = metrics::exposition(node, setup_.legend, shards, figures()),
          .type = "text/plain; version=0.0.4; charset=utf-8"};
}

}  // namespace tw::node
