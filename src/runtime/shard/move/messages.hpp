#pragma once

// What workers say to each other about where a shard's copies are. The envelope names the shard.

#include <variant>

#include "base/roster.hpp"
#include "model/arithmetic.hpp"
#include "model/shard_spec.hpp"
#include "shard/envelope.hpp"
#include "shard/environment.hpp"

namespace tw::shard {

/// From a leader: could this worker take a copy? One that could not is silent.
struct Invitation {
  std::vector<abi::TypeInfo> types;
  Arithmetic arithmetic;
  Duration sent{};  // On the leader's monotonic clock.
};

struct Offer {
  std::uint64_t burden = 0;  // How much the worker has to do already.
  Duration invited{};        // As the invitation has it.
};

/// From a leader that is stepping aside, to the next: its copy is to move.
struct Departure {
  MoveCause cause = MoveCause::asked;
  NodeId to = none;
};

/// To the other copies, for as long as the sender's node is drained, and once when that ends.
struct Drained {
  bool drained = true;
};

/// A Roster is the latest that the sender knows. If the receiver knows a later one, it answers with that.
using PlacementMessage = std::variant<Roster, Invitation, Offer, Departure, Drained>;

inline void send_placement(Network& network, WorkerAddress to, ShardId shard,
                           const PlacementMessage& message) {
  network.send(to, to_other_copy(Envelope::Kind::placement, shard, message), nullptr);
}

}  // namespace tw::shard
