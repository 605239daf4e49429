#pragma once

// A message's struct may gain optional fields at its end. Each such field is a Fact of its port, with its
// place, name and type, so that the table of names can keep a place from ever meaning anything else.

#include "base/facts.hpp"

namespace tw {

/// The position just past the node at `position` and all its descendants.
inline std::size_t end_of(const Schema& schema, std::size_t position) {
  for (std::size_t open = 1; open > 0; --open) {
    const Schema::Node& node = schema.nodes.at(position++);
    if (node.kind == Schema::Kind::record) {
      open += node.count;
    } else if (node.kind >= Schema::Kind::list) {
      ++open;
    }
  }
  return position;
}

inline bool can_grow(const Schema& schema) {
  return !schema.nodes.empty() && schema.nodes.front().kind == Schema::Kind::record;
}

/// Whether the two have the same fields, but for optional ones that one of them has at its end.
bool are_versions(const Schema& one, const Schema& other);

/// Whether two versions of one type differ in that `one` has more fields.
inline bool is_longer(const Schema& one, const Schema& other) {
  return one.nodes.size() > other.nodes.size();
}

/// Without the optional fields at its end. Every version has the others.
Schema shortest_version(Schema schema);

/// Each port whose messages are only another version gets those of `before`.
abi::TypeInfo with_versions_of(const abi::TypeInfo& before, abi::TypeInfo after);

bool is_of_a_field(const Fact& fact);

/// One for each optional field at the schema's end, such as " field 3" and "wind: optional f32". Sorted.
Facts field_facts(const Schema& schema, const std::string& port);

/// `facts`, and those of the fields of all the type's ports and actions. Sorted.
Facts with_field_facts(const Facts& facts, const abi::TypeInfo& type);

/// Only the facts of fields, for the types that have any.
std::vector<TypeFacts> claimed_fields(std::span<const TypeFacts> claims);

/// Those claims that are of any of the types.
std::vector<TypeFacts> fields_of(std::span<const abi::TypeInfo> types, std::vector<TypeFacts> claims);

/// With each further field that the facts of its port tell of. They need not be sorted.
Schema longest_version(Schema schema, std::span<const Fact> facts);

}  // namespace tw
