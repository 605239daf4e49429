#include "skew/text.hpp"

#include <fmt/core.h>

#include <array>

namespace tw::skew {

std::string to_text(history::Offset offset) {
  using Milliseconds = std::chrono::duration<double, std::milli>;
  return fmt::format("{:.2f} ms (+/- {:.2f}) {}", std::abs(Milliseconds{offset.value}.count()),
                     Milliseconds{offset.bound}.count(), offset.value < Duration{} ? "behind" : "ahead of");
}

std::string_view to_text(history::Verdict verdict) {
  constexpr std::array<std::string_view, history::verdict_count> names{
      "late sender", "network", "stalled receiver", "clock", "too close to tell"};
  const auto position = static_cast<std::size_t>(verdict);
  return position < names.size() ? names.at(position) : "unknown";
}

}  // namespace tw::skew
