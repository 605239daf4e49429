#include "base/enumerators.hpp"

#include <fmt/core.h>

#include <charconv>

#include "base/ends.hpp"
#include "base/growth.hpp"

namespace tw {

Enumerators::Enumerators(const Facts& facts, std::function<Facts()> ask_again,
                         std::function<Facts()> ask_for_fields)
    : ask_again_(std::move(ask_again)), ask_for_fields_(std::move(ask_for_fields)) {
  learn(facts);
}

void Enumerators::learn(const Facts& facts) {
  for (const Fact& fact : facts) {
    if (is_of_a_field(fact) && gained_fields_.insert({"", fact.subject, fact.sense}).second)
      has_longest_ = false;
    const Subject subject{fact.subject};
    std::int64_t number = 0;
    if ((subject.topic != "name" && subject.topic != "spelling" && subject.topic != "alias") ||
        std::from_chars(fact.sense.data(), std::to_address(fact.sense.end()), number).ec != std::errc{})
      continue;
    Field& field = fields_[std::string{subject.path}];
    field.numbers.emplace(subject.item, number);
    // Python gives each name in lower case, and then as it is spelt.
    if (subject.topic == "spelling") field.names[number] = subject.item;
    if (subject.topic == "name") field.names.emplace(number, subject.item);
  }
}

template <class Key, class Value>
std::optional<Value> Enumerators::find(const std::string& field, std::map<Key, Value> Field::*table,
                                       const Key& key) {
  const std::scoped_lock lock(mutex_);
  const auto known = fields_.find(field);
  if (known == fields_.end()) return std::nullopt;
  const std::map<Key, Value>& values = known->second.*table;
  if (!values.contains(key) && is_new_miss(fmt::format("{} {}", field, key))) learn(ask_again_());
  const auto found = values.find(key);
  return found == values.end() ? std::nullopt : std::optional{found->second};
}

bool Enumerators::is_new_miss(std::string miss) {
  if (const auto now = std::chrono::steady_clock::now(); now > forget_misses_at_) {
    misses_.clear();
    forget_misses_at_ = now + std::chrono::seconds{1};
  }
  return misses_.insert(std::move(miss)).second;
}

std::optional<std::int64_t> Enumerators::number_of(const std::string& field, const std::string& name) {
  return find(field, &Field::numbers, name);
}

std::optional<std::string> Enumerators::name_of(const std::string& field, std::int64_t number) {
  return find(field, &Field::names, number);
}

std::vector<std::string> Enumerators::names_in(const std::string& field) {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> names;
  if (const auto known = fields_.find(field); known != fields_.end()) {
    for (const auto& [number, name] : known->second.names) names.push_back(name);
  }
  return names;
}

const Schema& Enumerators::longest(const Schema& known) {
  if (!std::exchange(has_longest_, true))
    versions_.push_back(longest_version(known, Facts{gained_fields_.begin(), gained_fields_.end()}));
  return is_longer(versions_.back(), known) ? versions_.back() : known;
}

void Enumerators::ask_for_field(const std::string& miss) {
  constexpr std::size_t most_misses = 32;
  if (const auto now = std::chrono::steady_clock::now(); now > forget_missed_fields_at_) {
    missed_fields_.clear();
    forget_missed_fields_at_ = now + std::chrono::minutes{1};
  }
  if (ask_for_fields_ && missed_fields_.size() < most_misses && missed_fields_.insert(miss).second)
    learn(ask_for_fields_());
}

const Schema& Enumerators::version_after(const Schema& known) {
  const std::scoped_lock lock(mutex_);
  if (&longest(known) == &known && ask_for_fields_ && is_new_miss(std::to_string(known.nodes.size())))
    learn(ask_for_fields_());
  return longest(known);
}

const Schema& Enumerators::version_with(const Schema& known, const std::string& field) {
  const auto has_it = [&](const Schema& version) {
    for (std::size_t at = 1; at < version.nodes.size(); at = end_of(version, at)) {
      if (version.nodes[at].field == field) return true;
    }
    return false;
  };
  const Schema* version = &known;
  if (!has_it(known)) {
    const std::scoped_lock lock(mutex_);
    if (!has_it(longest(known))) ask_for_field(field);
    if (has_it(longest(known))) version = &longest(known);
  }
  return *version;
}

}  // namespace tw
