#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "tagwarden/schema.hpp"

namespace tw {

/// The names of the enums' values in one port's messages. A field is given as in facts: ".stops[].kind".
/// New code may add names at any time, so one that is missing is asked for again. Any thread may call it.
class Enumerators {
 public:
  /// The `facts` may be those of several readers. `ask_again` gives the latest, and its exceptions pass.
  Enumerators(const Facts& facts, std::function<Facts()> ask_again);

  std::optional<std::int64_t> number_of(const std::string& field, const std::string& name);
  std::optional<std::string> name_of(const std::string& field, std::int64_t number);
  /// None if the field is no enum.
  std::vector<std::string> names_in(const std::string& field);

 private:
  struct Field {
    std::map<std::string, std::int64_t> numbers;
    std::map<std::int64_t, std::string> names;
  };

  void learn(const Facts& facts);
  template <class Key, class Value>
  std::optional<Value> find(const std::string& field, std::map<Key, Value> Field::*table, const Key& key);
  bool is_new_miss(std::string miss);

  std::function<Facts()> ask_again_;
  std::mutex mutex_;
  std::map<std::string, Field> fields_;
  std::set<std::string> misses_;
  std::chrono::steady_clock::time_point forget_misses_at_;
};

}  // namespace tw
