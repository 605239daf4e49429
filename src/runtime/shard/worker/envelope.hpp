#pragma once

#include "base/ids.hpp"
#include "base/varint.hpp"
#include "skew/beacon.hpp"

namespace tw::shard {

/// What every frame between workers starts with. A beacon may stand before it, or alone.
struct Envelope {
  enum class Kind : std::uint8_t {
    consensus,
    link_control,
    parcel,
    recall,
    recalled,
    borrow,
    lent,
    entries_wanted,
    entries_given,
    stop_question,
    stop_answer,
    settings_question,
    settings_answer,
    move,
    proxy,
    sign_of_life,  // Of the consensus, but in a lane where no entry is ahead of it.
    relayed,       // To or from the decider, by way of other nodes.
    beacon
  };

  Kind kind = Kind::consensus;
  ShardId to = 0;
  ShardId from = 0;
  Time sent{};  // Of a parcel, on the sender's clock.
  std::optional<skew::Beacon> beacon;
  /// Of the consensus: which copies its sender takes the two ends for. A worker may hold another in time.
  std::uint8_t ends = 0;

  [[nodiscard]] bool is_of_consensus() const { return kind == Kind::consensus || kind == Kind::sign_of_life; }
  [[nodiscard]] bool between_shards() const { return kind == Kind::link_control || kind == Kind::parcel; }
  [[nodiscard]] bool asks_decider() const {
    return kind == Kind::stop_question || kind == Kind::settings_question;
  }
  /// A `move` says where its copies have gone.
  [[nodiscard]] bool may_be_from_decider() const {
    return kind == Kind::stop_answer || kind == Kind::settings_answer || kind == Kind::move;
  }

  void pack(Bytes& out) const {
    encode(out, kind);
    append_varint(out, to);
    append_varint(out, from);
    if (kind == Kind::parcel) skew::pack(out, sent);
    if (is_of_consensus()) encode(out, ends);
  }

  static Envelope unpack(ByteView& in) {
    Envelope envelope;
    decode(in, envelope.kind);
    if (envelope.kind == Kind::beacon) {
      envelope.beacon = skew::unpack_beacon(in);
      if (in.empty()) return envelope;
      decode(in, envelope.kind);
    }
    if (envelope.kind >= Kind::beacon) throw DecodeError("unknown kind of frame");
    envelope.to = static_cast<ShardId>(take_varint(in));
    envelope.from = static_cast<ShardId>(take_varint(in));
    if (envelope.kind == Kind::parcel) envelope.sent = skew::unpack_time(in);
    if (envelope.is_of_consensus()) decode(in, envelope.ends);
    return envelope;
  }
};

template <class Message>
Bytes to_shard(Envelope::Kind kind, ShardId to, ShardId from, const Message& message) {
  Bytes frame;
  Envelope{kind, to, from}.pack(frame);
  encode(frame, message);
  return frame;
}

/// A frame between two copies of one shard.
template <class Message>
Bytes to_other_copy(Envelope::Kind kind, ShardId shard, const Message& message) {
  return to_shard(kind, shard, shard, message);
}

}  // namespace tw::shard
