#include "client/spool/first_tag.hpp"

#include "base/growth.hpp"
#include "module/conform.hpp"
#include "tagwarden/codec.hpp"

namespace tw::client {
namespace {

/// The version that ends just before `first_tag`.
std::optional<Schema> before_first_tag(const Schema& schema) {
  if (!can_grow(schema)) return std::nullopt;
  Schema before = shortest_version(schema);
  for (std::size_t at = before.nodes.size(); at < schema.nodes.size(); ++before.nodes.front().count) {
    if (schema.nodes[at].field == "first_tag" && schema.nodes.at(at + 1).kind == Schema::Kind::duration)
      return before;
    for (const std::size_t end = end_of(schema, at); at < end; ++at) before.nodes.push_back(schema.nodes[at]);
  }
  return std::nullopt;
}

}  // namespace

bool has_first_tag(const Schema& schema) { return before_first_tag(schema).has_value(); }

void set_first_tag(const Schema& schema, Bytes& value, Time first) {
  const Schema before = before_first_tag(schema).value();
  const module::Extent front = module::extent_of(before, value).value();
  ByteView rest = ByteView{value}.subspan(front.bytes);
  if (!rest.empty() && take(rest, 1)[0] == 1) return;
  Bytes filled = copy_of(ByteView{value}.first(front.bytes));
  filled.resize(filled.size() + before.nodes.front().count - front.fields, 0);
  encode(filled, std::optional{first});
  append(filled, rest);
  value = std::move(filled);
}

}  // namespace tw::client
