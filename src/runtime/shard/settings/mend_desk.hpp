#pragma once

// The one way in which a federate that is stuck gets other code.

#include "shard/serve/sink_feed.hpp"

namespace tw::shard {

class MendDesk {
 public:
  MendDesk(const LeaderParts& parts, order::Binder& binder, const SinkFeed& sinks)
      : parts_(parts), binder_(binder), sinks_(sinks) {}

  /// Logs the Rebinds that it answers with. They take effect in the replay that must follow, so that no sink
  /// gets a message by an order that may yet be lost.
  [[nodiscard]] std::variant<protocol::Mended, protocol::Refused> mend(const protocol::Mend& asked);

 private:
  /// The time of the step or message that the federate cannot get past, if there is one.
  [[nodiscard]] std::optional<Time> stuck_at(std::uint32_t federate) const;
  [[nodiscard]] std::optional<protocol::Refused> objection_to(const protocol::Mend::Cure& cure) const;
  void add_rebinds(const protocol::Mend::Cure& cure, Time stuck, protocol::Mended& mended) const;

  const LeaderParts& parts_;
  order::Binder& binder_;
  const SinkFeed& sinks_;
};

}  // namespace tw::shard
