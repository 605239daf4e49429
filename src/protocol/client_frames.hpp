#pragma once

// The two frames that carry hundreds of thousands of messages a second, written and read in place. Their
// bytes are those of the structs in client_messages.hpp.

#include <boost/mp11/algorithm.hpp>

#include "protocol/client_messages.hpp"
#include "tagwarden/codec.hpp"

namespace tw::protocol {

/// Builds a Reply that holds Messages.
class MessagesWriter {
 public:
  [[nodiscard]] bool empty() const { return count_ == 0; }

  void add(std::uint32_t channel, Tag tag, ByteView payload, Cursor after) {
    begin();
    encode(bytes_, Head{channel, tag, static_cast<std::uint32_t>(payload.size())});
    append(bytes_, payload);
    encode(bytes_, after);
    ++count_;
  }

  /// Returns the frame, and starts a new one.
  Bytes finish(Cursor after, bool at_stop) {
    begin();
    std::memcpy(&bytes_[1], &count_, sizeof count_);
    encode(bytes_, after);
    encode(bytes_, at_stop);
    count_ = 0;
    last_size_ = bytes_.size();
    return std::exchange(bytes_, {});
  }

 private:
  struct Head {
    std::uint32_t channel = 0;
    Tag tag;
    std::uint32_t size = 0;
  };

  void begin() {
    if (!bytes_.empty()) return;
    bytes_.reserve(last_size_);
    encode(bytes_, static_cast<std::uint8_t>(boost::mp11::mp_find<Reply, Messages>::value));
    encode(bytes_, count_);
  }

  Bytes bytes_;
  std::uint32_t count_ = 0;
  std::size_t last_size_ = 0;
};

}  // namespace tw::protocol
