#include "base/ends.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <set>

#include "base/facts.hpp"

namespace tw {
namespace {

bool is_capital(char letter) { return letter >= 'A' && letter <= 'Z'; }
bool is_capital_or_digit(char letter) { return is_capital(letter) || (letter >= '0' && letter <= '9'); }

std::string folded(std::string_view name) {
  std::string letters;
  for (const char letter : name) {
    if (letter != '_') letters += is_capital(letter) ? static_cast<char>(letter - 'A' + 'a') : letter;
  }
  return letters;
}

/// C++ that was built before 0.4.0 tells of no such enumerator.
bool is_large(std::string_view number) {
  std::int64_t value = std::numeric_limits<std::int64_t>::max();
  std::from_chars(number.begin(), number.end(), value);
  return value < -16 || value > 255;
}

struct Enumerator {
  std::string_view spelling;
  std::string_view number;
  bool is_mask = false;  // Of several bits of a Python Flag. It may grow with the flag.
  std::string letters = folded(spelling);
  bool needs_spelling = false;  // Another number of its enum has the same letters.

  [[nodiscard]] bool is_named_as(const Enumerator& other) const {
    return needs_spelling || other.needs_spelling ? spelling == other.spelling : letters == other.letters;
  }
};

struct Field {
  std::string_view unit;
  std::string_view enum_name;
  std::vector<Enumerator> names;  // A number's own name comes before its aliases.
  bool is_enum = false;
  bool is_python = false;

  [[nodiscard]] const Enumerator* find(std::string_view number) const {
    const auto found = std::ranges::find(names, number, &Enumerator::number);
    return found == names.end() ? nullptr : &*found;
  }

  /// One with the same number, if there is any.
  [[nodiscard]] const Enumerator* find_namesake(const Enumerator& name) const {
    const Enumerator* found = nullptr;
    for (const Enumerator& own : names) {
      if (own.is_named_as(name) && (found == nullptr || own.number == name.number)) found = &own;
    }
    return found;
  }

  [[nodiscard]] bool shares_a_name(const Field& other, std::string_view number) const {
    return std::ranges::any_of(names, [&](const Enumerator& name) {
      const Enumerator* namesake = name.number == number ? other.find_namesake(name) : nullptr;
      return namesake != nullptr && namesake->number == number;
    });
  }

