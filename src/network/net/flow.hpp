#pragma once

#include "courier/outbox.hpp"
#include "shard/worker/envelope.hpp"

namespace tw::net {

/// A worker's frames keep their order only among those of one kind between the same two shards. So one
/// shard's catch-up or backlog never stands ahead of another's live frames.
inline Flow flow_of(ByteView head) {
  const shard::Envelope envelope = shard::Envelope::unpack(head);
  return Flow{static_cast<std::uint8_t>(envelope.kind)} << 56U ^ Flow { envelope.to } << 28U ^ envelope.from;
}

inline bool is_sign_of_life(Flow flow) {
  return static_cast<shard::Envelope::Kind>(flow >> 56U) == shard::Envelope::Kind::sign_of_life;
}

/// Copies of one shard get round a broken path by electing, which its neighbours cannot.
inline bool may_take_detour(Flow flow) {
  using Kind = shard::Envelope::Kind;
  const shard::Envelope envelope{static_cast<Kind>(flow >> 56U)};
  return envelope.between_shards() || envelope.asks_decider() || envelope.may_be_from_decider() ||
         envelope.kind == Kind::relayed;
}

}  // namespace tw::net
