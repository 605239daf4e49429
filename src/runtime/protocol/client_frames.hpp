#pragma once

// The two frames that carry hundreds of thousands of messages a second, written and read in place. Their
// bytes are those of the structs in frozen/.

#include <boost/mp11/algorithm.hpp>

#include "protocol/frozen/kinds.hpp"
#include "tagwarden/codec.hpp"

namespace tw::protocol {

inline ByteView take_sized(ByteView& in) {
  return take(in, from_bytes<std::uint32_t>(take(in, sizeof(std::uint32_t))));
}

inline Publish publish_of(std::uint64_t first_number, const std::vector<PublishItem>& items) {
  Publish publish{first_number, static_cast<std::uint32_t>(items.size())};
  for (const PublishItem& item : items) encode(publish.items, item);
  return publish;
}

/// A PublishItem whose payload stays in the frame.
struct ItemView {
  std::uint32_t federate = 0;
  std::optional<ByteView> payload;
  std::optional<Tag> tag;
  std::optional<Tag> progress;
  std::optional<Mark> mark;
  std::optional<Relayed> relayed;
  std::optional<Sign> sign;
  std::optional<Time> tenure;
};

inline void put_item(Bytes& out, const ItemView& item) {
  encode(out, item.federate);
  encode(out, item.payload ? std::optional{static_cast<std::uint32_t>(item.payload->size())} : std::nullopt);
  if (item.payload) append(out, *item.payload);
  encode(out, item.tag);
  encode(out, item.progress);
  ItemMark mark;
  if (item.relayed) mark = *item.relayed;
  if (item.mark) mark = *item.mark;
  if (item.sign || item.tenure) mark = OfTenure{item.sign, item.tenure, item.mark};
  encode(out, mark);
}

/// Throws DecodeError.
inline ItemView take_item(ByteView& in) {
  ItemView item;
  bool has_payload = false;
  decode(in, item.federate);
  decode(in, has_payload);
  if (has_payload) item.payload = take_sized(in);
  decode(in, item.tag);
  decode(in, item.progress);
  ItemMark mark;
  decode(in, mark);
  if (const auto* replayed = std::get_if<Mark>(&mark)) item.mark = *replayed;
  if (const auto* relayed = std::get_if<Relayed>(&mark)) item.relayed = *relayed;
  if (const auto* held = std::get_if<OfTenure>(&mark))
    std::tie(item.sign, item.tenure, item.mark) = std::tie(held->sign, held->tenure, held->mark);
  return item;
}

/// `position` counts the port's items. An unsorted item has none. The port's own number is left out, since a
/// change may alter it.
std::uint64_t hash_of(const ItemView& item, std::optional<std::uint64_t> position);

/// What the digests' `numbers` add up to, if they are those from 1 to `last`.
std::uint64_t numbers_through(std::uint64_t last);

inline constexpr std::uint8_t messages_kind = boost::mp11::mp_find<ClientReply, Messages>::value;

/// A Message whose payload stays in the frame.
struct MessageView {
  std::uint32_t channel = 0;
  Tag tag;
  ByteView payload;
  Cursor after;
};

/// Throws DecodeError.
inline MessageView take_message(ByteView& in) {
  MessageView message;
  decode(in, message.channel);
  decode(in, message.tag);
  message.payload = take_sized(in);
  decode(in, message.after);
  return message;
}

struct MessagesView {
  ByteView messages;  // For `take_message`.
  Cursor after;
  std::optional<Tag> at_stop;
};

/// Reads a Reply of `messages_kind`, and shows each message to `check`. Throws DecodeError.
template <class Check>
MessagesView view_messages(ByteView frame, Check check) {
  take(frame, sizeof messages_kind);
  std::uint32_t count = 0;
  decode(frame, count);
  MessagesView view{frame};
  for (; count > 0; --count) check(take_message(frame));
  view.messages = view.messages.first(view.messages.size() - frame.size());
  decode(frame, view.after);
  view.at_stop = from_bytes<std::optional<Tag>>(frame);
  return view;
}

/// Builds a Reply that holds Messages.
class MessagesWriter {
 public:
  [[nodiscard]] bool empty() const { return count_ == 0; }

  void add(std::uint32_t channel, Tag tag, ByteView payload, Cursor after) {
    begin();
    encode(bytes_, Head{channel, tag, static_cast<std::uint32_t>(payload.size())});
    append(bytes_, payload);
    encode(bytes_, after);
    ++count_;
  }

  /// Returns the frame, and starts a new one.
  Bytes finish(Cursor after, std::optional<Tag> at_stop) {
    begin();
    std::memcpy(&bytes_[1], &count_, sizeof count_);
    encode(bytes_, after);
    encode(bytes_, at_stop);
    count_ = 0;
    last_size_ = bytes_.size();
    return std::exchange(bytes_, {});
  }

 private:
  struct Head {
    std::uint32_t channel = 0;
    Tag tag;
    std::uint32_t size = 0;
  };

  void begin() {
    if (!bytes_.empty()) return;
    bytes_.reserve(last_size_);
    encode(bytes_, messages_kind);
    encode(bytes_, count_);
  }

  Bytes bytes_;
  std::uint32_t count_ = 0;
  std::size_t last_size_ = 0;
};

}  // namespace tw::protocol
