#pragma once

// The frames of a seat's ticks. They are packed for a radio, written and read in place, and no part of
// Request or Reply, whose kinds end below theirs.

#include "base/varint.hpp"
#include "protocol/client_frames.hpp"

namespace tw::protocol {

inline constexpr std::uint8_t readings_kind = 0x80;
inline constexpr std::uint8_t commands_kind = 0x81;
inline constexpr std::uint8_t receipt_kind = 0x82;

inline bool is_of_kind(ByteView frame, std::uint8_t kind) { return !frame.empty() && frame.front() == kind; }

/// Packs each tag as its distance from the one before. Only rare tags have a microstep.
class TagChain {
 public:
  explicit TagChain(Time start = {}) : last_(static_cast<std::uint64_t>(start.count())) {}

  void put(Bytes& out, Tag tag, bool with_microstep) {
    const std::uint64_t before = std::exchange(last_, static_cast<std::uint64_t>(tag.time.count()));
    append_varint(out, zigzag(static_cast<std::int64_t>(last_ - before)));
    if (with_microstep) append_varint(out, tag.microstep);
  }
  Tag take(ByteView& in, bool with_microstep) {
    last_ += static_cast<std::uint64_t>(unzigzag(take_varint(in)));
    return {Time{static_cast<Time::rep>(last_)}, with_microstep ? take_32_bits(in) : 0};
  }

  static std::uint32_t take_32_bits(ByteView& in) {
    const std::uint64_t number = take_varint(in);
    if (number > std::numeric_limits<std::uint32_t>::max()) throw DecodeError("a number is too large");
    return static_cast<std::uint32_t>(number);
  }

 private:
  std::uint64_t last_;
};

/// What an item of a Readings frame has.
enum ReadingPart : std::uint8_t {
  with_payload = 1,
  with_tag = 2,
  with_progress = 4,
  with_sign = 8,
  with_microsteps = 16,
};

/// Appends a Readings frame to `out`. It is a Publish of a seat's holder, whose receipt nobody awaits unless
/// it has a sign. That receipt is a frame of `receipt_kind`, and one may stand for several.
class ReadingsWriter {
 public:
  /// `tenure` is when the holder signed on.
  ReadingsWriter(Bytes& out, std::uint64_t first_number, Time tenure) : out_(out) {
    out.push_back(readings_kind);
    append_varint(out, first_number);
    tags_.put(out, Tag{tenure}, false);
  }

  /// Only its federate, payload, tag, progress and sign are sent.
  void add(const ItemView& item) {
    const bool microsteps =
        (item.tag && item.tag->microstep > 0) || (item.progress && item.progress->microstep > 0);
    out_.push_back((item.payload ? with_payload : 0) | (item.tag ? with_tag : 0) |
                   (item.progress ? with_progress : 0) | (item.sign ? with_sign : 0) |
                   (microsteps ? with_microsteps : 0));
    append_varint(out_, item.federate);
    if (item.tag) tags_.put(out_, *item.tag, microsteps);
    if (item.progress) tags_.put(out_, *item.progress, microsteps);
    if (item.sign) encode(out_, *item.sign);
    if (!item.payload) return;
    append_varint(out_, item.payload->size());
    append(out_, *item.payload);
  }

 private:
  Bytes& out_;
  TagChain tags_;
};

/// The items of a Publish or of a Readings frame, one by one. Their bytes must outlive it.
class Items {
 public:
  static constexpr std::uint32_t most = 32'768;

  explicit Items(const Publish& publish)
      : rest_(publish.items),
        number_(publish.first_number),
        left_(publish.count),
        sent_at_(publish.sent_at) {}

  /// Throws DecodeError, and then `take` never does.
  static Items of_readings(ByteView frame) {
    Items all;
    tw::take(frame, sizeof readings_kind);
    all.number_ = take_varint(frame);
    all.tenure_ = all.tags_.take(frame, false).time;
    all.rest_ = frame;
    for (Items trial = all; !trial.rest_.empty(); trial.take_reading()) {
      if (++all.left_ > most) throw DecodeError("a frame has too many readings");
    }
    return all;
  }

