#include "order/packed_queue.hpp"

#include <algorithm>
#include <deque>

namespace tw::order {

/// What comes after the head: portions on the shelf, then the tail.
struct PackedQueue::Backlog {
  struct Portion {
    Shelf::Ticket ticket = 0;
    Tag first;  // No message in it is earlier, and none before it is as late.
  };

  explicit Backlog(Shelf& where) : shelf(where) {}
  Backlog(const Backlog&) = delete;
  ~Backlog() {
    for (const Portion& portion : portions) shelf.drop(portion.ticket);
  }

  Portion shelve(Bytes packed, Tag first) {
    shelved_bytes += packed.size();
    return {shelf.put(std::move(packed)), first};
  }

  Bytes take(const Portion& portion) {
    Bytes packed = shelf.read(portion.ticket);
    shelf.drop(portion.ticket);
    shelved_bytes -= packed.size();
    return packed;
  }

  Shelf& shelf;
  std::deque<Portion> portions;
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
  if (tail.size() >= shelf.portion_bytes()) {
    const Tag first = unpack(tail, 0).tag;
    backlog_->portions.push_back(backlog_->shelve(std::exchange(tail, {}), first));
  }
  pack(tail, message);
}

bool PackedQueue::insert_before_later(Bytes& packed, std::size_t offset, const Message& message) {
  while (offset < packed.size() && unpack(packed, offset).tag < message.tag)
    offset += packed_size(unpack(packed, offset));
  if (offset == packed.size()) return false;
  Bytes inserted;
  pack(inserted, message);
  packed.insert(packed.begin() + static_cast<std::ptrdiff_t>(offset), inserted.begin(), inserted.end());
  return true;
}

void PackedQueue::insert(const Message& message, Shelf& shelf) {
  if (insert_before_later(head_, front_, message)) {
    next_tag_ = front().tag;
    return;
  }
  if (!backlog_) return push(message, shelf);
  Bytes& tail = backlog_->tail;
  auto& portions = backlog_->portions;
  if (portions.empty() || (!tail.empty() && unpack(tail, 0).tag < message.tag)) {
    if (!insert_before_later(tail, 0, message)) push_behind(message, shelf);
    return;
  }
  auto portion = std::ranges::upper_bound(portions, message.tag, std::less{}, &Backlog::Portion::first);
  if (portion != portions.begin()) --portion;
  Bytes packed = backlog_->take(*portion);
  if (!insert_before_later(packed, 0, message)) pack(packed, message);
  // A long run of these would otherwise copy an ever larger portion.
  if (packed.size() >= 2 * shelf.portion_bytes() && packed_size(unpack(packed, 0)) < packed.size()) {
    std::size_t middle = 0;
    for (std::size_t next = packed_size(unpack(packed, 0));
         middle < packed.size() / 2 && next < packed.size(); next += packed_size(unpack(packed, next)))
      middle = next;
    Bytes upper = copy_of(ByteView{packed}.subspan(middle));
    packed.resize(middle);
    const Tag first = unpack(upper, 0).tag;
    portion = std::prev(portions.insert(std::next(portion), backlog_->shelve(std::move(upper), first)));
  }
  *portion = backlog_->shelve(std::move(packed), std::min(portion->first, message.tag));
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
    if (!backlog_->portions.empty()) backlog_->shelf.prefetch(backlog_->portions.front().ticket);
  }
  if (front_ >= head_.size() - front_) {
    head_.erase(head_.begin(), head_.begin() + static_cast<std::ptrdiff_t>(std::exchange(front_, 0)));
  }
  next_tag_ = empty() ? Tag::never() : front().tag;
}

bool PackedQueue::erase(Bytes& packed, std::size_t offset, Tag tag) {
  while (offset < packed.size()) {
    const Message message = unpack(packed, offset);
    const auto start = packed.begin() + static_cast<std::ptrdiff_t>(offset);
    offset += packed_size(message);
    if (message.tag != tag) continue;
    packed.erase(start, packed.begin() + static_cast<std::ptrdiff_t>(offset));
    return true;
  }
  return false;
}

bool PackedQueue::remove(Tag tag) {
  if (!empty() && tag == next_tag_) {
    pop();
    return true;
  }
  if (erase(head_, front_, tag)) return true;
  if (!backlog_) return false;
  if (erase(backlog_->tail, 0, tag)) return true;
  auto portion = std::ranges::upper_bound(backlog_->portions, tag, std::less{}, &Backlog::Portion::first);
  if (portion == backlog_->portions.begin()) return false;
  --portion;
  Bytes packed = backlog_->take(*portion);
  const bool found = erase(packed, 0, tag);
  *portion = backlog_->shelve(std::move(packed), portion->first);
  return found;
}

std::vector<std::pair<Tag, Bytes>> PackedQueue::before(Tag until) const {
  std::vector<std::pair<Tag, Bytes>> found;
  const auto collect = [&](const Bytes& packed, std::size_t offset) {
    while (offset < packed.size()) {
      const Message message = unpack(packed, offset);
      if (message.tag < until) found.emplace_back(message.tag, copy_of(message.payload));
      offset += packed_size(message);
    }
  };
  collect(head_, front_);
  if (!backlog_) return found;
  for (const Backlog::Portion& portion : backlog_->portions) {
    if (portion.first < until) collect(backlog_->shelf.read(portion.ticket), 0);
  }
  collect(backlog_->tail, 0);
  return found;
}

}  // namespace tw::order
