#pragma once

// A batch is the payload of one log entry: a run of records in the order things happened. Messages between
// shards use the same encoding.
//
// Each record starts with a varint: its kind in the low three bits, an id above them.

#include <cstdint>
#include <utility>

#include "history/notes.hpp"
#include "history/varint.hpp"

namespace tw::history {

enum class Kind : std::uint8_t {
  at,     // id: microstep. Then 8 bytes of time. The tag of the records that follow.
  clock,  // Then 8 bytes of local time. The records that follow happened within `clock_grain` after it.
  step,   // id: federate. Then a varint: how many messages it consumed. An ingress port steps once a message.
  replies,  // The same for a second phase.
  emit,     // id: channel. Then a varint size and the payload. It belongs to the last step.
  arrive,   // The same for a message accepted from another shard, at the sender's tag.
  effect,   // id: the input, doubled, plus 1 if tardy. Then a varint federate, size and payload: for a sink.
  note,     // id: position in Note. Then 4 bytes of size and the encoded note.
};

inline constexpr Duration clock_grain = std::chrono::microseconds{100};

/// Every batch in a log starts with this, in 16 bytes.
struct BatchHeader {
  Time sealed{};    // The leader's local time.
  Index round = 0;  // The last entry with a RoundDone that was committed by then; 0 if there is none.
};
inline constexpr std::size_t batch_header_bytes = 16;

/// Returns the header, and moves `batch` on to its records.
inline BatchHeader take_header(ByteView& batch) {
  return from_bytes<BatchHeader>(take(batch, batch_header_bytes));
}

/// Builds a run of records.
class Writer {
 public:
  void clock(Time now) {
    head(Kind::clock, 0);
    encode(bytes_, now);
  }

  void step(std::uint32_t federate, Tag tag, bool second_phase, std::size_t consumed) {
    at(tag);
    head(second_phase ? Kind::replies : Kind::step, federate, consumed);
  }

  void emit(std::uint32_t channel, Tag tag, ByteView payload) { message(Kind::emit, channel, tag, payload); }
  void arrive(std::uint32_t channel, Tag tag, ByteView payload) {
    message(Kind::arrive, channel, tag, payload);
  }

  void effect(std::uint32_t federate, std::uint32_t input, bool tardy, Tag tag, ByteView payload) {
    at(tag);
    head(Kind::effect, std::uint64_t{input} * 2 + (tardy ? 1 : 0), federate, payload.size());
    append(bytes_, payload);
  }

  template <class Alternative>
  void note(const Alternative& note) {
    constexpr std::size_t position = boost::mp11::mp_find<Note, Alternative>::value;
    static_assert(position < std::variant_size_v<Note>);
    head(Kind::note, position);
    encode(bytes_, std::uint32_t{0});
    const std::size_t start = bytes_.size();
    encode(bytes_, note);
    const auto size = static_cast<std::uint32_t>(bytes_.size() - start);
    std::memcpy(&bytes_[start - sizeof size], &size, sizeof size);
  }

  [[nodiscard]] bool empty() const { return bytes_.empty(); }
  [[nodiscard]] std::size_t size() const { return bytes_.size(); }
  [[nodiscard]] ByteView view() const { return bytes_; }

  /// Tells one run from the next.
  [[nodiscard]] std::uint64_t run() const { return run_; }

  /// Starts a new run, keeping the memory.
  void clear() {
    ++run_;
    bytes_.clear();
    tag_ = Tag::never();
  }

  /// The records so far, as a batch for a log. Starts a new run.
  Bytes seal(const BatchHeader& header) {
    Bytes batch;
    batch.reserve(batch_header_bytes + size());
    encode(batch, header);
    append(batch, bytes_);
    clear();
    return batch;
  }

 private:
  template <class... Numbers>
  void head(Kind kind, std::uint64_t id, Numbers... more) {
    std::uint8_t* end = grow(bytes_, (1 + sizeof...(more)) * max_varint_bytes);
    end = put_varint(end, id << 3U | static_cast<std::uint8_t>(kind));
    ((end = put_varint(end, more)), ...);
    bytes_.resize(static_cast<std::size_t>(end - bytes_.data()));
  }