  [[nodiscard]] bool are_readings() const { return tenure_.has_value(); }
  [[nodiscard]] std::uint32_t left() const { return left_; }
  [[nodiscard]] std::size_t bytes() const { return rest_.size(); }
  /// Of the next item.
  [[nodiscard]] std::uint64_t number() const { return number_; }
  /// As in a Publish.
  [[nodiscard]] Time sent_at() const { return sent_at_; }

  ItemView take() {
    --left_;
    ++number_;
    return are_readings() ? take_reading() : take_item(rest_);
  }

  /// The same items, in bytes that are put in `store`.
  [[nodiscard]] Items copied_to(Bytes& store) const {
    Items copy = *this;
    copy.rest_ = store = copy_of(rest_);
    return copy;
  }

 private:
  Items() = default;

  ItemView take_reading() {
    const std::uint8_t parts = tw::take(rest_, 1).front();
    if (parts >= 2 * with_microsteps) throw DecodeError("a reading has a part of no known kind");
    const bool microsteps = (parts & with_microsteps) != 0;
    ItemView item{.federate = TagChain::take_32_bits(rest_), .tenure = tenure_};
    if ((parts & with_tag) != 0) item.tag = tags_.take(rest_, microsteps);
    if ((parts & with_progress) != 0) item.progress = tags_.take(rest_, microsteps);
    if ((parts & with_sign) != 0) decode(rest_, item.sign.emplace());
    if ((parts & with_payload) != 0) item.payload = tw::take(rest_, take_varint(rest_));
    return item;
  }

  ByteView rest_;
  std::uint64_t number_ = 0;
  std::uint32_t left_ = 0;
  Time sent_at_ = forever;
  std::optional<Time> tenure_;
  TagChain tags_;
};

/// The session's items are saved through that number.
inline std::array<std::uint8_t, 1 + sizeof(std::uint64_t)> receipt_frame(std::uint64_t through) {
  std::array<std::uint8_t, 1 + sizeof through> frame{receipt_kind};
  std::memcpy(&frame[1], &through, sizeof through);
  return frame;
}

/// Throws DecodeError.
inline std::uint64_t saved_in(ByteView receipt) {
  take(receipt, sizeof receipt_kind);
  return from_bytes<std::uint64_t>(receipt);
}

/// Builds a Commands frame, which is what Messages are to a subscription that asked for them `packed`. It has
/// no `at_stop`. It keeps its memory from one frame to the next.
class CommandsWriter {
 public:
  [[nodiscard]] bool empty() const { return bytes_.empty() || is_finished_; }

  void add(std::uint32_t channel, Tag tag, ByteView payload) {
    begin();
    append_varint(bytes_, std::uint64_t{channel} + 1);
    tags_.put(bytes_, tag, true);
    append_varint(bytes_, payload.size());
    append(bytes_, payload);
  }

  /// The frame lasts until the next call.
  ByteView finish(Cursor after) {
    begin();
    bytes_.push_back(0);
    append_varint(bytes_, after.index);
    append_varint(bytes_, after.taken);
    is_finished_ = true;
    return bytes_;
  }

 private:
  static constexpr std::size_t most_kept_bytes = 1024;

  void begin() {
    if (!empty()) return;
    if (bytes_.capacity() > most_kept_bytes) bytes_ = Bytes{};
    bytes_.assign(1, commands_kind);
    tags_ = TagChain{};
    is_finished_ = false;
  }

  Bytes bytes_;
  TagChain tags_;
  bool is_finished_ = false;
};

/// Calls `visit(channel, tag, payload)` for each command of the frame, and returns the cursor after them all.
/// Throws DecodeError.
template <class Visit>
Cursor read_commands(ByteView frame, Visit visit) {
  take(frame, sizeof commands_kind);
  for (TagChain tags; const std::uint32_t channel = TagChain::take_32_bits(frame);) {  // NOLINT(*-loop)
    const Tag tag = tags.take(frame, true);
    visit(channel - 1, tag, take(frame, take_varint(frame)));
  }
  const Cursor after{take_varint(frame), TagChain::take_32_bits(frame)};
  if (!frame.empty()) throw DecodeError("bytes are left over after the last command");
  return after;
}

}  // namespace tw::protocol
