#pragma once

#include "c/description.hpp"
#include "c/shape.hpp"
#include "tagwarden/bytes.hpp"

namespace tw::c {

/// For decoded messages, which are let go all at once. It stops allocating once it has met the largest.
class MessageMemory {
 public:
  /// Aligned for any message.
  std::uint8_t* take(std::size_t size);
  void clear();

 private:
  Bytes room_;
  std::size_t taken_ = 0;
  std::vector<Bytes> overflow_;
};

/// Turns a C program's structs into messages, and back.
class MessageType : public Description {
 public:
  /// Throws BadArgument.
  explicit MessageType(const char* text);

  [[nodiscard]] std::size_t size() const { return shape_.size; }
  /// Throws BadArgument unless that could be one of its structs.
  void check(const void* value, std::size_t size) const;

  /// Replaces `out`. Throws BadArgument.
  void encode(Bytes& out, const void* value, std::size_t size) const;
  /// Gives a struct that lies in `memory`, with its strings and lists. Throws DecodeError.
  const void* decode(ByteView in, MessageMemory& memory) const;

 private:
  Shape shape_;
};

}  // namespace tw::c
