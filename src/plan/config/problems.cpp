#include "config/problems.hpp"

#include <algorithm>

#include "config/limits.hpp"

namespace tw::config {

std::uint32_t Problems::add_file(std::string path) {
  files_.push_back(std::move(path));
  return static_cast<std::uint32_t>(files_.size() - 1);
}

void Problems::error(Location location, std::string text) {
  if (!full()) errors_.emplace_back(location, std::move(text));
}

bool Problems::full() const { return errors_.size() >= limits::problems; }

std::vector<Problem> Problems::list() const {
  auto sorted = errors_;
  std::ranges::stable_sort(sorted, {}, [](const auto& error) {
    return std::pair{error.first.file, error.first.line};
  });
  std::vector<Problem> all;
  all.reserve(sorted.size() + 1);
  for (auto& [location, text] : sorted)
    all.push_back({files_[location.file], location.line, std::move(text)});
  if (full()) all.push_back({files_.front(), 0, fmt::format("stopped after {} problems", limits::problems)});
  return all;
}

std::string Problems::with_context(std::string_view context, std::string_view text) {
  return fmt::format("{}{}{}", context, context.empty() ? "" : ": ", text);
}

}  // namespace tw::config
