// MCAP lays out numbers, strings and maps as tagwarden/codec.hpp does numbers, strings and Bytes.

#include "mcap/writer.hpp"

#include <zstd.h>

#include <boost/crc.hpp>

#include "base/json.hpp"
#include "storage/disk.hpp"
#include "tagwarden/codec.hpp"

namespace tw::mcap {
namespace {

using namespace std::string_literals;
using Json = Writer::Json;

enum class Op : std::uint8_t {
  header = 0x01,
  footer = 0x02,
  schema = 0x03,
  channel = 0x04,
  message = 0x05,
  chunk = 0x06,
  message_index = 0x07,
  chunk_index = 0x08,
  statistics = 0x0B,
  summary_offset = 0x0E,
  data_end = 0x0F,
};

constexpr std::array<std::uint8_t, 8> magic{0x89, 'M', 'C', 'A', 'P', '0', '\r', '\n'};
constexpr std::size_t chunk_bytes = std::size_t{1} << 20U;
constexpr std::uint32_t no_crc = 0;

void put_record(Bytes& out, Op op, const auto&... fields) {
  Bytes content;
  const auto put = [&]<class Field>(const Field& field) {
    if constexpr (std::is_same_v<Field, ByteView>) {
      append(content, field);
    } else {
      encode(content, field);
    }
  };
  (put(fields), ...);
  encode(out, op);
  encode(out, std::uint64_t{content.size()});
  append(out, content);
}

void write(std::ostream& file, ByteView bytes) {
  file.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
}

/// Makes a JSON Schema fit one more value.
void widen(Json& schema, const Json& value) {
  Json& type = schema["type"];
  const Json own = value.type_name();
  if (type.is_null()) type = own;
  if (type.is_string() && type != own) type = Json::array({type});
  if (type.is_array() && std::ranges::count(type, own) == 0) type.push_back(own);
  if (value.is_object()) {
    Json& properties = *schema.emplace("properties", Json::object()).first;
    for (const auto& field : value.items()) widen(properties[field.key()], field.value());
  } else if (value.is_array()) {
    for (const Json& item : value) widen(schema["items"], item);
  }
}

/// Viewers want a type for a list's items, even if it was always empty.
void type_empty_lists(Json& schema) {
  const Json& type = schema.at("type");
  if (std::ranges::count(type, Json("array")) > 0)
    type_empty_lists(*schema.emplace("items", Json{{"type", "number"}}).first);
  if (schema.contains("properties")) {
    for (Json& field : schema["properties"]) type_empty_lists(field);
  }
}

}  // namespace

Writer::Writer(const std::filesystem::path& path)
    : path_(std::filesystem::weakly_canonical(std::filesystem::absolute(path))),
      scratch_(path_.parent_path()),
      chunks_file_(scratch_.path() / "chunks", std::ios::in | std::ios::out | std::ios::trunc) {
  if (std::filesystem::exists(path_) && !std::filesystem::is_regular_file(path_))
    throw Error("{} is not a plain file", path.string());
}

void Writer::add(const std::string& topic, WallTime time, const Json& message) {
  constexpr std::size_t most_topics = std::numeric_limits<std::uint16_t>::max();
  Topic& known = topics_[topic];
  if (topics_.size() > most_topics)
    throw Error("an MCAP file has {} topics at most, so choose fewer federates", most_topics);
  if (known.id == 0) known.id = static_cast<std::uint16_t>(topics_.size());
  widen(known.schema, message);
  encode(known.index, time);
  encode(known.index, std::uint64_t{messages_.size()});
  const std::string text = json_line(message);
  put_record(messages_, Op::message, known.id, static_cast<std::uint32_t>(++known.messages), time, time,
             ByteView{reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
  open_.span = {std::min(open_.span.from, time), std::max(open_.span.to, time)};
  if (messages_.size() >= chunk_bytes) close_chunk();
}

void Writer::close_chunk() {
  if (messages_.empty()) return;
  Bytes packed(ZSTD_compressBound(messages_.size()));
  open_.packed_bytes =
      ZSTD_compress(packed.data(), packed.size(), messages_.data(), messages_.size(), ZSTD_CLEVEL_DEFAULT);
  if (ZSTD_isError(open_.packed_bytes) != 0)
    throw Error("cannot compress: {}", ZSTD_getErrorName(open_.packed_bytes));
  open_.plain_bytes = messages_.size();
  boost::crc_32_type crc;
  crc.process_bytes(messages_.data(), messages_.size());

  Bytes out;
  put_record(out, Op::chunk, open_.span, open_.plain_bytes, std::uint32_t{crc.checksum()}, "zstd"s,
             open_.packed_bytes, ByteView{packed}.first(open_.packed_bytes));
  open_.offset = chunks_bytes_;
  open_.bytes = out.size();
  for (auto& [name, topic] : topics_) {
    if (topic.index.empty()) continue;
    open_.index_offsets[topic.id] = chunks_bytes_ + out.size();
    put_record(out, Op::message_index, topic.id, std::exchange(topic.index, {}));
  }
  open_.index_bytes = out.size() - open_.bytes;
  write(chunks_file_, out);
  if (!chunks_file_.flush()) throw Error("cannot write {}: {}", path_.string(), std::strerror(errno));
  chunks_bytes_ += out.size();
  chunks_.push_back(std::exchange(open_, {}));
  messages_.clear();
}

Bytes Writer::chunk_indexes(std::uint64_t shift) const {
  Bytes out;
  for (const Chunk& chunk : chunks_) {
    Bytes offsets;
    for (const auto& [id, offset] : chunk.index_offsets) {
      encode(offsets, id);
      encode(offsets, offset + shift);
    }
    put_record(out, Op::chunk_index, chunk.span, chunk.offset + shift, chunk.bytes, offsets,
               chunk.index_bytes, "zstd"s, chunk.packed_bytes, chunk.plain_bytes);
  }
  return out;
}

Bytes Writer::statistics() const {
  std::uint64_t messages = 0;
  Bytes counts;
  for (const auto& [name, topic] : topics_) {
    messages += topic.messages;
    encode(counts, topic.id);
    encode(counts, topic.messages);
  }
  WallSpan span = chunks_.empty() ? WallSpan{{}, {}} : chunks_.front().span;
  for (const Chunk& chunk : chunks_)
    span = {std::min(span.from, chunk.span.from), std::max(span.to, chunk.span.to)};
  constexpr std::uint32_t attachments = 0;
  constexpr std::uint32_t metadata = 0;
  Bytes out;
  put_record(out, Op::statistics, messages, static_cast<std::uint16_t>(topics_.size()),
             static_cast<std::uint32_t>(topics_.size()), attachments, metadata,
             static_cast<std::uint32_t>(chunks_.size()), span, counts);
  return out;
}

void Writer::finish() {
  close_chunk();
  std::map<Op, Bytes> summary{{Op::statistics, statistics()}};
  for (auto& [name, topic] : topics_) {
    type_empty_lists(topic.schema);
    put_record(summary[Op::schema], Op::schema, topic.id, name, "jsonschema"s, json_line(topic.schema));
    put_record(summary[Op::channel], Op::channel, topic.id, topic.id, name, "json"s, Bytes{});
  }
  Bytes head = to_bytes(magic);
  put_record(head, Op::header, ""s, "tagwarden"s);
  append(head, summary[Op::schema]);
  append(head, summary[Op::channel]);
  summary[Op::chunk_index] = chunk_indexes(head.size());

  Bytes tail;
  const auto position = [&] { return std::uint64_t{head.size() + chunks_bytes_ + tail.size()}; };
  put_record(tail, Op::data_end, no_crc);
  const std::uint64_t summary_start = position();
  Bytes offsets;
  for (const auto& [op, records] : summary) {
    if (records.empty()) continue;
    put_record(offsets, Op::summary_offset, op, position(), std::uint64_t{records.size()});
    append(tail, records);
  }
  const std::uint64_t offsets_start = position();
  append(tail, offsets);
  put_record(tail, Op::footer, summary_start, offsets_start, no_crc);
  encode(tail, magic);

  const std::filesystem::path draft = scratch_.path() / "whole";
  std::ofstream file{draft};
  write(file, head);
  if (chunks_bytes_ > 0) file << chunks_file_.seekg(0).rdbuf();
  write(file, tail);
  if (!file.flush() || std::filesystem::file_size(draft) != position())
    throw Error("cannot write {}: {}", path_.string(), std::strerror(errno));
  storage::open_disk(scratch_.path())
      ->open(draft.filename(), storage::Access::write, storage::Caching::cached)
      ->sync();
  std::filesystem::rename(draft, path_);
  storage::open_disk(path_.parent_path())->sync_names();
}

}  // namespace tw::mcap
