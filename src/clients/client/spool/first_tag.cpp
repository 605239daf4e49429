#include "client/spool/first_tag.hpp"

#include "module/conform.hpp"

namespace tw::client {
namespace {

std::size_t children_of(const Schema::Node& node) {
  using enum Schema::Kind;
  if (node.kind == record) return node.count;
  return node.kind == list || node.kind == optional || node.kind == array ? 1 : 0;
}

}  // namespace

bool has_first_tag(const Schema& schema) {
  const std::vector<Schema::Node>& nodes = schema.nodes;
  if (nodes.size() < 3 || nodes.front().kind != Schema::Kind::record) return false;
  std::size_t at = 1;
  for (std::size_t left = nodes.front().count - 1; left > 0 && at < nodes.size(); ++at)
    left = left - 1 + children_of(nodes[at]);
  return at == nodes.size() - 2 && nodes[at].field == "first_tag" &&
         nodes[at].kind == Schema::Kind::optional && nodes.back().kind == Schema::Kind::duration;
}

void set_first_tag(const Schema& schema, Bytes& value, Time first) {
  Bytes filled{value.begin(), value.end() - 1};
  encode(filled, std::optional{first});
  // It conforms just if the last byte was an empty optional.
  if (module::conforms(schema, filled)) value = std::move(filled);
}

}  // namespace tw::client
