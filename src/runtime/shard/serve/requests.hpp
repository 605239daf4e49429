#pragma once

#include "shard/lead/admission.hpp"
#include "shard/move/node_desk.hpp"
#include "shard/serve/backup_desk.hpp"
#include "shard/serve/subscriptions.hpp"
#include "shard/settings/mend_desk.hpp"
#include "shard/settings/settings_keeper.hpp"
#include "shard/stop/stop_keeper.hpp"

namespace tw::shard {

/// Hands each request of a client or an operator to the part of the leader that serves it.
class Requests {
 public:
  Requests(const LeaderParts& parts, order::State& state, Admission& admission, Subscriptions& subscriptions,
           StopKeeper& stops, SettingsKeeper& settings, BackupDesk& backups, MendDesk& mends, NodeList& nodes)
      : parts_(parts),
        state_(state),
        admission_(admission),
        subscriptions_(subscriptions),
        stops_(stops),
        settings_(settings),
        backups_(backups),
        mends_(mends),
        nodes_(parts, nodes) {}

  /// `answer` sends the client the shard's status.
  void serve(ClientId client, const protocol::Request& request, const protocol::Permit& permit,
             std::function<void()> answer);
  void forget(ClientId client);
  /// A federate was released or mended, which takes a fresh replay. This engine still holds it back, so it
  /// must judge nothing more.
  [[nodiscard]] bool has_released() const { return has_released_; }

 private:
  /// Returns whether it was in quarantine.
  bool release(std::uint32_t federate);
  protocol::Reply mend(const protocol::Mend& asked);

  const LeaderParts& parts_;
  order::State& state_;
  Admission& admission_;
  Subscriptions& subscriptions_;
  StopKeeper& stops_;
  SettingsKeeper& settings_;
  BackupDesk& backups_;
  MendDesk& mends_;
  NodeDesk nodes_;
  bool has_released_ = false;
};

}  // namespace tw::shard
