#pragma once

#include <chrono>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "tagwarden/schema.hpp"

namespace tw {

/// The names of the enums' values in one port's messages, and of the fields that their type has gained. An
/// enum's field is given as in facts: ".stops[].kind".
/// New code may add names at any time, so one that is missing is asked for again. Any thread may call it.
class Enumerators {
 public:
  using Clock = std::chrono::steady_clock;

  /// The `facts` may be those of several readers. `ask_again` gives the latest that any node has, and
  /// `ask_keeper` waits for the node that has them all. Their exceptions pass.
  Enumerators(const Facts& facts, std::function<Facts()> ask_again, std::function<Facts()> ask_keeper = {});

  std::optional<std::int64_t> number_of(const std::string& field, const std::string& name);
  std::optional<std::string> name_of(const std::string& field, std::int64_t number);
  /// None if the field is no enum.
  std::vector<std::string> names_in(const std::string& field);

  /// These two give a longer version of the type, which lasts as long as this does, or else `known`.
  const Schema& version_after(const Schema& known);
  /// The message with that field was there by `came_by`.
  const Schema& version_with(const Schema& known, const std::string& field, Clock::time_point came_by);

 private:
  struct Field {
    std::map<std::string, std::int64_t> numbers;
    std::map<std::int64_t, std::string> names;
  };

  void learn(const Facts& facts);
  template <class Key, class Value>
  std::optional<Value> find(const std::string& field, std::map<Key, Value> Field::*table, const Key& key);
  bool is_new_miss(std::string miss);
  const Schema& longest(const Schema& known);
  /// Returns when the question began.
  Clock::time_point ask(std::unique_lock<std::mutex>& lock, const std::function<Facts()>& whom);

  std::function<Facts()> ask_again_;
  std::function<Facts()> ask_keeper_;
  std::mutex mutex_;
  std::map<std::string, Field> fields_;
  std::set<std::string> misses_;
  Clock::time_point forget_misses_at_;
  std::set<Fact> gained_fields_;
  std::deque<Schema> versions_;  // Ever longer.
  bool has_longest_ = false;
  /// Hashes of the keys that the keeper has denied. Devices may send such keys in every message.
  std::set<std::size_t> denied_;
  Clock::time_point asked_keeper_at_;          // When the last answered question began.
  Clock::time_point asked_at_;                 // The same, of any node.
  Clock::time_point no_longer_version_until_;  // So that a flood of garbage costs few questions.
};

}  // namespace tw
