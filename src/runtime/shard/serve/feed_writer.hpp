#pragma once

#include "protocol/seat_frames.hpp"
#include "shard/worker/environment.hpp"

namespace tw::shard {

/// Gathers one subscriber's messages in the kind of frame that it asked for.
class FeedWriter {
 public:
  explicit FeedWriter(bool packed = false) : packed_(packed) {}

  [[nodiscard]] bool empty() const { return packed_ ? commands_.empty() : messages_.empty(); }

  void add(std::uint32_t channel, Tag tag, ByteView payload, history::Cursor after) {
    packed_ ? commands_.add(channel, tag, payload) : messages_.add(channel, tag, payload, after);
  }

  void send(Network& network, ClientId client, history::Cursor after, std::optional<Tag> at_stop) {
    if (packed_) return network.send(client, commands_.finish(after));
    network.send(client, messages_.finish(after, at_stop));
  }

 private:
  bool packed_;
  protocol::CommandsWriter commands_;
  protocol::MessagesWriter messages_;
};

}  // namespace tw::shard
