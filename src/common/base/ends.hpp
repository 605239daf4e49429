#pragma once

// Whether two ends of a message's way mean the same by its bytes. Each is given by the facts of one port.

#include <algorithm>
#include <optional>
#include <span>

#include "tagwarden/schema.hpp"

namespace tw {

/// A subject such as ".path value 1".
struct Subject {
  explicit Subject(std::string_view text) : path(take_word(text)), topic(take_word(text)), item(text) {}

  static std::string_view take_word(std::string_view& text) {
    const std::string_view word = text.substr(0, text.find(' '));
    text.remove_prefix(std::min(word.size() + 1, text.size()));
    return word;
  }

  std::string_view path;
  std::string_view topic;
  std::string_view item;
};

/// Sorts the facts that a program declares. An enum may be renamed, so its own name is dropped. Enumerators
/// that start with it get an alias without it: `PATH_CLEAR` in `Path` is also `CLEAR`.
Facts with_short_names(Facts declared);

struct Disagreement {
  std::string subject;  // Such as ".path value 1",
  std::string one;      // and what each end makes of it.
  std::string other;
};

/// Only what both know of counts. They agree on a number if they share a name for it, and no name may have
/// two numbers. Case and underscores count only where they tell an enum's own names apart, and a `k` that all
/// its names start with may be left out.
std::vector<Disagreement> disagreements(std::span<const Fact> one, std::span<const Fact> other);

struct NamedEnd {
  std::string name;
  std::span<const Fact> facts;
};

/// Tells the user how to make ends agree, with the aliases that would do so.
std::string how_to_agree(const NamedEnd& one, const NamedEnd& other);

/// A number that a client has a name for, in `one`, and none of the `ends` has.
std::optional<Disagreement> find_unknown_name(std::span<const Fact> client,
                                              std::span<const std::span<const Fact>> ends);

}  // namespace tw
