#include "client/seat_core.hpp"

#include <fmt/core.h>

namespace tw::client {
namespace {

constexpr std::size_t frame_target_bytes = std::size_t{64} << 10U;

struct CommandHead {
  Tag tag;
  std::uint32_t bytes = 0;
};

template <class Head>
void put_record(DenseBytes& queue, const Head& head, ByteView payload) {
  append(queue, {reinterpret_cast<const std::uint8_t*>(&head), sizeof head});
  append(queue, payload);
}

}  // namespace

SeatCore::Item SeatCore::item_at(std::size_t offset) const {
  Item item;
  std::memcpy(&item, items_.begin() + offset, sizeof item);
  return item;
}

void SeatCore::push(const Item& item, ByteView payload) {
  put_record(items_.tail(), item, payload);
  first_stale_at_ = std::min(first_stale_at_, item.stale_at);
}

void SeatCore::add(const protocol::ItemView& item, Duration stale_at) {
  const ByteView payload = item.payload.value_or(ByteView{});
  push({.tag = item.tag.value_or(Tag{}),
        .progress = item.progress.value_or(Tag{}),
        .stale_at = stale_at,
        .federate = item.federate,
        .payload_bytes = static_cast<std::uint32_t>(payload.size()),
        .has_payload = item.payload.has_value(),
        .sign = item.sign},
       payload);
}

template <class Visit>
void SeatCore::visit_and_remove(std::size_t from, Visit visit) {
  const Bytes removed = copy_of(ByteView{items_.begin(), items_.end()}.subspan(from));
  items_.tail().resize(items_.tail().size() - removed.size());
  for (ByteView rest = removed; !rest.empty();) {
    Item item;
    std::memcpy(&item, take(rest, sizeof item).data(), sizeof item);
    visit(item, take(rest, item.payload_bytes));
  }
}

void SeatCore::drop_stale(Duration now) {
  if (now < first_stale_at_) return;
  first_stale_at_ = forever;
  std::map<std::uint32_t, std::size_t> promise_at;  // By port, while it has nothing but progress.
  std::uint64_t place = sent_;
  visit_and_remove(sent_bytes_, [&](const Item& item, ByteView payload) {
    const bool has_place = ++place <= ever_sent_;
    // Until the opening has been answered, nobody knows whether one that was sent is saved.
    if (item.sign || (item.has_payload && (now < item.stale_at || (has_place && !is_open_)))) {
      promise_at.erase(item.federate);
      return push(item, payload);
    }
    dropped_ += item.has_payload ? 1 : 0;
    const Item promise{.progress = std::max(item.progress, item.has_payload ? item.tag.next() : Tag{}),
                       .federate = item.federate};
    const auto earlier = promise_at.find(item.federate);
    if (earlier == promise_at.end()) {
      if (!has_place) promise_at[item.federate] = items_.size();
      push(promise, {});
    } else if (item_at(earlier->second).progress < promise.progress) {
      std::memcpy(items_.begin() + earlier->second, &promise, sizeof promise);
    }
  });
}

void SeatCore::give_up() {
  visit_and_remove(0,
                   [this](const Item& item, ByteView /*payload*/) { dropped_ += item.has_payload ? 1 : 0; });
  ever_sent_ = saved_;
  on_connected();
}

bool SeatCore::write(Bytes& out, Time tenure, Duration now) {
  if (!was_opened_ || now - longest_wait_for_receipt > oldest_sent_at_) return false;
  if (is_open_) drop_stale(now);
  if (!has_unsent() || now >= first_stale_at_) return false;
  protocol::ReadingsWriter frame{out, sent_ + 1, tenure};
  for (const std::size_t from = sent_bytes_;
       sent_bytes_ < items_.size() && sent_bytes_ - from < frame_target_bytes; ++sent_) {
    Item item = item_at(sent_bytes_);
    item.sent_at = now;
    std::memcpy(items_.begin() + sent_bytes_, &item, sizeof item);
    protocol::ItemView view{.federate = item.federate, .sign = item.sign};
    if (!item.sign) view.progress = item.progress;
    if (item.has_payload) {
      view.tag = item.tag;
      view.payload = ByteView{items_.begin() + sent_bytes_ + sizeof item, item.payload_bytes};
    }
    frame.add(view);
    sent_bytes_ += item.bytes();
  }
  if (sent_bytes_ == items_.size()) first_stale_at_ = forever;
  oldest_sent_at_ = std::min(oldest_sent_at_, now);
  ever_sent_ = std::max(ever_sent_, sent_);
  return true;
}

void SeatCore::on_receipt(std::uint64_t saved) {
  if (std::min(saved, ever_sent_) <= saved_) return;
  std::size_t bytes = 0;
  for (; saved_ < std::min(saved, ever_sent_); ++saved_) bytes += item_at(bytes).bytes();
  items_.pop_front(bytes);
  sent_bytes_ -= std::min(sent_bytes_, bytes);
  sent_ = std::max(sent_, saved_);
  oldest_sent_at_ = sent_bytes_ == 0 ? forever : item_at(0).sent_at;
}

void SeatCore::on_connected() {
  is_open_ = false;
  sent_ = saved_before_ = saved_;
  sent_bytes_ = 0;
  oldest_sent_at_ = forever;
  for (std::size_t at = 0; at < items_.size(); at += item_at(at).bytes())
    first_stale_at_ = std::min(first_stale_at_, item_at(at).stale_at);
}

void SeatCore::on_opened(std::uint64_t saved) {
  if (!std::exchange(was_opened_, true)) saved_ = sent_ = ever_sent_ = saved;
  if (saved > ever_sent_) throw ClientError("another publisher has taken over the seat's session");
  // A receipt of this connection may have overtaken the answer.
  if (saved < saved_before_)
    throw ClientError(
        fmt::format("the shard had saved {} of the seat's messages and now has {}", saved_before_, saved));
  on_receipt(saved);
  is_open_ = true;
}

void SeatCore::move_to(const std::map<std::uint32_t, std::uint32_t>& renumbered, protocol::Cursor start) {
  visit_and_remove(0, [&](Item item, ByteView payload) {
    const auto port = renumbered.find(item.federate);
    if (port == renumbered.end()) return;
    item.federate = port->second;
    push(item, payload);
  });
  was_opened_ = false;
  saved_ = ever_sent_ = 0;
  on_connected();
  cursor_ = start;
}

std::vector<protocol::Unsaved> SeatCore::unsaved() const {
  std::vector<protocol::Unsaved> ports;
  std::uint64_t place = saved_;
  for (std::size_t at = 0; was_opened_ && at < items_.size(); at += item_at(at).bytes()) {
    const std::uint32_t federate = item_at(at).federate;
    std::erase_if(ports, [&](const protocol::Unsaved& port) { return port.federate == federate; });
    ports.push_back({federate, ++place});
  }
  return ports;
}

bool SeatCore::on_commands(ByteView frame) {
  const std::size_t before = commands_.tail().size();
  try {
    const protocol::Cursor after =
        protocol::read_commands(frame, [this](std::uint32_t /*channel*/, Tag tag, ByteView payload) {
          put_record(commands_.tail(), CommandHead{tag, static_cast<std::uint32_t>(payload.size())}, payload);
        });
    cursor_ = std::max(cursor_, std::optional{after});
  } catch (const DecodeError&) {
    commands_.tail().resize(before);  // They come again, since the cursor has not moved.
    throw;
  }
  return commands_.tail().size() > before;
}

bool SeatCore::take_command(Received& command) {
  if (commands_.empty()) return false;
  ByteView rest{commands_.begin(), commands_.end()};
  CommandHead head;
  std::memcpy(&head, take(rest, sizeof head).data(), sizeof head);
  command.tag = head.tag;
  command.payload.clear();
  append(command.payload, take(rest, head.bytes));
  commands_.pop_front(commands_.size() - rest.size());
  return true;
}

}  // namespace tw::client
