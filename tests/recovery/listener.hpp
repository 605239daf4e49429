#pragma once

#include <fmt/core.h>

#include <map>

#include "order/engine.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {

struct Listener : Federate {
  struct State {};
  Input<std::uint64_t> count{this, "count"};
  Timer tick{this, "tick", {.period = 1s}};

  void declare(Reactions<State>& react) const {
    react.on_any(tick, count).run([](State& /*state*/) {});
  }
};

/// A bare engine with one Listener, which hears a client's port. `keys` are the listener's in the file.
struct ListenerRig {
  /// Any `edges` take the place of the plan's.
  explicit ListenerRig(std::string_view keys, std::optional<std::vector<std::uint32_t>> edges = std::nullopt)
      : cluster{fmt::format(R"(ingress.port = {{ tags = "client" }}
                               federate.listener = {{ type = "Listener", {} }}
                               connect = [{{ from = "port", to = "listener" }}])",
                            keys),
                catalog, 1, 1},
        shard{with_edges(cluster.plan().shards[0], std::move(edges))} {}

  static ShardSpec with_edges(ShardSpec shard, std::optional<std::vector<std::uint32_t>> edges) {
    if (edges) shard.edges = std::move(edges);
    return shard;
  }

  /// Sets the clock, and runs all that can run.
  void run_at(Time now) {
    engine.set_time(now);
    while (engine.run(now)) {
    }
  }

  /// By tag.
  [[nodiscard]] std::map<Time, history::OverrunCause> causes() const {
    std::map<Time, history::OverrunCause> found;
    history::scan_records(batch.view(),
                          [&](const history::Overrun& overrun) { found[overrun.tag.time] = overrun.cause; });
    return found;
  }

  const abi::Catalog catalog = catalog_of<Listener>();
  const sim::Cluster cluster;
  const ShardSpec shard;
  const std::uint32_t port = cluster.find("port").federate;
  storage::SimShelf shelf;
  order::State state{shard, catalog, shelf};
  history::Writer batch;
  order::Engine engine{state, batch, -10ms};
};

}  // namespace tw::recovery
