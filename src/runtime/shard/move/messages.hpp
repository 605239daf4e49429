#pragma once

// What workers say to each other about where a shard's copies are. The envelope names the shard.

#include <variant>

#include "base/places.hpp"
#include "model/arithmetic.hpp"
#include "shard/worker/envelope.hpp"
#include "shard/worker/environment.hpp"

namespace tw::shard {

/// The places on some copy's disk.
struct Whereabouts {
  Places places;
  bool is_sure = false;  // That copy had joined. Any other may have a backup that has run elsewhere.
};

/// From a leader: could this worker take a copy? One that could not is silent.
struct Invitation {
  Arithmetic arithmetic;
  std::uint64_t stored_bytes = 0;
};

struct Offer {
  std::uint64_t copies = 0;  // That the worker has already.
};

using MoveMessage = std::variant<Whereabouts, Invitation, Offer>;

inline void send_move(Network& network, WorkerAddress to, ShardId shard, const MoveMessage& message) {
  network.send(to, to_other_copy(Envelope::Kind::move, shard, message), nullptr);
}

}  // namespace tw::shard
