#pragma once

#include <fmt/format.h>
#include <systemd/sd-daemon.h>

#include <cstdint>
#include <set>
#include <utility>

#include "base/ids.hpp"

namespace tw::node {

/// Tells systemd how far the node has got. Without a NOTIFY_SOCKET it does nothing.
class ServiceManager {
 public:
  enum class Stage : std::uint8_t { opening, recovering, ready, leaving };

  /// Stages only go forward: a copy that recovers again later shows in `tagwarden status`.
  void reach(Stage stage) {
    if (stage <= stage_) return;
    stage_ = stage;
    ::sd_notify(0, stage == Stage::recovering
                       ? "STATUS=Recovering: waiting for the other copies of its shards"
                   : stage == Stage::ready ? "READY=1\nSTATUS=Running"
                                           : "STOPPING=1\nSTATUS=Handing its shards over");
  }

  void name_halted(const std::set<ShardId>& shards) {
    if (stage_ != Stage::ready || std::exchange(named_, shards) == shards) return;
    ::sd_notify(0, fmt::format("STATUS=Running{}{}", shards.empty() ? "" : ", but halted in shard ",
                               fmt::join(shards, ", "))
                       .c_str());
  }

 private:
  Stage stage_ = Stage::opening;
  std::set<ShardId> named_;
};

}  // namespace tw::node
