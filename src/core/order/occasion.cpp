#include "order/occasion.hpp"

#include <fmt/core.h>

namespace tw::order {

std::string reason_for(Occasion occasion, std::string_view failure) {
  constexpr std::array words{
      "", "it failed to start: ", "it could not load its state: ", "its state could not be saved: "};
  return fmt::format("{}{}", words.at(static_cast<std::size_t>(occasion)), failure);
}

}  // namespace tw::order
