#include "shard/move/node_desk.hpp"

namespace tw::shard {

NodeDesk::NodeDesk(const LeaderParts& parts, NodeList& logged) : parts_(parts), logged_(logged) {
  if (logged_.version > 0) publish();
}

void NodeDesk::serve(ClientId client, const protocol::EditNodes& asked) {
  if (!parts_.copy.decides_stops())
    return parts_.reply_after_commit(client,
                                     protocol::Refused{.reason = "that shard keeps no list of nodes"});
  if (asked.wanted && asked.wanted->version == logged_.version + 1) {
    parts_.note(logged_ = *asked.wanted);
    publish();
  }
  parts_.reply_after_commit(client, logged_);
}

void NodeDesk::publish() {
  parts_.after_commit([&observer = parts_.observer, list = logged_] { observer.nodes_decided(list); });
}

}  // namespace tw::shard
