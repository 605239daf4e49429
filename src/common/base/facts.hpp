#pragma once

// Whether other code would read saved bytes as they were meant.

#include <optional>
#include <span>

#include "tagwarden/abi.hpp"

namespace tw {

/// The types that are loaded from modules have this too.
class FactSource {
 public:
  virtual ~FactSource() = default;
  [[nodiscard]] virtual const Facts& facts() const = 0;
};

struct TypeFacts {
  std::string type;
  Facts facts;
  friend bool operator==(const TypeFacts&, const TypeFacts&) = default;
};

/// None if `all` has no such type.
const Facts& facts_of(std::span<const TypeFacts> all, std::string_view type);

/// Sorted. None if its module was built before there were any.
const Facts& facts_of(const abi::Type& type);

/// Those of one port or action, out of sorted ones.
std::span<const Fact> about(const Facts& facts, std::string_view port);
inline std::span<const Fact> about_state(const Facts& facts) { return about(facts, {}); }

/// Those of each, and of the State.
std::vector<std::span<const Fact>> by_port(const Facts& facts);

/// Both are `about` one value. Gives the first subject on which they disagree, in words. One that only either
/// knows of does not count, so an enum may gain values.
std::optional<std::string> contradiction(std::span<const Fact> before, std::span<const Fact> after);

/// The same for all of two types' ports, actions and Params.
std::optional<std::string> contradiction_in_ports(const Facts& before, const Facts& after);

/// `known`, and what `more` says of other subjects. All are sorted.
Facts with_other_subjects(const Facts& known, const Facts& more);

/// What `facts` say of subjects that `known` has not. Both are sorted.
Facts beyond(const Facts& known, const Facts& facts);

}  // namespace tw
