#include "c/description.hpp"

#include <nlohmann/json.hpp>

#include "c/calls.hpp"

namespace tw::c {
namespace {

/// By Schema::Kind.
constexpr std::array<std::string_view, 17> kind_names{"bool",   "i8",   "i16",      "i32",   "i64",   "u8",
                                                      "u16",    "u32",  "u64",      "f32",   "f64",   "ns",
                                                      "string", "list", "optional", "array", "struct"};
static_assert(kind_names.size() == static_cast<std::size_t>(Schema::Kind::record) + 1);

}  // namespace

std::string description_text(const Description& description) {
  using Json = nlohmann::ordered_json;
  Json text{{"name", description.schema.name}, {"fields", Json::array()}, {"facts", Json::array()}};
  for (const Schema::Node& node : description.schema.nodes)
    text["fields"].push_back({node.field, kind_names.at(static_cast<std::size_t>(node.kind)), node.count});
  for (const Fact& fact : description.facts) text["facts"].push_back(Json::array({fact.subject, fact.sense}));
  return text.dump(-1, ' ', true);
}

Description parse_description(std::string_view text) try {
  const auto parsed = nlohmann::json::parse(text);
  Description description{{parsed.at("name").get<std::string>(), {}}, {}};
  for (const nlohmann::json& field : parsed.at("fields")) {
    const auto* const kind = std::ranges::find(kind_names, field.at(1).get<std::string>());
    const auto count = field.at(2).get<std::uint32_t>();
    if (kind == kind_names.end() || field.at(2) != count || !field.at(2).is_number_unsigned())
      throw BadArgument("the type has a field that this release does not know: {}", field.at(0).dump());
    description.schema.nodes.push_back(
        {static_cast<Schema::Kind>(kind - kind_names.begin()), count, field.at(0).get<std::string>()});
  }
  for (const nlohmann::json& fact : parsed.at("facts"))
    description.facts.push_back({"message", fact.at(0).get<std::string>(), fact.at(1).get<std::string>()});
  return description;
} catch (const nlohmann::json::exception& error) {
  throw BadArgument("the type is not one that `tagwarden types --c` wrote: {}", error.what());
}

}  // namespace tw::c
