#include "order/message_queue.hpp"

#include <algorithm>

namespace tw::order {

MessageQueue::MessageQueue(MessageQueue&& other) noexcept
    : next_tag_(other.next_tag_),
      first_(std::exchange(other.first_, nullptr)),
      first_size_(other.first_size_),
      has_copies_(other.has_copies_),
      links_(std::exchange(other.links_, 0)),
      second_(std::exchange(other.second_, nullptr)),
      last_(other.last_),
      copies_(std::move(other.copies_)) {}

MessageQueue::~MessageQueue() {
  while (links_ > 0) follow_link();
  if (first_ != nullptr) first_->let_go();
}

std::size_t MessageQueue::size_in_bytes() const {
  std::size_t bytes = first_ != nullptr ? PackedQueue::packed_size(front()) : 0;
  for (const Link* link = second_; link != nullptr; link = link->next)
    bytes += PackedQueue::packed_size(link->message());
  return bytes + (has_copies_ ? copies_->size_in_bytes() : 0);
}

void MessageQueue::push_link(Tag tag, Shipment& shipment, Shelf& shelf) {
  PayloadPool::Item* const place = shipment.pool().allot({}, sizeof(Link));
  if (place == nullptr) return push(shipment.at(tag), shelf);
  const auto size = static_cast<std::uint32_t>(shipment.at(tag).payload.size());
  Link* const link = new (place->payload()) Link{tag, shipment.pooled(), place, nullptr, size};
  place->hold();
  link->item->hold();
  (links_++ == 0 ? second_ : last_->next) = link;
  last_ = link;
}

void MessageQueue::follow_link() {
  const Link link = *second_;
  std::exchange(first_, link.item)->let_go();
  link.place->let_go();
  first_size_ = link.size;
  next_tag_ = link.tag;
  second_ = link.next;
  --links_;
  prefetch();
}

void MessageQueue::copies_changed() {
  has_copies_ = !copies_->empty();
  if (first_ == nullptr) next_tag_ = copies_->next_tag();
}

void MessageQueue::push(const Message& message, Shelf& shelf) {
  if (!copies_) copies_ = std::make_unique<PackedQueue>();
  copies_->push(message, shelf);
  copies_changed();
}

void MessageQueue::pop_among_copies() {
  if (first_ != nullptr) {
    std::exchange(first_, nullptr)->let_go();
  } else {
    copies_->pop();
  }
  copies_changed();
}

std::vector<std::pair<Tag, Bytes>> MessageQueue::copies() const {
  std::vector<std::pair<Tag, Bytes>> found;
  if (first_ != nullptr) found.emplace_back(next_tag_, copy_of(front().payload));
  for (const Link* link = second_; link != nullptr; link = link->next)
    found.emplace_back(link->tag, copy_of(link->message().payload));
  if (has_copies_) std::ranges::move(copies_->copies(), std::back_inserter(found));
  return found;
}

}  // namespace tw::order
