#pragma once

#include <bit>
#include <functional>
#include <map>
#include <mutex>

#include "base/units.hpp"
#include "health/tally.hpp"
#include "metrics/numbering.hpp"
#include "model/legend.hpp"
#include "protocol/client_messages.hpp"
#include "shard/worker/environment.hpp"

namespace tw::metrics {

/// A node's figures, as its workers last published them.
struct Figures {
  std::vector<protocol::ShardCounts> counts;  // Of the shards that it leads.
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

  /// Before anything of it is counted. `shard` outlives this.
  void add(const ShardSpec& shard);
  void remove(ShardId shard) { shards_.erase(shard); }

  void set_serving(const ShardSpec& shard, bool serving);
  void take(const ShardSpec& shard, const history::SharedSettings& settings) {
    shards_.at(shard.id).tally.take(settings);
  }
  void released(const ShardSpec& shard, std::uint32_t federate, Time tag, Duration lag,
                shard::Totals& totals) {
    Shard& kept = shards_.find(shard.id)->second;
    const std::uint32_t row = kept.numbering.budget_of(federate);
    ++totals.change(row + Numbering::lags +
                    (std::ranges::lower_bound(protocol::lag_bounds, lag) - protocol::lag_bounds.begin()));
    std::uint64_t& sum = totals.change(row + Numbering::lag_seconds);
    sum = std::bit_cast<std::uint64_t>(std::bit_cast<double>(sum) + in_seconds(std::max(lag, Duration{})));
    const health::Work work = kept.tally.released(federate, tag, lag);
    totals.change(row + Numbering::owed) += work.owed;
    totals.change(row + Numbering::on_time) += work.on_time;
  }
  /// Counts the work that is past its budget, and not released, as missed.
  void reviewed(const ShardSpec& shard, Time now, std::span<const protocol::Owing> behind,
                shard::Totals& totals);
  void decided(const ShardSpec& shard, Time now, std::span<const protocol::Decisions> so_far) {
    shards_.at(shard.id).tally.decided(now, so_far);
  }
  void count(const ShardSpec& shard, const history::Timeout& timeout, shard::Totals& totals) const {
    ++totals.change(class_of(shard, timeout.federate) + Numbering::timeouts);
  }
  void count(const ShardSpec& shard, const history::Tardy& tardy, shard::Totals& totals) const {
    ++totals.change(class_of(shard, tardy.federate) + Numbering::tardy +
                    static_cast<std::uint32_t>(tardy.verdict));
  }
  void count(const ShardSpec& shard, const history::Overrun& overrun, shard::Totals& totals) const {
    ++totals.change(class_of(shard, overrun.federate) + Numbering::overruns +
                    static_cast<std::uint32_t>(overrun.cause));
  }
  /// Only these are published.
  void commit(const ShardSpec& shard, std::span<const history::Total> totals);
  /// Adds the copy's standing.
  protocol::ShardStatus complete(ShardId shard, protocol::ShardStatus status, Duration now);

  /// It asks for statuses only once a second, since each costs a pass over the shard's federates.
  void publish(Duration now, const shard::Counters& traffic,
               const std::function<protocol::ShardStatus(ShardId)>& status_of);

  /// Any thread may call it.
  void add_to(Figures& figures, Duration now) const;

 private:
  struct Shard {
    health::Tally tally;
    Numbering numbering;
    std::vector<std::uint64_t> committed = std::vector<std::uint64_t>(numbering.size());
    bool serving = false;

    /// So that the tally counts nothing that an earlier leader has.
    void recall_write_off(std::uint32_t federate);
  };

  [[nodiscard]] std::uint32_t class_of(const ShardSpec& shard, std::uint32_t federate) const {
    return shards_.find(shard.id)->second.numbering.class_of(federate);
  }

  const Legend& legend_;
  NodeId node_;
  std::map<ShardId, Shard> shards_;
  Duration next_census_ = Duration::min();

  mutable std::mutex mutex_;
  Figures published_;
  Duration published_at_;
};

}  // namespace tw::metrics