  void at(Tag tag) {
    if (tag == tag_) return;
    tag_ = tag;
    head(Kind::at, tag.microstep);
    encode(bytes_, tag.time);
  }

  void message(Kind kind, std::uint32_t channel, Tag tag, ByteView payload) {
    at(tag);
    head(kind, channel, payload.size());
    append(bytes_, payload);
  }

  Bytes bytes_;
  std::uint64_t run_ = 1;
  Tag tag_ = Tag::never();
};

struct ClockReading {
  Time now{};
};

struct Step {
  std::uint32_t federate = 0;
  Tag tag;
  bool second_phase = false;
  std::uint32_t consumed = 0;
};

struct Emit {
  std::uint32_t channel = 0;
  Tag tag;
  ByteView payload;
};

struct Arrive {
  std::uint32_t channel = 0;
  Tag tag;
  ByteView payload;
};

struct Effect {
  std::uint32_t federate = 0;
  std::uint32_t input = 0;
  bool tardy = false;
  Tag tag;
  ByteView payload;
};

/// Reads a run of records one by one. Ids are not checked against any shard. Throws DecodeError.
class Reader {
 public:
  explicit Reader(ByteView records = {}) : in_(records) {}

  [[nodiscard]] bool done() const { return in_.empty(); }

  /// Passes the next record to `visit` if it takes that type: a ClockReading, Step, Emit, Arrive or Effect,
  /// or one of Note's alternatives. A note that it does not take is not decoded.
  template <class Visitor>
  void next(Visitor& visit) {
    const std::uint64_t head = take_varint(in_);
    const auto id = static_cast<std::uint32_t>(head >> 3U);
    const auto kind = static_cast<Kind>(head & 7U);
    switch (kind) {
      case Kind::at:
        tag_.microstep = id;
        return decode(in_, tag_.time);
      case Kind::clock:
        return offer(visit, ClockReading{from_bytes<Time>(take(in_, sizeof(Time)))});
      case Kind::step:
      case Kind::replies:
        return offer(visit, Step{id, tag_, kind == Kind::replies, number()});
      case Kind::emit:
        return offer(visit, Emit{id, tag_, payload()});
      case Kind::arrive:
        return offer(visit, Arrive{id, tag_, payload()});
      case Kind::effect:
        return offer(visit, Effect{number(), id / 2, id % 2 == 1, tag_, payload()});
      case Kind::note:
        return note(id, visit);
    }
  }

 private:
  template <class Visitor, class Record>
  static void offer(Visitor& visit, const Record& record) {
    if constexpr (std::is_invocable_v<Visitor&, const Record&>) visit(record);
  }

  template <class Visitor>
  void note(std::size_t position, Visitor& visit) {
    if (position >= std::variant_size_v<Note>)
      throw DecodeError("unknown record " + std::to_string(position));
    const ByteView body = take(in_, from_bytes<std::uint32_t>(take(in_, sizeof(std::uint32_t))));
    boost::mp11::mp_with_index<std::variant_size_v<Note>>(position, [&](auto held) {
      using Alternative = std::variant_alternative_t<held, Note>;
      if constexpr (std::is_invocable_v<Visitor&, const Alternative&>) visit(from_bytes<Alternative>(body));
    });
  }

  std::uint32_t number() { return static_cast<std::uint32_t>(take_varint(in_)); }
  ByteView payload() { return take(in_, take_varint(in_)); }

  ByteView in_;
  Tag tag_ = Tag::never();
};

template <class Visitor>
void scan_records(ByteView records, Visitor&& visit) {
  for (Reader reader{records}; !reader.done();) reader.next(visit);
}

template <class Visitor>
void scan_batch(ByteView batch, Visitor&& visit) {
  take_header(batch);
  scan_records(batch, std::forward<Visitor>(visit));
}

}  // namespace tw::history
