#pragma once

// A batch is the payload of one log entry: a run of records in the order things happened. Messages between
// shards use the same encoding.
//
// Each record starts with a varint: its kind in the low three bits, an id above them. A federate or
// a channel is given by its distance from the last one. A message's payload may be given by its distance from
// an equal one earlier in the run.

#include <array>
#include <cstdint>
#include <utility>

#include "base/prefetch.hpp"
#include "history/old_notes.hpp"
#include "history/packed.hpp"

namespace tw::history {

enum class Kind : std::uint8_t {
  at,     // id: microstep. Then 8 bytes of time. The tag of the records that follow.
  clock,  // Then 8 bytes of local time. The records that follow happened within `clock_grain` after it.
          // With an id other than 0 it is a tag instead, of microstep 0 and that far from the last, in
          // zigzag.
  step,   // id: federate. Then a varint: how many messages it consumed. An ingress port steps once a message.
  replies,  // The same for a second phase.
  emit,     // id: channel. Then a varint size and the payload. It belongs to the last step.
  arrive,   // The same for a message accepted from another shard, at the sender's tag.
  effect,   // id: the input, doubled, plus 1 if tardy. Then a varint federate, size and payload: for a sink.
  note,     // id: see `note_ids_per_format`. Then a varint size and the packed note.
};

/// A note's id is its position in Note, plus this for each format after the first up to its own. So one log
/// can hold the notes of every release that has written to it.
inline constexpr std::size_t note_ids_per_format = 64;
static_assert(std::variant_size_v<Note> <= note_ids_per_format);

inline constexpr Duration clock_grain = std::chrono::microseconds{100};

/// Every batch in a log starts with this, in 24 bytes.
struct BatchHeader {
  Time sealed{};    // The leader's local time.
  Index round = 0;  // The last entry with a RoundDone that was committed by then; 0 if there is none.
  Index noted = 0;  // The last entry with a noteworthy record. It may be this one.
};
inline constexpr std::size_t batch_header_bytes = 24;

/// The records that incidents are made of, which are kept for longer than the rest.
template <class Note>
inline constexpr bool is_noteworthy = boost::mp11::mp_contains<
    boost::mp11::mp_list<Timeout, Timeouts, Tardy, Stall, Resume, Holding, Involved, Move>, Note>::value;

/// Returns the header, and moves `batch` on to its records.
inline BatchHeader take_header(ByteView& batch) {
  return from_bytes<BatchHeader>(take(batch, batch_header_bytes));
}

/// What the next record is written against. A tick goes through federates and channels in order, so most
/// ids take a few bits. Every `at` starts afresh, so runs can be joined.
struct Backdrop {
  Tag tag = Tag::never();
  std::uint32_t federate = 0;
  std::uint32_t channel = 0;
};

/// Of its time. Differences wrap around, so that no tag makes one overflow.
constexpr std::uint64_t bits_of(Tag tag) { return static_cast<std::uint64_t>(tag.time.count()); }

/// No entry is this large. A payload's size from here on says instead how far back, from its own first byte,
/// the size of an equal payload begins. From format 4.
inline constexpr std::uint64_t shared_payload = std::uint64_t{1} << 28U;

/// Where a Writer has put a payload that one later record may share. So messages take at most twice the bytes
/// of their batch. It is only a hint: the Writer compares the bytes.
enum class Spot : std::uint32_t {};

/// A note as it is stored.
struct RawNote {
  std::uint32_t id = 0;
  ByteView body;

  [[nodiscard]] std::uint32_t format() const { return id / note_ids_per_format + 1; }
  /// For a note that format 6 has changed: whether it is from before that.
  [[nodiscard]] bool is_old() const { return format() <= 5; }
  template <class Layout>
  [[nodiscard]] Layout as() const {
    return from_packed<Layout>(body, format());
  }
};

/// Builds a run of records.
class Writer {
 public:
  void clock(Time now) { stamp(Kind::clock, 0, now); }

  void step(std::uint32_t federate, Tag tag, bool second_phase, std::size_t consumed) {
    at(tag);
    out_.number(head(second_phase ? Kind::replies : Kind::step, move(last_.federate, federate)), consumed);
  }

  Spot arrive(std::uint32_t channel, Tag tag, ByteView payload) {
    message(Kind::arrive, channel, tag);
    return put(payload);
  }

  /// These two share the payload at `like` if it is equal and in this run, and then clear that.
  Spot emit(std::uint32_t channel, Tag tag, ByteView payload, Spot* like = nullptr) {
    message(Kind::emit, channel, tag);
    return share(payload, like) ? Spot{} : put(payload);
  }

