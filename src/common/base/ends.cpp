#include "base/ends.hpp"

#include <algorithm>
#include <array>
#include <limits>
#include <map>
#include <set>

namespace tw {
namespace {

using Names = std::map<std::string_view, std::string_view>;  // An enum's, by number.

struct Field {
  std::string_view unit;
  Names names;
};

/// By path.
std::map<std::string_view, Field> fields_in(std::span<const Fact> facts) {
  std::map<std::string_view, Field> fields;
  for (const Fact& fact : facts) {
    const std::string_view path = std::string_view{fact.subject}.substr(0, fact.subject.find(' '));
    std::string_view topic = std::string_view{fact.subject}.substr(path.size());
    const auto is_about = [&](std::string_view start) {
      if (!topic.starts_with(start)) return false;
      topic.remove_prefix(start.size());
      return true;
    };
    if (is_about(" unit")) {
      fields[path].unit = fact.sense;
    } else if (is_about(" value ")) {
      fields[path].names.try_emplace(topic, fact.sense);
    } else if (is_about(" spelling ")) {  // Python's other names are in lower case.
      fields[path].names[fact.sense] = topic;
    }
  }
  return fields;
}

bool is_capital(char letter) { return letter >= 'A' && letter <= 'Z'; }

std::string folded(std::string_view name) {
  std::string letters;
  for (const char letter : name) {
    if (letter != '_') letters += is_capital(letter) ? static_cast<char>(letter - 'A' + 'a') : letter;
  }
  return letters;
}

bool is_digit(char letter) { return letter >= '0' && letter <= '9'; }

bool starts_a_word(std::string_view name, std::size_t place) {
  const char last = name[place - 1];
  return last == '_' || (is_capital(name[place]) && !is_capital(last)) ||
         (is_digit(name[place]) && !is_digit(last));
}

using Prefixes = std::set<std::string>;  // Folded.

/// Each run of words that a name starts with, short of one that turns the rest into its opposite.
Prefixes fronts_of(std::string_view name) {
  constexpr std::array<std::string_view, 6> denials{"not", "no", "non", "un", "dont", "never"};
  Prefixes fronts;
  for (std::size_t word = 0, place = 1; place < name.size(); ++place) {
    if (!starts_a_word(name, place)) continue;
    if (std::ranges::count(denials, folded(name.substr(word, place - word))) > 0) break;
    fronts.insert(folded(name.substr(0, place)));
    word = place;
  }
  return fronts;
}

/// Words that only some names have tell values apart. But a C enum may end in a count, such as `NUM_PATHS`,
/// so it is enough that most have them, and all whose numbers the other end knows.
Prefixes prefixes_of(const Names& names, const Names& others) {
  std::map<std::string, std::pair<std::size_t, std::size_t>> bearers;  // Among all, and among the shared.
  std::size_t shared = 0;
  for (const auto& [number, name] : names) {
    shared += others.count(number);
    for (const std::string& front : fronts_of(name)) {
      ++bearers[front].first;
      bearers[front].second += others.count(number);
    }
  }
  Prefixes prefixes;
  for (const auto& [front, count] : bearers) {
    if (2 * count.first > names.size() && count.second == shared) prefixes.insert(front);
  }
  return prefixes;
}

struct Name {
  std::string_view spelling;
  std::string letters;
  Prefixes prefixes;  // What it may be read without, which includes nothing.
};
using Enum = std::map<std::string_view, Name>;  // By number.

Enum read_names(const Names& names, const Prefixes& prefixes) {
  Enum read;
  for (const auto& [number, spelling] : names) {
    Name& name = read[number] = {spelling, folded(spelling), {""}};
    std::ranges::set_intersection(fronts_of(spelling), prefixes,
                                  std::inserter(name.prefixes, name.prefixes.end()));
  }
  return read;
}

constexpr std::size_t same_but_for_style = 1;
constexpr std::size_t unrelated = std::numeric_limits<std::size_t>::max();

/// Zero for the same spelling. It grows with the prefixes that must be left out.
std::size_t distance(const Name& one, const Name& other) {
  if (one.spelling == other.spelling) return 0;
  std::size_t least = unrelated;
  for (const std::string& first : one.prefixes) {
    for (const std::string& second : other.prefixes) {
      if (!first.empty() && !second.empty()) continue;  // `OPEN_DOOR` is not `SHUT_DOOR`, nor `kV` `mV`.
      if (one.letters.compare(first.size(), std::string::npos, other.letters, second.size()) == 0)
        least = std::min(least, same_but_for_style + first.size() + second.size());
    }
  }
  return least;
}

/// A name that the other end spells differently, or not at all, for the same number.
struct Loose {
  std::string_view number;
  Name name;
  std::size_t distance = unrelated;
};

std::vector<Loose> loose_in(const Enum& names, const Enum& others) {
  std::vector<Loose> loose;
  for (const auto& [number, name] : names) {
    const auto other = others.find(number);
    const std::size_t apart = other == others.end() ? unrelated : distance(name, other->second);
    if (apart > 0) loose.push_back({number, name, apart});
  }
  return loose;
}

/// The `others` are a part of the `whole`.
std::optional<Disagreement> compare_names(const std::string& path, const Enum& ones, const Enum& others,
                                          const Enum& whole) {
  for (const Loose& one : loose_in(ones, others)) {
    if (one.distance == unrelated && others.contains(one.number)) {
      return Disagreement{(path + " value ").append(one.number), std::string{one.name.spelling},
                          std::string{others.at(one.number).spelling}};
    }
  }
  // `mW` may pass for `MW`, but not if the other end has an `mW` too.
  const std::vector<Loose> loose = loose_in(ones, whole);
  for (const Loose& other : loose_in(others, ones)) {
    for (const Loose& one : loose) {
      if (distance(one.name, other.name) < std::min(one.distance, other.distance)) {
        return Disagreement{(path + " name ").append(one.name.spelling), std::string{one.number},
                            std::string{other.number}};
      }
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<Disagreement> disagreement(std::span<const Fact> one, std::span<const Fact> other) {
  return disagreement(one, other, other);
}

std::optional<Disagreement> disagreement(std::span<const Fact> one, std::span<const Fact> other,
                                         std::span<const Fact> part) {
  auto wholes = fields_in(other);
  const auto others = fields_in(part);
  for (const auto& [path, field] : fields_in(one)) {
    const auto found = others.find(path);
    if (found == others.end()) continue;
    const std::string_view unit = found->second.unit;
    if (!field.unit.empty() && !unit.empty() && field.unit != unit)
      return Disagreement{std::string{path} + " unit", std::string{field.unit}, std::string{unit}};
    const Names& whole = wholes[path].names;
    const Prefixes prefixes = prefixes_of(whole, field.names);
    if (auto names =
            compare_names(std::string{path}, read_names(field.names, prefixes_of(field.names, whole)),
                          read_names(found->second.names, prefixes), read_names(whole, prefixes)))
      return names;
  }
  return std::nullopt;
}

}  // namespace tw
