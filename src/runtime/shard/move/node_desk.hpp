#pragma once

#include "shard/lead/leader_parts.hpp"

namespace tw::shard {

/// Keeps the list of nodes, in the leader of the shard that decides stops. Each such leader hands its node
/// the committed list, so a change that has been decided spreads whatever becomes of `apply`.
class NodeDesk {
 public:
  NodeDesk(const LeaderParts& parts, NodeList& logged);

  void serve(ClientId client, const protocol::EditNodes& asked);

 private:
  void publish();

  const LeaderParts& parts_;
  NodeList& logged_;
};

}  // namespace tw::shard
