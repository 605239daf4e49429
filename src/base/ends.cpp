#include "base/ends.hpp"

#include <algorithm>
#include <limits>
#include <map>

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

bool starts_a_word(std::string_view name, std::size_t place) {
  return name[place - 1] == '_' || (is_capital(name[place]) && !is_capital(name[place - 1]));
}

constexpr std::size_t same_but_for_style = 1;
constexpr std::size_t unrelated = std::numeric_limits<std::size_t>::max();

/// Zero for the same spelling. It grows with the words that one name has in front of the other.
std::size_t distance(std::string_view one, std::string_view other) {
  if (one == other) return 0;
  std::string letters = folded(one);
  std::string fewer = folded(other);
  if (letters == fewer) return same_but_for_style;
  if (letters.size() < fewer.size()) {
    std::swap(one, other);
    std::swap(letters, fewer);
  }
  if (!letters.ends_with(fewer)) return unrelated;
  for (std::size_t place = 1; place < one.size(); ++place) {
    if (starts_a_word(one, place) && folded(one.substr(place)) == fewer)
      return same_but_for_style + letters.size() - fewer.size();
  }
  return unrelated;
}

/// A name that the other end spells differently, or not at all, for the same number.
struct Loose {
  std::string_view number;
  std::string_view name;
  std::size_t distance = unrelated;
};

std::vector<Loose> loose_in(const Names& names, const Names& others) {
  std::vector<Loose> loose;
  for (const auto& [number, name] : names) {
    const auto other = others.find(number);
    const std::size_t apart = other == others.end() ? unrelated : distance(name, other->second);
    if (apart > 0) loose.push_back({number, name, apart});
  }
  return loose;
}

std::optional<Disagreement> compare_names(const std::string& path, const Names& ones, const Names& others) {
  const std::vector<Loose> loose = loose_in(ones, others);
  for (const Loose& one : loose) {
    if (one.distance == unrelated && others.contains(one.number)) {
      return Disagreement{(path + " value ").append(one.number), std::string{one.name},
                          std::string{others.at(one.number)}};
    }
  }
  // `ready` may pass for `NOT_READY`, but not if the other end has a `READY` too.
  for (const Loose& other : loose_in(others, ones)) {
    for (const Loose& one : loose) {
      const std::size_t by_number = std::min(one.distance, other.distance);
      if (distance(one.name, other.name) < (by_number == unrelated ? same_but_for_style + 1 : by_number)) {
        return Disagreement{(path + " name ").append(one.name), std::string{one.number},
                            std::string{other.number}};
      }
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<Disagreement> disagreement(std::span<const Fact> one, std::span<const Fact> other) {
  const auto others = fields_in(other);
  for (const auto& [path, field] : fields_in(one)) {
    const auto found = others.find(path);
    if (found == others.end()) continue;
    const std::string_view unit = found->second.unit;
    if (!field.unit.empty() && !unit.empty() && field.unit != unit)
      return Disagreement{std::string{path} + " unit", std::string{field.unit}, std::string{unit}};
    if (auto names = compare_names(std::string{path}, field.names, found->second.names)) return names;
  }
  return std::nullopt;
}

}  // namespace tw
