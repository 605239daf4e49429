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
  /// The `facts` may be those of several readers. `ask_again` gives the latest, and its exceptions pass.
  /// `ask_for_fields` does the same, but gives none where that would wait or throw.
  Enumerators(const Facts& facts, std::function<Facts()> ask_again,
              std::function<Facts()> ask_for_fields = {});

  std::optional<std::int64_t> number_of(const std::string& field, const std::string& name);
  std::optional<std::string> name_of(const std::string& field, std::int64_t number);
  /// None if the field is no enum.
  std::vector<std::string> names_in(const std::string& field);

  /// These two give a longer version of the type, which lasts as long as this does, or else `known`.
  const Schema& version_after(const Schema& known);
  const Schema& version_with(const Schema& known, const std::string& field);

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
  void ask_for_field(const std::string& miss);

  std::function<Facts()> ask_again_;
  std::function<Facts()> ask_for_fields_;
  std::mutex mutex_;
  std::map<std::string, Field> fields_;
  std::set<std::string> misses_;
  std::chrono::steady_clock::time_point forget_misses_at_;
  std::set<Fact> gained_fields_;
  std::deque<Schema> versions_;  // Ever longer.
  bool has_longest_ = false;
  /// Devices may send fields that no version has, and those must not cost a question each.
  std::set<std::string> missed_fields_;
  std::chrono::steady_clock::time_point forget_missed_fields_at_;
};

}  // namespace tw