  [[nodiscard]] bool may_hide(std::string_view number) const {
    return is_enum && !is_python && is_large(number);
  }
};
using Fields = std::map<std::string_view, Field>;  // By path.

/// Its `k` may mean a thousand.
bool may_be_kilo(std::string_view name) {
  constexpr std::array<std::string_view, 14> units{"V",  "W",  "Wh", "VA", "VAh", "VAr", "Ah",
                                                   "Hz", "Pa", "N",  "Nm", "J",   "Ohm", "Bd"};
  return std::ranges::count(units, name.substr(1)) > 0;
}

void add_names_without_k(std::vector<Enumerator>& names) {
  const auto has_k = [](std::string_view name) {
    return name.size() > 1 && name[0] == 'k' && is_capital_or_digit(name[1]) && !may_be_kilo(name);
  };
  // A sentinel such as FORCE_32_BITS often has a style of its own.
  const auto fits = [&](const Enumerator& name) { return has_k(name.spelling) || is_large(name.number); };
  if (!std::ranges::all_of(names, fits)) return;
  for (const Enumerator& name : std::vector{names}) {
    if (has_k(name.spelling)) names.push_back({name.spelling.substr(1), name.number});
  }
}

Fields fields_in(std::span<const Fact> facts) {
  Fields fields;
  const auto read = [&](std::string_view topic, const auto& take) {
    for (const Fact& fact : facts) {
      if (const Subject subject{fact.subject}; subject.topic == topic)
        take(fields[subject.path], subject.item, std::string_view{fact.sense});
    }
  };
  read("unit", [](Field& field, auto, auto unit) { field.unit = unit; });
  read("called", [](Field& field, auto, auto name) { field.enum_name = name; });
  read("enum", [](Field& field, auto, auto) { field.is_enum = true; });
  read("spelling", [](Field& field, auto name, auto number) {
    field.is_python = true;
    field.names.push_back({name, number});
  });
  read("value", [](Field& field, auto number, auto name) {
    field.is_enum = true;
    if (field.find(number) == nullptr) field.names.push_back({name, number});  // Python's is in lower case.
  });
  for (auto& [path, field] : fields) add_names_without_k(field.names);
  read("mask", [](Field& field, auto item, auto name) {
    field.names.push_back({name, Subject::take_word(item), true});
  });
  read("alias", [](Field& field, auto name, auto number) { field.names.push_back({name, number}); });
  for (auto& [path, field] : fields) {
    for (Enumerator& name : field.names) {
      name.needs_spelling = std::ranges::any_of(field.names, [&](const Enumerator& other) {
        return other.letters == name.letters && other.number != name.number &&
               other.spelling != name.spelling;
      });
    }
  }
  return fields;
}

/// Empty unless `name` starts with those words, in any style.
std::string_view without_words(std::string_view name, std::string_view words) {
  const std::string letters = folded(words);
  for (std::size_t place = 1; place < name.size(); ++place) {
    const char last = name[place - 1];
    const bool starts_a_word = last == '_' || (is_capital_or_digit(name[place]) && !is_capital(last));
    if (starts_a_word && folded(name.substr(0, place)) == letters) return name.substr(place);
  }
  return {};
}

/// The numbers that both know, and share no name for.
std::vector<std::string_view> disputed_numbers(const Field& one, const Field& other) {
  std::vector<std::string_view> numbers;
  for (const Enumerator& name : one.names) {
    if (one.find(name.number) == &name && other.find(name.number) != nullptr &&
        !one.shares_a_name(other, name.number))
      numbers.push_back(name.number);
  }
  std::ranges::sort(numbers, {}, [](std::string_view number) { return std::pair{number.size(), number}; });
  return numbers;
}

/// Each name that has another number at the other end, with its namesake there.
std::set<std::pair<const Enumerator*, const Enumerator*>> disputed_names(const Field& one,
                                                                         const Field& other) {
  const auto elsewhere = [](const Enumerator& name, const Field& field) {
    const Enumerator* found = field.find_namesake(name);
    return found == nullptr || found->number == name.number || name.is_mask || found->is_mask ? nullptr
                                                                                              : found;
  };
  std::set<std::pair<const Enumerator*, const Enumerator*>> pairs;
  for (const Enumerator& name : one.names) {
    if (const Enumerator* namesake = elsewhere(name, other)) pairs.emplace(&name, namesake);
  }
  for (const Enumerator& name : other.names) {
    if (const Enumerator* namesake = elsewhere(name, one)) pairs.emplace(namesake, &name);
  }
  return pairs;
}

/// Empty unless aliases at that end would settle it all.
std::string aliases_for(const NamedEnd& end, const NamedEnd& other) {
  Fields others = fields_in(other.facts);
  std::vector<std::string> enums;
  std::size_t settled = 0;
  for (const auto& [path, field] : fields_in(end.facts)) {
    if (!field.is_python) continue;  // A compiler tells only the first name of a number.
    std::vector<std::string> aliases;
    for (const std::string_view number : disputed_numbers(field, others[path]))
      aliases.push_back(fmt::format("`{} = {}`", others[path].find(number)->spelling, number));
    settled += aliases.size();
    if (!aliases.empty())
      enums.push_back(fmt::format("{} to the enum of {}{}", fmt::join(aliases, ", "), end.name, path));
  }
  return settled < disagreements(end.facts, other.facts).size() ? ""
                                                                : fmt::to_string(fmt::join(enums, ", and "));
}

}  // namespace

Facts with_short_names(Facts declared) {
  std::ranges::sort(declared);
  std::set<Fact> facts;
  for (const Fact& fact : declared) {
    if (Subject{fact.subject}.topic != "called") facts.insert(fact);
  }
  for (const std::span<const Fact> port : by_port(declared)) {
    for (const auto& [path, field] : fields_in(port)) {
      if (field.enum_name.empty()) continue;
      for (const Enumerator& name : field.names) {
        const Enumerator rest{without_words(name.spelling, field.enum_name)};
        if (rest.letters.empty() || field.find_namesake(rest) != nullptr) continue;
        const std::string short_name{rest.spelling};
        facts.insert(
            name.is_mask
                ? Fact{port[0].port, fmt::format("{} mask {} {}", path, name.number, short_name), short_name}
                : Fact{port[0].port, fmt::format("{} alias {}", path, short_name), std::string{name.number}});
      }
    }
  }
  return {facts.begin(), facts.end()};
}

std::vector<Disagreement> disagreements(std::span<const Fact> one, std::span<const Fact> other) {
  std::vector<Disagreement> found;
  const auto add = [&](std::string subject, std::string_view first, std::string_view second) {
    found.push_back({std::move(subject), std::string{first}, std::string{second}});
  };
  Fields others = fields_in(other);
  for (const auto& [path, ours] : fields_in(one)) {
    const Field& theirs = others[path];
    if (!ours.unit.empty() && !theirs.unit.empty() && ours.unit != theirs.unit)
      add(fmt::format("{} unit", path), ours.unit, theirs.unit);
    for (const std::string_view number : disputed_numbers(ours, theirs))
      add(fmt::format("{} value {}", path, number), ours.find(number)->spelling,
          theirs.find(number)->spelling);
    for (const auto& [name, namesake] : disputed_names(ours, theirs))
      add(fmt::format("{} name {}", path, name->spelling), name->number, namesake->number);
  }
  return found;
}

std::string how_to_agree(const NamedEnd& one, const NamedEnd& other) {
  std::string aliases = aliases_for(one, other);
  if (aliases.empty()) aliases = aliases_for(other, one);  // NOLINT(readability-suspicious-call-argument)
  return "Give both the same units, and enumerators of the same names and numbers" +
         (aliases.empty() ? "" : ". Or, if they mean the same, add the aliases " + aliases);
}

std::optional<Disagreement> find_unknown_name(std::span<const Fact> client,
                                              std::span<const std::span<const Fact>> ends) {
  std::vector<Fields> known;
  std::ranges::transform(ends, std::back_inserter(known), fields_in);
  for (const auto& [path, field] : fields_in(client)) {
    for (const Enumerator& name : field.names) {
      const auto knows = [&, path = path](Fields& end) {
        const Field& theirs = end[path];
        return theirs.find(name.number) != nullptr || theirs.may_hide(name.number) ||
               (name.is_mask && theirs.find_namesake(name) != nullptr);
      };
      if (std::ranges::none_of(known, knows))
        return Disagreement{fmt::format("{} value {}", path, name.number), std::string{name.spelling}};
    }
  }
  return std::nullopt;
}

}  // namespace tw
