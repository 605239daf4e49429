#pragma once

// How a client finds the copy that leads a shard, and learns its time.

#include <string>
#include <vector>

#include "base/ids.hpp"
#include "tagwarden/time.hpp"

namespace tw::protocol {

/// Any copy answers with a Leadership.
struct Ping {};

/// The answer is a Leadership, as soon as this copy serves or is about to.
struct AwaitTakeover {};

/// The answer is a Leadership. A copy that is about to serve holds that back until it does, and the
/// later requests too. If it gives up, it drops them and says NotLeader.
struct AwaitServing {};

/// Asks a follower to pass all later frames to the leader and back. It says NotLeader once it no longer can.
struct PassOn {};

/// The shard's tags between these times were made in a time that was ahead of its leader's present one.
struct EarlierLead {
  Time after{};
  Time through{};
  Duration by{};  // `forever` if it is not known.
};

struct Leadership {
  bool serving = false;  // This copy leads, and has finished recovering.
  NodeId leader = none;
  Term term = 0;
  std::vector<NodeId> holders;      // Of the shard's copies, in order.
  std::uint64_t nodes_version = 0;  // Of the list of nodes that it goes by.
  std::string state;                // For people, from a copy that does not serve.
  // The rest counts only if it serves.
  Time now{};
  Duration offset{};                // From `now` to the cluster time,
  Duration offset_bound = forever;  // give or take this. `forever` if it is not measured.
  std::vector<EarlierLead> earlier_leads;
};

/// This copy does not lead, or no longer does. Connect again, to `leader` if it is known.
struct NotLeader {
  NodeId leader = none;
};

/// The request was not carried out. For a Publish, item `number` and all after it are not saved, and the
/// connection takes no more until the session is opened again.
struct Refused {
  std::uint64_t number = 0;
  bool temporary = false;  // Such as a full quota or a stop: the same item may be sent again later.
  std::string reason;
};

}  // namespace tw::protocol
