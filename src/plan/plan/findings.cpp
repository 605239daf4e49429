#include "plan/findings.hpp"

#include <fmt/format.h>

namespace tw::plan {

void Findings::add(std::string_view kind, Location where, const Text& text, bool warning) {
  failed_ |= !warning;
  Finding& finding = found_[{where.file, where.line, kind}];
  if (finding.count++ > 0) return;
  finding.problem = {.file = where.file < files_.size() ? files_[where.file] : "",
                     .line = where.line,
                     .text = text(),
                     .warning = warning};
}

std::vector<Problem> Findings::problems() const {
  std::vector<Problem> all;
  for (const auto& [key, finding] : found_) {
    all.push_back(finding.problem);
    if (finding.count > 1) all.back().text += fmt::format(" (and {} more like it)", finding.count - 1);
  }
  return all;
}

std::string path_text(std::span<const std::string> steps) {
  if (steps.size() <= most_steps_shown) return fmt::format("{}", fmt::join(steps, " -> "));
  return path_text(steps.first(steps_shown_at_each_end), steps.size() - 2 * steps_shown_at_each_end,
                   steps.last(steps_shown_at_each_end));
}

std::string path_text(std::span<const std::string> front, std::size_t left_out,
                      std::span<const std::string> back) {
  return fmt::format("{} -> ({} more) -> {}", fmt::join(front, " -> "), left_out, fmt::join(back, " -> "));
}

}  // namespace tw::plan
