#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "base/units.hpp"
#include "health/tally.hpp"
#include "metrics/counts.hpp"
#include "model/legend.hpp"
#include "protocol/client_messages.hpp"
#include "shard/worker/environment.hpp"

namespace tw::metrics {

/// A node's figures, as its workers last published them.
struct Figures {
  Counts counts;
  shard::Counters traffic;
  std::map<ShardId, protocol::ShardStatus> copies;  // It leaves out those of a worker that has gone silent.
  Duration silence{};                               // The longest since any worker published.
};

/// One worker's figures. The worker adds to plain counters and now and then publishes a copy, unless a reader
/// is in the way: it never waits.
class Recorder {
 public:
  /// A worker that has published nothing for this long is stuck. An idle one still wakes once a second.
  static constexpr Duration patience = std::chrono::seconds{3};

  /// `legend` outlives this. A `Duration now` is monotonic, and a `Time now` is the shards' own.
  Recorder(const Legend& legend, NodeId node, Duration now)
      : legend_(legend), node_(node), published_at_(now) {}

  /// Before anything is counted. `shard` outlives this.
  void add(const ShardSpec& shard);

  void began_to_serve(const ShardSpec& shard) { shards_.at(shard.id).tally.begin(); }
  void released(const ShardSpec& shard, std::uint32_t federate, Time tag, Duration lag) {
    Shard& kept = shards_.find(shard.id)->second;
    const std::uint32_t budget = kept.rows[federate].budget;
    BudgetCounts& counts = counts_.budgets[budget_rows_[budget]];
    ++counts.lags.at(std::ranges::lower_bound(protocol::lag_bounds, lag) - protocol::lag_bounds.begin());
    counts.lag_seconds += in_seconds(std::max(lag, Duration{}));
    if (!kept.tally.released(federate, tag, lag)) return;
    ++counts.owed;
    counts.on_time += lag <= legend_.budgets[budget].within ? 1 : 0;
  }
  /// Counts the work that is past its budget, and not released, as missed.
  void reviewed(const ShardSpec& shard, Time now, std::span<const protocol::Owing> behind);
  /// Adds the copy's standing.
  protocol::ShardStatus complete(ShardId shard, protocol::ShardStatus status, Duration now);
  ClassCounts& of_class(const ShardSpec& shard, std::uint32_t federate) {
    return row(counts_.classes, shards_.find(shard.id)->second.rows[federate].federate_class);
  }

  /// It asks for statuses only once a second, since each costs a pass over the shard's federates.
  void publish(Duration now, const shard::Counters& traffic,
               const std::function<protocol::ShardStatus(ShardId)>& status_of);

  /// Any thread may call it.
  void add_to(Figures& figures, Duration now) const;

 private:
  struct Row {
    std::uint32_t budget = none;
    std::uint32_t federate_class = 0;
  };

  struct Shard {
    health::Tally tally;
    std::vector<Row> rows;  // By federate.
  };

  const Legend& legend_;
  NodeId node_;
  std::map<ShardId, Shard> shards_;
  std::vector<std::uint32_t> budget_rows_;  // Each budget's position in `counts_`.
  Counts counts_;
  Duration next_census_ = Duration::min();

  mutable std::mutex mutex_;
  Figures published_;
  Duration published_at_;
};

}  // namespace tw::metrics
