#pragma once

#include <memory>
#include <vector>

#include "base/prefetch.hpp"
#include "base/shelf.hpp"
#include "tagwarden/time.hpp"

namespace tw::order {

struct Message {
  Tag tag;
  Time arrived{};
  ByteView payload;  // Lasts until the queue changes.
};

/// Copies of messages, in tag order, packed into one buffer that is reused. Of a long
/// backlog only the two ends stay in memory.
class PackedQueue {
 public:
  PackedQueue();
  PackedQueue(PackedQueue&&) noexcept;
  ~PackedQueue();

  [[nodiscard]] bool empty() const { return head_.empty(); }
  [[nodiscard]] std::size_t size_in_bytes() const;
  /// Tag::never() if it is empty.
  [[nodiscard]] Tag next_tag() const { return next_tag_; }
  [[nodiscard]] Message front() const { return unpack(head_, front_); }
  void prefetch() const { tw::prefetch<3>(head_.data() + front_); }

  void push(const Message& message, Shelf& shelf) {
    if (!empty()) return push_behind(message, shelf);
    next_tag_ = message.tag;
    pack(head_, message);
  }

  void pop() {
    front_ += packed_size(front());
    settle();
  }

  [[nodiscard]] std::vector<std::pair<Tag, Bytes>> copies() const;

  static std::size_t packed_size(const Message& message) { return sizeof(Header) + message.payload.size(); }

 private:
  struct Header {
    Time time;
    Time arrived;
    std::uint32_t microstep;
    std::uint32_t size;
  };
  struct Backlog;

  /// A buffer larger than this is given back when a burst is over.
  static constexpr std::size_t kept_capacity = 16 * std::size_t{1024};

  static void pack(Bytes& out, const Message& message) {
    const Header header{message.tag.time, message.arrived, message.tag.microstep,
                        static_cast<std::uint32_t>(message.payload.size())};
    std::uint8_t* place = grow(out, packed_size(message));
    std::memcpy(place, &header, sizeof header);
    if (header.size > 0) std::memcpy(place + sizeof header, message.payload.data(), header.size);
  }

  static Message unpack(const Bytes& packed, std::size_t offset) {
    Header header{};
    std::memcpy(static_cast<void*>(&header), &packed[offset], sizeof header);
    return {{header.time, header.microstep},
            header.arrived,
            {packed.data() + offset + sizeof header, header.size}};
  }

  void settle() {
    if (front_ < head_.size() || backlog_) return move_on();
    front_ = 0;
    next_tag_ = Tag::never();
    head_.clear();
    if (head_.capacity() > kept_capacity) head_ = Bytes{};
  }

  void push_behind(const Message& message, Shelf& shelf);
  void move_on();

  Tag next_tag_ = Tag::never();
  std::size_t front_ = 0;
  Bytes head_;
  std::unique_ptr<Backlog> backlog_;
};

}  // namespace tw::order
