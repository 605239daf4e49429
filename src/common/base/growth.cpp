#include "base/growth.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>

namespace tw {
namespace {

constexpr std::string_view field_topic = " field ";

/// By Schema::Kind. A record has braces instead.
constexpr std::array<std::string_view, 16> kind_words{
    "bool", "i8",  "i16", "i32",      "i64",    "u8",       "u16",       "u32",
    "u64",  "f32", "f64", "duration", "string", "list of ", "optional ", "array of "};
constexpr std::string_view json_word = "json";

std::string field_text(const Schema& schema, std::size_t position);

std::string type_text(const Schema& schema, std::size_t position) {
  using enum Schema::Kind;
  const Schema::Node& node = schema.nodes.at(position++);
  if (node.kind == string && node.count != 0) return std::string{json_word};
  if (node.kind != record) {
    return fmt::format("{}{}{}", kind_words.at(static_cast<std::size_t>(node.kind)),
                       node.kind == array ? fmt::format("{} ", node.count) : "",
                       node.kind >= list ? type_text(schema, position) : "");
  }
  std::string fields;
  for (std::size_t each = 0; each < node.count; ++each, position = end_of(schema, position))
    fields += (each == 0 ? "" : ", ") + field_text(schema, position);
  return "{" + fields + "}";
}

std::string field_text(const Schema& schema, std::size_t position) {
  return schema.nodes.at(position).field + ": " + type_text(schema, position);
}

/// Turns that text back into nodes. Each call returns false if it is malformed.
struct FieldParser {
  std::string_view rest;
  std::vector<Schema::Node> nodes{};

  bool skip(std::string_view word) {
    if (!rest.starts_with(word)) return false;
    rest.remove_prefix(word.size());
    return true;
  }

  bool count(std::uint32_t& number) {
    const auto [end, error] = std::from_chars(rest.data(), rest.data() + rest.size(), number);
    rest.remove_prefix(end - rest.data());
    return error == std::errc{} && skip(" ");
  }

  bool field(int levels) {
    const std::string_view name = rest.substr(0, rest.find(':'));
    return skip(name) && skip(": ") && type(name, levels);
  }

  bool type(std::string_view name, int levels) {
    using enum Schema::Kind;
    const std::size_t own = nodes.size();
    nodes.push_back({record, 0, std::string{name}});
    if (levels == 0) return false;
    if (skip("{")) {
      for (; !skip("}"); ++nodes[own].count) {
        if ((nodes[own].count > 0 && !skip(", ")) || !field(levels - 1)) return false;
      }
      return true;
    }
    if (skip(json_word)) {
      nodes[own] = {string, 1, std::string{name}};
      return true;
    }
    const auto* word = std::ranges::find_if(kind_words, [this](std::string_view each) { return skip(each); });
    if (word == kind_words.end()) return false;
    const Schema::Kind kind = nodes[own].kind = static_cast<Schema::Kind>(word - kind_words.begin());
    return (kind != array || count(nodes[own].count)) && (kind < list || type({}, levels - 1));
  }
};

std::string subject_of_place(std::uint32_t place) { return fmt::format("{}{}", field_topic, place); }

}  // namespace

Schema shortest_version(Schema schema) {
  if (!can_grow(schema)) return schema;
  std::uint32_t fields = 0;
  std::size_t end = 1;
  for (std::size_t each = 1, at = 1; each <= schema.nodes.front().count; ++each, at = end_of(schema, at)) {
    if (schema.nodes.at(at).kind == Schema::Kind::optional) continue;
    fields = each;
    end = end_of(schema, at);
  }
  schema.nodes.front().count = fields;
  schema.nodes.resize(end);
  return schema;
}

bool are_versions(const Schema& one, const Schema& other) {
  if (one.nodes == other.nodes) return true;
  if (!can_grow(one) || !can_grow(other)) return false;
  const auto [first, second] =
      std::mismatch(one.nodes.begin() + 1, one.nodes.end(), other.nodes.begin() + 1, other.nodes.end());
  return (first == one.nodes.end() || second == other.nodes.end()) &&
         shortest_version(one).nodes == shortest_version(other).nodes;
}

abi::TypeInfo with_versions_of(const abi::TypeInfo& before, abi::TypeInfo after) {
  for (const auto side : {&abi::TypeInfo::inputs, &abi::TypeInfo::outputs, &abi::TypeInfo::actions}) {
    for (std::size_t port = 0; port < std::min((before.*side).size(), (after.*side).size()); ++port) {
      const Schema& earlier = (before.*side)[port].schema;
      if (Schema& schema = (after.*side)[port].schema; are_versions(earlier, schema))
        schema.nodes = earlier.nodes;
    }
  }
  return after;
}

bool is_of_a_field(const Fact& fact) { return fact.subject.starts_with(field_topic); }

Facts field_facts(const Schema& schema, const std::string& port) {
  Facts facts;
  if (!can_grow(schema)) return facts;
  const Schema shortest = shortest_version(schema);
  std::uint32_t place = shortest.nodes.front().count;
  for (std::size_t at = shortest.nodes.size(); at < schema.nodes.size(); at = end_of(schema, at))
    facts.push_back({port, subject_of_place(++place), field_text(schema, at)});
  std::ranges::sort(facts);
  return facts;
}

Facts with_field_facts(const Facts& facts, const abi::TypeInfo& type) {
  Facts fields;
  for (const auto* ports : {&type.inputs, &type.outputs, &type.actions}) {
    for (const abi::PortInfo& port : *ports)
      std::ranges::move(field_facts(port.schema, port.name), std::back_inserter(fields));
  }
  std::ranges::sort(fields);
  return with_other_subjects(facts, fields);
}

std::vector<TypeFacts> claimed_fields(std::span<const TypeFacts> claims) {
  std::vector<TypeFacts> all;
  for (const auto& [type, facts] : claims) {
    Facts fields;
    std::ranges::copy_if(facts, std::back_inserter(fields), is_of_a_field);
    if (!fields.empty()) all.push_back({type, std::move(fields)});
  }
  return all;
}

std::vector<TypeFacts> fields_of(std::span<const abi::TypeInfo> types, std::vector<TypeFacts> claims) {
  std::erase_if(claims, [&](const TypeFacts& claim) {
    return std::ranges::count(types, claim.type, &abi::TypeInfo::name) == 0;
  });
  return claims;
}

Schema longest_version(Schema schema, std::span<const Fact> facts) {
  constexpr int most_levels = 1000;
  while (can_grow(schema)) {
    const auto next =
        std::ranges::find(facts, subject_of_place(schema.nodes.front().count + 1), &Fact::subject);
    if (next == facts.end()) break;
    FieldParser parser{next->sense};
    if (!parser.field(most_levels) || !parser.rest.empty() ||
        parser.nodes.front().kind != Schema::Kind::optional)
      break;
    std::ranges::move(parser.nodes, std::back_inserter(schema.nodes));
    ++schema.nodes.front().count;
  }
  return schema;
}

}  // namespace tw
