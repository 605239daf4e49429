#pragma once

#include "base/ids.hpp"
#include "history/varint.hpp"

namespace tw::shard {

/// What every frame between workers starts with.
struct Envelope {
  enum class Kind : std::uint8_t { consensus, link_control, parcel };

  Kind kind = Kind::consensus;
  ShardId to = 0;
  ShardId from = 0;

  void pack(Bytes& out) const {
    encode(out, kind);
    history::append_varint(out, to);
    history::append_varint(out, from);
  }

  static Envelope unpack(ByteView& in) {
    Envelope envelope;
    decode(in, envelope.kind);
    if (envelope.kind > Kind::parcel) throw DecodeError("unknown kind of frame");
    envelope.to = static_cast<ShardId>(history::take_varint(in));
    envelope.from = static_cast<ShardId>(history::take_varint(in));
    return envelope;
  }
};

}  // namespace tw::shard
