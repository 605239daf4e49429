#pragma once

#include <boost/asio/buffer.hpp>
#include <boost/container/static_vector.hpp>
#include <deque>

#include "tagwarden/bytes.hpp"

namespace tw::net {

/// Frames on their way to one socket. Small pieces are copied side by side; large bodies are shared.
class SendQueue {
 public:
  using Buffers = boost::container::static_vector<boost::asio::const_buffer, 64>;

  /// Adds one frame: `head`, then `body` unless it is null.
  void push(ByteView head, const SharedBytes& body);
  /// The next bytes to write. They last until the queue changes.
  [[nodiscard]] Buffers front() const;
  void pop(std::size_t bytes);

  [[nodiscard]] std::size_t size() const { return size_; }

 private:
  struct Piece {
    Bytes copied;
    SharedBytes shared;  // Follows `copied`.
  };

  std::deque<Piece> pieces_;
  std::size_t written_ = 0;  // Of the first piece.
  std::size_t size_ = 0;
  Bytes spare_;
};

}  // namespace tw::net
