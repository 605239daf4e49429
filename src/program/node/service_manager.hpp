#pragma once

#include <systemd/sd-daemon.h>

#include <cstdint>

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

 private:
  Stage stage_ = Stage::opening;
};

}  // namespace tw::node
