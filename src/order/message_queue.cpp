#include "order/message_queue.hpp"

namespace tw::order {

bool MessageQueue::remove(Tag tag) {
  for (std::size_t offset = front_; offset < bytes_.size();) {
    const Message message = at(offset);
    const std::size_t size = sizeof(Header) + message.payload.size();
    if (message.tag == tag) {
      // Close the hole from the front, where late messages are.
      std::memmove(bytes_.data() + front_ + size, &bytes_[front_], offset - front_);
      front_ += size;
      settle();
      return true;
    }
    offset += size;
  }
  return false;
}

void MessageQueue::compact() {
  const std::size_t waiting = size_in_bytes();
  if (front_ >= waiting) {
    std::memmove(bytes_.data(), &bytes_[front_], waiting);
    bytes_.resize(waiting);
    front_ = 0;
  }
  next_tag_ = front().tag;
}

}  // namespace tw::order
