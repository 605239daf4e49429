#include "module/state_json.hpp"

#include <ranges>

#include "base/error.hpp"
#include "tagwarden/codec.hpp"

namespace tw::module {

StateJson::StateJson(std::span<const Fact> of_state) {
  for (const Fact& each : of_state) facts_[each.subject] = each.sense;
}

nlohmann::json StateJson::operator()(ByteView saved) const {
  return facts_.empty() ? nlohmann::json() : read({}, {}, saved);
}

std::string_view StateJson::fact(const std::string& subject) const {
  const auto found = facts_.find(subject);
  return found == facts_.end() ? std::string_view{} : found->second;
}

nlohmann::json StateJson::read(const std::string& path, std::vector<std::string> enclosing,
                               ByteView& in) const {
  const std::string_view shape = fact(path);
  const auto number_in_shape = [&] {
    return std::stoul(std::string{shape.substr(shape.find_first_of("0123456789"))});
  };
  if (shape.starts_with('{')) {
    enclosing.push_back(path);
    nlohmann::json record = nlohmann::json::object();
    for (const auto name : std::views::split(shape.substr(1, shape.size() - 2), std::string_view{", "})) {
      const std::string field{name.begin(), name.end()};
      record[field] = read(fmt::format("{}.{}", path, field), enclosing, in);
    }
    return record;
  }
  if (shape.starts_with("the struct ")) {
    const std::string outer = enclosing.at(enclosing.size() - number_in_shape());
    enclosing.resize(enclosing.size() - number_in_shape());
    return read(outer, std::move(enclosing), in);
  }
  if (shape == "a list" || shape.starts_with("an array of ")) {
    const std::size_t count =
        shape == "a list" ? from_bytes<std::uint32_t>(take(in, sizeof(std::uint32_t))) : number_in_shape();
    nlohmann::json items = nlohmann::json::array();
    while (items.size() < count) items.push_back(read(path + "[]", enclosing, in));
    return items;
  }
  if (shape == "an optional")
    return take(in, 1)[0] == 0 ? nlohmann::json() : read(path + "[]", std::move(enclosing), in);
  if (shape == "a variant") {
    const std::string position = std::to_string(take(in, 1)[0]);
    const std::string held = fmt::format("{}<{}>", path, position);
    const std::string name{fact(held + " type")};
    return nlohmann::json::object({{name.empty() ? position : name, read(held, std::move(enclosing), in)}});
  }
  return read_plain(path, in);
}

nlohmann::json StateJson::read_plain(const std::string& path, ByteView& in) const {
  using enum Schema::Kind;
  static const std::map<std::string_view, Schema::Kind> kinds{
      {"bool", boolean}, {"string", string}, {"i8", i8},   {"i16", i16}, {"i32", i32}, {"i64", i64},
      {"u8", u8},        {"u16", u16},       {"u32", u32}, {"u64", u64}, {"f32", f32}, {"f64", f64}};
  const auto kind = kinds.find(fact(path));
  constexpr std::size_t widest_bytes = 16;  // JSON has no such numbers.
  if (kind == kinds.end()) return copy_of(take(in, widest_bytes));
  const bool is_duration = kind->second == i64 && fact(path + " unit") == "1/1000000000 s";
  nlohmann::json value = take_json(is_duration ? duration : kind->second, in);
  if (!value.is_number_integer()) return value;
  const std::string_view name = fact(fmt::format("{} value {}", path, value.get<std::int64_t>()));
  return name.empty() ? value : nlohmann::json(name);
}

}  // namespace tw::module