  void effect(std::uint32_t federate, std::uint32_t input, bool tardy, Tag tag, ByteView payload,
              Spot* like = nullptr) {
    at(tag);
    out_.number(head(Kind::effect, std::uint64_t{input} * 2 + (tardy ? 1 : 0)),
                move(last_.federate, federate));
    if (!share(payload, like)) put(payload);
  }

  template <class Alternative>
  void note(const Alternative& note) {
    constexpr std::size_t position = boost::mp11::mp_find<Note, Alternative>::value;
    static_assert(position < std::variant_size_v<Note>);
    if constexpr (is_noteworthy<Alternative>) noteworthy_ = true;
    std::uint32_t format = format_of<Alternative>();
    // So no reader of an earlier release gets past a Level, or starts from a checkpoint after one.
    if constexpr (std::is_same_v<Alternative, Level> || std::is_same_v<Alternative, Checkpoint>)
      format = note.level;
    out_.number(head(Kind::note, position + note_ids_per_format * (format - 1)));
    out_.sized([&] { put_packed(out_, note); });
  }

  /// It keeps its format, with all that today's struct has no field for.
  void copy(const RawNote& note) {
    out_.number(head(Kind::note, note.id), note.body.size());
    out_.bytes(note.body);
  }

  [[nodiscard]] bool empty() const { return size() == 0; }
  [[nodiscard]] std::size_t size() const { return out_.size(); }
  [[nodiscard]] ByteView view() const { return out_.view(); }
  [[nodiscard]] bool noteworthy() const { return noteworthy_; }

  /// Tells one run from the next.
  [[nodiscard]] std::uint64_t run() const { return run_; }

  /// Starts a new run, keeping the memory.
  void clear() {
    ++run_;
    earlier_bytes_ += static_cast<std::uint32_t>(size());
    out_.clear();
    noteworthy_ = false;
    last_ = {};
  }

  /// The records so far, as a batch for a log. Starts a new run.
  Bytes seal(const BatchHeader& header) {
    Bytes batch;
    batch.reserve(batch_header_bytes + size());
    encode(batch, header);
    append(batch, view());
    clear();
    return batch;
  }

 private:
  static std::uint64_t head(Kind kind, std::uint64_t id) {
    return id << 3U | static_cast<std::uint8_t>(kind);
  }

  static std::uint64_t move(std::uint32_t& last, std::uint32_t id) {
    return zigzag(static_cast<std::int32_t>(id - std::exchange(last, id)));
  }

  void stamp(Kind kind, std::uint64_t id, Time time) {
    out_.number(head(kind, id));
    out_.bytes({reinterpret_cast<const std::uint8_t*>(&time), sizeof time});
  }

  void at(Tag tag) {
    if (tag != last_.tag) change_tag(tag);
  }

  void change_tag(Tag tag) {
    const std::uint64_t difference = zigzag(static_cast<std::int64_t>(bits_of(tag) - bits_of(last_.tag)));
    if (tag.microstep == 0 && last_.tag != Tag::never() && difference != 0 &&
        std::in_range<std::uint32_t>(difference)) {
      last_.tag = tag;
      return out_.number(head(Kind::clock, difference));
    }
    last_ = {tag};
    stamp(Kind::at, tag.microstep, tag.time);
  }

  void message(Kind kind, std::uint32_t channel, Tag tag) {
    at(tag);
    out_.number(head(kind, move(last_.channel, channel)));
  }

  Spot put(ByteView payload) {
    const Spot spot{earlier_bytes_ + static_cast<std::uint32_t>(size())};
    out_.number(payload.size());
    out_.bytes(payload);
    return spot;
  }

  bool share(ByteView payload, Spot* like) {
    if (like == nullptr || *like == Spot{} || payload.size() < varint_bytes(shared_payload)) return false;
    const std::size_t offset = static_cast<std::uint32_t>(*like) - earlier_bytes_;
    if (offset + varint_bytes(payload.size()) + payload.size() > size()) return false;
    const std::uint8_t* earlier = &view()[offset];
    std::array<std::uint8_t, max_varint_bytes> length{};
    for (const std::uint8_t byte : ByteView{length.data(), put_varint(length.data(), payload.size())}) {
      if (byte != *earlier++) return false;
    }
    if (std::memcmp(earlier, payload.data(), payload.size()) != 0) return false;
    out_.number(shared_payload + size() - offset);
    *like = {};
    return true;
  }

  Scribe out_;
  std::uint32_t earlier_bytes_ = 0;  // Of earlier runs. It wraps around, as spots do.
  std::uint64_t run_ = 1;
  bool noteworthy_ = false;
  Backdrop last_;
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
  explicit Reader(ByteView records = {}) : start_(records.data()), in_(records) {}

