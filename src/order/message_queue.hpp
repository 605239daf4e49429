#pragma once

#include "tagwarden/bytes.hpp"
#include "tagwarden/time.hpp"

namespace tw::order {

struct Message {
  Tag tag;
  Time arrived{};
  ByteView payload;  // Lasts until the queue changes.
};

/// The messages that wait at one input, in tag order, packed into one buffer that is reused.
class MessageQueue {
 public:
  [[nodiscard]] bool empty() const { return bytes_.empty(); }
  [[nodiscard]] std::size_t size_in_bytes() const { return bytes_.size() - front_; }
  /// Tag::never() if it is empty.
  [[nodiscard]] Tag next_tag() const { return next_tag_; }
  [[nodiscard]] Message front() const { return at(front_); }

  void push(const Message& message) {
    if (empty()) next_tag_ = message.tag;
    const Header header{message.tag.time, message.arrived, message.tag.microstep,
                        static_cast<std::uint32_t>(message.payload.size())};
    std::uint8_t* place = grow(bytes_, sizeof header + header.size);
    std::memcpy(place, &header, sizeof header);
    if (header.size > 0) std::memcpy(place + sizeof header, message.payload.data(), header.size);
  }

  void pop() {
    front_ += sizeof(Header) + front().payload.size();
    settle();
  }

  /// Returns false if no message has that tag.
  bool remove(Tag tag);

  template <class Visitor>
  void for_each(Visitor&& visit) const {
    for (std::size_t offset = front_; offset < bytes_.size();) {
      const Message message = at(offset);
      offset += sizeof(Header) + message.payload.size();
      visit(message);
    }
  }

 private:
  struct Header {
    Time time;
    Time arrived;
    std::uint32_t microstep;
    std::uint32_t size;
  };

  /// A buffer larger than this is given back when a burst is over.
  static constexpr std::size_t kept_capacity = 16 * std::size_t{1024};

  [[nodiscard]] Message at(std::size_t offset) const {
    Header header{};
    std::memcpy(static_cast<void*>(&header), &bytes_[offset], sizeof header);
    return {{header.time, header.microstep},
            header.arrived,
            {bytes_.data() + offset + sizeof header, header.size}};
  }

  void settle() {
    if (front_ < bytes_.size()) return compact();
    front_ = 0;
    next_tag_ = Tag::never();
    bytes_.clear();
    if (bytes_.capacity() > kept_capacity) bytes_ = Bytes{};
  }

  void compact();

  Tag next_tag_ = Tag::never();
  std::size_t front_ = 0;
  Bytes bytes_;
};

}  // namespace tw::order
