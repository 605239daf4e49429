#include "config/roster.hpp"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <charconv>
#include <limits>

#include "base/error.hpp"
#include "base/ids.hpp"
#include "config/limits.hpp"
#include "config/pattern.hpp"
#include "config/suggest.hpp"

namespace tw::config {
namespace {

/// Controls, odd spaces and dashes, marks of direction, and what is not a character.
bool deceives(char32_t letter) {
  constexpr std::array<std::pair<char32_t, char32_t>, 8> ranges{{{0x80, 0xA0},
                                                                 {0xAD, 0xAD},
                                                                 {0x2000, 0x2015},
                                                                 {0x2028, 0x202F},
                                                                 {0x205F, 0x206F},
                                                                 {0x3000, 0x3000},
                                                                 {0xFDD0, 0xFDEF},
                                                                 {0xFEFF, 0xFEFF}}};
  return (letter & 0xFFFEU) == 0xFFFEU || std::ranges::any_of(ranges, [&](const auto& range) {
           return letter >= range.first && letter <= range.second;
         });
}

bool read_number(std::string_view text, std::uint64_t& number) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc{} && end == text.end();
}

}  // namespace

void check_key(std::string_view key) {
  if (key.empty()) throw Error("this row has no key");
  const std::u32string letters = boost::locale::conv::utf_to_utf<char32_t>(key.begin(), key.end());
  if (letters.size() > limits::name_length)
    throw Error("a key has at most {} characters", limits::name_length);
  for (const char32_t letter : letters) {
    if (deceives(letter) || letter < ' ') {
      throw Error("the key has the character U+{:04X}, which is invisible or looks like another",
                  static_cast<std::uint32_t>(letter));
    }
    if (letter >= 0x80 || std::isalnum(static_cast<int>(letter)) != 0 ||
        std::u32string_view{U"_-.: "}.find(letter) != std::u32string_view::npos)
      continue;
    throw Error(
        "the key \"{}\" has a {}. Keys go into patterns and MQTT topics, so they are made of letters, "
        "digits, spaces and _ - . :",
        key, static_cast<char>(letter));
  }
  const auto loose = [](char letter) { return letter == ' ' || letter == '.'; };
  if (loose(key.front()) || loose(key.back()) || key.find("..") != std::string_view::npos)
    throw Error("the key \"{}\" starts or ends with a space or a dot, or has two dots in a row", key);
}

Roster::Roster(std::string bank, std::vector<std::string> keys)
    : bank_(std::move(bank)), keys_(std::move(keys)) {
  for (std::uint32_t member = 0; member < keys_.size(); ++member) {
    members_.emplace(keys_[member], member);
    if (Numbered parts{.member = member}; split(keys_[member], parts)) numbered_.push_back(std::move(parts));
  }
  std::ranges::sort(numbered_);
}

bool Roster::split(const std::string& key, Numbered& parts) {
  parts.stem = key.substr(0, key.find_last_not_of("0123456789") + 1);
  return read_number(std::string_view{key}.substr(parts.stem.size()), parts.number);
}

std::uint32_t Roster::find(std::string_view key) const {
  const auto found = members_.find(std::string{key});
  return found == members_.end() ? none : found->second;
}

std::uint32_t Roster::at(std::string_view key) const {
  if (const std::uint32_t member = find(key); member != none) return member;
  throw Error("there is no {}[{}]: its members go by their keys{}", bank_, key, suggest(key, keys_));
}

void Roster::add_range(std::vector<std::uint32_t>& members, const std::string& range,
                       std::size_t* may_step_over) const {
  const std::size_t dots = range.find("..");
  const std::string head = boost::trim_copy(range.substr(0, dots));
  std::string tail = range.substr(dots + 2);
  std::uint64_t step = 1;
  if (const std::size_t by = tail.rfind(" by "); by != std::string::npos) {
    if (!read_number(boost::trim_copy(tail.substr(by + 4)), step)) step = 0;
    tail.resize(by);
  }
  boost::trim(tail);
  Numbered first;
  Numbered last{.number = std::numeric_limits<std::uint64_t>::max(), .member = none};
  const bool numbered = (head.empty() || split(head, first)) && (tail.empty() || split(tail, last));
  if (head.empty()) first.stem = last.stem;
  if (last.stem.empty()) last.stem = first.stem;
  if (!numbered || first.stem != last.stem || step == 0) {
    throw Error(
        "in {}[{}], expected a range of keys that differ in their closing number, such as AGV-1..AGV-9 or "
        "AGV-3.. by 4",
        bank_, range);
  }
  const std::size_t before = members.size();
  for (auto next = std::ranges::lower_bound(numbered_, first); next != numbered_.end() && *next < last;
       ++next) {
    if ((next->number - first.number) % step == 0) {
      members.push_back(next->member);
    } else if (may_step_over != nullptr && (*may_step_over)-- == 0) {
      throw Error("the ranges step over too many keys: name the members of {}, or ask for fewer at once",
                  bank_);
    }
  }
  if (members.size() == before)
    throw Error("{}[{}] names no member: they go by their keys{}", bank_, range, suggest(head, keys_));
}

std::vector<std::uint32_t> Roster::select(std::string_view list, std::size_t* may_step_over) const {
  std::vector<std::uint32_t> members;
  for (const std::string& item : items_of(list)) {
    if (item.find("..") == std::string::npos) {
      members.push_back(at(item));
    } else {
      add_range(members, item, may_step_over);
    }
    if (members.size() > limits::mentions)
      throw Error("the pattern for {} names more than the limit of {} federates", bank_, limits::mentions);
  }
  return members;
}

}  // namespace tw::config
