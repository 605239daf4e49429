#include "order/occasion.hpp"

#include <fmt/core.h>

namespace tw::order {

std::string reason_for(Occasion occasion, std::string_view failure) {
  constexpr std::array words{
      "", "it failed to start: ", "it could not load its state: ", "its state could not be saved: "};
  return fmt::format("{}{}", words.at(static_cast<std::size_t>(occasion)), failure);
}

Occasion occasion_of(const history::Quarantine& quarantine) {
  if (quarantine.occasion) return *quarantine.occasion;
  // Formats 1 to 3 logged only these words.
  const auto says = [&](std::string_view words) {
    return quarantine.reason.find(words) != std::string::npos;
  };
  if (says("it failed to start: ")) return Occasion::start;
  if (says("it could not load its state: ")) return Occasion::load;
  return says("its state could not be saved: ") ? Occasion::save : Occasion::other;
}

bool may_come_from_host(const history::Quarantine& quarantine) {
  return std::ranges::any_of(
      std::array{"time_limit", "memory", "MemoryError", "bad_alloc"},
      [&](const char* words) { return quarantine.reason.find(words) != std::string::npos; });
}

bool was_thrown_in_step(const history::Quarantine& quarantine) {
  return occasion_of(quarantine) == Occasion::other &&
         std::ranges::none_of(
             std::array{"it crashed", "it aborted", "it called exit"},
             [&](const char* words) { return quarantine.reason.find(words) != std::string::npos; });
}

}  // namespace tw::order
