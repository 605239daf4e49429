#pragma once

// Compares two structs field by field. It finds the fields itself, so one that is added later counts at once.

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <string>
#include <vector>

#include "tagwarden/codec.hpp"

namespace tw::change {

template <class T>
class Fields {
 public:
  Fields() {
    for (std::size_t place = 0; place < words_.size(); ++place)
      words_[place] = fmt::format("setting number {}", place + 1);
  }

  /// What users call the field.
  template <class Field>
  Fields& call(Field T::*field, std::string word) {
    const T sample{};
    boost::pfr::for_each_field(sample, [&](const auto& each, std::size_t place) {
      if (static_cast<const void*>(&each) == &(sample.*field)) words_[place] = word;
    });
    return *this;
  }

  /// For what is compared elsewhere, follows from other fields, or is the planner's own choice.
  template <class... Field>
  Fields& leave_out(Field T::*... fields) {
    (call(fields, {}), ...);
    return *this;
  }

  /// The words for those that differ.
  [[nodiscard]] std::vector<std::string> differing(const T& before, const T& after) const {
    std::vector<std::string> words;
    [&]<std::size_t... Place>(std::index_sequence<Place...>) {
      (compare(words_[Place], boost::pfr::get<Place>(before), boost::pfr::get<Place>(after), words), ...);
    }
    (std::make_index_sequence<boost::pfr::tuple_size_v<T>>{});
    return words;
  }

 private:
  template <class Field>
  static void compare(const std::string& word, const Field& before, const Field& after,
                      std::vector<std::string>& words) {
    if (!word.empty() && to_bytes(before) != to_bytes(after)) words.push_back(word);
  }

  std::array<std::string, boost::pfr::tuple_size_v<T>> words_;
};

}  // namespace tw::change