  [[nodiscard]] bool done() const { return in_.empty(); }
  /// The one that is being visited. For a Timeout that may be a Timeouts.
  [[nodiscard]] const RawNote& last_note() const { return last_note_; }

  /// Passes the next record to `visit` if it takes that type: a ClockReading, Step, Emit, Arrive or Effect,
  /// or one of Note's alternatives. A note that it does not take is not decoded.
  template <class Visitor>
  void next(Visitor& visit) {
    // The processor cannot foresee the leaps over payloads.
    prefetch(in_.data() + std::min(in_.size(), bytes_fetched_ahead));
    const std::uint64_t head = take_varint(in_);
    const auto id = static_cast<std::uint32_t>(head >> 3U);
    const auto kind = static_cast<Kind>(head & 7U);
    switch (kind) {
      case Kind::at:
        last_ = {Tag{from_bytes<Time>(take(in_, sizeof(Time))), id}};
        return;
      case Kind::clock:
        if (id == 0) return offer(visit, ClockReading{from_bytes<Time>(take(in_, sizeof(Time)))});
        last_.tag = Tag{
            Time{static_cast<std::int64_t>(bits_of(last_.tag) + static_cast<std::uint64_t>(unzigzag(id)))}};
        return;
      case Kind::step:
      case Kind::replies:
        return offer(visit, Step{move(last_.federate, id), last_.tag, kind == Kind::replies, number()});
      case Kind::emit:
        return offer(visit, Emit{move(last_.channel, id), last_.tag, payload()});
      case Kind::arrive:
        return offer(visit, Arrive{move(last_.channel, id), last_.tag, payload()});
      case Kind::effect:
        return offer(visit,
                     Effect{move(last_.federate, number()), id / 2, id % 2 == 1, last_.tag, payload()});
      case Kind::note:
        return note(id, visit);
    }
  }

 private:
  static constexpr std::size_t bytes_fetched_ahead = 2048;

  template <class Visitor, class Record>
  static void offer(Visitor& visit, const Record& record) {
    if constexpr (std::is_invocable_v<Visitor&, const Record&>) visit(record);
  }

  template <class Visitor>
  void note(std::uint32_t id, Visitor& visit) {
    const std::size_t position = id % note_ids_per_format;
    const auto format = static_cast<std::uint32_t>(id / note_ids_per_format + 1);
    if (position >= std::variant_size_v<Note> || format > format_version) [[unlikely]]
      require_known(id, format);
    const ByteView body = take(in_, take_varint(in_));
    last_note_ = {id, body};
    boost::mp11::mp_with_index<std::variant_size_v<Note>>(position, [&](auto held) {
      using Alternative = std::variant_alternative_t<held, Note>;
      if constexpr (std::is_invocable_v<Visitor&, const Alternative&>) {
        visit(from_packed<Alternative>(body, format));
      } else if constexpr (std::is_same_v<Alternative, Timeouts> &&
                           std::is_invocable_v<Visitor&, const Timeout&>) {
        from_packed<Alternative>(body, format).each([&](const Timeout& timeout) { offer(visit, timeout); });
      }
    });
  }

  [[gnu::cold, gnu::noinline]] static void require_known(std::uint32_t id, std::uint32_t format) {
    if (const Build& own = own_build(); format > own.levels.highest) {
      throw DecodeError("a record is of level " + std::to_string(format) + ", and Tagwarden " + own.version +
                        " runs only at " + own.levels.text());
    }
    if (id % note_ids_per_format >= std::variant_size_v<Note>)
      throw DecodeError("unknown record " + std::to_string(id));
  }

  static std::uint32_t move(std::uint32_t& last, std::uint32_t distance) {
    return last += static_cast<std::uint32_t>(unzigzag(distance));
  }
  std::uint32_t number() { return static_cast<std::uint32_t>(take_varint(in_)); }
  [[gnu::always_inline]] ByteView payload() {
    const std::uint8_t* const size_at = in_.data();
    const std::uint64_t size = take_varint(in_);
    if (size > in_.size() || size >= shared_payload) return find_shared({start_, size_at}, size);
    return std::exchange(in_, in_.subspan(size)).first(size);
  }

  static ByteView find_shared(ByteView before, std::uint64_t size) {
    if (size < shared_payload || size - shared_payload > before.size())
      throw DecodeError("a payload is not within its batch");
    before = before.last(size - shared_payload);
    return take(before, take_varint(before));
  }

  const std::uint8_t* start_;
  ByteView in_;
  Backdrop last_;
  RawNote last_note_;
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
