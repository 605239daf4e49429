#pragma once

// What workers say to each other about where a shard's copies are. The envelope names the shard.

#include <variant>

#include "base/places.hpp"
#include "model/arithmetic.hpp"
#include "shard/worker/envelope.hpp"
#include "shard/worker/environment.hpp"
#include "storage/log.hpp"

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
  std::uint64_t nodes_version = 0;  // Two that differ in it may differ on where the copy belongs.
  std::uint32_t to_fill = none;     // The worker is to begin filling that copy, which another still holds.
};

struct Offer {
  std::uint64_t copies = 0;  // That the worker has already.
};

/// From a worker that is filling a copy.
struct FillRequest {
  std::uint32_t copy = 0;
  Index after = 0;
};

/// The answer. They are all committed.
struct FillPortion {
  struct Entry {
    Term term = 0;
    Index needed_from = 0;
    bool thin = false;
    Bytes payload;
  };

  Index asked_after = 0;
  storage::Position previous;  // Later than that, if the leader's log no longer reaches back so far.
  std::vector<Entry> entries;
  bool is_all = false;   // No more were committed.
  Index first_kept = 0;  // In the leader's log.
};

/// Goes ahead of a large portion, behind which the invitations will wait.
struct FillNotice {
  std::uint64_t bytes = 0;
};

using MoveMessage = std::variant<Whereabouts, Invitation, Offer, FillRequest, FillPortion, FillNotice>;

inline void send_move(Network& network, WorkerAddress to, ShardId shard, const MoveMessage& message) {
  network.send(to, to_other_copy(Envelope::Kind::move, shard, message), nullptr);
}

}  // namespace tw::shard
