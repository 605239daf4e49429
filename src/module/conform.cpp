#include "module/conform.hpp"

#include <cmath>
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
  /// If given, it gets the place of each -0.0's sign, counted back from the end.
  std::vector<std::size_t>* signs_of_zeros = nullptr;

  bool skip(std::size_t size) {
    if (size > rest.size()) return false;
    rest = rest.subspan(size);
    return true;
  }

  bool numbers(Kind kind, std::size_t count) {
    ByteView unread = rest;
    if (!skip(count * plain_size(kind))) return false;
    if (signs_of_zeros == nullptr) return true;
    with_number(kind, [&](auto number) {
      if constexpr (std::is_floating_point_v<decltype(number)>) {
        while (unread.size() > rest.size()) {
          decode(unread, number);
          if (number == 0 && std::signbit(number)) signs_of_zeros->push_back(unread.size() + 1);
        }
      }
    });
    return true;
  }

  bool items(std::size_t position, std::size_t count) {
    if (const Kind kind = schema.nodes.at(position).kind; plain_size(kind) != 0) return numbers(kind, count);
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
        return numbers(node.kind, 1);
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
  std::set<std::string> keys;
  for (Checker checker{schema, bytes}; keys.size() < count; checker.value(end_of(schema, key))) {
    const ByteView from = checker.rest;
    std::vector<std::size_t> signs;
    Checker{schema, from, &signs}.value(key);
    checker.value(key);
    std::string spelling{reinterpret_cast<const char*>(from.data()), from.size() - checker.rest.size()};
    for (const std::size_t sign : signs) spelling.at(from.size() - sign) = 0;  // To Python, -0.0 is 0.0.
    if (!keys.insert(std::move(spelling)).second) return true;
  }
  return false;
}

bool conforms(const Schema& schema, ByteView bytes) {
  Checker checker{schema, bytes};
  return (schema.nodes.empty() || checker.value(0)) && checker.rest.empty();
}

}  // namespace tw::module
