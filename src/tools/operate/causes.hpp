#pragma once

// Where a chain of waits can end, in words, with what to do about it.

#include <optional>
#include <string>

#include "client/survey.hpp"

namespace tw::operate {

struct Cause {
  std::string kind;  // docs/internals/audits.md lists them.
  std::string text;
  std::string advice;
  std::string node;  // The one to look at, if there is one.
};

/// A federate as its leader told of it.
struct Sighting : protocol::Explanation {
  ShardId shard_id = 0;
  std::string node;
};

/// The nodes whose disks an operator must vouch for, so that the shard goes on without its silent copies.
/// None if no word of an operator's would let it.
std::vector<NodeId> awaiting_a_vouch(const client::ShardState& shard);

/// The shard's copies have been asked, and none serves.
Cause why_leaderless(const client::Survey& survey, ShardId shard);

/// What holds the federate whatever its inputs do. `horizon` is how far it should have got.
std::optional<Cause> why_held(const Sighting& seen, Time horizon);

/// It has an overdue event, and waits for no input.
Cause why_slow(const Sighting& seen);

/// What lies between a sender that has done its part and a reader that has not heard, if anything does.
std::optional<Cause> why_undelivered(const Sighting& sender, const Sighting& reader,
                                     const protocol::Awaited& input);

/// From the verdict on the input's last tardy message.
Cause why_tardy(const Sighting& reader, const protocol::Awaited& input, const std::string& sender_node);

/// A sink is past its `command_period`, and waits for no input.
Cause why_uncommanded(const Sighting& seen);

Cause why_overran(const Sighting& seen);

// What to do about a federate that is stuck.
std::string advise_mending(const std::string& federate);
std::string advise_on_quarantine(const std::string& federate);
std::string advise_on_lacking_module(const std::string& federate, CodeId module, const std::string& node);

}  // namespace tw::operate
