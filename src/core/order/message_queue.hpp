#pragma once

#include <utility>

#include "base/prefetch.hpp"
#include "order/packed_queue.hpp"
#include "order/payload_pool.hpp"

namespace tw::order {

/// One message on its way to the queues of all its readers, which share a copy in the pool if they can.
class Shipment {
 public:
  Shipment(PayloadPool& pool, Time arrived, ByteView payload)
      : pool_(pool), arrived_(arrived), payload_(payload) {}
  Shipment(const Shipment&) = delete;
  ~Shipment() {
    if (item_ != nullptr) item_->let_go();
  }

  [[nodiscard]] Message at(Tag tag) const { return {tag, arrived_, payload_}; }
  PayloadPool& pool() { return pool_; }
  const PayloadPool::Item* pooled() {
    if (item_ != nullptr) return item_;
    item_ = pool_.put(arrived_, payload_);
    if (item_ != nullptr) item_->hold();
    return item_;
  }

 private:
  PayloadPool& pool_;
  Time arrived_;
  ByteView payload_;
  const PayloadPool::Item* item_ = nullptr;
};

/// The messages that wait at one input, in tag order. The first few are in the pool, and any others are
/// copied.
class MessageQueue {
 public:
  MessageQueue() = default;
  MessageQueue(MessageQueue&& other) noexcept;
  ~MessageQueue();

  [[nodiscard]] bool empty() const { return first_ == nullptr && !has_copies_; }
  [[nodiscard]] std::size_t size_in_bytes() const;
  /// Tag::never() if it is empty.
  [[nodiscard]] Tag next_tag() const { return next_tag_; }
  [[nodiscard]] Message front() const {
    if (first_ == nullptr) return copies_->front();
    return {next_tag_, first_->arrived, {first_->payload(), first_size_}};
  }
  void prefetch() const {
    if (first_ != nullptr) tw::prefetch<2>(first_);
    if (links_ > 0) tw::prefetch(second_);
    if (has_copies_) tw::prefetch(copies_.get());
  }
  /// The link after that.
  void prefetch_copy() const {
    if (has_copies_) copies_->prefetch();
  }

  void push(const Message& message, Shelf& shelf);
  void push(Tag tag, Shipment& shipment, Shelf& shelf) {
    const PayloadPool::Item* pooled = has_copies_ || links_ == most_links ? nullptr : shipment.pooled();
    if (pooled == nullptr) return push(shipment.at(tag), shelf);
    if (first_ != nullptr) return push_link(tag, shipment, shelf);
    first_ = pooled;
    first_->hold();
    first_size_ = static_cast<std::uint32_t>(shipment.at(tag).payload.size());
    next_tag_ = tag;
  }

  void pop() {
    if (links_ > 0) return follow_link();
    if (has_copies_) return pop_among_copies();
    std::exchange(first_, nullptr)->let_go();
    next_tag_ = Tag::never();
  }

  [[nodiscard]] std::vector<std::pair<Tag, Bytes>> copies() const;

 private:
  /// To a later message in the pool. It lies there too, since a buffer of the queue's own would be cold.
  struct Link {
    Tag tag;
    const PayloadPool::Item* item = nullptr;
    const PayloadPool::Item* place = nullptr;  // Its own.
    Link* next = nullptr;
    std::uint32_t size = 0;

    [[nodiscard]] Message message() const { return {tag, item->arrived, {item->payload(), size}}; }
  };
  /// A backlog must not keep all of the pool's pages.
  static constexpr std::uint8_t most_links = 15;

  void push_link(Tag tag, Shipment& shipment, Shelf& shelf);
  void follow_link();
  void pop_among_copies();
  void copies_changed();

  Tag next_tag_ = Tag::never();
  const PayloadPool::Item* first_ = nullptr;
  std::uint32_t first_size_ = 0;
  bool has_copies_ = false;
  std::uint8_t links_ = 0;
  Link* second_ = nullptr;
  Link* last_ = nullptr;
  std::unique_ptr<PackedQueue> copies_;  // They come after those in the pool.
};

}  // namespace tw::order
