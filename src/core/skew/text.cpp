#include "skew/text.hpp"

#include <fmt/core.h>

#include <array>

#include "base/units.hpp"

namespace tw::skew {

std::string to_text(history::Offset offset) {
  return fmt::format("{:.2f} ms (+/- {:.2f}) {}", std::abs(in_ms(offset.value)), in_ms(offset.bound),
                     offset.value < Duration{} ? "behind" : "ahead of");
}

std::string_view to_text(history::Verdict verdict) {
  constexpr std::array<std::string_view, history::verdict_count> names{
      "late sender", "network", "stalled receiver", "clock", "too close to tell"};
  const auto position = static_cast<std::size_t>(verdict);
  return position < names.size() ? names.at(position) : "unknown";
}

}  // namespace tw::skew
