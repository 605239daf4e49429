#include "order/packed_queue.hpp"

#include <deque>
#include <utility>

namespace tw::order {

/// What comes after the head: portions on the shelf, then the tail.
struct PackedQueue::Backlog {
  explicit Backlog(Shelf& where) : shelf(where) {}
  Backlog(const Backlog&) = delete;
  ~Backlog() {
    for (const Shelf::Ticket portion : portions) shelf.drop(portion);
  }

  Shelf::Ticket shelve(Bytes packed) {
    shelved_bytes += packed.size();
    return shelf.put(std::move(packed));
  }

  Bytes take(Shelf::Ticket portion) {
    Bytes packed = shelf.read(portion);
    shelf.drop(portion);
    shelved_bytes -= packed.size();
    return packed;
  }

  Shelf& shelf;
  std::deque<Shelf::Ticket> portions;
  std::size_t shelved_bytes = 0;
  Bytes tail;
};

PackedQueue::PackedQueue() = default;
PackedQueue::PackedQueue(PackedQueue&&) noexcept = default;
PackedQueue::~PackedQueue() = default;

std::size_t PackedQueue::size_in_bytes() const {
  return head_.size() - front_ + (backlog_ ? backlog_->shelved_bytes + backlog_->tail.size() : 0);
}

void PackedQueue::push_behind(const Message& message, Shelf& shelf) {
  if (!backlog_) {
    if (head_.size() - front_ < shelf.portion_bytes()) return pack(head_, message);
    backlog_ = std::make_unique<Backlog>(shelf);
  }
  Bytes& tail = backlog_->tail;
  if (tail.size() >= shelf.portion_bytes())
    backlog_->portions.push_back(backlog_->shelve(std::exchange(tail, {})));
  pack(tail, message);
}

void PackedQueue::move_on() {
  while (front_ == head_.size() && backlog_) {
    front_ = 0;
    if (backlog_->portions.empty()) {
      head_ = std::move(backlog_->tail);
      backlog_.reset();
      continue;
    }
    head_ = backlog_->take(backlog_->portions.front());
    backlog_->portions.pop_front();
    if (!backlog_->portions.empty()) backlog_->shelf.prefetch(backlog_->portions.front());
  }
  if (front_ >= head_.size() - front_) {
    head_.erase(head_.begin(), head_.begin() + static_cast<std::ptrdiff_t>(std::exchange(front_, 0)));
  }
  next_tag_ = empty() ? Tag::never() : front().tag;
}

std::vector<std::pair<Tag, Bytes>> PackedQueue::copies() const {
  std::vector<std::pair<Tag, Bytes>> found;
  const auto collect = [&](const Bytes& packed, std::size_t offset) {
    while (offset < packed.size()) {
      const Message message = unpack(packed, offset);
      found.emplace_back(message.tag, copy_of(message.payload));
      offset += packed_size(message);
    }
  };
  collect(head_, front_);
  if (!backlog_) return found;
  for (const Shelf::Ticket portion : backlog_->portions) collect(backlog_->shelf.read(portion), 0);
  collect(backlog_->tail, 0);
  return found;
}

}  // namespace tw::order
