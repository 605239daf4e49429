#include "order/message_queue.hpp"

namespace tw::order {

MessageQueue::MessageQueue(MessageQueue&& other) noexcept
    : next_tag_(other.next_tag_),
      first_(std::exchange(other.first_, nullptr)),
      first_size_(other.first_size_),
      has_copies_(other.has_copies_),
      copies_(std::move(other.copies_)) {}

MessageQueue::~MessageQueue() {
  if (first_ != nullptr) first_->let_go();
}

std::size_t MessageQueue::size_in_bytes() const {
  return (first_ != nullptr ? PackedQueue::packed_size(front()) : 0) +
         (has_copies_ ? copies_->size_in_bytes() : 0);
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
  if (has_copies_) found = copies_->copies();
  if (first_ != nullptr) found.emplace(found.begin(), next_tag_, copy_of(front().payload));
  return found;
}

}  // namespace tw::order
