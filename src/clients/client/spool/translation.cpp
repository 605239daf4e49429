#include "client/spool/translation.hpp"

#include <algorithm>
#include <charconv>
#include <numeric>

#include "base/ends.hpp"
#include "base/facts.hpp"
#include "module/shape.hpp"
#include "tagwarden/codec.hpp"

namespace tw::client {
namespace {

template <class Number>
std::optional<Number> leading_number(std::string_view text) {
  Number number{};
  if (std::from_chars(text.data(), text.data() + text.size(), number).ec != std::errc{}) return std::nullopt;
  return number;
}

/// How many of the unit `to` make one of `from`, as a fraction. Units read "1/1000 s". It is over 0 if no
/// fraction can hold it.
std::pair<std::int64_t, std::int64_t> ratio_of_units(std::string_view from, std::string_view to) {
  const auto above = [](std::string_view unit) { return leading_number<std::int64_t>(unit).value_or(0); };
  const auto below = [&](std::string_view unit) { return above(unit.substr(unit.find('/') + 1)); };
  std::int64_t times = 0;
  std::int64_t over = 0;
  if (__builtin_mul_overflow(above(from), below(to), &times) ||
      __builtin_mul_overflow(below(from), above(to), &over) || times <= 0 || over <= 0)
    return {1, 0};
  return {times / std::gcd(times, over), over / std::gcd(times, over)};
}

std::set<std::string> named_numbers(const Facts& facts, std::string_view path) {
  std::set<std::string> numbers;
  for (const Fact& fact : facts) {
    if (const Subject subject{fact.subject}; subject.path == path && subject.topic == "value")
      numbers.emplace(subject.item);
  }
  return numbers;
}

template <class Value>
Value pass_on(ByteView& in, Bytes& out) {
  Value value{};
  decode(in, value);
  encode(out, value);
  return value;
}

}  // namespace

Translation::Translation(const Schema& schema, const spooled::Meaning& meaning, const Facts& of_port)
    : schema_(schema) {
  std::set<std::string_view> declared;
  for (const Fact& fact : meaning.declared) declared.insert(Subject{fact.subject}.path);
  if (meaning.presumed != of_port) compare(meaning.presumed, of_port, false);
  std::erase_if(fields_, [&](const auto& field) { return declared.contains(field.first); });
  compare(meaning.declared, of_port, true);
}

void Translation::compare(const Facts& before, const Facts& now, bool is_declared) {
  const auto note = [&](const Disagreement& found) {
    const Subject subject{found.subject};
    Field& field = fields_[std::string{subject.path}];
    field.is_declared = is_declared;
    field.named = named_numbers(before, subject.path);
    field.has_grown = !std::ranges::includes(field.named, named_numbers(now, subject.path));
    if (subject.topic == "unit") std::tie(field.times, field.over) = ratio_of_units(found.one, found.other);
    if (subject.topic == "name") field.renumbered.emplace(found.one, found.other);
    if (subject.topic == "value") field.renamed.emplace(subject.item);
  };
  for (const std::span<const Fact> end : by_port(now)) {
    if (std::ranges::equal(end, about(before, end.front().port))) continue;
    for (const std::span<const Fact> old : by_port(before))
      std::ranges::for_each(disagreements(old, end), note);
  }
}

template <class Number>
std::optional<Number> Translation::Field::translate(Number number) const {
  if (over == 0) return std::nullopt;
  if constexpr (std::is_floating_point_v<Number>) {
    return static_cast<Number>(static_cast<long double>(number) * times / over);
  } else {
    const std::string text = std::to_string(number);
    if (const auto found = renumbered.find(text); found != renumbered.end())
      return leading_number<Number>(found->second);
    const bool is_taken =
        std::ranges::any_of(renumbered, [&](const auto& move) { return move.second == text; });
    const bool may_be_flags = !renumbered.empty() && number != 0 && !named.contains(text);
    // Its enumerator may then be one of the new numbers, under another name.
    const bool may_have_moved = has_grown && renamed.contains(text);
    Number scaled{};
    __extension__ const __int128 wide = +number;
    if (is_taken || may_be_flags || may_have_moved || wide % over != 0 ||
        __builtin_mul_overflow(wide / over, times, &scaled))
      return std::nullopt;
    return scaled;
  }
}

bool Translation::copy(std::size_t position, const std::string& path, ByteView& in, Bytes& out) const {
  using enum Schema::Kind;
  const Schema::Node& node = schema_.nodes.at(position++);
  bool is_sound = true;
  const auto copy_items = [&](std::size_t count) {
    for (; count > 0 && is_sound; --count) is_sound = copy(position, path + "[]", in, out);
  };
  if (node.kind == boolean) pass_on<bool>(in, out);
  if (node.kind == string) pass_on<std::string>(in, out);
  if (node.kind == optional) copy_items(pass_on<std::uint8_t>(in, out));
  if (node.kind == list) copy_items(pass_on<std::uint32_t>(in, out));
  if (node.kind == array) copy_items(node.count);
  if (node.kind == record) {
    for (std::size_t left = node.count; left > 0 && is_sound && !(path.empty() && in.empty());
         --left, position = module::end_of(schema_, position))
      is_sound = copy(position, path + '.' + schema_.nodes.at(position).field, in, out);
  }
  module::with_number(node.kind == duration ? i64 : node.kind, [&](auto number) {
    decode(in, number);
    if (const auto field = fields_.find(path); field != fields_.end()) {
      const auto translated = field->second.translate(number);
      is_sound = translated && (field->second.is_declared || translated == number);
      number = translated.value_or(number);
    }
    encode(out, number);
  });
  return is_sound;
}

std::optional<Bytes> Translation::of(ByteView payload) const {
  if (fields_.empty()) return Bytes{payload.begin(), payload.end()};
  Bytes translated;
  return copy(0, "", payload, translated) ? std::optional{std::move(translated)} : std::nullopt;
}

}  // namespace tw::client
