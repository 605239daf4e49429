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

  [[nodiscard]] Message at(Tag tag) const { return {tag, arrived_, payload_}; }
  const PayloadPool::Item* pooled() {
    if (item_ == nullptr) item_ = pool_.put(arrived_, payload_);
    return item_;
  }

 private:
  PayloadPool& pool_;
  Time arrived_;
  ByteView payload_;
  const PayloadPool::Item* item_ = nullptr;
};

/// The messages that wait at one input, in tag order. As a rule that is one, in the pool. Any others are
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
    if (has_copies_) tw::prefetch(copies_.get());
  }
  /// The link after that.
  void prefetch_copy() const {
    if (has_copies_) copies_->prefetch();
  }

  void push(const Message& message, Shelf& shelf);
  void push(Tag tag, Shipment& shipment, Shelf& shelf) {
    const PayloadPool::Item* pooled = empty() ? shipment.pooled() : nullptr;
    if (pooled == nullptr) return push(shipment.at(tag), shelf);
    first_ = pooled;
    first_->hold();
    first_size_ = static_cast<std::uint32_t>(shipment.at(tag).payload.size());
    next_tag_ = tag;
  }

  void pop() {
    if (has_copies_) return pop_among_copies();
    std::exchange(first_, nullptr)->let_go();
    next_tag_ = Tag::never();
  }

  [[nodiscard]] std::vector<std::pair<Tag, Bytes>> copies() const;

 private:
  void pop_among_copies();
  void copies_changed();

  Tag next_tag_ = Tag::never();
  const PayloadPool::Item* first_ = nullptr;
  std::uint32_t first_size_ = 0;
  bool has_copies_ = false;
  std::unique_ptr<PackedQueue> copies_;  // They come after `first_`.
};

}  // namespace tw::order
