#pragma once

#include <vector>

#include "link/outbound.hpp"
#include "order/frontiers.hpp"
#include "storage/log.hpp"

namespace tw::link {

/// All of a leader's outbound links. It sorts committed entries into them: live ones share one pass over each
/// entry, and one that is behind reads the log for itself.
class Exports {
 public:
  Exports(const ShardSpec& shard, Epoch epoch, std::vector<history::Receipt>& receipts, Wire& wire);

  /// Null if there is no link to that shard.
  Outbound* find(ShardId to);

  /// Entries come in order, each once it is committed.
  void release(Index index, ByteView batch);
  /// Frontiers that rest on the entries released so far.
  void release(const order::News& news);

  /// Serves backlogs and sends. Returns when to call it again.
  Duration poll(storage::Log& log, order::Frontiers& frontiers, Duration now);

  [[nodiscard]] bool delivered(Index index) const;
  [[nodiscard]] bool has_absent_receiver(Duration now) const;

 private:
  struct Route {
    std::uint32_t link = 0;
    std::uint32_t position = 0;
  };

  [[nodiscard]] std::span<const Route> routes(Channel channel) const {
    return std::span{routes_}.subspan(first_route_[channel],
                                      first_route_[channel + 1] - first_route_[channel]);
  }
  /// Returns true if it stopped only to let other work run.
  bool serve_backlog(std::uint32_t link, storage::Log& log);

  const ShardSpec& shard_;
  std::vector<Outbound> links_;
  std::vector<Route> routes_;
  std::vector<std::uint32_t> first_route_;
  Index released_;
};

}  // namespace tw::link
