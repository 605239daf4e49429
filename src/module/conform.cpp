#include "module/conform.hpp"

#include <set>

#include "module/shape.hpp"
#include "tagwarden/codec.hpp"

namespace tw::module {
namespace {

using Kind = Schema::Kind;

/// The size of a kind for which every bit pattern is a value; otherwise zero.
std::size_t plain_size(Kind kind) {
  std::size_t size = kind == Kind::duration ? sizeof(std::int64_t) : 0;
  with_number(kind, [&](auto zero) { size = sizeof zero; });
  return size;
}

std::size_t plain_size_at(const Schema& schema, std::size_t position) {
  const Schema::Node& node = schema.nodes.at(position++);
  if (node.kind == Kind::array) return node.count * plain_size_at(schema, position);
  if (node.kind != Kind::record) return plain_size(node.kind);
  std::size_t size = 0;
  for (std::size_t i = 0; i < node.count; ++i, position = end_of(schema, position)) {
    const std::size_t field = plain_size_at(schema, position);
    if (field == 0) return 0;
    size += field;
  }
  return size;
}

/// Skips values, by the same rules as `decode`.
struct Checker {
  const Schema& schema;
  ByteView rest;

  bool skip(std::size_t size) {
    if (size > rest.size()) return false;
    rest = rest.subspan(size);
    return true;
  }

  bool items(std::size_t position, std::size_t count) {
    if (const std::size_t size = plain_size(schema.nodes.at(position).kind)) return skip(count * size);
    for (std::size_t i = 0; i < count; ++i) {
      if (!value(position)) return false;
    }
    return true;
  }

  bool fields(std::size_t position, std::size_t count) {
    for (std::size_t i = 0; i < count; ++i, position = end_of(schema, position)) {
      if (!value(position)) return false;
    }
    return true;
  }

  bool value(std::size_t position) {
    const Schema::Node& node = schema.nodes.at(position);
    switch (node.kind) {
      case Kind::boolean:
      case Kind::optional: {
        if (rest.empty() || rest[0] > 1) return false;
        const bool set = take(rest, 1)[0] == 1;
        return node.kind == Kind::boolean || !set || value(position + 1);
      }
      case Kind::string:
      case Kind::list: {
        std::uint32_t count = 0;
        if (rest.size() < sizeof count) return false;
        decode(rest, count);
        return node.kind == Kind::string ? skip(count) : count <= rest.size() && items(position + 1, count);
      }
      case Kind::array:
        return items(position + 1, node.count);
      case Kind::record:
        return fields(position + 1, node.count);
      default:
        return skip(plain_size(node.kind));
    }
  }
};

}  // namespace

std::size_t plain_size(const Schema& schema) { return schema.nodes.empty() ? 0 : plain_size_at(schema, 0); }

bool repeats_a_key(const Schema& schema, ByteView bytes) {
  if (!schema.name.starts_with("dict[") || schema.nodes.at(0).kind != Kind::list) return false;
  constexpr std::size_t key = 2;  // After the list and its record.
  std::uint32_t count = 0;
  decode(bytes, count);
  std::set<std::string_view> keys;
  for (Checker checker{schema, bytes}; keys.size() < count; checker.value(end_of(schema, key))) {
    const ByteView from = checker.rest;
    checker.value(key);
    if (!keys.emplace(reinterpret_cast<const char*>(from.data()), from.size() - checker.rest.size()).second)
      return true;
  }
  return false;
}

bool conforms(const Schema& schema, ByteView bytes) {
  Checker checker{schema, bytes};
  return (schema.nodes.empty() || checker.value(0)) && checker.rest.empty();
}

}  // namespace tw::module
