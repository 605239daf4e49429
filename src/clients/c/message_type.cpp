#include "c/message_type.hpp"

#include "c/calls.hpp"
#include "tagwarden/message.hpp"

namespace tw::c {
namespace {

/// Fills a buffer from its start, and resizes it only when it is too small.
class Output {
 public:
  explicit Output(Bytes& bytes) : bytes_(bytes) {}

  void require_room(std::size_t count, std::size_t each) const {
    if (count > max_payload_bytes || used_ + count * each > max_payload_bytes) [[unlikely]]
      throw BadArgument("the message is larger than {} bytes", max_payload_bytes);
  }
  std::uint8_t* take(std::size_t count, std::size_t each) {
    require_room(count, each);
    const std::size_t start = std::exchange(used_, used_ + count * each);
    if (used_ > bytes_.size()) [[unlikely]]
      bytes_.resize(used_);
    return bytes_.data() + start;
  }
  void finish() { bytes_.resize(used_); }

 private:
  Bytes& bytes_;
  std::size_t used_ = 0;
};

/// Most runs are one number, which is quicker to copy than to call `memcpy` for.
void copy_run(std::uint8_t* to, const std::uint8_t* from, std::size_t size) {
  if (size == 8) {
    std::memcpy(to, from, 8);
  } else if (size == 4) {
    std::memcpy(to, from, 4);
  } else if (size == 1) {
    *to = *from;
  } else {
    std::memcpy(to, from, size);
  }
}

void encode_value(Output& out, const Shape& shape, const std::uint8_t* value);

// NOLINTNEXTLINE(misc-no-recursion)
void encode_items(Output& out, const Shape& item, const std::uint8_t* items, std::size_t count) {
  if (item.runs.empty()) {
    out.require_room(count, item.least_encoded);
    for (; count > 0; --count, items += item.size) encode_value(out, item, items);
    return;
  }
  std::uint8_t* to = out.take(count, item.least_encoded);
  if (item.is_flat() && count > 0) return copy_run(to, items, count * item.size);
  for (; count > 0; --count, items += item.size) {
    for (const Shape::Run& run : item.runs) {
      copy_run(to, items + run.offset, run.size);
      if (run.is_boolean) std::transform(to, to + run.size, to, [](std::uint8_t byte) { return byte != 0; });
      to += run.size;
    }
  }
}

void encode_value(Output& out, const Shape& shape, const std::uint8_t* value) {  // NOLINT(misc-no-recursion)
  if (!shape.runs.empty()) {
    encode_items(out, shape, value, 1);
  } else if (shape.kind == Schema::Kind::record) {
    for (const Shape& part : shape.parts) encode_value(out, part, value + part.offset);
  } else if (shape.kind == Schema::Kind::array) {
    encode_items(out, shape.parts[0], value, shape.count);
  } else if (shape.kind == Schema::Kind::optional) {
    *out.take(1, 1) = *value != 0 ? 1 : 0;
    if (*value != 0) encode_value(out, shape.parts[0], value + shape.parts[0].offset);
  } else {
    Items items;
    std::memcpy(&items, value, sizeof items);
    if (items.data == nullptr && items.count > 0)
      throw BadArgument("the message has a string or list \"{}\" of {} at NULL", shape.field, items.count);
    const auto count = static_cast<std::uint32_t>(items.count);
    std::memcpy(out.take(1, sizeof count), &count, sizeof count);
    const auto* const data = static_cast<const std::uint8_t*>(items.data);
    shape.parts.empty() ? void(std::copy_n(data, items.count, out.take(items.count, 1)))
                        : encode_items(out, shape.parts[0], data, items.count);
  }
}

void decode_value(ByteView& in, const Shape& shape, std::uint8_t* value, MessageMemory& memory);

// NOLINTNEXTLINE(misc-no-recursion)
void decode_items(ByteView& in, const Shape& item, std::uint8_t* items, std::size_t count,
                  MessageMemory& memory) {
  if (item.runs.empty()) {
    for (; count > 0; --count, items += item.size) decode_value(in, item, items, memory);
    return;
  }
  const ByteView bytes = take(in, count * item.least_encoded);
  if (item.is_flat()) return void(std::ranges::copy(bytes, items));
  for (const std::uint8_t* from = bytes.data(); count > 0; --count, items += item.size) {
    for (const Shape::Run& run : item.runs) {
      if (run.is_boolean && *std::max_element(from, from + run.size) > 1)
        throw DecodeError("a boolean is neither 0 nor 1");
      copy_run(items + run.offset, from, run.size);
      from += run.size;
    }
  }
}

Items decode_sequence(ByteView& in, const Shape& shape, MessageMemory& memory) {  // NOLINT(misc-no-recursion)
  std::uint32_t count = 0;
  decode(in, count);
  if (shape.parts.empty()) {
    const ByteView text = take(in, count);
    std::uint8_t* const copy = memory.take(text.size() + 1);
    *std::ranges::copy(text, copy).out = 0;
    return {copy, count};
  }
  const Shape& item = shape.parts[0];
  if (count * item.least_encoded > in.size()) throw DecodeError("a list is longer than its bytes");
  std::uint8_t* const items = memory.take(count * item.size);
  decode_items(in, item, items, count, memory);
  return {items, count};
}

// NOLINTNEXTLINE(misc-no-recursion)
void decode_value(ByteView& in, const Shape& shape, std::uint8_t* value, MessageMemory& memory) {
  if (!shape.runs.empty()) {
    decode_items(in, shape, value, 1, memory);
  } else if (shape.kind == Schema::Kind::record) {
    for (const Shape& part : shape.parts) decode_value(in, part, value + part.offset, memory);
  } else if (shape.kind == Schema::Kind::array) {
    decode_items(in, shape.parts[0], value, shape.count, memory);
  } else if (shape.kind == Schema::Kind::optional) {
    bool is_present = false;
    decode(in, is_present);
    std::memset(value, 0, shape.size);
    *value = is_present ? 1 : 0;
    if (is_present) decode_value(in, shape.parts[0], value + shape.parts[0].offset, memory);
  } else {
    const Items items = decode_sequence(in, shape, memory);
    std::memcpy(value, &items, sizeof items);
  }
}

/// As `from_message`: the bytes may end before the optional fields at the struct's end.
void decode_any_version(ByteView& in, const Shape& shape, std::uint8_t* value, MessageMemory& memory) {
  if (!shape.runs.empty()) return decode_value(in, shape, value, memory);
  const auto is_optional = [](const Shape& part) { return part.kind == Schema::Kind::optional; };
  for (auto part = shape.parts.begin(); part != shape.parts.end(); ++part) {
    if (in.empty() && std::all_of(part, shape.parts.end(), is_optional))
      return void(std::memset(value + part->offset, 0, shape.size - part->offset));
    decode_value(in, *part, value + part->offset, memory);
  }
}

}  // namespace

std::uint8_t* MessageMemory::take(std::size_t size) {
  constexpr std::size_t alignment = 8;
  const std::size_t start = std::exchange(taken_, taken_ + (size / alignment + 1) * alignment);
  return taken_ <= room_.size() ? room_.data() + start : overflow_.emplace_back(size + 1).data();
}

void MessageMemory::clear() {
  overflow_.clear();
  if (const std::size_t needed = std::exchange(taken_, 0); needed > room_.size()) room_ = Bytes(needed);
}

MessageType::MessageType(const char* text)
    : Description(parse_description(text_of(text, "type"))), shape_(shape_of(schema)) {}

void MessageType::check(const void* value, std::size_t size) const {
  if (value == nullptr) throw BadArgument("the message is NULL");
  if (size != shape_.size)
    throw BadArgument("the message has {} bytes, but a {} has {}", size, schema.name, shape_.size);
}

void MessageType::encode(Bytes& out, const void* value, std::size_t size) const {
  check(value, size);
  Output output{out};
  encode_value(output, shape_, static_cast<const std::uint8_t*>(value));
  output.finish();
}

const void* MessageType::decode(ByteView in, MessageMemory& memory) const {
  std::uint8_t* const value = memory.take(shape_.size);
  const bool may_grow = shape_.kind == Schema::Kind::record;
  may_grow ? decode_any_version(in, shape_, value, memory) : decode_value(in, shape_, value, memory);
  if (may_grow ? !may_be_later_fields(in) : !in.empty())
    throw DecodeError("bytes are left over after the value");
  return value;
}

}  // namespace tw::c
