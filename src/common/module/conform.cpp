#include "module/conform.hpp"

#include <algorithm>
#include <cmath>
#include <set>

#include "module/shape.hpp"
#include "tagwarden/message.hpp"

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
  /// Lists that are no value if they have one key twice.
  std::span<const std::uint32_t> dicts;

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

  bool entries(std::size_t key, std::size_t count) {
    std::set<std::string> keys;
    while (keys.size() < count) {
      std::vector<std::size_t> signs;
      Checker after{schema, rest, &signs};
      if (!after.value(key)) return false;
      std::string spelling{reinterpret_cast<const char*>(rest.data()), rest.size() - after.rest.size()};
      for (const std::size_t sign : signs) spelling.at(rest.size() - sign) = 0;  // To Python, -0.0 is 0.0.
      rest = after.rest;
      if (!keys.insert(std::move(spelling)).second || !value(end_of(schema, key))) return false;
    }
    return true;
  }

  bool fields(std::size_t position, std::size_t count) {
    for (std::size_t i = 0; i < count; ++i, position = end_of(schema, position)) {
      if (!value(position)) return false;
    }
    return true;
  }

  /// Returns how many of a struct's fields are there.
  std::optional<std::size_t> message() {
    if (!can_grow(schema)) return schema.nodes.empty() || value(0) ? std::optional{0U} : std::nullopt;
    std::size_t present = 0;
    bool has_ended = false;
    for (std::size_t at = 1; at < schema.nodes.size(); at = end_of(schema, at)) {
      const bool is_optional = schema.nodes[at].kind == Kind::optional;
      has_ended = has_ended || (is_optional && rest.empty());
      if (has_ended ? !is_optional : !value(at)) return std::nullopt;
      present += has_ended ? 0 : 1;
    }
    return present;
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
        if (std::ranges::count(dicts, position) > 0) return entries(position + 2, count);  // Past its record.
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

void find_dicts(const Schema& schema, std::size_t position, const std::string& path,
                const std::set<std::string>& subjects, std::vector<std::uint32_t>& dicts) {
  const Schema::Node& node = schema.nodes.at(position);
  if (node.kind == Kind::list && subjects.contains(path + " keys")) dicts.push_back(position);
  ++position;
  if (node.kind == Kind::record) {
    for (std::size_t i = 0; i < node.count; ++i, position = end_of(schema, position))
      find_dicts(schema, position, path + '.' + schema.nodes.at(position).field, subjects, dicts);
  } else if (node.kind >= Kind::list) {
    find_dicts(schema, position, path + "[]", subjects, dicts);
  }
}

}  // namespace

std::size_t plain_size(const Schema& schema) { return schema.nodes.empty() ? 0 : plain_size_at(schema, 0); }

bool marks_a_dict(const Fact& fact) { return fact.subject.ends_with(" keys") && fact.sense == "distinct"; }

std::vector<std::uint32_t> dicts_in(const Schema& schema, const Facts& facts) {
  std::set<std::string> subjects;
  for (const Fact& fact : facts) {
    if (marks_a_dict(fact)) subjects.insert(fact.subject);
  }
  if (schema.name.starts_with("dict[")) subjects.insert(" keys");  // Earlier formats have no facts.
  std::vector<std::uint32_t> dicts;
  if (!subjects.empty()) find_dicts(schema, 0, "", subjects, dicts);
  return dicts;
}

bool repeats_a_key(const Schema& schema, std::span<const std::uint32_t> dicts, ByteView bytes) {
  return !dicts.empty() && !Checker{.schema = schema, .rest = bytes, .dicts = dicts}.message();
}

std::optional<Extent> extent_of(const Schema& schema, ByteView message) {
  Checker checker{schema, message};
  const std::optional<std::size_t> fields = checker.message();
  if (!fields || !(can_grow(schema) ? may_be_later_fields(checker.rest) : checker.rest.empty()))
    return std::nullopt;
  return Extent{*fields, message.size() - checker.rest.size()};
}

bool conforms(const Schema& schema, ByteView bytes) {
  const std::optional<Extent> extent = extent_of(schema, bytes);
  return extent && extent->bytes == bytes.size();
}

bool may_be_of_later_version(const Schema& schema, ByteView bytes) {
  const std::optional<Extent> extent = extent_of(schema, bytes);
  return extent && extent->bytes < bytes.size();
}

}  // namespace tw::module
