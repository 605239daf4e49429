#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <string>
#include <vector>

namespace tw::simulation {

struct Failure {
  std::string checker;
  std::string text;
};

/// What came of one seed.
struct Outcome {
  std::vector<Failure> failures;  // The first of each checker.
  std::map<std::string, std::uint64_t> counts;

  template <class... Arguments>
  void fail(const std::string& checker, fmt::format_string<Arguments...> text, Arguments&&... arguments) {
    if (std::ranges::count(failures, checker, &Failure::checker) == 0)
      failures.push_back({checker, fmt::format(text, std::forward<Arguments>(arguments)...)});
  }
};

}  // namespace tw::simulation
