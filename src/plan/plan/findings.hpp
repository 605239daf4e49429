#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "model/federation.hpp"

namespace tw::plan {

/// Collects problems. One line of a file may declare thousands of federates, so each kind of problem is told
/// once for each line, and its text is only made then.
class Findings {
 public:
  using Text = std::function<std::string()>;

  explicit Findings(const Federation& federation) : files_(federation.files) {}

  /// `kind` must be a literal.
  void error(std::string_view kind, Location where, const Text& text) { add(kind, where, text, false); }
  void warning(std::string_view kind, Location where, const Text& text) { add(kind, where, text, true); }

  [[nodiscard]] bool failed() const { return failed_; }
  [[nodiscard]] std::vector<Problem> problems() const;

 private:
  struct Finding {
    Problem problem;
    std::size_t count = 0;
  };

  void add(std::string_view kind, Location where, const Text& text, bool warning);

  std::vector<std::string> files_;
  std::map<std::tuple<std::uint32_t, std::uint32_t, std::string_view>, Finding> found_;
  bool failed_ = false;
};

inline constexpr std::size_t steps_shown_at_each_end = 12;
inline constexpr std::size_t most_steps_shown = 2 * steps_shown_at_each_end + 1;

/// "a -> b -> c", with the middle of a very long path left out.
std::string path_text(std::span<const std::string> steps);
std::string path_text(std::span<const std::string> front, std::size_t left_out,
                      std::span<const std::string> back);

}  // namespace tw::plan
