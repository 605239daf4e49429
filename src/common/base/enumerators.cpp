#include "base/enumerators.hpp"

#include <fmt/core.h>

#include <charconv>

#include "base/ends.hpp"
#include "base/growth.hpp"

namespace tw {

Enumerators::Enumerators(const Facts& facts, std::function<Facts()> ask_again,
                         std::function<Facts()> ask_keeper)
    : ask_again_(std::move(ask_again)), ask_keeper_(std::move(ask_keeper)) {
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
  if (const auto now = Clock::now(); now > forget_misses_at_) {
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

/// Other threads need no answer for what is known, so they are not held up.
Enumerators::Clock::time_point Enumerators::ask(std::unique_lock<std::mutex>& lock,
                                                const std::function<Facts()>& whom) {
  const Clock::time_point now = Clock::now();
  lock.unlock();
  const Facts facts = whom();
  lock.lock();
  learn(facts);
  asked_at_ = std::max(asked_at_, now);
  return now;
}

const Schema& Enumerators::version_after(const Schema& known) {
  std::unique_lock lock(mutex_);
  const auto is_missing = [&] { return &longest(known) == &known; };
  if (ask_keeper_ && is_missing() && Clock::now() > no_longer_version_until_) {
    ask(lock, ask_again_);
    if (is_missing()) ask(lock, ask_keeper_);
    if (is_missing()) no_longer_version_until_ = Clock::now() + std::chrono::seconds{1};
  }
  return longest(known);
}

const Schema& Enumerators::version_with(const Schema& known, const std::string& field,
                                        Clock::time_point came_by) {
  constexpr std::size_t most_denied = 10'000;
  const auto has_it = [&](const Schema& version) {
    for (std::size_t at = 1; at < version.nodes.size(); at = end_of(version, at)) {
      if (version.nodes[at].field == field) return true;
    }
    return false;
  };
  const Schema* version = &known;
  if (has_it(known)) return *version;
  std::unique_lock lock(mutex_);
  const auto is_missing = [&] { return ask_keeper_ && !has_it(longest(known)); };
  const std::size_t key = std::hash<std::string>{}(field);
  if (is_missing() && denied_.contains(key)) {
    if (asked_at_ + std::chrono::minutes{1} < came_by) ask(lock, ask_again_);
  } else if (is_missing()) {
    if (asked_keeper_at_ < came_by) asked_keeper_at_ = ask(lock, ask_keeper_);
    if (denied_.size() == most_denied) denied_.clear();
    denied_.insert(key);
  }
  if (has_it(longest(known))) version = &longest(known);
  return *version;
}

}  // namespace tw
